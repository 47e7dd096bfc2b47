//! Changing the type of a column that other people may be reading.
//!
//! `ALTER … TYPE` writes its table anew, and every snapshot from before the commit then finds that empty. Rows that
//! `COPY … FREEZE` has written are in every snapshot instead. That is right only for the rows of the last commit, and
//! for snapshots that have that commit. So a change of type has a transaction to itself, and first waits for older ones.

use super::{
    PostgresError,
    layout::{ROW_ID, quote},
    readers,
    server::Server,
    values::ColumnType,
};
use crate::{Output, Result};

/// The rows wait here. No commit has this table.
const STASH: &str = "circlestore__retyping";
/// About this much of them is in memory at a time.
const PAGE_BYTES: usize = 8 << 20;

/// A column's new type. It names the column by PostgreSQL's numbers, which a rename leaves as they are.
#[derive(Debug, Clone, Copy)]
pub struct Retyping {
    pub table: u32,
    pub column: i16,
    pub to: ColumnType,
}

impl Retyping {
    /// Both names are quoted.
    pub fn of(server: &Server, table: &str, column: &str, to: ColumnType) -> Result<Self> {
        let select = "SELECT attrelid, attnum FROM pg_catalog.pg_attribute
            WHERE attrelid = to_regclass($1) AND attname = (parse_ident($2))[1]";
        let found = server.query(select, &[&table, &column])?.pop();
        let found =
            found.ok_or_else(|| PostgresError::Refused(format!("{table} lacks {column}")))?;
        let (table, column) = (found.get(0), found.get(1));
        Ok(Self { table, column, to })
    }

    /// For a table that this transaction has created, which older snapshots rightly find empty. For any other it
    /// fails as [`PostgresError::MustWiden`].
    pub fn make_in_a_new_table(self, server: &Server) -> Result<()> {
        let is_new = "SELECT FROM pg_catalog.pg_depend
            WHERE (classid, objid, refclassid) = ('pg_class'::regclass, $1::oid, 'pg_namespace'::regclass)
              AND xmin::text = (txid_current() % 4294967296)::text";
        match self.find(server)? {
            Some(found) if !server.query(is_new, &[&self.table])?.is_empty() => {
                self.alter(server, &found)
            }
            _ => Err(PostgresError::MustWiden(self).into()),
        }
    }

    /// As [`Self::make_alone`], but it keeps what someone else has widened meanwhile.
    pub fn widen_alone(self, server: &Server, output: Output) -> Result<()> {
        let present = self.find(server)?.map_or(self.to, |it| it.kind);
        let to = present.joined_with(self.to);
        Self { to, ..self }.make_alone(server, output)
    }

    /// The transaction must have changed no row. It does nothing if no commit has the column yet.
    pub fn make_alone(self, server: &Server, output: Output) -> Result<()> {
        let Some(found) = self.find(server)?.filter(|it| it.kind != self.to) else {
            return Ok(());
        };
        let FoundColumn { table, name, .. } = &found;
        output.hint(format!(
            "{table}.{name} becomes {}, once the queries under way have ended.",
            self.to.sql()
        ));
        readers::wait_for_snapshots(server)?;
        readers::lock(server, table)?;
        let any_row = format!("SELECT FROM {table} LIMIT 1");
        if server.query(&any_row, &[])?.is_empty() {
            return self.alter(server, &found);
        }
        let keys = "SELECT conname::text FROM pg_catalog.pg_constraint WHERE confrelid = $1 AND conrelid <> $1";
        if let Some(key) = server.query(keys, &[&self.table])?.pop() {
            return Err(PostgresError::Refused(format!(
                "{table}.{name} must become {}, and the foreign key {} keeps the table from being written anew (drop \
                 that key meanwhile, or change the type yourself while no report runs)",
                self.to.sql(),
                key.get::<_, &str>(0)
            ))
            .into());
        }
        self.without_triggers(server, table, || self.rewrite(server, &found))
    }

    fn rewrite(self, server: &Server, found: &FoundColumn) -> Result<()> {
        let (table, stash) = (&found.table, format!("{}.{STASH}", server.schema()));
        let select = "SELECT string_agg(quote_ident(attname), ', ') FROM pg_catalog.pg_attribute
            WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped AND attgenerated = ''";
        let columns: String = server.query(select, &[&self.table])?[0].get(0);
        server.script(&format!(
            "CREATE UNLOGGED TABLE {stash} AS SELECT {columns},
               sum(octet_length(ROW({columns})::text)) OVER (ORDER BY {ROW_ID}) / {PAGE_BYTES} AS {STASH} FROM ONLY {table};
             CREATE INDEX ON {stash} ({STASH}); TRUNCATE ONLY {table}"
        ))?;
        self.alter(server, found)?;
        for page in server.query(&format!("SELECT DISTINCT {STASH} FROM {stash}"), &[])? {
            let page: i64 = page.get(0);
            server.copy(
                &format!("COPY (SELECT {columns} FROM {stash} WHERE {STASH} = {page}) TO STDOUT"),
                &format!("COPY {table} ({columns}) FROM STDIN (FREEZE)"),
            )?;
        }
        server.script(&format!("DROP TABLE {stash}"))
    }

    /// No row changes, so nobody's trigger may hear of one.
    fn without_triggers(
        self,
        server: &Server,
        table: &str,
        work: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let select = "SELECT quote_ident(tgname), CASE tgenabled WHEN 'A' THEN 'ALWAYS' ELSE '' END
            FROM pg_catalog.pg_trigger WHERE tgrelid = $1 AND NOT tgisinternal AND tgenabled IN ('O', 'A')";
        let triggers = server.query(select, &[&self.table])?;
        let triggers = || (triggers.iter()).map(|it| (it.get::<_, &str>(0), it.get::<_, &str>(1)));
        for (name, _) in triggers() {
            server.script(&format!("ALTER TABLE {table} DISABLE TRIGGER {name}"))?;
        }
        work()?;
        for (name, when) in triggers() {
            server.script(&format!("ALTER TABLE {table} ENABLE {when} TRIGGER {name}"))?;
        }
        Ok(())
    }

    fn alter(self, server: &Server, found: &FoundColumn) -> Result<()> {
        let (FoundColumn { table, name, .. }, kind) = (found, self.to.sql());
        server.script(&format!(
            "ALTER TABLE {table} ALTER {name} DROP DEFAULT, ALTER {name} TYPE {kind} USING {name}::text::{kind}"
        ))
    }

    fn find(self, server: &Server) -> Result<Option<FoundColumn>> {
        let select = "SELECT relname::text, attname::text, atttypid::regtype::text
            FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_class ON pg_class.oid = attrelid
            WHERE attrelid = $1 AND attnum = $2 AND NOT attisdropped";
        let found = server.query(select, &[&self.table, &self.column])?;
        Ok(found.first().map(|row| FoundColumn {
            table: format!("{}.{}", server.schema(), quote(row.get(0))),
            name: quote(row.get(1)),
            kind: ColumnType::named(row.get(2)),
        }))
    }
}

/// A column as this transaction sees it, with its names quoted.
struct FoundColumn {
    table: String,
    name: String,
    kind: ColumnType,
}
