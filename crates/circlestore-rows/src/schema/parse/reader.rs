//! Reads statements into a [`DeclaredSchema`].
//!
//! SQLite runs each definition first, so the parser, which can panic on malformed text, sees only
//! what SQLite accepts. Views and triggers are never parsed: they decide no verdict.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use bumpalo::Bump;
use circlestore_protocol::Position;
use fallible_iterator::FallibleIterator;
use sqlite3_parser::{
    ast::{AlterTableBody, Cmd, Stmt},
    lexer::sql::{Parser, TokenType::*},
};

use super::{
    annotation,
    expression::is_deterministic,
    head::{StatementHead, is_reserved},
    source::SchemaSource,
    statement::{Statement, unquote},
    table::TableReader,
};
use crate::schema::{
    TextRules,
    check::limits::{self, Usage},
    draft::{Alteration, DeclaredSchema, DeclaredView, IndexOrigin},
    few_values, loose_references, loss_window,
    migrate::lineage::MigrationSoFar,
    problem::Problem,
    quote,
    report::ProblemReport,
    scratch::{Scratch, SqliteRefusal},
    search::{declaration::DeclaredSearch, feeds, writes},
    trigger,
};

pub(in crate::schema) struct StatementReader {
    pub draft: DeclaredSchema,
    pub report: ProblemReport,
    pub scratch: Scratch,
    pub migration: MigrationSoFar,
    /// Those of the text that is being tried. The history is read under none.
    pub rules: Option<TextRules>,
    /// Whether the text is [read closely](circlestore_protocol::Rules::reads_migrations_closely).
    pub reads_closely: bool,
    usage: Usage,
    /// Where that text writes to a search index, and to which, with no effect. Only a fed one allows that.
    search_writes: Vec<(usize, String)>,
}

impl StatementReader {
    pub fn new() -> Self {
        Self {
            draft: DeclaredSchema::default(),
            report: ProblemReport::default(),
            scratch: Scratch::new(),
            migration: MigrationSoFar::default(),
            rules: None,
            reads_closely: false,
            usage: Usage::default(),
            search_writes: Vec::new(),
        }
    }

    /// Reads a schema file (at [`Position::START`]) or a migration.
    pub fn read(&mut self, source: &SchemaSource, position: Position) {
        self.draft.position = position;
        self.draft.checks_every_feed = self.reads_closely;
        self.draft.only_sets_rules =
            (source.definitions(position).iter()).all(|it| it.sets_rules());
        self.migration = MigrationSoFar::on_top_of(&self.draft);
        if self.reads_closely {
            self.usage.forget_alterations();
        }
        self.read_statements(source, position);
        self.settle_searches(position);
        if position != Position::START {
            self.end_statements(position);
        }
        loose_references::settle(&mut self.draft, position);
        if position != Position::START {
            self.finish_migration(position);
        }
        // A rebuilt table has the number of the one that it replaces, and its date too.
        let steps = self.draft.storage.iter();
        let created: BTreeSet<_> = steps
            .filter(|it| it.position == position && matches!(it.alteration, Alteration::Create))
            .map(|it| it.table)
            .collect();
        for table in &mut self.draft.tables {
            if created.contains(&table.serial) {
                table.default_to_the_writer();
            }
        }
    }

    pub fn read_statements(&mut self, source: &SchemaSource, position: Position) {
        for (at, problem) in &source.problems {
            self.report.add(*at, problem.clone());
        }
        let last_mentions = LazyCell::new(|| last_mentions_in(source, is_a_trigger_or_a_drop));
        let last_uses = LazyCell::new(|| last_mentions_in(source, |_| true));
        for statement in source.statements() {
            annotation::check_place(
                statement,
                StatementHead::of(statement).ok().as_ref(),
                &mut self.report,
            );
            if statement.is_frame() || statement.is_seed() && position == Position::START {
                continue;
            }
            if let Err(problem) = self.usage.add(statement) {
                return self.report.add(statement.at(), problem);
            }
            if let Some(search) = DeclaredSearch::read(statement, position) {
                let search = search.map_err(SqliteRefusal::from);
                if let Err(refusal) = search.and_then(|it| self.add_search(statement, it)) {
                    self.report.add(statement.at(), refusal.problem);
                }
                continue;
            }
            let written = statement.written_table().map(|it| statement.name(it));
            if let Some(index) = written.and_then(|it| self.draft.search_named(&it)) {
                let name = self.draft.searches[index].name.to_ascii_lowercase();
                // Apps often fill an index before they create the triggers that feed it.
                let may_change = last_mentions.get(&name) > Some(&statement.at());
                if may_change && self.is_read_after(index, statement.at(), &last_uses) {
                    self.report
                        .add(statement.at(), Problem::WritesUnfedSearch(name));
                } else if may_change || !self.write_own_rows(index, statement, position) {
                    self.search_writes.push((statement.at(), name));
                }
                continue;
            }
            if position != Position::START {
                match self.read_in_migration(statement, position) {
                    Ok(false) => {}
                    Ok(true) => continue,
                    Err(SqliteRefusal { offset, problem }) => {
                        self.report.add(statement.at() + offset, problem);
                        continue;
                    }
                }
            }
            match StatementHead::of(statement) {
                Err(_)
                    if position == Position::START
                        && loss_window::declared_by(statement).is_some() => {}
                Err(_)
                    if position == Position::START
                        && let Some(column) = few_values::declared_by(statement, &self.draft) =>
                {
                    self.draft.few_values.push(column)
                }
                Err(_) if statement.at() == 0 && source.has_edition_line => {}
                Err(problem) => self.report.add(statement.at(), problem),
                Ok(head) => {
                    if let Err(SqliteRefusal { offset, problem }) =
                        self.read_statement(statement, &head, position)
                    {
                        self.report
                            .add_at_head(statement.at() + offset, &head, problem);
                    }
                }
            }
            if self.report.is_full() {
                return;
            }
        }
    }

    fn add_search(
        &mut self,
        statement: Statement,
        mut search: DeclaredSearch,
    ) -> Result<(), SqliteRefusal> {
        limits::screen(statement)?;
        if is_reserved(&format!("{}_", search.name)) {
            return Err(Problem::Reserved(search.name).into());
        } else if statement.is(3, TK_IF) && self.scratch.defines(&search.name)? {
            return Ok(());
        }
        let content = search.content().and_then(|it| self.draft.position_of(it));
        let content = content.map(|it| self.draft.tables[it].table.unlisted_insert_columns());
        search.fill_in_columns(content.unwrap_or_default())?;
        for (name, columns) in search.stand_ins() {
            self.scratch
                .run(&format!("CREATE TABLE {} ({columns})", quote(&name)))?;
        }
        self.draft.searches.push(search);
        let count = self.draft.searches.len();
        Ok(limits::at_most(
            limits::SEARCH_INDEXES,
            count,
            "FTS tables",
        )?)
    }

    /// Gives a table to each search index that nothing feeds, now that the text's triggers are known.
    fn settle_searches(&mut self, position: Position) {
        let writes = std::mem::take(&mut self.search_writes);
        for search in self.draft.searches.clone() {
            if feeds::is_fed(&self.draft, &search) {
                continue;
            }
            for (at, _) in writes
                .iter()
                .filter(|it| it.1.eq_ignore_ascii_case(&search.name))
            {
                self.report
                    .add(*at, Problem::WritesUnfedSearch(search.name.clone()));
            }
            if self.draft.tables.iter().any(|it| it.is_in_circles()) {
                self.report
                    .add(search.at, Problem::UnfedSearch(search.name));
            } else {
                self.create_own_rows(&search, position);
            }
        }
    }

    fn create_own_rows(&mut self, search: &DeclaredSearch, position: Position) {
        if search.has_own_rows {
            return;
        }
        let columns: Vec<_> = search.column_names().iter().map(|it| quote(it)).collect();
        let (name, columns) = (quote(&search.own_rows()), columns.join(", "));
        self.read_made_up(
            &format!("CREATE TABLE {name} ({columns})"),
            search.at,
            position,
        );
        if let Some(index) = self.draft.search_named(&search.name) {
            self.draft.searches[index].has_own_rows = true;
        }
    }

    /// Whether a statement after `at` may read the index's own rows, and so would miss a write that does nothing.
    fn is_read_after(&self, index: usize, at: usize, last_uses: &BTreeMap<String, usize>) -> bool {
        let search = &self.draft.searches[index];
        self.rules.is_some_and(|it| it.is_revised_thrice)
            && !feeds::is_fed(&self.draft, search)
            && last_uses.get(&search.own_rows().to_ascii_lowercase()) > Some(&at)
    }

    /// Reads a migration's write to an index as one to the table that has its rows. False if it needs none.
    fn write_own_rows(&mut self, index: usize, statement: Statement, position: Position) -> bool {
        let search = self.draft.searches[index].clone();
        if position == Position::START
            || self.rules.is_some_and(|it| !it.writes_searches)
            || feeds::is_fed(&self.draft, &search)
        {
            return false;
        }
        self.create_own_rows(&search, position);
        let sql = writes::in_migration(statement.text(), feeds::plan(&self.draft, &search));
        // A statement that still named the index would be read for ever.
        let source = SchemaSource::new(&sql);
        let written = source
            .whole()
            .written_table()
            .map(|it| source.whole().name(it));
        if written.is_some_and(|it| self.draft.search_named(&it).is_some()) {
            return false;
        }
        self.read_instead(statement.at(), &sql, position);
        true
    }

    fn drop_search(
        &mut self,
        index: usize,
        at: usize,
        position: Position,
    ) -> Result<(), SqliteRefusal> {
        let search = self.draft.searches.remove(index);
        // The statement itself has dropped the first.
        for (name, _) in search.stand_ins().skip(1) {
            self.scratch.run(&format!("DROP TABLE {}", quote(&name)))?;
        }
        if search.has_own_rows {
            let drop = format!("DROP TABLE IF EXISTS {}", quote(&search.own_rows()));
            self.read_made_up(&drop, at, position);
        }
        Ok(())
    }

    /// Reads a definition that stands for the one at `at`.
    fn read_made_up(&mut self, sql: &str, at: usize, position: Position) {
        let source = SchemaSource::new(sql);
        let head = StatementHead::of(source.whole()).map_err(SqliteRefusal::from);
        if let Err(refusal) = head.and_then(|it| self.read_statement(source.whole(), &it, position))
        {
            self.report.add(at, refusal.problem);
        }
    }

    /// Reads a text on top of the others, and then forgets it.
    pub fn try_out(
        &mut self,
        source: &SchemaSource,
        position: Position,
        rules: TextRules,
    ) -> (DeclaredSchema, ProblemReport) {
        self.forget_places(
            source
                .definitions(position)
                .first()
                .map_or(0, |statement| statement.at()),
        );
        let (draft, usage) = (self.draft.clone(), self.usage.clone());
        let began = self.scratch.begin_trial();
        self.rules = Some(rules);
        self.reads_closely = rules.format.rules().reads_migrations_closely;
        self.read(source, position);
        self.rules = None;
        if let Err(refusal) = began.and_then(|()| self.scratch.end_trial()) {
            self.report.add(0, refusal.problem);
        }
        self.usage = usage;
        (
            std::mem::replace(&mut self.draft, draft),
            std::mem::take(&mut self.report),
        )
    }

    /// Points whatever has been read at `at`, since the next text does not contain it.
    fn forget_places(&mut self, at: usize) {
        let DeclaredSchema {
            tables,
            views,
            triggers,
            searches,
            storage,
            ..
        } = &mut self.draft;
        searches.iter_mut().for_each(|search| search.at = at);
        storage.iter_mut().for_each(|storage| storage.at = at);
        tables.iter_mut().for_each(|table| table.forget_places(at));
        views.iter_mut().for_each(|view| view.at = at);
        triggers.iter_mut().for_each(|trigger| trigger.at = at);
    }

    pub fn read_statement(
        &mut self,
        statement: Statement,
        head: &StatementHead,
        position: Position,
    ) -> Result<(), SqliteRefusal> {
        head.screen(statement)?;
        if head.verb == TK_ALTER && !statement.is(head.name_index + 1, TK_ADD) {
            return self.read_alteration(statement, head, position);
        }
        if self.drops_nothing(statement, head)? {
            return Ok(());
        }
        let indexes = match (head.verb, head.object) {
            (TK_DROP, TK_TABLE) => self.scratch.definitions_on(&head.name)?,
            _ => Vec::new(),
        };
        let define = || {
            self.limit_opcodes(statement, head)
                .and_then(|()| self.scratch.define(statement.text()))
        };
        if !self
            .scratch
            .allowing_calls(&unstable_calls(statement, head), define)?
        {
            return Ok(());
        }
        match (head.verb, head.object) {
            (TK_DROP, TK_TABLE) if let Some(index) = self.draft.search_named(&head.name) => {
                self.drop_search(index, statement.at(), position)?
            }
            (TK_DROP, _) => self.drop_object(statement.at(), head, &indexes, position)?,
            (_, TK_VIEW) => {
                let sql = statement.text().to_owned();
                self.draft.views.push(DeclaredView {
                    at: statement.at(),
                    since: position,
                    name: head.name.clone(),
                    sql,
                });
            }
            (_, TK_TRIGGER) => {
                self.draft
                    .triggers
                    .push(trigger::read(statement, head.name.clone(), position)?);
                limits::at_most(limits::TRIGGERS, self.draft.triggers.len(), "triggers")?;
            }
            _ => self.read_storage(statement, head, position)?,
        }
        Ok(())
    }

    /// Whether it is a `DROP … IF EXISTS` of a name that the schema lacks. SQLite must not be
    /// asked, since it refuses to drop the virtual tables that its own build has.
    fn drops_nothing(
        &self,
        statement: Statement,
        head: &StatementHead,
    ) -> Result<bool, SqliteRefusal> {
        let is_conditional =
            head.verb == TK_DROP && statement.is(2, TK_IF) && statement.is(3, TK_EXISTS);
        Ok(is_conditional
            && statement.tokens.len() == head.name_index + 1
            && !self.scratch.defines(&head.name)?)
    }

    /// Counts the opcodes of the definitions that evaluate a table's expressions, and so can have
    /// very many.
    fn limit_opcodes(
        &self,
        statement: Statement,
        head: &StatementHead,
    ) -> Result<(), SqliteRefusal> {
        match (head.verb, head.object) {
            (TK_CREATE, TK_INDEX) => self.scratch.compile(statement.text()).map(drop),
            // ADD COLUMN runs this check, as a statement of its own.
            (TK_ALTER, _) if self.scratch.defines(&head.name)? => self
                .scratch
                .compile(&format!("PRAGMA quick_check({})", quote(&head.name)))
                .map(drop),
            _ => Ok(()),
        }
    }

    fn read_storage(
        &mut self,
        statement: Statement,
        head: &StatementHead,
        position: Position,
    ) -> Result<(), SqliteRefusal> {
        let arena = Bump::new();
        let parsed = Parser::new(&arena, statement.text().as_bytes()).next();
        let parsed = parsed.map_err(|error| Problem::InvalidSql(error.to_string()))?;
        let Some(Cmd::Stmt(parsed)) = &parsed else {
            return Err(Problem::NotADefinition.into());
        };
        let table_name = match parsed {
            Stmt::CreateIndex { tbl_name, .. } => unquote(tbl_name.0),
            _ => head.name.clone(),
        };
        if let Stmt::CreateTable { .. } = parsed {
            self.draft.tables.push(TableReader::blank(
                (
                    self.draft.tables.len(),
                    self.draft.tables.len() + self.draft.gone.len(),
                ),
                &head.name,
                position,
                statement,
            ));
        }
        let table = self
            .draft
            .position_of(&table_name)
            .ok_or(Problem::NotADefinition)?;
        let (draft, report) = (&mut self.draft.tables[table], &mut self.report);
        let mut reader = TableReader {
            draft,
            report,
            scratch: &self.scratch,
            position,
        };
        let rest = statement.after(head.name_index);
        let alteration = match parsed {
            Stmt::CreateTable { body, .. } => {
                reader.create(body, rest)?;
                let mut definitions = rest.parenthesised().items();
                let table = &reader.draft.table;
                definitions.truncate(table.hidden_key().unwrap_or(table.columns.len()));
                reader.annotate(statement, 0, &definitions);
                Alteration::Create
            }
            Stmt::AlterTable(_, AlterTableBody::AddColumn(column)) => {
                let definition = reader.add_column(column, rest)?;
                reader.annotate(statement, reader.draft.table.columns.len() - 1, &[rest]);
                Alteration::AddColumn(definition)
            }
            Stmt::CreateIndex {
                unique,
                columns,
                where_clause,
                ..
            } => {
                let name = head.name.clone();
                let definition = reader.with_plain_strings(&rest.after(1).unqualified_text());
                let origin = IndexOrigin::Statement(name.clone());
                reader.add_index(
                    statement.at(),
                    origin,
                    *unique,
                    columns,
                    where_clause.as_ref(),
                );
                Alteration::CreateIndex {
                    name,
                    unique: *unique,
                    definition,
                }
            }
            _ => return Err(Problem::NotADefinition.into()),
        };
        self.draft.alter(statement.at(), table, alteration);
        Ok(())
    }

    fn drop_object(
        &mut self,
        at: usize,
        head: &StatementHead,
        indexes: &[String],
        position: Position,
    ) -> Result<(), Problem> {
        let is_dropped = |name: &str| name.eq_ignore_ascii_case(&head.name);
        match head.object {
            TK_VIEW => {
                self.draft.views.retain(|view| !is_dropped(&view.name));
                self.draft
                    .triggers
                    .retain(|trigger| !is_dropped(&trigger.target));
            }
            TK_TRIGGER => self
                .draft
                .triggers
                .retain(|trigger| !is_dropped(&trigger.name)),
            TK_INDEX => self.draft.drop_index(at, &head.name)?,
            _ => {
                let table = self
                    .draft
                    .position_of(&head.name)
                    .ok_or(Problem::NotADefinition)?;
                self.draft.drop_table(at, table, indexes, position);
            }
        }
        Ok(())
    }
}

fn is_a_trigger_or_a_drop(it: Statement) -> bool {
    it.is(0, TK_DROP) || it.is(0, TK_CREATE) && it.find(TK_TRIGGER).is_some()
}

/// For each lowercase word of the statements that count, where the last of them that has it begins.
fn last_mentions_in(
    source: &SchemaSource,
    counts: fn(Statement) -> bool,
) -> BTreeMap<String, usize> {
    let mut mentions = BTreeMap::new();
    for it in source.statements() {
        if counts(it) {
            let words = (0..it.tokens.len()).map(|at| it.name(at).to_ascii_lowercase());
            mentions.extend(words.map(|word| (word, it.at())));
        }
    }
    mentions
}

/// The functions that a table or an index seems to call and that no rule may. SQLite is kept from
/// refusing a table for its `random()`, so that it is refused by the right name and the table's
/// other faults are found too.
fn unstable_calls(statement: Statement, head: &StatementHead) -> BTreeSet<String> {
    let is_call = |&index: &usize| {
        statement.is(index, TK_ID) && statement.is(index + 1, TK_LP)
            || matches!(statement.kind(index), TK_CTIME_KW | TK_LIKE_KW | TK_MATCH)
    };
    let has_rules = matches!(head.object, TK_TABLE | TK_INDEX);
    let calls = (0..statement.tokens.len()).filter(|index| has_rules && is_call(index));
    calls
        .map(|index| statement.name(index).to_ascii_lowercase())
        .filter(|name| !is_deterministic(name))
        .collect()
}
