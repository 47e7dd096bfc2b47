//! What is inside a sealed part: a tag, then row changes, a migration, or the sealed half of a manifest.

use circlestore_protocol::codec::{decode, encode};
use circlestore_rows::Part;

use super::checkpoints::Contents;

const CHANGES: u8 = 0;
const MIGRATION: u8 = 1;
const CONTENTS: u8 = 2;

pub(super) enum Body {
    Changes(Part),
    Migration(String),
    Contents(Box<Contents>),
    /// It did not open or did not parse, or a reset gave up its epoch.
    Malformed,
}

impl Body {
    pub fn of_changes(part: &Part) -> Vec<u8> {
        [&[CHANGES], &part.encode()[..]].concat()
    }

    pub fn of_migration(ddl: &str) -> Vec<u8> {
        [&[MIGRATION], ddl.as_bytes()].concat()
    }

    pub fn of_contents(contents: &Contents) -> Vec<u8> {
        encode(&(CONTENTS, contents))
    }

    pub fn decode(bytes: &[u8]) -> Self {
        match bytes {
            [CHANGES, part @ ..] => Part::decode(part).map_or(Self::Malformed, Self::Changes),
            [MIGRATION, ddl @ ..] => {
                str::from_utf8(ddl).map_or(Self::Malformed, |ddl| Self::Migration(ddl.into()))
            }
            [CONTENTS, contents @ ..] => decode(contents).map_or(Self::Malformed, Self::Contents),
            _ => Self::Malformed,
        }
    }

    pub fn contents(&self) -> Option<&Contents> {
        if let Self::Contents(contents) = self { Some(contents) } else { None }
    }

    pub fn changes(&self) -> Option<&Part> {
        match self {
            Self::Changes(part) => Some(part),
            _ => None,
        }
    }
}
