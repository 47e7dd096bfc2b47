//! What a sealed name holds: the name itself, and perhaps the id that a staff directory has for its bearer.

use std::fmt;

use crate::{CircleId, Composer, Denial, Rejection, denial::require, limits};

/// Stands between the two.
const SEPARATOR: &str = "\0id:";

/// The text that is sealed as the name of a user or a circle.
///
/// A user's is signed by the admin who invited her, and never changes. So nobody can take another's id.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Label {
    /// What apps show.
    pub name: String,
    /// Set for what a directory has made. A circle's says whose directory that is, and what it calls the circle.
    pub directory_id: Option<String>,
}

impl Composer<'_> {
    /// The text to seal for a circle's new name. It keeps the present directory id unless it brings its own, so that no
    /// rename takes a circle out of its directory.
    pub(crate) fn relabel(&self, circle: CircleId, name: &str) -> Result<String, Denial> {
        let present = || {
            let (epoch, sealed) = self.rosters.circle(circle)?.name()?;
            self.keyring
                .get(circle.into(), *epoch)?
                .open_label(sealed)?
                .directory_id
        };
        let mut label = Label::from(name);
        label.directory_id = label.directory_id.or_else(present);
        let text = label.to_string();
        require(text.len() <= limits::NAME_BYTES, Rejection::WriteTooLarge).map(|()| text)
    }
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
