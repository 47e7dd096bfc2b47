//! References to `circlestore_users` that name nobody. A write cannot leave one, and nor may a migration.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, UserId};

use crate::{
    Result, Rows,
    fold::user_named_by,
    schema::{LATEST, Schema},
    value::pack,
};

/// Tells whether someone had joined the store by a migration's position.
pub type IsAUser<'a> = &'a dyn Fn(UserId) -> bool;

impl Rows {
    /// Such values in the store's rows, in those tables whose rows the last migration of `migrated` may change.
    pub(super) fn strangers(
        &self,
        migrated: &Schema,
        is_a_user: IsAUser<'_>,
    ) -> Result<BTreeSet<Vec<u8>>> {
        let (position, mut found) = (migrated.latest_position(), BTreeSet::new());
        for table in &self.catalog.schema().tables {
            let columns = &table.permissions.at(LATEST).user_columns;
            let may_change = migrated
                .rewrites_at(position)
                .any(|it| it.table == table.id)
                || migrated[table.id]
                    .columns
                    .iter()
                    .any(|it| it.since == position);
            if may_change
                && !columns.is_empty()
                && table.past.dropped.is_none()
                && table.holds_store_rows()
                && migrated.has_read_closely(position)
            {
                self.tables().scan(table, Audience::Store, |row| {
                    let values = columns
                        .iter()
                        .filter(|&&id| table.keeps(id, LATEST))
                        .map(|&id| &row[id]);
                    let unknown = values
                        .filter(|it| !it.is_null() && !user_named_by(it).is_some_and(is_a_user));
                    found.extend(unknown.map(|it| pack(Vec::new(), it)));
                })?;
            }
        }
        Ok(found)
    }
}
