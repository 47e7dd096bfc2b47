//! How long a migration would hold the database, measured in rows.

use std::collections::BTreeSet;

use crate::{
    Result, Rows,
    schema::{TableId, quote},
};

impl Rows {
    /// Whether a migration may read or change more than so many rows here. Without its text, any table counts.
    pub fn may_migrate_more_than(&self, ddl: Option<&str>, limit: u64) -> Result<bool> {
        let schema = self.catalog.schema();
        let tables = match ddl {
            Some(ddl) => self.tables_reached_by(ddl)?,
            None => schema.tables.iter().map(|it| it.id).collect(),
        };
        let mut count = 0_u64;
        for id in tables {
            let name = quote(&schema[id].name);
            let sql = format!("SELECT count(*) FROM (SELECT 1 FROM {name} LIMIT ?)");
            let room = i64::try_from(limit - count).map_or(i64::MAX, |it| it.saturating_add(1));
            let rows: i64 = self.connection.query_one(&sql, [room], |row| row.get(0))?;
            count += rows.cast_unsigned();
            if count > limit {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn tables_reached_by(&self, ddl: &str) -> Result<BTreeSet<TableId>> {
        let schema = self.catalog.schema();
        let mut words = schema.words_of_row_work(ddl);
        let select = "SELECT lower(name), lower(tbl_name) FROM sqlite_schema WHERE type = 'index'";
        let mut select = self.connection.prepare(select)?;
        for index in select.query_map([], |row| row.try_into())? {
            let (index, table): (String, String) = index?;
            if words.contains(&index) {
                words.insert(table);
            }
        }
        let tables = schema.tables.iter();
        let mut due =
            Vec::from_iter(tables.filter(|it| words.contains(&it.name.to_ascii_lowercase())));
        // A delete or a rebuild is followed in the rows that reference it.
        let mut reached = BTreeSet::new();
        while let Some(table) = due.pop() {
            if reached.insert(table.id) {
                due.extend(schema.children(table).map(|(child, _)| child));
            }
        }
        // Search indexes are compared with their tables after any migration.
        let ids = schema.tables.iter().map(|it| it.id);
        reached.extend(ids.filter(|id| self.searches.reads(*id)));
        Ok(reached)
    }
}
