//! What rows are without the latest migrations, for a log that has lost those.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position};
use serde::{Deserialize, Serialize};

use super::{LooseRow, LooseRows, held_identities};
use crate::{
    Result,
    schema::{LATEST, Rewrite, Table, TableId},
    state::conflicts::row_content,
};

/// A row under an earlier schema.
#[derive(Debug)]
pub enum EarlierForm {
    /// This says all that the row does.
    Whole(LooseRow),
    /// This has the row's key. Its other values need the later migrations.
    Partial(LooseRow),
    /// Its table was not there.
    Absent,
    /// A later migration has computed its key.
    Unknown,
}

/// The tables in which a migration may be why a row is gone.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct MigratedTables {
    /// It has dropped them, or computed their keys.
    pub(super) untraceable: BTreeSet<TableId>,
    /// It has deleted rows there, or overwritten values.
    pub(super) overwritten: BTreeSet<TableId>,
}

impl LooseRows<'_> {
    /// Visits each row of an audience that stands at `position`, with its form under the schema at `kept`, and its identity.
    pub fn copy_with_earlier_forms(
        &self,
        audience: Audience,
        (position, kept): (Position, Position),
        mut visit: impl FnMut(LooseRow, EarlierForm, Option<Vec<u8>>) -> Result<()>,
    ) -> Result<()> {
        for table in self.tables_of(audience) {
            let defaults = self.tables.catalog().defaults(table.id);
            let added = table
                .sent_columns(LATEST)
                .filter(|&id| table.keeps(id, LATEST));
            let added = Vec::from_iter(added.filter(|&id| table.columns[id].since > kept));
            let has_its_values = !self
                .rewrites_after(table, kept)
                .any(|it| it.may_change_rows)
                && (table.changeable_columns(kept)).all(|id| table.keeps(id, LATEST));
            let has_other_keys = self.has_other_keys(table, kept);
            self.tables
                .scan_despite_damage(table, Some(audience), |row| {
                    let at = |position| LooseRow {
                        audience,
                        position,
                        table: table.name_at(position).into(),
                        content: row_content(table, position, row),
                    };
                    let form = if table.since > kept {
                        EarlierForm::Absent
                    } else if has_other_keys {
                        EarlierForm::Unknown
                    } else if has_its_values && added.iter().all(|&id| row[id] == defaults[id]) {
                        EarlierForm::Whole(at(kept))
                    } else {
                        EarlierForm::Partial(at(kept))
                    };
                    let place = (audience, position);
                    let identity =
                        held_identities::bytes_for(self.tables, place, (table, row), kept);
                    visit(at(position), form, identity)
                })?;
        }
        Ok(())
    }

    /// What the migrations after `kept` have done to the tables of that time.
    pub fn migrated_tables(&self, kept: Position) -> MigratedTables {
        let mut migrated = MigratedTables::default();
        for table in (self.tables.catalog().schema().tables.iter()).filter(|it| it.since <= kept) {
            if table.past.dropped.is_some() || self.has_other_keys(table, kept) {
                migrated.untraceable.insert(table.id);
            } else if self.rewrites_after(table, kept).any(|it| it.destroys) {
                migrated.overwritten.insert(table.id);
            }
        }
        migrated
    }

    /// Whether the migration at `position` has left a table's rows and names as they were. It may have added columns.
    /// The table is given by its name at some position.
    pub fn is_spared_by(&self, position: Position, (name, at): (&str, Position)) -> bool {
        let before = Position(position.0.saturating_sub(1));
        (self.tables.catalog().schema().table_named_at(name, at)).is_some_and(|table| {
            let mut columns = table.columns.iter().filter(|it| it.since < position);
            table.since != position
                && table.name_at(before) == table.name_at(position)
                && columns.all(|it| it.name_at(before) == it.name_at(position))
                && !(self.rewrites_after(table, before))
                    .any(|it| it.position == position && it.may_change_rows)
        })
    }

    fn has_other_keys(&self, table: &Table, kept: Position) -> bool {
        let conversions = self
            .rewrites_after(table, kept)
            .flat_map(|it| &it.conversion);
        (conversions.flat_map(|it| &it.outputs)).any(|it| table.is_key(it.column))
            || table.sent_key().any(|id| table.columns[id].since > kept)
    }

    fn rewrites_after(&self, table: &Table, kept: Position) -> impl Iterator<Item = &Rewrite> {
        let rewrites = self.tables.catalog().schema().rewrites().iter();
        rewrites.filter(move |it| it.table == table.id && it.position > kept)
    }
}
