//! How one page differs from another.
//!
//! A difference is a list of steps that fill the new page from its start. A step has some literal
//! bytes, and then a run that is either zeros or a copy from the old page. Its numbers are LEB128:
//! the count of literal bytes, the run's length, and where the run comes from.

use crate::{PAGE_SIZE, Page};

/// A shorter run costs as much as its bytes.
const SHORTEST_RUN: usize = 5;
/// Most changes leave the rest of a page where it was. The old page is indexed only once so many
/// bytes have been found nowhere obvious.
const INDEX_AFTER: usize = 24;
const SKIP_AFTER: usize = 32;
const ZEROS: Page = [0; PAGE_SIZE];

#[derive(Clone, Copy)]
enum Source {
    Zeros,
    /// The old page, so many bytes further on.
    Shifted(isize),
}

impl Source {
    fn to_number(self) -> usize {
        match self {
            Self::Zeros => 0,
            Self::Shifted(shift) => 1 + 2 * shift.unsigned_abs() - usize::from(shift < 0),
        }
    }

    fn from_number(number: usize) -> Self {
        let distance = (number / 2) as isize;
        match number {
            0 => Self::Zeros,
            _ if number % 2 == 1 => Self::Shifted(distance),
            _ => Self::Shifted(-distance),
        }
    }

    /// What a run at `position` would copy.
    fn bytes(self, old: &Page, position: usize) -> Option<&[u8]> {
        match self {
            Self::Zeros => Some(&ZEROS),
            Self::Shifted(shift) => old.get(position.checked_add_signed(shift)?..),
        }
    }
}

/// Where in the old page each string of eight bytes was last seen, for every fourth position.
struct Index(Vec<u16>);

impl Index {
    fn of(page: &Page) -> Self {
        let mut positions = vec![0; 4096];
        for (number, bytes) in page.array_windows().step_by(4).enumerate() {
            positions[Self::slot(bytes)] = 4 * number as u16;
        }
        Self(positions)
    }

    fn slot(bytes: &[u8; 8]) -> usize {
        (u64::from_le_bytes(*bytes).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 52) as usize
    }

    fn guess(&self, new: &Page, position: usize) -> Option<isize> {
        let seen_at = self.0[Self::slot(new[position..].first_chunk()?)];
        Some(seen_at as isize - position as isize)
    }
}

/// Appends the steps that make `new` out of `old`. It gives up, and returns false, once `output`
/// would be longer than `limit`.
pub fn encode(old: &Page, new: &Page, output: &mut Vec<u8>, limit: usize) -> bool {
    let (mut position, mut literal_start, mut unmatched) = (0, 0, 0);
    let mut latest = 0;
    let mut index = None;
    while let Some(start) = new[position..].first_chunk::<4>() {
        if output.len() + position - literal_start > limit {
            return false;
        }
        let (mut best, mut length) = (Source::Zeros, 0);
        if *start == [0; 4] {
            length = common_prefix(&ZEROS, &new[position..]);
        }
        let mut try_shift = |shift: isize| {
            let from = position.wrapping_add_signed(shift);
            if from <= PAGE_SIZE - 4 && old[from..from + 4] == *start {
                let common = common_prefix(&old[from..], &new[position..]);
                if common > length {
                    (best, length) = (Source::Shifted(shift), common);
                }
            }
        };
        try_shift(0);
        // Adding or removing a cell moves the later cell pointers by two bytes.
        try_shift(-2);
        try_shift(2);
        if latest != 0 {
            try_shift(latest);
        }
        if let Some(shift) = index
            .as_ref()
            .and_then(|it: &Index| it.guess(new, position))
        {
            try_shift(shift);
        }
        if length < SHORTEST_RUN {
            // The longer nothing has matched, the less often it looks, as LZ4 does. The step is odd,
            // so that it meets the positions that are in the index.
            let step = 1 + 2 * ((position - literal_start) / SKIP_AFTER).min(7);
            position = PAGE_SIZE.min(position + step);
            unmatched += 1;
            if unmatched == INDEX_AFTER {
                index = Some(Index::of(old));
            }
            continue;
        }
        // The index may have found the run a few bytes after its start.
        while position > literal_start
            && best.bytes(old, position - 1).and_then(<[u8]>::first) == Some(&new[position - 1])
        {
            position -= 1;
            length += 1;
        }
        put_step(&new[literal_start..position], length, best, output);
        position += length;
        literal_start = position;
        if let Source::Shifted(shift) = best {
            latest = shift;
        }
    }
    if literal_start < PAGE_SIZE {
        put_step(&new[literal_start..], 0, Source::Zeros, output);
    }
    output.len() <= limit
}

/// Appends steps that make `page` out of any other. They leave out only its runs of zeros.
pub fn encode_whole(page: &Page, output: &mut Vec<u8>) {
    const WORD: usize = 16;
    let (mut position, mut literal_start) = (0, 0);
    while position < PAGE_SIZE {
        let zeros = common_prefix(&page[position..], &ZEROS);
        if zeros < WORD {
            position += WORD;
        } else {
            put_step(&page[literal_start..position], zeros, Source::Zeros, output);
            position += zeros;
            literal_start = position;
        }
    }
    if literal_start < PAGE_SIZE {
        put_step(&page[literal_start..], 0, Source::Zeros, output);
    }
}

/// Fills `new`. Returns nothing if the steps do not make exactly one page.
pub fn apply(old: &Page, mut steps: &[u8], new: &mut Page) -> Option<()> {
    let mut position = 0;
    while !steps.is_empty() {
        let count = take_number(&mut steps)?;
        new.get_mut(position..position + count)?
            .copy_from_slice(steps.split_off(..count)?);
        position += count;
        let length = take_number(&mut steps)?;
        let source = Source::from_number(take_number(&mut steps)?);
        new.get_mut(position..position + length)?
            .copy_from_slice(source.bytes(old, position)?.get(..length)?);
        position += length;
    }
    (position == PAGE_SIZE).then_some(())
}

fn common_prefix(left: &[u8], right: &[u8]) -> usize {
    let words = left.as_chunks::<16>().0.iter().zip(right.as_chunks().0);
    let whole = 16 * words.take_while(|(left, right)| left == right).count();
    if let Some((left, right)) = left[whole..]
        .first_chunk()
        .zip(right[whole..].first_chunk())
    {
        let different = u128::from_le_bytes(*left) ^ u128::from_le_bytes(*right);
        return whole + different.trailing_zeros() as usize / 8;
    }
    let rest = left[whole..].iter().zip(&right[whole..]);
    whole + rest.take_while(|(left, right)| left == right).count()
}

fn put_step(literal: &[u8], length: usize, source: Source, output: &mut Vec<u8>) {
    put_number(literal.len(), output);
    output.extend_from_slice(literal);
    put_number(length, output);
    put_number(source.to_number(), output);
}

/// Every number is under 2^14, so it takes two bytes at most.
fn put_number(number: usize, output: &mut Vec<u8>) {
    if number < 0x80 {
        output.push(number as u8);
    } else {
        output.extend([number as u8 | 0x80, (number >> 7) as u8]);
    }
}

fn take_number(steps: &mut &[u8]) -> Option<usize> {
    let low = usize::from(*steps.split_off_first()?);
    if low < 0x80 {
        return Some(low);
    }
    Some(low & 0x7f | usize::from(*steps.split_off_first()?) << 7)
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    fn edit(page: &mut Page, rng: &mut Rng) {
        let length = rng.usize(..=[8, 200, PAGE_SIZE][rng.clone().usize(..3)]);
        let [from, to] = [(); 2].map(|()| rng.usize(..=PAGE_SIZE - length));
        match rng.u8(..3) {
            0 => rng.fill(&mut page[to..to + length]),
            1 => page[to..to + length].fill(0),
            _ => page.copy_within(from..from + length, to),
        }
    }

    #[test]
    fn any_page_is_rebuilt_from_its_difference() {
        let mut rng = Rng::with_seed(1);
        let mut page = ZEROS;
        for _ in 0..20_000 {
            let old = page;
            (0..rng.u8(..5)).for_each(|_| edit(&mut page, &mut rng));
            let (mut steps, mut whole) = (Vec::new(), Vec::new());
            assert!(encode(&old, &page, &mut steps, usize::MAX));
            encode_whole(&page, &mut whole);
            for steps in [steps, whole] {
                let mut rebuilt = [0xff; PAGE_SIZE];
                assert!(apply(&old, &steps, &mut rebuilt).is_some() && rebuilt == page);
            }
        }
    }

    #[test]
    fn moved_bytes_are_not_repeated() {
        let mut old = ZEROS;
        Rng::with_seed(2).fill(&mut old);
        let mut new = old;
        new.rotate_left(1001);
        let mut steps = Vec::new();
        assert!(encode(&old, &new, &mut steps, usize::MAX));
        assert!(steps.len() < 20, "{}", steps.len());
    }

    #[test]
    fn malformed_steps_never_panic() {
        let mut rng = Rng::with_seed(3);
        for _ in 0..100_000 {
            let steps: Vec<u8> = (0..rng.u8(..12)).map(|_| rng.u8(..) & rng.u8(..)).collect();
            let _ = apply(&ZEROS, &steps, &mut [0; PAGE_SIZE]);
        }
    }
}
