//! Rows that are kept outside their tables, as JSON: copying them out, and putting them back.
//!
//! A copy names its table and its columns, as a conflict does. So it outlasts the schema's numbering,
//! which a reset of the store can change.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position};

use super::{
    Draft,
    restore::row_of,
    splitting::{bytes_of, in_order, in_writes},
};
use crate::{
    Result,
    key::Key,
    schema::LATEST,
    state::{
        conflicts::row_content,
        edit::RowEdit,
        kept::{Content, Redoing},
        tables::Tables,
    },
    value::pack,
};

/// One row, outside its table.
#[derive(Debug, Clone)]
pub struct LooseRow {
    /// Whose it was.
    pub audience: Audience,
    /// The position at which its table and its columns had these names.
    pub position: Position,
    /// Its table.
    pub table: String,
    /// A JSON object of its columns.
    pub content: String,
}

/// The edits of one write that puts loose rows back, in groups that cannot be parted.
#[derive(Debug)]
pub struct PuttingBack(Vec<Vec<RowEdit>>);

impl PuttingBack {
    /// The same edits as two writes, in order. One group is handed back as it is.
    pub fn halves(mut self) -> Result<[Self; 2], Self> {
        if self.0.len() < 2 {
            return Err(self);
        }
        let later = self.0.split_off(self.0.len() / 2);
        Ok([self, Self(later)])
    }
}

/// Copies rows out of their tables, and compares such copies with the tables.
pub struct LooseRows<'a> {
    tables: Tables<'a>,
}

impl<'a> LooseRows<'a> {
    pub(crate) fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    /// Fails if damage has left a row that names no audience, since [`Self::copy`] would pass over it.
    /// Tentative writes must be undone.
    pub fn check_audiences(&self) -> Result<()> {
        let catalog = self.tables.catalog();
        if catalog.installing() {
            return Ok(());
        }
        for table in (catalog.schema().tables.iter()).filter(|it| it.past.dropped.is_none()) {
            let Some(audience) = table.audience else {
                continue;
            };
            let column = crate::schema::quote(&table.columns[audience.column].name);
            let select = format!(
                "SELECT DISTINCT {column} FROM {}",
                crate::schema::quote(&table.name)
            );
            let mut select = self.tables.connection().prepare(&select)?;
            let mut rows = select.query([])?;
            while let Some(row) = rows.next()? {
                let text = row.get_ref(0)?.as_str();
                if !text.is_ok_and(|it| it.parse::<Audience>().is_ok()) {
                    return Err(crate::Error::Damaged("audience column"));
                }
            }
        }
        Ok(())
    }

    /// Visits the table and the content of each row of an audience that stands at `position`.
    pub fn copy(
        &self,
        audience: Audience,
        position: Position,
        mut visit: impl FnMut(&str, &str) -> Result<()>,
    ) -> Result<()> {
        let schema = self.tables.catalog().installed_schema();
        let tables = schema.into_iter().flat_map(|it| &it.tables);
        for table in tables.filter(|it| it.can_hold(audience) && it.past.dropped.is_none()) {
            let name = table.name_at(position);
            self.tables.scan_despite_damage(table, audience, |row| {
                visit(&name, &row_content(table, position, row))
            })?;
        }
        Ok(())
    }

    /// Reads the rows that a folder of format 6 had kept through a restart, each with its table's id, under the
    /// `schema` that was kept with them.
    pub fn of_format_6(
        (audience, position): (Audience, Position),
        schema: &[u8],
        rows: &[(u32, Vec<u8>)],
    ) -> Result<Vec<LooseRow>> {
        const DAMAGED: crate::Error = crate::Error::Damaged("former rows");
        let schema = crate::schema::Schema::decode(schema).ok_or(DAMAGED)?;
        let mut loose = Vec::new();
        for (id, bytes) in rows {
            let row: crate::value::Row = postcard::from_bytes(bytes).or(Err(DAMAGED))?;
            // One that has followed a write under a later schema may be of a table that this one lacks.
            let table = schema.tables.iter().find(|it| u32::from(it.id.0) == *id);
            if let Some(table) = table.filter(|it| row.len() >= it.columns.len()) {
                loose.push(LooseRow {
                    audience,
                    position,
                    table: table.name_at(LATEST).to_string(),
                    content: row_content(table, LATEST, &row),
                });
            }
        }
        Ok(loose)
    }

    /// Whether its table has the row, with the same values.
    pub fn is_back(&self, row: &LooseRow) -> Result<bool> {
        Ok(self.edit_for(row)?.is_some_and(|it| it.old == it.new))
    }

    /// The writes that put these rows back, in order. Of two with one key the later counts. Those
    /// that no longer fit the schema are left out.
    pub fn plan(&self, rows: impl IntoIterator<Item = LooseRow>) -> Result<Vec<PuttingBack>> {
        let (catalog, mut edits) = (self.tables.catalog(), BTreeMap::new());
        for row in rows {
            if let Some(edit) = self.edit_for(&row)?
                && let Some(new) = &edit.new
            {
                edits.insert(Key::primary(&catalog.schema()[edit.table], new), edit);
            }
        }
        let edits = edits.into_values().filter(|it| it.old != it.new).collect();
        // An update also carries what it has read.
        let bytes = |it: &RowEdit| bytes_of(it) + pack(Vec::new(), &it.old).len();
        let groups = in_order(catalog, edits).into_iter();
        let sized = groups.map(|group| (group.iter().map(bytes).sum(), vec![group]));
        Ok(in_writes(sized).into_iter().map(PuttingBack).collect())
    }

    /// The write for one step. Those before it must be shown already.
    pub fn draft(&self, step: &PuttingBack) -> Result<Draft> {
        Draft::new(self.tables, step.0.concat(), &BTreeSet::new(), false)
    }

    /// What would put a row back, if it fits the schema.
    fn edit_for(&self, loose: &LooseRow) -> Result<Option<RowEdit>> {
        let Ok(columns) = serde_json::from_str(&loose.content) else {
            return Ok(None);
        };
        let content = Content {
            audience: loose.audience,
            position: loose.position,
            table: &loose.table,
            columns: &columns,
            is_a_whole_row: true,
        };
        let Ok(Some(redo)) = content.redo("insert", self.tables, Redoing::Drafting)? else {
            return Ok(None);
        };
        let (table, row) = row_of(self.tables, loose.audience, &redo.change);
        let old = self.tables.row(table, &row)?;
        let mut new = old.clone().unwrap_or_else(|| row.clone());
        for id in table.changeable_columns(LATEST) {
            new[id] = row[id].clone();
        }
        Ok(Some(RowEdit {
            table: table.id,
            old,
            new: Some(new),
        }))
    }
}
