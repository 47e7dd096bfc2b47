//! How a directory compares names, and how it marks its circles.

use circlestore_protocol::{Label, UserId, limits};
use unicode_normalization::UnicodeNormalization;

use crate::{Error, Result, api::membership::check_name};

/// Soft hyphens, zero-width spaces and direction marks, which come with pasted text.
const INVISIBLE: [char; 6] = [
    '\u{ad}', '\u{200b}', '\u{200e}', '\u{200f}', '\u{2060}', '\u{feff}',
];

/// The form in which a directory compares names. It ignores case, spacing, the shape of quotes and dashes, and the
/// encoding of accents. Marks hold its hash, so changing it changes a stored format.
pub fn name_key(name: &str) -> String {
    let visible = name.replace(INVISIBLE, "").to_lowercase();
    let visible = (visible.replace(['‘', '’'], "'").replace(['“', '”'], "\""))
        .replace(['‐', '‑', '–', '—'], "-");
    Vec::from_iter(visible.split_whitespace())
        .join(" ")
        .nfc()
        .collect()
}

/// Titles, credentials and suffixes, which many people share.
const NO_NAMES: &str = "mr mrs ms miss mx dr doctor prof nurse sister rev sir dame jr sr ii iii iv \
    rn lpn lvn cna hha pca aprn np pa md do phd bsn msn msw lcsw pt pta dpt ot ota slp";

/// Whether two names under one id differ at most in the surname. Any other change may mean that the id has gone to
/// someone else.
pub(super) fn is_same_person(known: &str, listed: &str) -> bool {
    let [(all, rest), (all_listed, rest_listed)] = [known, listed].map(with_and_without_surname);
    let is_a_name =
        |word: &String| word.chars().count() > 1 && !NO_NAMES.split(' ').any(|it| it == word);
    let names_in = |words: &[String]| words.iter().filter(|it| is_a_name(it)).count();
    // A second surname may have been added or dropped.
    let is_extended = |short: &[String], (long, rest): (&[String], &[String])| {
        short == rest && names_in(long) > names_in(short) && names_in(short) > 1
    };
    name_key(known) == name_key(listed)
        || rest == rest_listed && names_in(&rest) > 0
        || is_extended(&all, (&all_listed, &rest_listed))
        || is_extended(&all_listed, (&all, &rest))
}

/// A name's words. The surname is the last before any comma, or the first if only that is in capitals.
fn with_and_without_surname(name: &str) -> (Vec<String>, Vec<String>) {
    fn words(text: &str) -> impl Iterator<Item = &str> {
        (text.split([' ', ',', '.', '\u{a0}'])).filter(|it| !it.trim().is_empty())
    }
    let is_capitals = |word: &str| {
        word.chars().count() > 1
            && !word.contains(char::is_lowercase)
            && word.contains(char::is_uppercase)
    };
    let head = Vec::from_iter(words(name.split(',').next().unwrap_or(name)));
    let surname = match &head[..] {
        [first, .., last] if is_capitals(first) && !is_capitals(last) => 0,
        _ => head.len().saturating_sub(1),
    };
    let all = Vec::from_iter(words(name).map(name_key));
    let rest = all.iter().enumerate().filter(|(at, _)| *at != surname);
    (all.clone(), rest.map(|(_, it)| it.clone()).collect())
}

/// Says whose directory a circle belongs to, and what that directory calls it. It is sealed with the circle's name,
/// and a rename keeps it. It holds two hashes, which leaves more room for the name.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Mark(pub String);

impl Mark {
    pub fn new(operator: UserId, listed_as: &str) -> Self {
        Self(short_hash(&operator.to_string()) + &Self::hash_of_name(listed_as))
    }

    pub fn hash_of_name(name: &str) -> String {
        short_hash(&name_key(name))
    }

    pub fn is_of(&self, operator: UserId) -> bool {
        self.0.starts_with(&short_hash(&operator.to_string()))
    }

    /// The hash of the name under which the circle was listed. Marks from before format 8 are empty.
    pub fn listed_as(&self) -> Option<&str> {
        self.0.get(HASH_DIGITS..)
    }
}

const HASH_DIGITS: usize = 16;

fn short_hash(text: &str) -> String {
    blake3::hash(text.as_bytes()).to_hex()[..HASH_DIGITS].to_owned()
}

/// The text to seal for a person with her id, or for a circle with its mark.
pub(super) fn label(name: &str, id: &str) -> Result<String> {
    check_name(name)?;
    let (name, directory_id) = (name.to_owned(), Some(id.to_owned()));
    let label = Label { name, directory_id }.to_string();
    match label.len() <= limits::NAME_BYTES {
        true => Ok(label),
        false => Err(Error::BadName),
    }
}

#[cfg(test)]
mod tests {
    use super::is_same_person;

    #[test]
    fn only_a_change_of_the_surname_leaves_a_person_the_same() {
        for (known, listed) in [
            ("Eve Lee", "Eve Lee-Park"),
            ("Eve Lee", "Eve Lee Park"),
            ("Ann Smith, RN", "Ann Jones, RN"),
            ("Smith, Dr Ann", "Jones, Dr. Ann"),
            ("SMITH Ann", "JONES Ann"),
        ] {
            assert!(
                is_same_person(known, listed) && is_same_person(listed, known),
                "{listed}"
            );
        }
        for (known, listed) in [
            ("Eve", "Fay"),
            ("Lee", "Lee Park"),
            ("Al Smith", "Al Smith Jr"),
            ("Ann Smith, RN", "Bob Jones, RN"),
            ("Dr Ann Smith", "Dr Bob Jones"),
            ("Mrs Smith", "Mrs Jones"),
            ("Smith, Mr Al", "Jones, Mr Bo"),
            ("J. Smith", "J. Jones"),
            ("Mary Ann Lee", "Mary Jo Kim"),
            ("SMITH John", "SMITH Mary"),
        ] {
            assert!(
                !is_same_person(known, listed) && !is_same_person(listed, known),
                "{listed}"
            );
        }
    }
}
