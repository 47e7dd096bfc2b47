//! A reset takes rows from an audience, and must leave them on each device that had them.

use std::collections::BTreeSet;

use circlestore::Device;

use super::{Checker, readers::Sight};
use crate::{
    catalog::{KEYS, ModelRow, select},
    violation::{Checked, ensure},
};

/// A row that a device was seen to have at a position, and that no write changed before a reset.
pub(super) type HeldRow = (u64, ModelRow);

impl Checker {
    /// Comes before the oracles start again, while they still have the history that the reset ends.
    pub(super) fn note_rows_held(&mut self) {
        let Some(expected) = &self.expected else {
            return;
        };
        for watched in &mut self.watched {
            let Sight {
                position, ready, ..
            } = &watched.sight;
            if *position < self.last_reset.max(1) {
                continue;
            }
            let stays = |row: &&ModelRow| expected.since(*position).all(|it| it.rows.contains(row));
            let rows = expected.at(*position).rows.iter();
            let held = rows
                .filter(|row| ready.contains(&row.audience))
                .filter(stays);
            (watched.held_rows).extend(held.map(|row| (*position, row.clone())));
        }
    }

    /// Follows a look at a device that is past the latest reset.
    pub(super) fn check_last_copies(
        &mut self,
        phone: usize,
        device: &Device,
        sight: &Sight,
    ) -> Checked {
        let held = std::mem::take(&mut self.watched[phone].held_rows);
        if held.is_empty() {
            return Ok(());
        }
        let keys = KEYS.map(|key| format!("content ->> '{key}'")).join(", ");
        let sql = format!(
            "SELECT audience, table_name, quote(coalesce({keys})) FROM circlestore_voided_rows WHERE error IS NULL"
        );
        let kept = BTreeSet::from_iter(select::<3>(device, &sql, &[])?);
        let (id, expected) = (self.watched[phone].id, self.expecting()?);
        for (position, row) in held {
            let has_key = |rows: &BTreeSet<ModelRow>| rows.iter().any(|it| it.key() == row.key());
            if !sight.listed.contains(&row.audience)
                || self.members.lost_since(id, row.audience, position)
                || self.is_revoked_since(phone, position)
                || expected.since(position).any(|it| has_key(&it.rows))
            {
                continue;
            }
            self.diary.count("a row is kept through a reset");
            let ModelRow {
                audience,
                table,
                id,
                ..
            } = &row;
            ensure!(
                kept.contains(&[audience.to_string(), table.clone(), id.clone()]),
                Saved,
                "d{phone} had {row:?} at {position}, and a reset has left it nowhere"
            );
        }
        Ok(())
    }
}
