//! Telling a mistyped place from a new one.
//!
//! A relay that has lost its disk knows nothing of its mirror, so an empty place looks as it does at a first start. The
//! only evidence is in the storage: a mirror whose name is a slip of the finger away.

use std::path::{Path, is_separator};

use itertools::Itertools;

use super::{MirrorError, Place, s3};

/// Shorter words, and numbers, are how people tell their relays apart.
const SHORTEST_WORD: usize = 4;

impl Place {
    /// Fails if this place, which is empty, is next to a mirror with nearly the same name.
    pub(super) async fn check_is_not_misspelt(&self, data: &Path) -> Result<(), MirrorError> {
        let Some(address) = &self.address else {
            return Ok(());
        };
        for other in similar_addresses(address).await {
            if holds_a_mirror(&other, data).await {
                let problem = format!(
                    "it is empty, and {other} holds a mirror; correct the name, or run `circlestore create-mirror` if it is to be new"
                );
                return Err(MirrorError::BadPlace(self.name(), problem));
            }
        }
        Ok(())
    }
}

async fn holds_a_mirror(address: &str, data: &Path) -> bool {
    match Place::existing(address, data) {
        Some(place) => matches!(place.is_a_relays().await, Ok(true)),
        None => false,
    }
}

/// The addresses that have, for one of this one's folders, a similar folder that exists.
async fn similar_addresses(address: &str) -> Vec<String> {
    let mut similar = Vec::new();
    for (at, _) in address.match_indices(is_separator) {
        let (above, rest) = address.split_at(at + 1);
        let (name, below) = rest.split_at(rest.find(is_separator).unwrap_or(rest.len()));
        let names = folders_in(above).await.unwrap_or_default().into_iter();
        let names = names.filter(|it| is_a_slip(name, it));
        similar.extend(names.map(|it| format!("{above}{it}{below}")));
    }
    similar
}

/// A relay need not be allowed to list anything outside its mirror.
async fn folders_in(address: &str) -> Option<Vec<String>> {
    match address.strip_prefix("s3://") {
        Some(address) => s3::folders_in(address).await,
        None => {
            let entries = Path::new(address).read_dir().ok()?.flatten();
            Some(Vec::from_iter(
                entries.flat_map(|it| it.file_name().into_string()),
            ))
        }
    }
}

/// Whether two names differ only in case and punctuation, or by one letter of one word.
fn is_a_slip(one: &str, other: &str) -> bool {
    let words = |name: &str| {
        let kinds = name
            .chars()
            .chunk_by(|it| (it.is_alphabetic(), it.is_numeric()));
        let words = kinds.into_iter().filter(|it| it.0 != (false, false));
        Vec::from_iter(words.map(|it| String::from_iter(it.1).to_lowercase()))
    };
    let (ones, others) = (words(one), words(other));
    let differing = ones.iter().zip(&others).filter(|it| it.0 != it.1);
    let is_close = |(one, other): (&String, &String)| {
        one.starts_with(char::is_alphabetic)
            && one.len().max(other.len()) >= SHORTEST_WORD
            && strsim::osa_distance(one, other) == 1
    };
    one != other
        && ones.len() == others.len()
        && differing
            .at_most_one()
            .is_ok_and(|it| it.is_none_or(is_close))
}
