//! What spreadsheets and exports write in place of a value.

/// Spreadsheets' errors that have no closing mark, in several languages.
const BARE_ERRORS: [&str; 9] = [
    "NV",
    "NB",
    "SAKNAS",
    "PUUTTUU",
    "YOK",
    "HIÁNYZIK",
    "NENÍ_K_DISPOZICI",
    "GETTING_DATA",
    "ERROR",
];
const NULLS: [&str; 8] = [
    "NULL", "null", "(null)", "<null>", "[NULL]", "\\N", "<NA>", "NaN",
];
const WORDS: [&str; 12] = [
    "na",
    "n/a",
    "n.a.",
    "nan",
    "nil",
    "none",
    "null",
    "undefined",
    "unknown",
    "(blank)",
    "false",
    "0",
];

/// Whether no person would have written it, as with `#N/A`, `#REF!`, `Err:502` and `NULL`.
pub fn is_error(cell: &str) -> bool {
    let is_an_errors_name = |name: &str| {
        name.ends_with(['!', '?'])
            || BARE_ERRORS.contains(&name)
            || name.chars().all(|it| it == '#')
            || matches!(Vec::from_iter(name.chars())[..], [first, '/', _] if first.is_alphabetic())
    };
    NULLS.contains(&cell)
        || cell.strip_prefix('#').is_some_and(is_an_errors_name)
        || cell.strip_prefix("Err:").is_some_and(is_digits)
}

/// Whether it usually stands for no value, but could be a name.
pub fn may_mean_nothing(cell: &str) -> bool {
    WORDS.contains(&cell.to_lowercase().as_str()) || cell.chars().all(|it| "-–—?._".contains(it))
}

/// Whether it is a number in scientific notation, such as `7.70012E+11`.
pub fn is_rounded_number(cell: &str) -> bool {
    let parts = cell.split_once("E+").or(cell.split_once("e+"));
    parts.is_some_and(|(digits, power)| digits.split(['.', ',']).all(is_digits) && is_digits(power))
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit())
}
