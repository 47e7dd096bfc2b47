//! The writes that bring an audience's rows to its [former state](crate::FormerState).

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position, WriteId};

use super::{
    draft,
    restore::{SPELLED_OUT_BYTES, row_of},
    splitting::{bytes_of, in_order, in_writes},
};
use crate::{
    LooseRow, LooseRows, OpenedPart, Result, RowChange, WritePurpose,
    schema::{ColumnId, LATEST, Schema, Table},
    state::{
        catalog::Catalog, conflicts::row_content, edit::RowEdit, former_circle::FormerCircle,
        former_state::FormerState, tables::Tables,
    },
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
        let writes = in_parts(
            ordered(self.tables.catalog(), self.differences(audience)?),
            most_rows,
        );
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

    /// Visits the former rows that the tables, which stand at `now`, lack or have with other values.
    pub fn lacking(
        &self,
        audience: Audience,
        now: Position,
        mut visit: impl FnMut(LooseRow) -> Result<()>,
    ) -> Result<()> {
        let former = FormerState::new(self.tables);
        let (kept, present) = (
            former.schema(audience)?,
            self.tables.catalog().installed_schema(),
        );
        // Rows that the present schema has only widened are in its terms, as are those that have followed it.
        let parted = kept.as_ref().and_then(|was| parting(was, present, now));
        let Some(schema) = parted.and(kept.as_ref()).or(present) else {
            return Ok(());
        };
        // A new delete of its parent does not make a row any less the last copy.
        let orphans = FormerCircle::new(self.tables, audience).orphans()?;
        let set_aside: Vec<_> = (orphans.iter().filter(|it| it.was_a_row))
            .filter_map(|it| self.tables.row_named_by(audience, &it.orphan.change))
            .collect();
        let all = schema.tables.iter();
        for table in all.filter(|it| it.can_hold(audience) && it.past.dropped.is_none()) {
            let mut compare = |was: Row| {
                let row = match parted {
                    None => widened(self.tables, table, audience, &was),
                    // It has followed a write to another table, which the log has given the same id.
                    Some(_) if was.len() < table.columns.len() => return Ok(()),
                    Some(_) => was,
                };
                let loose = LooseRow {
                    audience,
                    position: parted.unwrap_or(now),
                    table: table.name_at(LATEST).to_string(),
                    content: row_content(table, LATEST, &row),
                };
                match present.is_some() && LooseRows::new(self.tables).is_back(&loose)? {
                    true => Ok(()),
                    false => visit(loose),
                }
            };
            former.scan(audience, table, &mut compare)?;
            (set_aside.iter().filter(|it| it.0.id == table.id))
                .try_for_each(|it| compare(it.1.clone()))?;
        }
        Ok(())
    }

    /// For each row that a part inserts and whose key is in its table: whether the row there has the same
    /// values. It finds none if the part was made for another schema.
    pub fn match_inserts(&self, audience: Audience, part: &OpenedPart) -> Result<Vec<bool>> {
        let (schema, mut matches) = (self.tables.catalog().schema(), Vec::new());
        if part.terms.rewrites_seen != schema.rewrites_through(LATEST) {
            return Ok(matches);
        }
        let stored = schema.tables.iter().filter(|it| it.past.dropped.is_none());
        for change in &part.changes {
            if let RowChange::Insert { table, values } = change
                && (stored.clone()).any(|it| it.id == *table && it.can_hold(audience))
            {
                let (table, inserted) = row_of(self.tables, audience, change);
                let sent = table.sent_columns(LATEST).take(values.len());
                let mut kept = sent.filter(|id| table.keeps(*id, LATEST));
                let found = self.tables.row(table, &inserted)?;
                matches.extend(found.map(|row| kept.all(|id| row[id] == inserted[id])));
            }
        }
        Ok(matches)
    }

    /// Those of these restating writes that have been the last to set a `first` column which a part updates.
    /// Any of them may be in the way of a strict part, so for that it is just the first.
    pub fn in_the_way(
        &self,
        audience: Audience,
        part: &OpenedPart,
        restatings: &[WriteId],
    ) -> Result<Vec<WriteId>> {
        if part.terms.strict {
            return Ok(Vec::from_iter(restatings.first().copied()));
        }
        let mut setters = BTreeSet::new();
        for change in &part.changes {
            if let RowChange::Update { values, .. } = change
                && let Some((table, row)) = self.tables.row_named_by(audience, change)
            {
                let version = self.tables.version(audience, table, &row)?;
                let is_first = |id: &ColumnId| {
                    (table.columns.get(*id)).is_some_and(|it| it.merge.insists_on_version())
                };
                let firsts = values.iter().map(|it| it.0).filter(is_first);
                setters.extend(firsts.map(|id| version.set_by(id)));
            }
        }
        Ok(Vec::from_iter(
            setters.into_iter().filter(|it| restatings.contains(it)),
        ))
    }

    fn differences(&self, audience: Audience) -> Result<Vec<RowEdit>> {
        let (tables, catalog) = (self.tables, self.tables.catalog());
        let former = FormerState::new(tables);
        let mut edits = Vec::new();
        let all = catalog.schema().tables.iter();
        for table in all.filter(|it| it.can_hold(audience) && it.past.dropped.is_none()) {
            let edit = |old, new| RowEdit {
                table: table.id,
                old,
                new,
            };
            former.scan(audience, table, |was| {
                let row = widened(self.tables, table, audience, &was);
                let Some(old) = tables.row(table, &row)? else {
                    edits.push(edit(None, Some(row)));
                    return Ok(());
                };
                let mut new = old.clone();
                for id in table
                    .changeable_columns(LATEST)
                    .filter(|id| *id < was.len())
                {
                    new[id] = was[id].clone();
                }
                edits.extend((new != old).then(|| edit(Some(old), Some(new))));
                Ok(())
            })?;
            tables.scan_in_order(table, audience, None, |row| {
                if former.row(audience, table, row)?.is_none() {
                    edits.push(edit(Some(row.clone()), None));
                }
                Ok(true)
            })?;
        }
        Ok(edits)
    }
}

/// Groups of edits, none of which needs a later one: inserts with parents first, then updates, and
/// then deletes with children first.
pub(super) fn ordered(catalog: &Catalog, edits: Vec<RowEdit>) -> Vec<Vec<RowEdit>> {
    let (inserts, others): (Vec<_>, Vec<_>) = edits.into_iter().partition(|it| it.old.is_none());
    let (deletes, updates): (Vec<_>, Vec<_>) = others.into_iter().partition(|it| it.new.is_none());
    let undo = |it: RowEdit| RowEdit {
        table: it.table,
        old: it.new,
        new: it.old,
    };
    let deletes = in_order(catalog, deletes.into_iter().map(undo).collect())
        .into_iter()
        .rev();
    (in_order(catalog, inserts).into_iter())
        .chain(updates.into_iter().map(|it| vec![it]))
        .chain(deletes.map(|group| group.into_iter().map(undo).collect()))
        .collect()
}

/// The edits of each part, with about `most_rows` in each at most.
pub(super) fn in_parts(groups: Vec<Vec<RowEdit>>, most_rows: usize) -> Vec<Vec<RowEdit>> {
    let least_bytes = SPELLED_OUT_BYTES / most_rows;
    let bytes = |it: &RowEdit| bytes_of(it) + pack(Vec::new(), &it.old).len() + READ_BYTES;
    let sized = |group: Vec<RowEdit>| {
        (
            group.iter().map(bytes).sum::<usize>().max(least_bytes),
            group,
        )
    };
    in_writes(groups.into_iter().map(sized))
}

/// A former row with the defaults of the columns that have been added since.
pub(super) fn widened(tables: Tables<'_>, table: &Table, audience: Audience, was: &Row) -> Row {
    let catalog = tables.catalog();
    let (mut row, defaults) = (
        catalog.blank_row(table, audience),
        catalog.defaults(table.id),
    );
    for id in table.sent_columns(LATEST) {
        row[id] = was.get(id).unwrap_or(&defaults[id]).clone();
    }
    row
}

/// The last position at which `present` had only statements that `former` has too. `None` if it has them
/// all, and has rewritten no table since.
fn parting(former: &Schema, present: Option<&Schema>, now: Position) -> Option<Position> {
    let Some(present) = present else {
        return Some(now);
    };
    let pairs = former.history().iter().zip(present.history());
    let shared = pairs.take_while(|(was, is)| was.1 == is.1).count();
    let fits = shared == former.history().len()
        && former.rewrites_through(LATEST) == present.rewrites_through(LATEST);
    let first_other = present.history().get(shared);
    (!fits).then(|| first_other.map_or(now, |it| Position(it.0.0.saturating_sub(1))))
}
