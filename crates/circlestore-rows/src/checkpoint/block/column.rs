//! One column of a block. Each value has a tag, which says in which of the column's streams the rest of it is.

use uuid::Uuid;

use super::{
    dictionary::{Cell, Dictionary, Known},
    streams::{Planes, PlanesReader, SeriesReader, Slice, Source, Stream, write_series},
    times,
};
use crate::{Value, checkpoint::short_keys};

const NULL: u8 = 0;
const INTEGER: u8 = 1;
const REAL: u8 = 2;
const TEXT: u8 = 3;
const BLOB: u8 = 4;
const UUID: u8 = 5;
/// The text of a UUID up to its second hyphen, and up to its third.
const UUID_6: u8 = 6;
const UUID_8: u8 = 7;
/// A value of the dictionary, by its number.
const KNOWN: u8 = 8;
/// And the next three, one for each layout.
const TIME: u8 = 9;
/// And the next three: one of the [`Recent`] values.
const RECENT: u8 = 13;
/// From here on: the dictionary's first values.
const EARLY: u8 = 17;
/// So many have such a tag. A column with no more has one tag for each value, which compresses best.
const EARLY_VALUES: u32 = 64;

// A column's lists of numbers.
const INTEGERS: usize = 0;
const LENGTHS: usize = 1;
const NUMBERS_OF_KNOWN: usize = 2;
const DAYS: usize = 3;
const TIMES_OF_DAY: usize = 4;
/// A UUID's first six bytes, which are a time in version 7.
const UUID_STARTS: usize = 5;
/// Its next two, which `uuid7()` counts up within a millisecond.
const UUID_COUNTERS: usize = 6;
const LISTS: usize = 7;

/// The dictionary's numbers of the last four different values, the latest first.
#[derive(Default)]
struct Recent([u32; 4]);

impl Recent {
    fn place_of(&self, number: u32) -> Option<usize> {
        self.0.iter().position(|it| *it == number)
    }

    fn note(&mut self, number: u32) {
        let place = self.place_of(number).unwrap_or(3);
        self.0.copy_within(..place, 1);
        self.0[0] = number;
    }
}

/// What a UUID's counter is stored against, given the first eight bytes of the last one that was spelled out.
fn expected_counter(last_uuid: u64, start: u64) -> u16 {
    match last_uuid >> 16 == start {
        true => (last_uuid as u16).wrapping_add(1),
        false => 0x7000,
    }
}

/// The tag and the first eight bytes of a text that is the start of a UUID's.
fn uuid_start(text: &str) -> Option<(u8, u64)> {
    let tag = UUID_6
        + short_keys::LENGTHS
            .iter()
            .position(|it| *it == text.len())? as u8;
    let rest = text
        .ends_with('-')
        .then(|| &"00000000-0000-0000-0000-000000000000"[text.len()..])?;
    let uuid = Value::Text([text, rest].concat()).as_uuid()?;
    Some((tag, u64::from_be_bytes(*uuid.first_chunk()?)))
}

/// The reverse of [`uuid_start`].
fn text_of_start(tag: u8, first: u64) -> Value {
    let uuid = Uuid::from_u64_pair(first, 0).hyphenated();
    uuid.encode_lower(&mut Uuid::encode_buffer())[..short_keys::LENGTHS[usize::from(tag - UUID_6)]]
        .into()
}

#[derive(Default)]
pub(super) struct ColumnWriter {
    /// Whether its dictionary starts empty.
    forgets: bool,
    tags: Vec<u8>,
    /// Of texts and blobs.
    bytes: Vec<u8>,
    /// The eight bytes of each real, and the last eight of each UUID.
    eights: Planes,
    lists: [Vec<i64>; LISTS],
    recent: Recent,
    last_uuid: u64,
}

impl ColumnWriter {
    pub fn new(known: &Known) -> Self {
        Self {
            forgets: known.is_empty(),
            ..Self::default()
        }
    }

    /// Returns about how many bytes that takes.
    pub fn push(&mut self, value: &Value, known: &mut Known) -> usize {
        let (uuid, real);
        let cell: Cell<'_> = match value {
            Value::Null => return self.push_numbers(NULL, []),
            Value::Integer(integer) => return self.push_numbers(INTEGER, [(INTEGERS, *integer)]),
            Value::Real(number) => {
                real = number.to_le_bytes();
                (REAL, &real)
            }
            Value::Blob(bytes) => (BLOB, bytes),
            Value::Text(text) => {
                if let Some((layout, day, time)) = times::split(text) {
                    return self.push_numbers(TIME + layout, [(DAYS, day), (TIMES_OF_DAY, time)]);
                }
                match uuid_start(text) {
                    Some((UUID_6, first)) => {
                        return self
                            .push_numbers(UUID_6, [(UUID_STARTS, (first >> 16).cast_signed())]);
                    }
                    Some((tag, first)) => return self.push_uuid_start(tag, first),
                    None => {}
                }
                uuid = value.as_uuid();
                uuid.as_ref()
                    .map_or((TEXT, text.as_bytes()), |it| (UUID, it))
            }
        };
        match known.find_or_add(cell) {
            Ok(number) => {
                let bytes = match self.recent.place_of(number) {
                    _ if number < EARLY_VALUES => self.push_numbers(EARLY + number as u8, []),
                    Some(place) => self.push_numbers(RECENT + place as u8, []),
                    None => self.push_numbers(KNOWN, [(NUMBERS_OF_KNOWN, number.into())]),
                };
                self.recent.note(number);
                bytes
            }
            Err(added) => {
                added.inspect(|it| self.recent.note(*it));
                self.spell_out(cell) + cell.1.len()
            }
        }
    }

    fn push_numbers<const N: usize>(&mut self, tag: u8, numbers: [(usize, i64); N]) -> usize {
        self.tags.push(tag);
        numbers
            .into_iter()
            .for_each(|(list, it)| self.lists[list].push(it));
        1 + 3 * N
    }

    fn spell_out(&mut self, (tag, content): Cell<'_>) -> usize {
        let (REAL | UUID, Some((first, last))) =
            (tag, content.first_chunk().zip(content.last_chunk::<8>()))
        else {
            self.bytes.extend(content);
            return self.push_numbers(tag, [(LENGTHS, content.len() as i64)]);
        };
        (0..)
            .zip(last)
            .for_each(|(plane, it)| self.eights.push(plane, *it));
        if tag == REAL {
            return self.push_numbers(REAL, []);
        }
        self.push_uuid_start(UUID, u64::from_be_bytes(*first))
    }

    fn push_uuid_start(&mut self, tag: u8, first: u64) -> usize {
        let expected = expected_counter(std::mem::replace(&mut self.last_uuid, first), first >> 16);
        let counter = (first as u16).wrapping_sub(expected);
        self.push_numbers(
            tag,
            [
                (UUID_STARTS, (first >> 16).cast_signed()),
                (UUID_COUNTERS, counter.into()),
            ],
        )
    }

    pub fn finish(&self, to: &mut Slice) {
        to.put(&self.forgets);
        to.put_stream(&self.tags);
        to.put_stream(&self.bytes);
        self.eights.finish(to);
        self.lists.iter().for_each(|it| write_series(to, it));
    }
}

pub(super) struct ColumnReader {
    tags: Stream,
    bytes: Stream,
    eights: PlanesReader,
    lists: Vec<SeriesReader>,
    recent: Recent,
    last_uuid: u64,
}

impl ColumnReader {
    pub fn new(source: &mut Source<'_>, dictionary: &mut Dictionary) -> Option<Self> {
        if source.value()? {
            dictionary.clear();
        }
        Some(Self {
            tags: source.stream()?,
            bytes: source.stream()?,
            eights: PlanesReader::new(source)?,
            lists: (0..LISTS)
                .map(|_| SeriesReader::new(source))
                .collect::<Option<_>>()?,
            recent: Recent::default(),
            last_uuid: 0,
        })
    }

    pub fn read(&mut self, chunk: &[u8], dictionary: &mut Dictionary) -> Option<Value> {
        let number = match self.tags.byte(chunk)? {
            NULL => return Some(Value::Null),
            INTEGER => return self.lists[INTEGERS].next(chunk).map(Value::Integer),
            tag @ TIME..RECENT => {
                let (day, time) = (
                    self.lists[DAYS].next(chunk)?,
                    self.lists[TIMES_OF_DAY].next(chunk)?,
                );
                return times::join(tag - TIME, day, time).map(Value::Text);
            }
            UUID_6 => {
                return Some(text_of_start(
                    UUID_6,
                    self.lists[UUID_STARTS].next(chunk)?.cast_unsigned() << 16,
                ));
            }
            UUID_8 => return Some(text_of_start(UUID_8, self.read_uuid_start(chunk)?)),
            KNOWN => self.lists[NUMBERS_OF_KNOWN].next(chunk)?.try_into().ok()?,
            tag @ RECENT..EARLY => self.recent.0[usize::from(tag - RECENT)],
            tag @ EARLY.. => (tag - EARLY).into(),
            tag => return self.read_spelled_out(chunk, tag, dictionary),
        };
        self.recent.note(number);
        value_of(dictionary.get(number)?)
    }

    fn read_spelled_out(
        &mut self,
        chunk: &[u8],
        tag: u8,
        dictionary: &mut Dictionary,
    ) -> Option<Value> {
        let mut fixed = [0; 16];
        let content = match tag {
            TEXT | BLOB => {
                let length = self.lists[LENGTHS].next(chunk)?;
                self.bytes.take(chunk, length.try_into().ok()?)?
            }
            REAL | UUID => {
                for (plane, byte) in fixed[8..].iter_mut().enumerate() {
                    *byte = self.eights.byte(chunk, plane)?;
                }
                if tag == UUID {
                    fixed[..8].copy_from_slice(&self.read_uuid_start(chunk)?.to_be_bytes());
                }
                &fixed[if tag == UUID { 0 } else { 8 }..]
            }
            _ => return None,
        };
        dictionary
            .add((tag, content))
            .inspect(|it| self.recent.note(*it));
        value_of((tag, content))
    }

    fn read_uuid_start(&mut self, chunk: &[u8]) -> Option<u64> {
        let start = self.lists[UUID_STARTS].next(chunk)?.cast_unsigned();
        let counter = u16::try_from(self.lists[UUID_COUNTERS].next(chunk)?).ok()?;
        self.last_uuid =
            start << 16 | u64::from(counter.wrapping_add(expected_counter(self.last_uuid, start)));
        (start < 1 << 48).then_some(self.last_uuid)
    }
}

fn value_of((tag, content): Cell<'_>) -> Option<Value> {
    Some(match tag {
        REAL => f64::from_le_bytes(content.try_into().ok()?).into(),
        TEXT => str::from_utf8(content).ok()?.into(),
        UUID => {
            let uuid = Uuid::from_slice(content).ok()?.hyphenated();
            Value::Text(uuid.encode_lower(&mut Uuid::encode_buffer()).to_owned())
        }
        _ => content.into(),
    })
}
