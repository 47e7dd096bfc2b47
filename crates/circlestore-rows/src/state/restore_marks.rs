//! Which lost changes a restore of voided rows has made again.
//!
//! A row's values cannot show that, since later writes may move it, delete it or set it back. So such a write leaves a
//! mark for each row that it changes, and one for each author whose lost writes it stands for. No verdict depends on
//! them. They tell a device that holds the same change not to send it.
//!
//! Marks are kept as the [versions](super::versions) of a table that does not exist. That makes them state: they are in
//! the digest, and in checkpoints. They outlast the retention.

use circlestore_protocol::{Audience, DeviceId, Position};

use super::{
    tables::Tables,
    versions::{Revision, Version, Versioned, Versions},
};
use crate::{
    OpenedPart, Result, RowChange,
    key::{Key, ShortHash},
    order::SortKey,
    schema::{LATEST, TableId},
    value::pack,
};

/// The table under which marks are kept. It sorts after every real one, and before that of the holders.
pub(crate) const TABLE: TableId = TableId(u16::MAX - 1);

/// The place among an audience's versions that all its marks follow.
pub(crate) fn start(audience: Audience) -> Versioned {
    record(audience, Vec::new())
}

/// Where the mark that is kept as this version was last set.
pub(crate) fn position_of(version: &Version) -> Position {
    let [position] = version.as_numbers();
    Position(position.cast_unsigned())
}

fn record(audience: Audience, key: Vec<u8>) -> Versioned {
    Versioned {
        audience,
        table: TABLE,
        key: SortKey::from_bytes(key),
    }
}

fn record_of_row(audience: Audience, key: &Key) -> Versioned {
    record(audience, [&[0][..], &ShortHash::from(key).0].concat())
}

fn record_of_author(audience: Audience, author: Position) -> Versioned {
    record(audience, [&[1][..], &author.0.to_be_bytes()].concat())
}

fn hash_of(value: &impl serde::Serialize) -> i64 {
    i64::from_le_bytes(ShortHash::of(&pack(Vec::new(), value)).0)
}

/// The latest restore of one row.
#[derive(Debug, Clone, Copy)]
pub(crate) struct RowMark {
    pub(crate) position: Position,
    device: i64,
    change: i64,
}

impl RowMark {
    pub(crate) fn is_by(&self, device: DeviceId) -> bool {
        self.device == hash_of(&device)
    }

    /// Whether it has made just this change.
    pub(crate) fn is_of(&self, change: &RowChange) -> bool {
        self.change == hash_of(change)
    }
}

impl Tables<'_> {
    /// The mark of the row that a change is to.
    pub(crate) fn restore_mark(
        &self,
        audience: Audience,
        change: &RowChange,
    ) -> Result<Option<RowMark>> {
        let Some((table, row)) = self.row_changed_by(audience, LATEST, change) else {
            return Ok(None);
        };
        let record = record_of_row(audience, &Key::primary(table, &row));
        Ok(Versions(self.connection()).get(&record)?.map(|version| {
            let [_, device, change] = version.as_numbers();
            RowMark {
                position: position_of(&version),
                device,
                change,
            }
        }))
    }

    /// The sequence number of the last write by an author that a restore has stood for, or 0.
    pub(crate) fn restored_through(&self, audience: Audience, author: Position) -> Result<u64> {
        let version = Versions(self.connection()).get(&record_of_author(audience, author))?;
        let [_, through] = version.unwrap_or_default().as_numbers();
        Ok(through.cast_unsigned())
    }

    /// Follows a part that has applied at this position, if it restores voided rows.
    pub(crate) fn mark_restored(
        &self,
        audience: Audience,
        (position, device): (Position, DeviceId),
        part: &OpenedPart,
    ) -> Result<Vec<Revision>> {
        let Some(lost_writes) = &part.terms.additions.after_loss.stands_for else {
            return Ok(Vec::new());
        };
        let (versions, mut revisions) = (Versions(self.connection()), Vec::new());
        let mut set = |row: Versioned, new: Version| -> Result<()> {
            let (old, new) = (versions.get(&row)?, Some(new));
            versions.set(&row, new.as_ref())?;
            revisions.push(Revision { row, old, new });
            Ok(())
        };
        let at = position.0.cast_signed();
        for change in &part.changes {
            if let Some((table, row)) = self.row_changed_by(audience, position, change) {
                set(
                    record_of_row(audience, &Key::primary(table, &row)),
                    Version::of_numbers([at, hash_of(&device), hash_of(change)]),
                )?;
            }
        }
        for lost in lost_writes {
            let through = (self.restored_through(audience, lost.author)?).max(lost.through);
            set(
                record_of_author(audience, lost.author),
                Version::of_numbers([at, through.cast_signed()]),
            )?;
        }
        Ok(revisions)
    }
}
