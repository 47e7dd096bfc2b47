//! Reading a migration's INSERTs, UPDATEs and DELETEs.
//!
//! Every reader has all of the store's rows when it gets to the migration. So a statement on tables
//! without an audience column is run by each device's SQLite, and may join and group as it likes.
//!
//! A circle may get there much later, when the store has moved on, and must learn nothing of other
//! circles. So a statement on circles' rows must work on each row by itself, and only its
//! [lineage](super::lineage) is kept.

use std::collections::BTreeSet;

use circlestore_protocol::Position;
use sqlite3_parser::lexer::sql::TokenType::*;

use super::{
    clock,
    lineage::{Expression, Lineage, ValueChange, default_of, is_light, tested_for_null},
    row_statement::{Insertion, RowStatement, RowVerb, Selection},
};
use crate::schema::{
    Column, ColumnId, ROWID, Rowid, Table,
    check::{limits, rehearsal::with_system_tables},
    draft::Alteration,
    new_keys,
    parse::{reader::StatementReader, source::SchemaSource, statement::Statement},
    problem::Problem,
    quote,
    scratch::SqliteRefusal,
};

/// Numbers the rows of a query in the order in which SQLite visits them.
const ROW_NUMBER: &str = "row_number() OVER ()";
/// A window over the rows that SQLite has visited.
const SO_FAR: &str = "OVER (ROWS UNBOUNDED PRECEDING)";
/// A column that counts those of them that were given no key.
const KEYLESS: &str = "circlestore_keyless";

impl StatementReader {
    pub(in crate::schema) fn read_row_statement(
        &mut self,
        statement: Statement,
        position: Position,
    ) -> Result<(), SqliteRefusal> {
        limits::screen(statement)?;
        let parts = RowStatement::of(statement)?;
        // Tools keep SQLite's counters level by hand. Devices have none.
        if parts.table.eq_ignore_ascii_case("sqlite_sequence") {
            return Ok(());
        }
        self.limit_expansion()?;
        self.compile_portably(statement)?;
        let target = self.draft.position_of(&parts.table);
        let target = target.ok_or(Problem::NotADefinition)?;
        let table = &self.draft.tables[target];
        if table.is_in_circles() && !is_light(statement) {
            return Err(Problem::TooMuchWork("this statement, for each row of each circle").into());
        }
        let followed = match parts.verb {
            RowVerb::Insert => self.follow_copy(&parts, target, position)?,
            RowVerb::Update | RowVerb::Delete => self
                .follow_in_place(&parts, target, position)?
                .map(|it| (it, Vec::new())),
        };
        let (followed, unfollowed) = followed
            .filter(|it| it.0.stages.len() <= limits::STAGES)
            .unzip();
        if self.reads_closely {
            self.note_draws(
                &parts,
                target,
                &unfollowed.unwrap_or_else(|| parts.texts_read()),
            );
        }
        let is_converted = |it: &Lineage| self.is_of_circles(it) && !it.is_incomplete;
        if !followed.as_ref().is_some_and(is_converted) {
            self.leave_to_sqlite(statement, &parts, target, followed.as_ref())?;
        }
        if followed.as_ref().is_none_or(|it| it.is_incomplete) {
            self.note_reads(&parts, target);
        }
        let stale = match &followed {
            Some(lineage) => {
                self.note_stale_conversions(lineage);
                Vec::new()
            }
            None => self.note_overwrites(&parts, target),
        };
        let unfollowed = || {
            let mut lineage = self.lineage_of(target, position)?;
            lineage.is_incomplete = true;
            for id in stale {
                lineage.flows[id].is_stale = true;
            }
            Some(lineage)
        };
        let lineage = followed.or_else(unfollowed);
        self.migration
            .lineages
            .extend(lineage.map(|it| (target, it)));
        self.migration.written.insert(target);
        Ok(())
    }

    fn is_of_circles(&self, lineage: &Lineage) -> bool {
        self.draft.tables[lineage.source].is_in_circles()
    }

    /// Makes it a step that each device's SQLite runs. The rehearsal then refuses it if it uses a table with
    /// an audience column, unless that is new and can so far hold only the store's rows.
    fn leave_to_sqlite(
        &mut self,
        statement: Statement,
        parts: &RowStatement,
        target: usize,
        followed: Option<&Lineage>,
    ) -> Result<(), Problem> {
        let mut new_tables = Vec::new();
        for (index, draft) in self.draft.tables.iter().enumerate() {
            let (name, lineage) = (&draft.table.name, self.migration.lineages.get(&index));
            let is_named = || {
                (0..statement.tokens.len()).any(|at| statement.name(at).eq_ignore_ascii_case(name))
            };
            match lineage.is_some_and(|it| self.is_of_circles(it)) {
                // Circles' rows pass through it, which the rehearsal could not tell.
                true if !draft.is_in_circles() && is_named() => {
                    return Err(Problem::BeyondOneRow(name.clone()));
                }
                false if draft.is_in_circles() && draft.table.since == self.draft.position => {
                    new_tables.push(name.clone())
                }
                _ => {}
            }
        }
        let sql = self.as_devices_run(parts, target)?;
        let is_one_pass = parts.visits_each_row_once() && is_light(SchemaSource::new(&sql).whole());
        // What any other is charged depends on the lengths of its rows, and so of their rowids.
        let numbers_rows = (sql.contains(ROW_NUMBER) || sql.contains(KEYLESS))
            && parts.rest.find(TK_SELECT).is_some();
        if !is_one_pass || numbers_rows || self.may_depend_on_order(parts, target, followed) {
            self.sort_tables_of(statement);
        } else if parts.verb == RowVerb::Insert {
            // A copy numbers its rows in the order of the source's rowids.
            self.migration.sorted.remove(&target);
        }
        let rows = Alteration::Rows {
            sql,
            new_tables,
            is_one_pass,
        };
        self.draft.alter(statement.at(), target, rows);
        if parts.verb == RowVerb::Insert && statement.find(TK_FROM).is_some() {
            (self.migration.filled.entry(target)).or_insert(self.draft.storage.len());
        }
        Ok(())
    }

    /// Compiles a statement as a build of SQLite would that has no virtual table but the JSON ones.
    pub(super) fn compile_portably(&self, statement: Statement) -> Result<(), SqliteRefusal> {
        let modules = self.scratch.modules()?;
        let mut hidden = BTreeSet::new();
        for name in (0..statement.tokens.len()).map(|at| statement.name(at).to_ascii_lowercase()) {
            if ["circlestore_", "pragma_", "sqlite_"]
                .iter()
                .any(|it| name.starts_with(it))
            {
                return Err(Problem::Reserved(name).into());
            } else if modules.contains(&name)
                && !name.starts_with("json")
                && !self.scratch.defines(&name)?
            {
                hidden.insert(quote(&name));
            }
        }
        // Such a view makes a statement fail just if it would fail for lack of the virtual table.
        for name in &hidden {
            self.scratch.run(&format!(
                "CREATE VIEW {name} AS SELECT * FROM circlestore_nothing"
            ))?;
        }
        let compile = || self.scratch.compile(statement.text()).map(drop);
        // Only a view or a trigger can lead it to a system table, and creating those takes a while.
        let compiled = match self.scratch.has_views_or_triggers()? {
            true => with_system_tables(&self.scratch, self.rules.map(|it| it.format), compile),
            false => compile(),
        };
        hidden
            .iter()
            .try_for_each(|name| self.scratch.run(&format!("DROP VIEW {name}")))?;
        compiled
    }

    /// False only if the outcome is the same in whatever order SQLite visits the rows.
    fn may_depend_on_order(
        &self,
        parts: &RowStatement,
        target: usize,
        followed: Option<&Lineage>,
    ) -> bool {
        let draft = &self.draft.tables[target];
        let has_no_query = parts.with.tokens.is_empty()
            && parts.rest.find(TK_SELECT).is_none()
            && !parts.rest.has_in_table();
        let is_followed = followed.is_some_and(|it| !it.is_incomplete);
        // SQLite checks UNIQUE after each row.
        let is_unique = |name: &str| {
            let indexes = draft.indexes.iter().filter(|it| it.unique);
            let inputs = draft.with_inputs(indexes.flat_map(|it| it.inputs.iter().copied()));
            draft
                .table
                .column_named(name)
                .is_none_or(|id| inputs.contains(&id))
        };
        let reads_a_rowid =
            (0..parts.rest.tokens.len()).any(|at| Rowid::is_name(&parts.rest.name(at)));
        reads_a_rowid
            || match (parts.verb, parts.assignments()) {
                (RowVerb::Insert, _) => !has_no_query && !is_followed,
                (RowVerb::Update | RowVerb::Delete, Some(assignments)) => {
                    !has_no_query || assignments.values.iter().any(|(name, _)| is_unique(name))
                }
                (RowVerb::Update | RowVerb::Delete, None) => true,
            }
    }

    /// Each device has chosen its own rowids for a table that has another key, and SQLite visits the
    /// rows in their order. Any word of the statement counts as a table if there is one of that name.
    fn sort_tables_of(&mut self, statement: Statement) {
        for at in 0..statement.tokens.len() {
            let Some(index) = self.draft.position_of(&statement.name(at)) else {
                continue;
            };
            let draft = &self.draft.tables[index];
            let table = &draft.table;
            if table.rowid == Rowid::Local
                && (!draft.is_in_circles() || table.since == self.draft.position)
                && self.migration.sorted.insert(index)
            {
                let (columns, key) = table.sorting_terms();
                let sort = Alteration::Sort { columns, key };
                self.draft.alter(statement.at(), index, sort);
            }
        }
    }

    /// `None` for a new table that is no copy.
    pub(super) fn lineage_of(&self, index: usize, position: Position) -> Option<Lineage> {
        let table = &self.draft.tables[index].table;
        let older = table.columns.iter().filter(|it| it.since < position);
        let untouched =
            || (table.since < position).then(|| Lineage::untouched(index, older.count()));
        let known = self.migration.lineages.get(&index).cloned();
        let mut lineage = known.or_else(untouched)?;
        lineage.widen(table);
        lineage.follow_affinities(&self.draft.tables[lineage.source].table, table);
        Some(lineage)
    }

    /// The target's lineage, if the INSERT is the first to fill it from a table that has one. It comes with the
    /// parts of the statement that it cannot repeat for one row.
    fn follow_copy<'a>(
        &self,
        parts: &RowStatement<'a>,
        target: usize,
        position: Position,
    ) -> Result<Option<(Lineage, Vec<Statement<'a>>)>, Problem> {
        let insertion = parts.insertion();
        let is_first = parts.with.tokens.is_empty() && self.lineage_of(target, position).is_none();
        let Some((selection, source)) = self.selection(&insertion).filter(|_| is_first) else {
            return Ok(None);
        };
        let Some(mut lineage) = self.lineage_of(source, position) else {
            return Ok(None);
        };
        let (from, to) = (
            &self.draft.tables[source].table,
            &self.draft.tables[target].table,
        );
        let row = (from, selection.alias.as_deref().unwrap_or(&from.name));
        let items = SchemaSource::new(&spelled_out(&selection, from));
        let mut texts = items.whole().items();
        texts.extend(selection.filter);
        self.follow_formulas(&mut lineage, source, &texts)?;
        let mut read = lineage.read(&self.scratch, row, &texts, self.migration.time)?;
        let filter = selection.filter.and_then(|_| read.pop());
        let given = columns_given(&insertion, to)?;
        let is_private = self.draft.tables[lineage.source].is_in_circles();
        let value = |id: ColumnId| match given.iter().position(|&it| it == id) {
            Some(index) => read.get(index).cloned(),
            None if to.hidden_key() == Some(id) => {
                match from.hidden_key().filter(|_| !selection.is_reduced) {
                    Some(key) => Some(lineage.column(from, key)),
                    // No number is needed for a row that only passes through on its way in a circle.
                    None => Some(Expression::constant("NULL".into())).filter(|_| is_private),
                }
            }
            None if to.rowid_column() == Some(id) => None,
            None if to.columns[id].generated => Some(Expression::constant("NULL".into())),
            None => default_of(&to.columns[id], self.migration.time)
                .ok()
                .map(Expression::constant),
        };
        let values = (0..to.columns.len()).map(|id| value(id).unwrap_or_else(Expression::unknown));
        let values: Vec<_> = values.collect();

        // In a circle, a row that cannot be inserted is set aside whatever the statement says.
        let may_skip_rows = filter.is_some() || parts.on_conflict != "ABORT";
        let mixes_rows = selection.is_reduced
            || !insertion.upsert.tokens.is_empty()
            || self.migration.written.contains(&target);
        lineage.is_incomplete |= !values.iter().chain(&filter).all(Expression::is_known)
            || mixes_rows
            || may_skip_rows && !is_private;
        // Leaving rows out is no more than a DELETE does.
        let unknown = selection
            .items
            .iter()
            .zip(&read)
            .filter(|it| !it.1.is_known());
        let hides_unknown =
            selection.items.iter().any(is_a_star) && !read.iter().all(Expression::is_known);
        let unfollowed = match mixes_rows || hides_unknown {
            true => parts.texts_read(),
            false => unknown.map(|it| *it.0).collect(),
        };
        lineage.push(row, to, values, filter.filter(|_| is_private));
        Ok(Some((lineage, unfollowed)))
    }

    /// A row's generated columns are its own, so a statement that reads them still works on each row by itself.
    fn follow_formulas(
        &self,
        lineage: &mut Lineage,
        table: usize,
        texts: &[Statement],
    ) -> Result<(), Problem> {
        match self.reads_closely && !self.is_of_circles(lineage) {
            true => lineage.compute_formulas(&self.scratch, &self.draft.tables[table], texts),
            false => Ok(()),
        }
    }

    /// The target's lineage, if the UPDATE or the DELETE works on each row by itself.
    fn follow_in_place(
        &self,
        parts: &RowStatement,
        target: usize,
        position: Position,
    ) -> Result<Option<Lineage>, Problem> {
        let (Some(assignments), Some(mut lineage)) =
            (parts.assignments(), self.lineage_of(target, position))
        else {
            return Ok(None);
        };
        let table = &self.draft.tables[target].table;
        let row = (table, parts.alias.as_deref().unwrap_or(&table.name));
        let texts = assignments.values.iter().map(|(_, text)| *text);
        let texts: Vec<_> = texts.chain(assignments.filter).collect();
        self.follow_formulas(&mut lineage, target, &texts)?;
        let mut read = lineage.read(&self.scratch, row, &texts, self.migration.time)?;
        let is_private = self.draft.tables[lineage.source].is_in_circles();
        if !read.iter().all(Expression::is_known) || parts.verb == RowVerb::Delete && !is_private {
            return Ok(None);
        }
        let condition = assignments.filter.and_then(|_| read.pop());
        let tested = assignments.filter.and_then(|it| tested_for_null(it, table));
        let columns = 0..table.columns.len();
        let mut values: Vec<_> = columns.map(|id| lineage.column(table, id)).collect();
        for ((name, _), mut value) in assignments.values.iter().zip(read) {
            let Some(id) = table.column_named(name).filter(|&id| !table.is_key(id)) else {
                return Ok(None);
            };
            let old = lineage.column(table, id);
            if let Some(condition) = &condition {
                let only_fills = tested == Some(id) && value.flow.inputs.is_empty();
                let (test, new) = (&condition.sql, &value.sql);
                value.sql = format!("CASE WHEN {test} THEN {new} ELSE {} END", old.sql);
                value.column = None;
                value.flow.inputs.extend(&condition.flow.inputs);
                value.flow.inputs.extend(old.flow.inputs);
                value.flow.is_stale |= condition.flow.is_stale || old.flow.is_stale;
                value.flow.change = old.flow.change.max(match only_fills {
                    true => ValueChange::FillsNulls,
                    false => ValueChange::Computed,
                });
            } else if value.column != Some(id) {
                value.flow.change = value.flow.change.max(ValueChange::Computed);
            }
            values[id] = value;
        }
        let spared = (parts.verb == RowVerb::Delete).then(|| {
            let mut spared = condition.unwrap_or_else(|| Expression::constant("1".into()));
            spared.sql = format!("CASE WHEN {} THEN 0 ELSE 1 END", spared.sql);
            spared
        });
        lineage.push(row, table, values, spared);
        Ok(Some(lineage))
    }

    /// The SELECT of an INSERT, if it reads one table, with that table's index.
    fn selection<'a>(&self, insertion: &Insertion<'a>) -> Option<(Selection<'a>, usize)> {
        let selection = Selection::of(insertion.source?)?;
        let source = self.draft.position_of(&selection.table)?;
        Some((selection, source))
    }

    /// The statement with nothing left to the clock, or to a default that could differ between
    /// devices. The conflict clause that it always has overrides any that a column declares.
    fn as_devices_run(&self, parts: &RowStatement, target: usize) -> Result<String, Problem> {
        let pinned = |text| clock::pinned(text, self.migration.time);
        let table = &self.draft.tables[target].table;
        let is_unstable = |it: &Column| it.not_null && default_of(it, None).is_err();
        let (with, on_conflict) = (pinned(parts.with)?, parts.on_conflict);
        let alias = quote(parts.alias.as_deref().unwrap_or(&table.name));
        let name = format!("{} AS {alias}", quote(&table.name));
        Ok(match parts.verb {
            RowVerb::Insert => {
                let rest = self.insertion_as_devices_run(parts, target)?;
                format!("{with}INSERT OR {on_conflict} INTO {name} {rest}")
            }
            RowVerb::Update
                if on_conflict == "REPLACE" && table.columns.iter().any(is_unstable) =>
            {
                let what = "OR REPLACE, and so the defaults of NOT NULL columns";
                return Err(Problem::UnstableStatement(what.into()));
            }
            RowVerb::Update => format!(
                "{with}UPDATE OR {on_conflict} {name} {}",
                pinned(parts.rest)?
            ),
            RowVerb::Delete => format!("{with}DELETE FROM {name} {}", pinned(parts.rest)?),
        })
    }

    /// Its columns are listed, since a device's tables may also have dropped ones.
    fn insertion_as_devices_run(
        &self,
        parts: &RowStatement,
        target: usize,
    ) -> Result<String, Problem> {
        let table = &self.draft.tables[target].table;
        let (insertion, time) = (parts.insertion(), self.migration.time);
        let selection = self
            .selection(&insertion)
            .filter(|_| parts.with.tokens.is_empty());
        let mut given = columns_given(&insertion, table)?;
        let mut has_its_key = false;
        let source = match (&selection, insertion.source) {
            (Some((selection, source)), _) => {
                let from = &self.draft.tables[*source].table;
                let items = SchemaSource::new(&spelled_out(selection, from));
                let key = given
                    .iter()
                    .position(|&id| table.rowid_column() == Some(id));
                let key = key.and_then(|index| items.whole().items().get(index).copied());
                let key = key.filter(|it| it.tokens.len() == it.skip_schema(0) + 1);
                let key = key.filter(|it| !it.is(0, TK_NULL));
                let key = key.and_then(|it| from.column_named(&it.name(it.skip_schema(0))));
                has_its_key = key.is_some_and(|id| from.columns[id].not_null);
                let mut items = match selection.items.iter().any(is_a_star) {
                    true => items.whole().text().to_owned(),
                    false => selection.list.text().to_owned(),
                };
                // The rows of a table without a key keep their hidden ones through a rebuild.
                let is_first =
                    !self.migration.written.contains(&target) && table.since == self.draft.position;
                let hidden = table
                    .hidden_key()
                    .filter(|_| is_first && !selection.is_reduced)
                    .filter(|id| !given.contains(id));
                if let (Some(id), Rowid::Hidden) = (hidden, from.rowid) {
                    items += &format!(", {ROWID}");
                    given.push(id);
                    has_its_key = true;
                }
                let [head, tail] = selection.around.map(Statement::text);
                SchemaSource::new(&format!("{head} {items} {tail}"))
            }
            (None, source) => SchemaSource::new(source.map_or("SELECT NULL", Statement::text)),
        };
        let source = clock::pinned(source.whole(), time)?;
        let mut values: Vec<_> = (given.iter().enumerate())
            .map(|(index, &id)| (id, format!("c{index}")))
            .collect();
        let mut is_as_written = insertion.source.is_some();
        let mut rows = "circlestore_given".to_owned();
        let is_revised_thrice = self.rules.is_some_and(|it| it.is_revised_thrice);
        let used = (is_revised_thrice && table.is_numbered()).then_some(new_keys::USED_KEY);
        for id in table
            .shown_columns()
            .chain(table.hidden_key())
            .filter(|&id| !table.columns[id].generated)
        {
            let column = &table.columns[id];
            let index = given.iter().position(|&it| it == id);
            let is_numbered = table.rowid_column().or(table.hidden_key()) == Some(id);
            let takes_default = match index {
                None => true,
                Some(_) if is_numbered => !has_its_key,
                Some(_) => column.not_null && parts.on_conflict == "REPLACE",
            };
            let default = match (takes_default, is_numbered) {
                (false, _) => continue,
                (true, true) => match index
                    .filter(|_| self.rules.is_some_and(|it| it.is_revised_twice))
                {
                    // Some rows may have keys of their own. Each other row follows all those before it, as in SQLite.
                    Some(key) => {
                        rows = format!(
                            "(SELECT *, sum(c{key} IS NULL) {SO_FAR} AS {KEYLESS} FROM {rows})"
                        );
                        // A cast straight to an integer would ignore the exponent in a text.
                        let number = format!("CAST(CAST(c{key} AS NUMERIC) AS INTEGER)");
                        let floor = format!("max({number} - {KEYLESS}) {SO_FAR}");
                        let floor = format!("coalesce({floor}, 0)");
                        let floors = [floor.as_str()].into_iter().chain(used);
                        new_keys::in_a_migration(table, &quote(&column.name), KEYLESS, floors)
                    }
                    None => new_keys::in_a_migration(table, &quote(&column.name), ROW_NUMBER, used),
                },
                (true, false) if column.default.is_none() => continue,
                (true, false) => default_of(column, time)?,
            };
            is_as_written = false;
            match index {
                Some(index) => values[index].1 = format!("coalesce(c{index}, {default})"),
                None => values.push((id, default)),
            }
        }
        // A dropped column is still there, and so is its default, which may read the clock.
        for (id, column) in table.columns.iter().enumerate() {
            if column.past.dropped.is_some() && column.is_stored() && column.default.is_some() {
                is_as_written = false;
                values.push((id, "NULL".into()));
            }
        }
        let (names, values): (Vec<_>, Vec<_>) = (values.into_iter())
            .map(|(id, value)| (quote(&table.columns[id].name), value))
            .unzip();
        let (names, upsert) = (names.join(", "), clock::pinned(insertion.upsert, time)?);
        if is_as_written {
            return Ok(format!("({names}) {source} {upsert}"));
        }
        let given: Vec<_> = (0..given.len().max(1)).map(|it| format!("c{it}")).collect();
        Ok(format!(
            "({names}) WITH circlestore_given ({}) AS ({source}) SELECT {} FROM {rows} WHERE 1 {upsert}",
            given.join(", "),
            values.join(", ")
        ))
    }
}

fn is_a_star(item: &Statement) -> bool {
    item.is(item.skip_schema(0), TK_STAR) && item.tokens.len() <= 3
}

/// The items of a SELECT, with the columns that the app sees in the place of `*`.
fn spelled_out(selection: &Selection, table: &Table) -> String {
    let all = table
        .shown_columns()
        .map(|id| quote(&table.columns[id].name));
    let all = all.collect::<Vec<_>>().join(", ");
    let items = selection.items.iter();
    let items = items.map(|item| if is_a_star(item) { &all } else { item.text() });
    items.collect::<Vec<_>>().join(", ")
}

/// The columns for which an INSERT has values, in the order of those.
pub(super) fn columns_given(
    insertion: &Insertion,
    table: &Table,
) -> Result<Vec<ColumnId>, Problem> {
    let unknown = |name| Problem::InvalidSql(format!("{} has no column {name}", table.name));
    match (&insertion.columns, insertion.source) {
        (_, None) => Ok(Vec::new()),
        (Some(names), _) => (names.iter())
            .map(|name| {
                let rowid = table.rowid_column().filter(|_| Rowid::is_name(name));
                table
                    .column_named(name)
                    .or(rowid)
                    .ok_or_else(|| unknown(name))
            })
            .collect(),
        (None, _) => Ok((table.shown_columns())
            .filter(|&id| !table.columns[id].generated)
            .collect()),
    }
}
