//! Dates and times in SQLite's usual spellings, as the number that their digits make.
//!
//! No calendar is involved, so any text that fits a layout comes back exactly.

/// A zero stands for any digit. Their order is part of the format.
const LAYOUTS: [&str; 4] = [
    "0000-00-00",
    "0000-00-00 00:00:00",
    "0000-00-00T00:00:00Z",
    "0000-00-00T00:00:00.000Z",
];

/// The layout that a text fits, and its digits.
fn digits_of(text: &str) -> Option<(u8, i64)> {
    let (number, layout) = (0..).zip(LAYOUTS).find(|(_, it)| it.len() == text.len())?;
    let add = |digits: i64, (byte, expected): (u8, u8)| match expected {
        b'0' => byte
            .is_ascii_digit()
            .then(|| 10 * digits + i64::from(byte - b'0')),
        _ => (byte == expected).then_some(digits),
    };
    Some((number, text.bytes().zip(layout.bytes()).try_fold(0, add)?))
}

/// `None` if there is no such layout, or the digits do not fit it.
pub(super) fn text_of(layout: u8, digits: i64) -> Option<String> {
    let mut text = LAYOUTS.get(usize::from(layout))?.as_bytes().to_vec();
    let mut left = u64::try_from(digits).ok()?;
    for byte in text.iter_mut().rev().filter(|byte| **byte == b'0') {
        *byte += (left % 10) as u8;
        left /= 10;
    }
    String::from_utf8(text).ok().filter(|_| left == 0)
}

/// By what each layout's digits must be multiplied to have those of the longest.
const SCALES: [i64; 4] = [1_000_000_000, 1000, 1000, 1];

/// The layout that a text fits, the digits of its date, and its milliseconds since midnight.
pub(super) fn split(text: &str) -> Option<(u8, i64, i64)> {
    let (layout, digits) = digits_of(text)?;
    let digits = digits * SCALES[usize::from(layout)];
    let (hours, minutes, ms) = (
        digits / 10_000_000 % 100,
        digits / 100_000 % 100,
        digits % 100_000,
    );
    (minutes < 60 && ms < 60_000).then_some((
        layout,
        digits / 1_000_000_000,
        (hours * 60 + minutes) * 60_000 + ms,
    ))
}

/// The reverse of [`split`].
pub(super) fn join(layout: u8, day: i64, ms: i64) -> Option<String> {
    if !(0..100_000_000).contains(&day) || !(0..100 * 3_600_000).contains(&ms) {
        return None;
    }
    let time = ms / 3_600_000 * 10_000_000 + ms / 60_000 % 60 * 100_000 + ms % 60_000;
    text_of(
        layout,
        (day * 1_000_000_000 + time) / SCALES.get(usize::from(layout))?,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_that_fits_comes_back_exactly_and_nothing_else_does() {
        for text in [
            "0000-00-00",
            "2027-01-31 23:59:60",
            "9999-99-99T99:99:99.999Z",
        ] {
            let (layout, digits) = digits_of(text).unwrap();
            assert_eq!(text_of(layout, digits).unwrap(), text);
        }
        for text in ["2027-01-31T23:59:60", "2027/01/31", "2027-01-é", ""] {
            assert_eq!(digits_of(text), None);
        }
        for (layout, digits) in [(0, 100_000_000), (1, -1), (4, 0)] {
            assert_eq!(text_of(layout, digits), None);
        }
    }
}
