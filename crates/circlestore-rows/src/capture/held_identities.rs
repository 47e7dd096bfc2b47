//! Keeping a [lost change](super::LostChange) to the row and the parents that it was made for.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position};

use crate::{
    Born, Identity, Result,
    key::Key,
    schema::{LATEST, Table},
    state::{conflicts::Origin, edit::RowEdit, tables::Tables},
    value::{Row, pack},
};

/// Stands for the id of a migration that the log has lost. That is its position, and it is made again at another.
fn of_a_lost_migration() -> Born {
    Origin::of_migration(LATEST).write.into()
}

fn is_of_a_migration_after(tables: Tables<'_>, born: Born, after: Position) -> bool {
    let mut migrations = tables.catalog().schema().migrations();
    migrations.any(|(at, _)| at > after && born == Origin::of_migration(at).write.into())
}

/// The bytes that are held beside a row, unless damage hides its identity. The log lacks the migrations after `kept`.
pub(super) fn bytes_for(
    tables: Tables<'_>,
    place: (Audience, Position),
    row: (&Table, &Row),
    kept: Position,
) -> Option<Vec<u8>> {
    let born = |home, key: &Key| {
        let born = tables.born(home, key)?;
        Ok(match is_of_a_migration_after(tables, born, kept) {
            true => of_a_lost_migration(),
            false => born,
        })
    };
    let identity = tables.identity_of(place, row, |_| true, born).ok()?;
    Some(pack(Vec::new(), &identity))
}

/// What a held row was. A row that was held before format 9 has no identity.
#[derive(Debug, Clone, Default)]
pub(super) struct HeldIdentity(Option<Identity>);

impl HeldIdentity {
    pub(super) fn read(bytes: Option<&Vec<u8>>) -> Self {
        Self(bytes.and_then(|it| postcard::from_bytes(it).ok()))
    }

    /// What the row is to have if it is inserted again.
    pub(super) fn for_an_insert(&self) -> Option<Identity> {
        self.0.clone().filter(|_| self.born().is_some())
    }

    /// Whether both are known, and are two rows.
    pub(super) fn differs_from(&self, other: &Self) -> bool {
        (self.born().zip(other.born())).is_some_and(|(own, other)| own != other)
    }

    fn born(&self) -> Option<Born> {
        (self.0.as_ref()?.born).filter(|it| *it != of_a_lost_migration())
    }

    /// Whether it is the row that has this primary key now.
    pub(super) fn has(&self, tables: Tables<'_>, audience: Audience, key: &Key) -> Result<bool> {
        let named = self.0.as_ref().and_then(|it| it.born);
        answers_to(tables, (audience, key), named)
    }

    /// Whether a reference that the edit sets would lead to another parent than the row had. The same restore has
    /// inserted the `restored` values.
    pub(super) fn is_misled(
        &self,
        tables: Tables<'_>,
        edit: &RowEdit,
        restored: &BTreeSet<Key>,
    ) -> Result<bool> {
        let (table, Some(row)) = (&tables.catalog().schema()[edit.table], &edit.new) else {
            return Ok(false);
        };
        for (id, reference) in table.references_with_ids() {
            let named = (self.0.as_ref()).map(|it| it.parent(table, reference, LATEST));
            // A reference that a migration has added since has had no parent.
            if named != Some(None)
                && reference.holds_at(LATEST)
                && edit.changes_any(&reference.columns)
                && let Some(values) = reference.values(row)
                && let Some(home) =
                    (table.audience_of(row)).and_then(|it| reference.parent_audience(row, it))
                && let parent = Key::referenced(reference, &values)
                && tables.has_parent(id, &values)?
                && !answers_to(tables, (home, &parent), named.flatten())?
            {
                // Such a parent has come back with no identity to keep.
                let is_nameless = named.flatten().is_none_or(|it| it == of_a_lost_migration());
                if !(is_nameless && restored.contains(&parent)) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

/// Whether the row that has a key is the one that is `named`. What names none means a row from before format 9.
fn answers_to(
    tables: Tables<'_>,
    (audience, key): (Audience, &Key),
    named: Option<Born>,
) -> Result<bool> {
    let named = named.map_or_else(|| tables.born_by_default(audience, key), Ok)?;
    Ok(tables.names(audience, key)?.any(|it| {
        it == named
            || named == of_a_lost_migration()
                && is_of_a_migration_after(tables, it, Position::START)
    }))
}
