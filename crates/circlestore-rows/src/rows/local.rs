//! Keeping local tables, search indexes and noted edits in step with the transaction.

use bumpalo::Bump;
use fallible_iterator::FallibleIterator;
use sqlite3_parser::{ast::Cmd, lexer::sql::Parser};

use crate::{
    BadLocal, Result, Rows,
    local::{
        Occasion, declaration,
        edits::{self, LocalEdits, OriginalDatabase},
    },
    nesting::screen,
    schema::Rowid,
};

impl Rows {
    /// Runs DDL for local tables and search indexes, inside a transaction. After an error, roll
    /// back.
    pub fn declare_local(&mut self, ddl: &str) -> Result<()> {
        // Printing a statement recurses through it, as SQLite does.
        screen(ddl)?;
        let before = self.sqlite_schema_version()?;
        let (known, bump) = (self.schema_version.take(), Bump::new());
        let mut parser = Parser::new(&bump, ddl.as_bytes());
        while let Some(command) = parser
            .next()
            .map_err(|error| BadLocal::Syntax(error.to_string()))?
        {
            let Cmd::Stmt(statement) = &command else {
                return Err(BadLocal::Statement.into());
            };
            declaration::declare(
                self.tables(),
                &self.local_edits,
                statement,
                &declaration::print(&command),
            )
            .map_err(|error| self.sandbox.blame(error))?;
        }
        declaration::check_local_tables(&self.connection)?;
        // An app declares at each start, and that must not cost a pass over every indexed row.
        if self.sqlite_schema_version()? == before {
            self.schema_version = known;
            return Ok(());
        }
        crate::local::kept_rowids::forget_dropped(&self.connection)?;
        self.load_catalog()
    }

    pub(super) fn load_local_edits(&mut self) -> Result<()> {
        let edits = LocalEdits::load(&self.connection)?;
        // The schema can change in the middle of a transaction that has already touched rows.
        edits.save(&self.connection, || self.sandbox.state().take_edited())?;
        self.sandbox.state().watch_for_edits(edits.touches());
        self.local_edits = edits;
        Ok(())
    }

    /// Part of each commit.
    pub(super) fn save_local_edits(&self) -> Result<()> {
        self.local_edits
            .save(&self.connection, || self.sandbox.state().take_edited())
    }

    /// Any that are left are those of a transaction that was rolled back.
    pub(super) fn forget_touches(&mut self) {
        self.sandbox.state().forget_touches();
        self.searches.take_stale();
    }

    /// The last step before a commit.
    pub(super) fn level_searches(&mut self) -> Result<()> {
        if self.searches.is_empty() {
            return Ok(());
        }
        let (touched, committed) = self.sandbox.state().take_unindexed();
        let are_stale = self.searches.take_stale() || self.schema_version.is_none();
        let (touched, committed) = (!are_stale).then_some((&touched, &committed)).unzip();
        let (db, schema) = (&self.connection, &self.catalog.schema());
        (self.searches).level(db, schema, touched, committed, Occasion::AtTheCommit)
    }

    /// Lets a statement of the write in progress find what the write has changed. This is taken back
    /// with the write's statements, so the touched keys stay for the commit.
    pub(super) fn level_searches_for(&self, sql: &str) -> Result<()> {
        let mut plans = self.catalog.schema().search_plans().iter();
        if !plans.any(|plan| plan.is_mentioned_in(sql)) {
            return Ok(());
        }
        let (touched, committed) = self.sandbox.state().unindexed();
        let are_stale = self.searches.are_stale() || self.schema_version.is_none();
        let committed = (!are_stale).then_some(committed);
        let (db, schema) = (&self.connection, &self.catalog.schema());
        (self.searches).level(
            db,
            schema,
            Some(&touched),
            committed.as_ref(),
            Occasion::InAWrite,
        )
    }

    /// Indexes some of the rows for lack of which `sql` fails as
    /// [`IndexIncomplete`](crate::Error::IndexIncomplete), inside a transaction. Returns whether it could.
    pub fn index_more_for(&self, sql: &str) -> Result<bool> {
        (self.searches).work_off(&self.connection, self.catalog.schema(), sql)
    }

    /// Fills the indexes that `sql` reads, after rows have been copied in.
    pub(crate) fn fill_searches_for(&self, sql: &str) -> Result<()> {
        (self.searches).fill(&self.connection, self.catalog.schema(), sql)
    }

    /// A write holds the database, so it gets only one commit's steps for the indexes that it reads.
    pub(super) fn complete_searches_for(&self, sql: &str) -> Result<()> {
        let require_whole = || self.searches.require_whole(&self.connection, sql);
        require_whole().or_else(|_| self.index_more_for(sql).and_then(|_| require_whole()))
    }

    /// Repeats here what has been noted in `original`, of which this database is a copy. Its local
    /// tables and search indexes also become those that `original` has now.
    pub fn repeat_edits_of(&mut self, original: &Self) -> Result<()> {
        let original = original.as_original();
        let repeat =
            |it: &mut Self| edits::repeat_edits_of(&it.connection, &it.local_tables, original);
        if self.without_checks(repeat)? {
            self.schema_version = None;
            self.load_catalog()?;
        }
        self.fold.feed.end_staging(&self.connection)
    }

    /// The synced tables whose rows each device numbers by itself.
    pub fn tables_with_own_rowids(&self) -> Vec<String> {
        let tables = self.catalog.schema().tables.iter();
        let numbered = tables.filter(|it| it.rowid == Rowid::Local);
        numbered.map(|it| it.name.clone()).collect()
    }

    /// Has the commit give rows the rowids that the app has seen in `original`, in those of these tables whose edits are noted.
    pub fn keep_rowids_of(&mut self, original: &Self) -> Result<()> {
        let rowids = original.as_original().new_rowids()?;
        self.sandbox.state().keep_rowids(rowids);
        Ok(())
    }

    /// The same for local tables alone, where both databases stay in use. `shared` are those that `other` had at the last call.
    pub fn repeat_local_edits_of(&mut self, other: &Self, shared: &[String]) -> Result<()> {
        let (other, before) = (other.as_original(), self.sqlite_schema_version()?);
        let names = shared.iter().map(String::as_str);
        let repeat = |it: &mut Self| edits::repeat_local_edits_of(&it.connection, names, other);
        if self.without_checks(repeat)? {
            // This database may have a staging copy, whose switch must now copy those tables whole.
            for name in shared {
                (self.local_edits).stop_noting_edits_of(&self.connection, name)?;
            }
        }
        if self.sqlite_schema_version()? != before {
            self.schema_version = None;
            self.load_catalog()?;
        }
        Ok(())
    }

    /// Forgets which rows have been noted so far, and goes on noting.
    pub fn forget_noted_edits(&mut self) -> Result<()> {
        if edits::forget_noted_edits(&self.connection, &self.local_tables, &self.local_edits)? {
            self.schema_version = None;
            self.load_catalog()?;
        }
        Ok(())
    }

    /// The names of the local tables.
    pub fn local_table_names(&self) -> Vec<String> {
        self.local_tables.names().map(String::from).collect()
    }

    /// Checks that a table here has the rows that it has in `original`, as far as the switch will
    /// not copy them again. Any table passes whose edits are not being noted.
    pub fn check_unedited_rows(&self, original: &Self, name: &str) -> Result<()> {
        edits::check_unedited_rows(&self.connection, original.as_original(), name)
    }

    fn as_original(&self) -> OriginalDatabase<'_> {
        OriginalDatabase::new(self.tables(), &self.local_tables, &self.local_edits)
    }
}
