//! The times that rows hold, as seconds since 1970.
//!
//! Verdicts depend on this, so it is not left to SQLite, which reads a clock for `'now'` and takes any number for a date.

use crate::Value;

pub(crate) const DAY: i64 = 24 * 60 * 60;
/// The start of the year 10000.
const END: f64 = 253_402_300_800.0;
const JULIAN_DAY_OF_1970: f64 = 2_440_587.5;

/// The time of a date or a time in ISO 8601, of a Julian day, or of Unix seconds. `None` for anything else.
pub(crate) fn of(value: &Value) -> Option<i64> {
    match value {
        Value::Integer(number) => of_number(*number as f64),
        Value::Real(number) => of_number(*number),
        Value::Text(text) => of_text(text).or_else(|| of_number(text.parse().ok()?)),
        Value::Null | Value::Blob(_) => None,
    }
}

fn of_number(number: f64) -> Option<i64> {
    let seconds = match number {
        // The years 1 to 9999. As seconds, these would all be early in 1970.
        1_721_425.5..5_373_484.5 => (number - JULIAN_DAY_OF_1970) * DAY as f64,
        // A smaller number is more likely a 0 for "not yet", or a date such as 20270131, than a time before 1973.
        1e8..END => number,
        _ => return None,
    };
    Some(seconds.floor() as i64)
}

fn of_text(text: &str) -> Option<i64> {
    let mut rest = Unread(text.as_bytes());
    let year = rest.number(b"", 4, 9999)?;
    let (month, day) = (rest.number(b"-", 2, 12)?, rest.number(b"-", 2, 31)?);
    if month == 0 || day == 0 || days_until(year, month, day) >= days_until(year, month + 1, 1) {
        return None;
    }
    let mut seconds = days_until(year, month, day) * DAY;
    if let Some(hours) = (rest.number(b"T", 2, 24)).or_else(|| rest.number(b" ", 2, 24)) {
        seconds += hours * 3600 + rest.number(b":", 2, 59)? * 60;
        if let Some(more) = rest.number(b":", 2, 59) {
            seconds += more;
            if rest.number(b".", 1, 9).is_some() {
                while rest.number(b"", 1, 9).is_some() {}
            }
        }
        rest.0 = rest.0.trim_ascii_start();
        seconds -= rest.zone()?;
    }
    rest.0.trim_ascii().is_empty().then_some(seconds)
}

struct Unread<'a>(&'a [u8]);

impl Unread<'_> {
    /// Takes a separator and so many digits, or nothing.
    fn number(&mut self, separator: &[u8], digits: usize, most: i64) -> Option<i64> {
        let (own, rest) = self.0.strip_prefix(separator)?.split_at_checked(digits)?;
        let add = |sum, it: &u8| it.is_ascii_digit().then(|| sum * 10 + i64::from(it - b'0'));
        let number = own.iter().try_fold(0, add).filter(|it| *it <= most)?;
        self.0 = rest;
        Some(number)
    }

    /// How many seconds the time is ahead of UTC.
    fn zone(&mut self) -> Option<i64> {
        for (separator, sign) in [(b"+", 1), (b"-", -1)] {
            if let Some(hours) = self.number(separator, 2, 14) {
                return Some(sign * (hours * 3600 + self.number(b":", 2, 59)? * 60));
            }
        }
        if let [b'Z' | b'z', rest @ ..] = self.0 {
            self.0 = rest;
        }
        Some(0)
    }
}

/// The days from 1970 to a date. The month may be 13.
fn days_until(year: i64, month: i64, day: i64) -> i64 {
    // In a year that starts in March, the leap day comes last.
    let (year, month) = (year - i64::from(month < 3), (month + 9) % 12);
    let leap_days = year.div_euclid(4) - year.div_euclid(100) + year.div_euclid(400);
    year * 365 + leap_days + (153 * month + 2) / 5 + day - 719_469
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_read_as_sqlite_reads_it() {
        let connection = rusqlite::Connection::open_in_memory().unwrap();
        let mut read = connection.prepare("SELECT unixepoch(?, 'auto')").unwrap();
        let mut random = fastrand::Rng::with_seed(1);
        let endings = [
            "",
            " 07:08",
            "T23:59:59Z",
            "T01:02:03.456+05:30",
            " 12:00:00 -08:00",
        ];
        let dates = (0..5_000).map(|index| {
            let (year, month, day) = (random.u16(1..9999), random.u8(1..=12), random.u8(1..=28));
            format!("{year:04}-{month:02}-{day:02}{}", endings[index % 5]).into()
        });
        let others = [
            "2024-02-29".into(),
            "2026-12-31".into(),
            1_800_000_000.into(),
            Value::Real(2_460_000.75),
        ];
        for value in dates.chain(others) {
            let expected: i64 = read.query_one([&value], |row| row.get(0)).unwrap();
            assert_eq!(of(&value), Some(expected), "{value:?}");
        }
    }

    #[test]
    fn what_is_no_certain_time_is_not_read() {
        let texts = [
            "now",
            "",
            "12:30",
            "2026-02-29",
            "2026-13-01",
            "2026-00-10",
            "2026-01-01 x",
            "1/2/2026",
            "nan",
            "20270131",
        ];
        let numbers = [-1, 0, 2027, 20_270_131, 1_800_000_000_000].map(Value::Integer);
        for value in texts.map(Value::from).into_iter().chain(numbers) {
            assert_eq!(of(&value), None, "{value:?}");
        }
    }
}
