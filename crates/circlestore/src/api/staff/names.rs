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
