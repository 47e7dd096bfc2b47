//! Which row had a key in format 8, for the keys that more than one row had had.
//!
//! Once a key had passed to another row it got a [`Holder`], and a part reached the new row only if it
//! [named](crate::Additions::seen) the write that put it there. [`vacated`](crate::state::deletions::legacy::vacated) decided when a
//! key had passed. From format 9 no key gets one, and the last holder only gives an older row its [`Born`](crate::Born).
//!
//! Holders are kept as the [versions](crate::state::versions) of a table that does not exist, under hashes of their keys.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position, WriteId};
use serde::{Deserialize, Serialize};

use crate::state::{
    reference_history::{HistoryPage, ReferenceHistory},
    tables::Tables,
    versions::{Revision, Version, Versioned, Versions},
};
use crate::{
    Result,
    key::{Key, ShortHash},
    order::SortKey,
    schema::{ColumnId, TableId},
};

/// The table under which holders are kept. It sorts after every real one.
pub(crate) const TABLE: TableId = TableId(u16::MAX);

fn record_of(key: ShortHash, audience: Audience) -> Versioned {
    Versioned {
        key: SortKey::from_bytes(key.0.to_vec()),
        ..start(audience)
    }
}

impl From<&Key> for ShortHash {
    fn from(key: &Key) -> Self {
        Self::of(&key.without_types())
    }
}

/// The place among an audience's versions that all its holders follow.
fn start(audience: Audience) -> Versioned {
    Versioned {
        audience,
        table: TABLE,
        key: SortKey::default(),
    }
}

/// A key's table and its last column, by which a drop finds its holder.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct KeySource(pub(crate) [u8; 4]);

impl KeySource {
    pub(crate) fn new(table: TableId, column: ColumnId) -> Self {
        Self((u32::from(table.0) << 16 | u32::from(column as u16)).to_be_bytes())
    }
}

/// The last row to have come to a key.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holder {
    /// Where the key last passed from one row to another, and by which write. It is the log's start if it never has.
    pub(crate) passed_at: Position,
    pub(crate) passed_by: WriteId,
    /// Where the row last came to the key, and by which write. That is later if it has left and come back.
    pub(crate) arrived_at: Position,
    pub(crate) arrived_by: WriteId,
    /// Where it first came to the key, which tells it from the key's other rows. It is the log's start for the first of them.
    pub(crate) since: Position,
    /// The values with which it last came.
    pub(crate) arrived_as: ShortHash,
}

impl Holder {
    /// The [`since`](Self::since) of a row that came after the values of the key's only former row were forgotten.
    pub(crate) const UNCOMPARED: Position = Position(1);

    /// For a key that has had one row, once the `Forget` at `now` reaches its leaving. It has the key's source in the place
    /// of a write that passed it, and the position of that leaving in the place of values.
    pub(crate) fn of_forgotten(source: KeySource, left_at: Position, now: Position) -> Self {
        let mut passed_by = WriteId::default();
        passed_by.0[..size_of::<KeySource>()].copy_from_slice(&source.0);
        Self {
            passed_by,
            arrived_at: now,
            arrived_as: ShortHash(left_at.0.to_le_bytes()),
            ..Self::default()
        }
    }

    /// That of [such a holder](Self::of_forgotten).
    pub(crate) fn source(&self) -> KeySource {
        KeySource(std::array::from_fn(|index| self.passed_by.0[index]))
    }

    /// Where the row left, if this is [such a holder](Self::of_forgotten).
    pub(crate) fn forgotten_departure(&self) -> Option<Position> {
        let left_at = Position(u64::from_le_bytes(self.arrived_as.0));
        (*self == Self::of_forgotten(self.source(), left_at, self.arrived_at)).then_some(left_at)
    }

    pub(crate) fn of(version: &Version) -> Self {
        let [passed_at, passed_by, arrived_at, arrived_by, since, values] = version.as_numbers();
        let position = |it: i64| Position(it.cast_unsigned());
        Self {
            passed_at: position(passed_at),
            passed_by: WriteId(passed_by.to_le_bytes()),
            arrived_at: position(arrived_at),
            arrived_by: WriteId(arrived_by.to_le_bytes()),
            since: position(since),
            arrived_as: ShortHash(values.to_le_bytes()),
        }
    }

    fn as_version(&self) -> Version {
        Version::of_numbers([
            self.passed_at.0.cast_signed(),
            i64::from_le_bytes(self.passed_by.0),
            self.arrived_at.0.cast_signed(),
            i64::from_le_bytes(self.arrived_by.0),
            self.since.0.cast_signed(),
            i64::from_le_bytes(self.arrived_as.0),
        ])
    }

    /// Whether the key has passed, and by none of these writes.
    pub(crate) fn is_unseen(&self, seen: &BTreeSet<WriteId>) -> bool {
        self.has_passed() && !seen.contains(&self.passed_by) && !seen.contains(&self.arrived_by)
    }

    /// Whether another row has had the key.
    pub(crate) fn has_passed(&self) -> bool {
        self.passed_at > Position::START
    }
}

impl Tables<'_> {
    pub(crate) fn holder(&self, audience: Audience, key: ShortHash) -> Result<Option<Holder>> {
        let version = Versions(self.connection()).get(&record_of(key, audience))?;
        Ok(version.as_ref().map(Holder::of))
    }

    /// The write that a part must name to reach the confirmed row with this key, if it must name any.
    pub(crate) fn passed_by(&self, audience: Audience, key: &Key) -> Result<Option<WriteId>> {
        if !self.may_have_holders()? {
            return Ok(None);
        }
        let holder = self.holder(audience, key.into())?;
        Ok(holder.filter(Holder::has_passed).map(|it| it.passed_by))
    }

    /// The holder of a store value that circles may reference, as it was at a position that the store may have passed.
    pub(crate) fn holder_in_store(&self, key: ShortHash, at: Position) -> Result<Option<Holder>> {
        let mut holder = self.holder(Audience::Store, key)?;
        while let Some(later) = holder.take_if(|it| it.arrived_at > at) {
            ReferenceHistory(self.connection()).scan_at(later.arrived_at, |page| {
                if let HistoryPage::Succeeded(former) = page
                    && let Some(&(_, found)) = former.iter().find(|it| it.0 == key)
                {
                    holder = Some(found).filter(|it| it.arrived_at < later.arrived_at);
                }
            })?;
        }
        Ok(holder)
    }

    /// Visits the audience's holders, while `visit` says to go on.
    pub(crate) fn scan_holders(
        &self,
        audience: Audience,
        mut visit: impl FnMut(ShortHash, Holder) -> bool,
    ) -> Result<()> {
        Versions(self.connection()).scan(audience, Some(&start(audience)), |row, version| {
            let key = row.key.as_bytes().try_into();
            (key.ok()).is_none_or(|key| visit(ShortHash(key), Holder::of(&version)))
        })
    }

    pub(crate) fn set_holder(
        &self,
        audience: Audience,
        key: ShortHash,
        holder: Option<&Holder>,
    ) -> Result<Revision> {
        let (row, versions) = (record_of(key, audience), Versions(self.connection()));
        let (old, new) = (versions.get(&row)?, holder.map(Holder::as_version));
        versions.set(&row, new.as_ref())?;
        Ok(Revision { row, old, new })
    }
}
