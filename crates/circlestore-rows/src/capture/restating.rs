//! The writes that bring an audience's rows to its [former state](crate::FormerState).

use circlestore_protocol::Audience;

use super::{
    draft,
    restore::SPELLED_OUT_BYTES,
    splitting::{bytes_of, in_order, in_writes},
};
use crate::{
    OpenedPart, Result, WritePurpose,
    schema::{LATEST, Table},
    state::{edit::RowEdit, former_state::FormerState, tables::Tables},
    value::{Row, pack},
};

/// What a change can take beyond its rows: the versions of the columns that it sets.
const READ_BYTES: usize = 64;

/// Plans them. Tentative writes must be undone.
pub struct Restater<'a> {
    tables: Tables<'a>,
}

impl<'a> Restater<'a> {
    pub(crate) fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    /// The parts to send, in this order, with about `most_rows` in each at most. There are none if the
    /// rows are as they were.
    ///
    /// A part with several rows leaves no conflicts if it loses, so that the caller can try again with
    /// smaller ones. With `most_rows` of 1, what cannot come back is kept as a conflict.
    pub fn plan(&self, audience: Audience, most_rows: usize) -> Result<Vec<OpenedPart>> {
        let least_bytes = SPELLED_OUT_BYTES / most_rows;
        let sized = |group: Vec<RowEdit>| {
            let bytes = |it: &RowEdit| bytes_of(it) + pack(Vec::new(), &it.old).len() + READ_BYTES;
            (
                group.iter().map(bytes).sum::<usize>().max(least_bytes),
                group,
            )
        };
        let writes = in_writes(self.differences(audience)?.into_iter().map(sized));
        let part = |edits| {
            let mut part = draft::part_of(self.tables, audience, edits)?;
            part.terms.restates = true;
            if most_rows > 1 {
                part.terms.purpose = WritePurpose::Restore(None);
            }
            Ok(part)
        };
        writes.into_iter().map(part).collect()
    }

    /// Groups of edits, none of which needs a later one: inserts with parents first, then updates, and
    /// then deletes with children first.
    fn differences(&self, audience: Audience) -> Result<Vec<Vec<RowEdit>>> {
        let (tables, catalog) = (self.tables, self.tables.catalog());
        let former = FormerState::new(tables);
        let (mut missing, mut changed, mut extra) = (Vec::new(), Vec::new(), Vec::new());
        let all = catalog.schema().tables.iter();
        for table in all.filter(|it| it.can_hold(audience) && it.past.dropped.is_none()) {
            let edit = |old, new| RowEdit {
                table: table.id,
                old,
                new,
            };
            former.scan(audience, table, |was| {
                let row = self.widened(table, audience, &was);
                let Some(old) = tables.row(table, &row)? else {
                    missing.push(edit(None, Some(row)));
                    return Ok(());
                };
                let mut new = old.clone();
                for id in table
                    .changeable_columns(LATEST)
                    .filter(|id| *id < was.len())
                {
                    new[id] = was[id].clone();
                }
                changed.extend((new != old).then(|| vec![edit(Some(old), Some(new))]));
                Ok(())
            })?;
            tables.scan_in_order(table, audience, None, |row| {
                if former.row(audience, table, row)?.is_none() {
                    extra.push(edit(None, Some(row.clone())));
                }
                Ok(true)
            })?;
        }
        let undo = |it: RowEdit| RowEdit {
            table: it.table,
            old: it.new,
            new: None,
        };
        let deletes = in_order(catalog, extra).into_iter().rev();
        let deletes = deletes.map(|group| group.into_iter().map(undo).collect());
        Ok(in_order(catalog, missing)
            .into_iter()
            .chain(changed)
            .chain(deletes)
            .collect())
    }

    /// A former row with the defaults of the columns that have been added since.
    fn widened(&self, table: &Table, audience: Audience, was: &Row) -> Row {
        let catalog = self.tables.catalog();
        let (mut row, defaults) = (
            catalog.blank_row(table, audience),
            catalog.defaults(table.id),
        );
        for id in table.sent_columns(LATEST) {
            row[id] = was.get(id).unwrap_or(&defaults[id]).clone();
        }
        row
    }
}
