//! The names by which a queued item's author said whom or what she meant. They are kept until the item ends.

use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::Sql;
use crate::Result;

/// Among whom a name is looked up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum NameOf {
    User,
    UserOrFormerUser,
    Circle,
}

impl NameOf {
    /// The ids of all who have this name.
    pub fn bearers(self, connection: &Connection, name: &str) -> Result<Vec<String>> {
        const USERS: &str = "SELECT id FROM circlestore_users WHERE name = ?1
            UNION SELECT user FROM circlestore_codes WHERE kind = 'invite' AND name = ?1";
        let sql = match self {
            Self::User => USERS,
            Self::UserOrFormerUser => {
                &format!("{USERS} UNION SELECT id FROM circlestore_former_users WHERE name = ?1")
            }
            Self::Circle => "SELECT id FROM circlestore_circles WHERE name = ?1",
        };
        connection.select(sql, [name], |row| row.get(0))
    }
}

/// A name that had one bearer when it was looked up.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct UsedName {
    pub of: NameOf,
    pub name: String,
    /// That bearer's id.
    pub taken_for: String,
}

fn key(seq: i64) -> String {
    format!("names used by item {seq}")
}

pub(crate) fn keep(connection: &Connection, seq: i64, names: &[UsedName]) -> Result<()> {
    connection.put(&key(seq), &names)
}

pub(super) fn forget(connection: &Connection, seq: i64) -> Result<()> {
    connection.forget(&key(seq))
}

/// The ids of all others who now bear a name that an item has used.
pub(crate) fn namesakes(connection: &Connection, seq: i64) -> Result<Vec<(NameOf, String)>> {
    let used: Vec<UsedName> = connection.get(&key(seq))?.unwrap_or_default();
    let mut namesakes = Vec::new();
    for it in used {
        let bearers = it.of.bearers(connection, &it.name)?.into_iter();
        namesakes.extend(
            bearers
                .filter(|id| *id != it.taken_for)
                .map(|id| (it.of, id)),
        );
    }
    Ok(namesakes)
}
