//! Conflicts whose keys are older than their position.
//!
//! A conflict with no [identity](super::identities) on record names rows as they were keyed just before its position. That is not so
//! if its author had missed a key's passing to another row, or if a restore has carried it over from an earlier position. One
//! record then says which position its keys belong to, and lasts as long as the conflicts do.

use circlestore_protocol::{Audience, Position};
use serde::{Deserialize, Serialize};

use super::{Filing, Kind, Record};
use crate::{
    Result, Value,
    state::{conflicts::Origin, tables::Tables},
    value::pack,
};

/// What one write's conflicts in an audience go back to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Basis {
    /// Their keys name the rows that had them just before this position.
    pub(crate) keys_before: Position,
    /// Their own position, unless they were carried over. Their `parents` belong to its schema.
    pub(crate) first_filed_at: Position,
}

impl From<Position> for Basis {
    fn from(position: Position) -> Self {
        Self {
            keys_before: position,
            first_filed_at: position,
        }
    }
}

impl Tables<'_> {
    pub(crate) fn basis_of(&self, audience: Audience, position: Position) -> Result<Basis> {
        let mut records = self.unused_records(audience, position, "change = 'basis'");
        let filed = match records.next().transpose()?.map(|it| it.content) {
            Some(Value::Blob(bytes)) => postcard::from_bytes(&bytes).ok(),
            _ => None,
        };
        Ok(filed.unwrap_or(position.into()))
    }
}

impl Filing<'_> {
    pub(crate) fn file_basis(&mut self, origin: Origin, unix_ms: u64, basis: Basis) -> Result<()> {
        self.insert(&Record {
            ordinal: self.next_ordinal(origin.position)?,
            kind: Kind::Basis,
            content: pack(Vec::new(), &basis).into(),
            ..self.blank_record(origin, unix_ms)?
        })
    }
}
