//! Telling whether a write would repeat what a restore of voided rows has done, by its [marks](crate::state::restore_marks).

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, DeviceId, Position};

use crate::{OpenedPart, Result, RowChange, key::Key, schema::LATEST, state::tables::Tables};

/// How a part stands with the rows that have been restored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Overlap {
    /// It changes none of them.
    None,
    /// It changes some.
    Some,
    /// Each of its changes has been made just so.
    Whole,
}

/// The keys that some parts take rows away from.
#[derive(Debug, Default)]
pub struct LeftKeys(BTreeSet<Key>);

impl LeftKeys {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Reads an audience's restore marks.
pub struct RepeatedChanges<'a>(pub(crate) Tables<'a>);

impl RepeatedChanges<'_> {
    /// Whether a restore has stood for an author's write with this sequence number. She enrolled at `author`.
    pub fn covers(&self, audience: Audience, (author, write): (Position, u64)) -> Result<bool> {
        Ok((1..=self.0.restored_through(audience, author)?).contains(&write))
    }

    /// It counts the restores after a position, and not those by one device.
    pub fn overlap(
        &self,
        (audience, after): (Audience, Position),
        except: DeviceId,
        part: &OpenedPart,
    ) -> Result<Overlap> {
        let (mut touches, mut is_whole) = (false, true);
        for change in &part.changes {
            let mark = self.0.restore_mark(audience, change)?;
            let mark = mark.filter(|it| it.position > after && !it.is_by(except));
            touches |= mark.is_some();
            is_whole &= mark.is_some_and(|it| it.is_of(change));
        }
        Ok(match (touches, is_whole) {
            (false, _) => Overlap::None,
            (true, false) => Overlap::Some,
            (true, true) => Overlap::Whole,
        })
    }

    /// Notes the keys of a part's deletes. A move and an update of a key have those too.
    pub fn note_left(&self, left: &mut LeftKeys, audience: Audience, part: &OpenedPart) {
        let deletes = (part.changes.iter()).filter(|it| matches!(it, RowChange::Delete { .. }));
        left.0
            .extend(deletes.filter_map(|it| self.key_of(audience, it)));
    }

    /// Whether a part inserts a row with one of those keys.
    pub fn fills(&self, left: &LeftKeys, audience: Audience, part: &OpenedPart) -> bool {
        let inserts = (part.changes.iter()).filter(|it| matches!(it, RowChange::Insert { .. }));
        (inserts.filter_map(|it| self.key_of(audience, it))).any(|it| left.0.contains(&it))
    }

    fn key_of(&self, audience: Audience, change: &RowChange) -> Option<Key> {
        let (table, row) = self.0.row_changed_by(audience, LATEST, change)?;
        Some(Key::primary(table, &row))
    }
}
