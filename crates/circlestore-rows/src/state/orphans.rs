//! The parents that a set-aside row keeps.

use circlestore_protocol::{Audience, Position};
use serde::Deserialize;
use serde_json::{Map, Value as Json};

use super::{sql, tables::Tables};
use crate::{Identity, Result, Value};

/// One of the store rows in a conflict's `parents`.
#[derive(Deserialize)]
pub(crate) struct Parent {
    pub(crate) table: String,
    pub(crate) content: Map<String, Json>,
    /// Whether only [a checkpoint's publisher](super::deleted_parents::mark_unverified_parents) says so.
    #[serde(default)]
    pub(crate) unverified: bool,
    /// From format 9.
    #[serde(default)]
    identity: Json,
}

impl Parent {
    pub(crate) fn identity(&self) -> Option<Identity> {
        match Value::from_json(&self.identity)? {
            Value::Blob(bytes) => postcard::from_bytes(&bytes).ok(),
            _ => None,
        }
    }
}

impl Tables<'_> {
    /// The JSON lists of them that an audience's conflicts at one position have.
    pub(crate) fn parent_lists(
        &self,
        audience: Audience,
        position: Position,
    ) -> Result<Vec<String>> {
        let mut select = self.connection().prepare_cached(
            "SELECT parents, ordinal FROM circlestore_conflicts WHERE audience = +?1 AND position = +?2 AND parents NOT NULL
             UNION ALL SELECT parents, ordinal FROM circlestore_parents WHERE audience = +?1 AND position = +?2 ORDER BY ordinal",
        )?;
        let lists = select.query_map((audience.to_string(), sql(position)), |row| row.get(0))?;
        Ok(lists.collect::<Result<_, _>>()?)
    }
}
