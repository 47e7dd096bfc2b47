//! What a sealed name holds: the name itself, and perhaps the id that a staff directory has for its bearer.

use std::fmt;

/// Stands between the two.
const SEPARATOR: &str = "\0id:";

/// The text that is sealed as the name of a user or a circle.
///
/// A user's is signed by the admin who invited her, and never changes. So nobody can take another's id.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Label {
    /// What apps show.
    pub name: String,
    /// Set for what a directory has made. A circle's is empty, since a directory knows circles by their names.
    pub directory_id: Option<String>,
}

impl From<&str> for Label {
    fn from(text: &str) -> Self {
        let parts = text.split_once(SEPARATOR);
        Self {
            name: parts.map_or(text, |(name, _)| name).to_owned(),
            directory_id: parts.map(|(_, id)| id.to_owned()),
        }
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.directory_id {
            Some(id) => write!(f, "{}{SEPARATOR}{id}", self.name),
            None => f.write_str(&self.name),
        }
    }
}
