//! Which rows a part gives other primary keys.

use circlestore_protocol::{Audience, Position};

use crate::{OpenedPart, RowChange, key::Key, state::tables::Tables};

impl Tables<'_> {
    /// The keys that the part deletes, each with the key under which it says that it writes their row.
    pub(crate) fn keys_left_by(
        &self,
        audience: Audience,
        at: Position,
        part: &OpenedPart,
    ) -> Vec<(Key, Key)> {
        let keys = |&(from, to): &(u32, u32)| {
            let [from, to] = [from, to].map(|it| part.changes.get(it as usize));
            let is_a_delete = |it: &&RowChange| matches!(it, RowChange::Delete { .. });
            let from = from.filter(is_a_delete)?;
            let to = to.filter(|it| !is_a_delete(it) && it.table() == from.table())?;
            self.key_changed_by(audience, at, from)
                .zip(self.key_changed_by(audience, at, to))
        };
        part.terms
            .additions
            .rekeyed
            .iter()
            .filter_map(keys)
            .collect()
    }

    fn key_changed_by(&self, audience: Audience, at: Position, change: &RowChange) -> Option<Key> {
        let (table, row) = self.row_changed_by(audience, at, change)?;
        Some(Key::primary(table, &row))
    }
}
