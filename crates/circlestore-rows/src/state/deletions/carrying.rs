//! Records in checkpoints.
//!
//! A delta checkpoint has each record that has changed in its range, as it is at the end. One that has been
//! forgotten is simply not there: the [mark](super::forgetting), which sorts first, says which those are.

use circlestore_protocol::{Audience, Position};

use super::{COLUMNS, Filing, Kind, Record, table_for};
use crate::{
    Error, Result, Value,
    state::{conflicts::Origin, sql},
};

pub(super) const MISSHAPEN: Error = Error::BadCheckpoint("a record of a deleted row is misshapen");

/// The query for the records that have changed after `from`. It takes the audience, the position and the ordinal
/// after which to begin, and the last position.
pub(crate) fn select_changed(audience: Audience, from: Option<Position>) -> String {
    format!(
        "SELECT {COLUMNS} FROM {} WHERE audience = +?1 AND (position, ordinal) > (?2, ?3) AND position <= ?4 \
         AND changed > {} ORDER BY position, ordinal",
        table_for(audience),
        from.map_or(-1, sql)
    )
}

impl Filing<'_> {
    /// Takes a record from a checkpoint, for a device that has read the audience up to `held_through`.
    pub(crate) fn load(
        &mut self,
        mut values: Vec<Value>,
        held_through: Position,
        unix_ms: u64,
    ) -> Result<()> {
        use Value::{Integer, Text};
        let content = values.get_mut(7).map(std::mem::take).ok_or(MISSHAPEN)?;
        let [
            Integer(position @ 0..),
            Integer(ordinal),
            Text(write),
            Text(author),
            Integer(noted_at),
            Text(table_name),
            Text(kind),
            _,
            rest @ ..,
        ] = &values[..]
        else {
            return Err(MISSHAPEN);
        };
        // A checkpoint from before format 7 has neither.
        let (kept_from, is_state) = match rest {
            [] => (position, false),
            [Integer(kept_from @ 0..), Integer(is_state @ 0..=1)] => (kept_from, *is_state == 1),
            _ => return Err(MISSHAPEN),
        };
        let parsed = || {
            Some(Record {
                audience: self.audience,
                origin: Origin {
                    position: Position(position.cast_unsigned()),
                    write: write.parse().ok()?,
                    author: author.parse().ok()?,
                },
                ordinal: match is_state {
                    true => u32::try_from(*ordinal).ok().filter(|it| *it < 1 << 31)?,
                    false => 0,
                },
                kind: match (is_state, kind.as_str()) {
                    (false, "relinked") => Kind::Returned,
                    _ => Kind::named(kind)?,
                },
                is_state,
                kept_from: Position(kept_from.cast_unsigned()).min(self.at),
                noted_at: (*noted_at).clamp(0, unix_ms.cast_signed()),
                table_name: table_name.clone(),
                content,
            })
        };
        match (parsed(), is_state) {
            (Some(record), true) => self.load_state(&record),
            (None, true) => Err(MISSHAPEN),
            (Some(record), false) if record.origin.position > held_through => {
                self.load_legacy(record)
            }
            (_, false) => Ok(()),
        }
    }

    fn load_state(&mut self, record: &Record) -> Result<()> {
        if !matches!(record.content, Value::Blob(_) | Value::Null) {
            return Err(MISSHAPEN);
        }
        let (tables, position) = (self.tables, record.origin.position);
        if position == Position::START {
            return self.forget_as_loaded(record.kept_from);
        }
        let ordinals = record.ordinal..record.ordinal + 1;
        if let Some(old) = tables.records(self.audience, position, &ordinals).next() {
            self.remove(&old?)?;
        }
        // An earlier run of the load plan may have what a later one has forgotten.
        match tables.mark(self.audience)? {
            _ if matches!(record.kind, Kind::Offer | Kind::Archive) => self.insert(record),
            Some(mark) if record.kept_from <= mark.kept_from => Ok(()),
            _ => self.insert(record),
        }
    }
}
