//! The streams of a block, and the lists of numbers that are stored in them.

use std::ops::Range;

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::value::pack;

/// A shorter stream does not repay a compression of its own.
const LONG_STREAM: usize = 200;
/// No number has more bytes.
const MAX_PLANES: u8 = 10;

/// The blocks that are to make one chunk.
#[derive(Default)]
pub(in crate::checkpoint) struct Slice {
    bytes: Vec<u8>,
    /// Where each long stream begins and ends.
    cuts: Vec<usize>,
}

impl Slice {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Its bytes, in the pieces that are best compressed apart.
    pub fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        let (mut start, ends) = (0, self.cuts.iter().copied().chain([self.bytes.len()]));
        let pieces = ends.map(move |end| &self.bytes[std::mem::replace(&mut start, end)..end]);
        pieces.filter(|it| !it.is_empty())
    }

    pub(super) fn put(&mut self, value: &impl Serialize) {
        self.bytes = pack(std::mem::take(&mut self.bytes), value);
    }

    pub(super) fn put_stream(&mut self, stream: &[u8]) {
        self.put(&stream.len());
        // One byte that repeats compresses well anywhere.
        let is_apart = stream.len() >= LONG_STREAM && stream.iter().any(|it| *it != stream[0]);
        if is_apart && self.bytes.len() - self.cuts.last().unwrap_or(&0) >= LONG_STREAM {
            self.cuts.push(self.bytes.len());
        }
        self.bytes.extend(stream);
        self.cuts.extend(is_apart.then_some(self.bytes.len()));
    }
}

/// A place in a chunk from a peer.
pub(super) struct Source<'a> {
    pub chunk: &'a [u8],
    pub at: usize,
}

impl Source<'_> {
    /// Its numbers may not be padded, since a 32-bit machine accepts less of that.
    pub fn value<T: Serialize + DeserializeOwned>(&mut self) -> Option<T> {
        let (value, rest) = super::legacy::take_value(&self.chunk[self.at..])?;
        self.at = self.chunk.len() - rest.len();
        Some(value)
    }

    pub fn stream(&mut self) -> Option<Stream> {
        let length = self.value::<u32>()? as usize;
        let end = (self.at.checked_add(length)).filter(|it| *it <= self.chunk.len())?;
        Some(Stream(std::mem::replace(&mut self.at, end)..end))
    }
}

/// What is left of a stream.
pub(super) struct Stream(Range<usize>);

impl Stream {
    pub fn byte(&mut self, chunk: &[u8]) -> Option<u8> {
        Some(chunk[self.0.next()?])
    }

    pub fn take<'c>(&mut self, chunk: &'c [u8], length: usize) -> Option<&'c [u8]> {
        let bytes = chunk[self.0.clone()].get(..length)?;
        self.0.start += length;
        Some(bytes)
    }
}

/// Short strings of bytes, as one stream of all their first bytes, one of all their second bytes, and so on.
#[derive(Default)]
pub(super) struct Planes(Vec<Vec<u8>>);

impl Planes {
    pub fn push(&mut self, plane: usize, byte: u8) {
        if plane == self.0.len() {
            self.0.push(Vec::new());
        }
        self.0[plane].push(byte);
    }

    pub fn finish(&self, to: &mut Slice) {
        to.put(&(self.0.len() as u8));
        self.0.iter().for_each(|it| to.put_stream(it));
    }
}

pub(super) struct PlanesReader(Vec<Stream>);

impl PlanesReader {
    pub fn new(source: &mut Source<'_>) -> Option<Self> {
        let count = source.value().filter(|it: &u8| *it <= MAX_PLANES)?;
        (0..count)
            .map(|_| source.stream())
            .collect::<Option<_>>()
            .map(Self)
    }

    pub fn byte(&mut self, chunk: &[u8], plane: usize) -> Option<u8> {
        self.0.get_mut(plane)?.byte(chunk)
    }
}

/// How a list of numbers is stored.
#[derive(Serialize, Deserialize)]
struct SeriesStart {
    first: i64,
    /// Whether each is stored as its difference from the one before it, and not from the first.
    is_running: bool,
    /// Every difference is a multiple of this, and is stored divided by it.
    unit: i64,
}

/// Appends the numbers in whichever way takes the fewest bits.
pub(super) fn write_series(to: &mut Slice, numbers: &[i64]) {
    let Some(&first) = numbers.first() else {
        return Planes::default().finish(to);
    };
    let difference = |at: usize, is_running: bool| {
        let earlier = if is_running { at.saturating_sub(1) } else { 0 };
        numbers[at].wrapping_sub(numbers[earlier])
    };
    let differences = |is_running| (0..numbers.len()).map(move |at| difference(at, is_running));
    let bits = |is_running| {
        differences(is_running)
            .map(|it| u64::from(64 - zigzag(it).leading_zeros()))
            .sum::<u64>()
    };
    // Differences of unrelated numbers are as long as those, and less predictable.
    let is_running = bits(true) + (numbers.len() as u64) < bits(false);
    let unit = differences(is_running).fold(0, |unit, it| common_divisor(unit, it.unsigned_abs()));
    let unit = i64::try_from(unit).unwrap_or(1).max(1);
    let mut planes = Planes::default();
    for difference in differences(is_running) {
        let (mut rest, mut plane) = (zigzag(difference / unit), 0);
        while rest > 0x7f {
            planes.push(plane, rest as u8 | 0x80);
            rest >>= 7;
            plane += 1;
        }
        planes.push(plane, rest as u8);
    }
    planes.finish(to);
    to.put(&SeriesStart {
        first,
        is_running,
        unit,
    });
}

fn zigzag(number: i64) -> u64 {
    (number << 1 ^ number >> 63).cast_unsigned()
}

fn common_divisor(mut one: u64, mut other: u64) -> u64 {
    while one > 1 {
        other %= one;
        std::mem::swap(&mut one, &mut other);
    }
    if one == 1 { 1 } else { other }
}

pub(super) struct SeriesReader {
    planes: PlanesReader,
    /// `None` for an empty list. In a running one, `first` is the last number read.
    start: Option<SeriesStart>,
}

impl SeriesReader {
    pub fn new(source: &mut Source<'_>) -> Option<Self> {
        let planes = PlanesReader::new(source)?;
        let start = match planes.0.is_empty() {
            true => None,
            false => Some(source.value()?),
        };
        Some(Self { planes, start })
    }

    pub fn next(&mut self, chunk: &[u8]) -> Option<i64> {
        let mut zigzag = 0_u64;
        for plane in 0..=usize::from(MAX_PLANES) {
            let byte = self.planes.byte(chunk, plane)?;
            zigzag |= u64::from(byte & 0x7f) << (7 * plane);
            if byte < 0x80 {
                break;
            }
        }
        let (start, difference) = (
            self.start.as_mut()?,
            (zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed(),
        );
        let number = start
            .first
            .wrapping_add(difference.wrapping_mul(start.unit));
        if start.is_running {
            start.first = number;
        }
        Some(number)
    }
}
