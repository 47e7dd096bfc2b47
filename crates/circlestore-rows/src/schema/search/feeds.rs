//! Which queries give a search index its entries.
//!
//! An app's triggers cannot keep an index: they do not fire for other devices' writes, for a load or
//! for a purge. But its INSERT trigger says what entries a row should have. That statement becomes a
//! query by the row's key, which a device runs whenever the row has changed in any way.

use sqlite3_parser::lexer::sql::TokenType::*;

use super::{
    ContentColumns, DIRECTORY, Feed, GATHER, OnTaken, SearchPlan, TriggeredQuery,
    declaration::DeclaredSearch,
    from_row, is_mentioned,
    own_row::selects_own_row,
    surroundings::{Surroundings, calls},
};
use crate::schema::{
    ColumnId, ROWID, Rowid, Table, TableId,
    check::{limits::ROW_WORK, weight::Linear},
    draft::{DeclaredSchema, Trigger},
    parse::{source::SchemaSource, statement::Statement},
    quote,
    rewrite::{Insert, Replacements},
    trigger,
};

const FAILURE: &str = "json('the trigger cannot be repeated')";

pub(in crate::schema) fn plans(draft: &DeclaredSchema) -> Vec<SearchPlan> {
    draft.searches.iter().map(|it| plan(draft, it)).collect()
}

pub(in crate::schema) fn plan(draft: &DeclaredSchema, search: &DeclaredSearch) -> SearchPlan {
    let (triggers, mut feeds): (Vec<_>, Vec<_>) = from_triggers(draft, search).into_iter().unzip();
    let on_update = triggers.into_iter().find(|it| it.event != TK_INSERT);
    let own_rows = (feeds.is_empty() && search.content().is_none()).then(|| search.own_rows());
    if feeds.is_empty() {
        feeds.push(match search.content() {
            Some(content) => from_content(draft, search, content, search.content_rowid()),
            None => from_content(draft, search, &search.own_rows(), ROWID),
        });
    }
    if own_rows.is_none() && is_updated_from_elsewhere(draft, search, &feeds) {
        for feed in &mut feeds {
            let table = draft
                .tables
                .iter()
                .find(|it| Some(it.table.id) == feed.table);
            feed.as_triggered = table.map(|it| failing(&it.table));
        }
    }
    let content = content_columns(draft, search, &feeds);
    SearchPlan {
        name: search.name.clone(),
        modules: search.modules(content.as_ref().map(|(table, _)| &*table.name)),
        feeds,
        content: content.map(|(table, columns)| ContentColumns {
            table: table.id,
            columns,
        }),
        columns: search.column_names(),
        own_rows,
        only_on_update: on_update.map(|it| (it.name.clone(), it.target.clone())),
    }
}

/// The table and the columns from which an FTS5 index can read its text, if its only feed gives it each
/// row's own values under that row's rowid.
fn content_columns<'d>(
    draft: &'d DeclaredSchema,
    search: &DeclaredSearch,
    feeds: &[Feed],
) -> Option<(&'d Table, Vec<ColumnId>)> {
    let content = search.content().map_or(search.own_rows(), str::to_owned);
    let table = &draft.tables[draft.position_of(&content)?].table;
    let stored = |name: &String| {
        table
            .column_named(name)
            .filter(|&id| table.columns[id].is_stored())
    };
    let columns = search
        .column_names()
        .iter()
        .map(stored)
        .collect::<Option<_>>()?;
    let is_direct = search.is_fts5()
        && is_rowid_of(table, search.content_rowid())
        && feeds
            == [from_content(
                draft,
                search,
                &content,
                search.content_rowid(),
            )];
    is_direct.then_some((table, columns))
}

/// Whether a feed works on one row of one table by itself, so that it runs no query of anyone's choosing.
pub(in crate::schema) fn is_row_by_row(
    draft: &DeclaredSchema,
    search: &DeclaredSearch,
    feed: &Feed,
) -> bool {
    let triggers = from_triggers(draft, search);
    let Some((trigger, _)) = triggers.iter().find(|it| it.1 == *feed) else {
        return feed.table.is_some();
    };
    let source = SchemaSource::new(&trigger.sql);
    trigger::condition_and_body(source.whole()).is_some_and(|(condition, body)| {
        let has_a_query = |text: &Statement| text.find(TK_SELECT).is_some() || text.has_in_table();
        let is_plain =
            |text: &Statement| !has_a_query(text) && Linear::work_of(*text).is_within(ROW_WORK);
        condition.iter().chain(&body).all(is_plain)
    })
}

fn is_rowid_of(table: &Table, name: &str) -> bool {
    match table.column_named(name) {
        Some(id) => table.rowid_column() == Some(id),
        None => Rowid::is_name(name) && table.rowid != Rowid::Without,
    }
}

/// Whether a trigger inserts nothing but `VALUES (new.rowid, new.a, …)`, into all of the index's
/// columns, each from the one of the same name.
fn copies_the_row(
    (search, table): (&DeclaredSearch, &Table),
    columns: &[String],
    rows: Statement,
) -> bool {
    let values = rows.after(0).parenthesised();
    let is_copied = |(name, value): (&String, Statement)| {
        let source = value.name(2);
        value.tokens.len() == 3
            && qualified_by(value, "new").eq([0])
            && match name.eq_ignore_ascii_case("rowid") {
                true => is_rowid_of(table, &source),
                false => name.eq_ignore_ascii_case(&source),
            }
    };
    let is_given = |name: &String| columns.iter().any(|it| it.eq_ignore_ascii_case(name));
    let wanted = [vec!["rowid".to_owned()], search.column_names()].concat();
    rows.is(0, TK_VALUES)
        && rows.tokens.len() == values.tokens.len() + 3
        && [columns.len(), values.items().len()] == [wanted.len(); 2]
        && wanted.iter().all(is_given)
        && columns.iter().zip(values.items()).all(is_copied)
}

/// Whether the index's entries follow from other tables.
pub(in crate::schema) fn is_fed(draft: &DeclaredSchema, search: &DeclaredSearch) -> bool {
    search.content().is_some() || !from_triggers(draft, search).is_empty()
}

/// The feeds that triggers give, each with its trigger.
///
/// A trigger that first deletes an entry only brings up to date what another has inserted, and so
/// does one on an UPDATE. Those count only if no other gives their table's rows their entries.
pub(in crate::schema) fn from_triggers<'d>(
    draft: &'d DeclaredSchema,
    search: &DeclaredSearch,
) -> Vec<(&'d Trigger, Feed)> {
    let (mut best, further) = best_and_further(draft, search);
    best.extend(further);
    best
}

/// The feeds that decide no verdict on the present text. Before format 8 only the triggers of the best rank in any
/// table fed an index, so the others are checked only by a migration that creates them.
pub(in crate::schema) fn unchecked(draft: &DeclaredSchema, search: &DeclaredSearch) -> Vec<Feed> {
    let further = best_and_further(draft, search).1.into_iter();
    let older = further.filter(|it| !draft.checks_every_feed || it.0.since < draft.position);
    older.map(|it| it.1).collect()
}

type TriggerFeeds<'d> = Vec<(&'d Trigger, Feed)>;

fn best_and_further<'d>(
    draft: &'d DeclaredSchema,
    search: &DeclaredSearch,
) -> (TriggerFeeds<'d>, TriggerFeeds<'d>) {
    let mut found = Vec::new();
    for trigger in draft.triggers.iter().filter(|it| it.event != TK_DELETE) {
        let Some(table) = draft.position_of(&trigger.target) else {
            continue;
        };
        let source = SchemaSource::new(&trigger.sql);
        let Some((condition, body)) = trigger::condition_and_body(source.whole()) else {
            continue;
        };
        let is_on_the_index = |statement: &Statement| {
            let name = statement.written_table().map(|it| statement.name(it));
            name.is_some_and(|it| it.eq_ignore_ascii_case(&search.name))
        };
        let mut refreshes = false;
        for (index, &statement) in body.iter().enumerate().filter(|it| is_on_the_index(it.1)) {
            let table = &draft.tables[table].table;
            let surroundings = Surroundings {
                is_on_insert: trigger.event == TK_INSERT,
                is_after_insert: trigger.event == TK_INSERT
                    && source.whole().find(TK_AFTER).is_some(),
                condition,
                earlier: &body[..index],
            };
            // The checker goes by an INSERT trigger's condition alone.
            let checked = condition.filter(|_| trigger.event == TK_INSERT);
            match from_insert(
                draft,
                (search, table),
                statement,
                (checked, surroundings),
                refreshes,
            ) {
                Some(feed) => {
                    let is_about_its_row = qualified_by(statement, "new").any(|at| {
                        let name = statement.name(at + 2);
                        (table.column_named(&name))
                            .map_or(Rowid::is_name(&name), |id| table.is_key(id))
                    });
                    found.push((
                        (trigger.event != TK_INSERT, refreshes),
                        trigger,
                        feed,
                        is_about_its_row,
                    ))
                }
                None => refreshes = true,
            }
        }
    }
    found.sort_by_key(|it| it.0);
    let (mut chosen, mut ranks): (TriggerFeeds, Vec<_>) = Default::default();
    for (rank, trigger, feed, is_about_its_row) in found {
        // It only refreshes another's entries if each reads the other's table, or if one does and it names no row of its own.
        let is_covered = chosen.iter().zip(&ranks).any(|((_, other), other_rank)| {
            let reads = |one: &Feed, other: &Feed| {
                other.table.is_some_and(|it| one.also_reads.contains(&it))
            };
            let is_followed = reads(other, &feed) && (reads(&feed, other) || !is_about_its_row);
            let could_double =
                reads(&feed, other) && !is_about_its_row && feed.rowid_place().is_none();
            (&other.select, &other.columns) == (&feed.select, &feed.columns)
                || *other_rank < rank && (other.table == feed.table || is_followed || could_double)
        });
        if !is_covered {
            chosen.push((trigger, feed));
            ranks.push(rank);
        }
    }
    let further = chosen.split_off(ranks.partition_point(|it| *it == ranks[0]));
    (chosen, further)
}

fn from_insert(
    draft: &DeclaredSchema,
    (search, table): (&DeclaredSearch, &Table),
    statement: Statement,
    (condition, surroundings): (Option<Statement>, Surroundings),
    refreshes: bool,
) -> Option<Feed> {
    let insert = Insert::after(statement, statement.find(TK_INTO)?);
    let columns = insert.column_names().unwrap_or(search.column_names());
    let is_a_command = columns
        .iter()
        .any(|it| it.eq_ignore_ascii_case(&search.name));
    if is_a_command || qualified_by(insert.rows, "old").next().is_some() {
        return None;
    }
    if let Some(content) = search.content()
        && content.eq_ignore_ascii_case(&table.name)
        && condition.is_none()
        && is_rowid_of(table, search.content_rowid())
        && copies_the_row((search, table), &columns, insert.rows)
    {
        let mut feed = from_content(draft, search, content, search.content_rowid());
        if surroundings.is_conditional() || !surroundings.can_be_repeated(insert.rows) {
            let values = feed
                .columns
                .iter()
                .map(|it| format!("new.{}", column_sql(it)));
            let rows = format!("VALUES ({})", Vec::from_iter(values).join(", "));
            follow_trigger(
                draft,
                (&mut feed, table),
                SchemaSource::new(&rows).whole(),
                surroundings,
                OnTaken::Replace,
            );
        }
        return Some(feed);
    }
    let over_the_row = |text: Statement| {
        with_new_replaced(text, |column| {
            format!("(SELECT {} {})", column_sql(column), from_row(table))
        })
    };
    let mut own_mentions = usize::from(selects_own_row(insert.rows, table));
    let mut also_reads = tables_in(draft, insert.rows);
    also_reads.retain(|&id| id != table.id || std::mem::take(&mut own_mentions) == 0);
    also_reads.extend(condition.into_iter().flat_map(|it| tables_in(draft, it)));
    let is_docid = |name: &String| name.eq_ignore_ascii_case("docid") && !search.is_fts5();
    let columns = columns.into_iter();
    let mut feed = Feed {
        table: Some(table.id),
        select: format!(
            "SELECT * FROM ({}) WHERE EXISTS (SELECT 1 {}) AND ({})",
            over_the_row(insert.rows),
            from_row(table),
            condition.map_or("1".into(), over_the_row)
        ),
        columns: columns
            .map(|it| if is_docid(&it) { "rowid".into() } else { it })
            .collect(),
        also_reads,
        as_triggered: None,
    };
    let clause = statement.slice(0..statement.find(TK_INTO)?);
    let on_taken = match (clause.find(TK_REPLACE), clause.find(TK_IGNORE)) {
        (None, Some(_)) if !refreshes => OnTaken::Ignore,
        (None, None) if !refreshes => OnTaken::Fail,
        _ => OnTaken::Replace,
    };
    follow_trigger(
        draft,
        (&mut feed, table),
        insert.rows,
        surroundings,
        on_taken,
    );
    Some(feed)
}

/// Gives a feed the query that a device runs.
fn follow_trigger(
    draft: &DeclaredSchema,
    (feed, table): (&mut Feed, &Table),
    rows: Statement,
    surroundings: Surroundings,
    on_taken: OnTaken,
) {
    let conditions = Vec::from_iter(surroundings.requirements().map(|it| it.0));
    let is_followed = |it: &Statement| {
        tables_in(draft, *it)
            .iter()
            .all(|id| feed.also_reads.contains(id))
    };
    // A device follows no other system table, and none that only a view names.
    let reads_the_system = |text: &Statement| {
        let mut names = names_in(draft, *text)
            .into_iter()
            .map(|it| it.to_ascii_lowercase());
        names.any(|it| {
            it.starts_with("circlestore_")
                && !(DIRECTORY.contains(&&*it) && is_mentioned(&it, text.text()))
        })
    };
    let can_be_repeated = surroundings.can_be_repeated(rows)
        && conditions.iter().all(is_followed)
        && !conditions.iter().chain([&rows]).any(reads_the_system);
    feed.as_triggered = Some(match can_be_repeated {
        true => as_triggered((feed, table), rows, surroundings, on_taken),
        false => failing(table),
    });
}

/// A query that fails on every row, so that a search fails by name instead of giving another answer than SQLite's.
fn failing(table: &Table) -> TriggeredQuery {
    TriggeredQuery {
        select: format!("SELECT {FAILURE} {}", from_row(table)),
        on_taken: OnTaken::Fail,
    }
}

/// Whether a trigger updates entries for the sake of a table that none of the feeds reads.
fn is_updated_from_elsewhere(
    draft: &DeclaredSchema,
    search: &DeclaredSearch,
    feeds: &[Feed],
) -> bool {
    draft.triggers.iter().any(|trigger| {
        let Some(table) = draft
            .position_of(&trigger.target)
            .map(|it| draft.tables[it].table.id)
        else {
            return false;
        };
        let updates_it = |it: &Statement| {
            it.is(0, TK_UPDATE)
                && it
                    .written_table()
                    .is_some_and(|at| it.name(at).eq_ignore_ascii_case(&search.name))
        };
        let source = SchemaSource::new(&trigger.sql);
        !feeds
            .iter()
            .any(|it| it.table == Some(table) || it.also_reads.contains(&table))
            && trigger::condition_and_body(source.whole())
                .is_some_and(|(_, body)| body.iter().any(updates_it))
    })
}

/// In a trigger, `new.column` has its column's collation, and no affinity unless it is the rowid. A subquery has it the
/// other way round, and a COLLATE would overrule the other operand's. So the row is an outer query's, read through `+`.
fn as_triggered(
    (feed, table): (&Feed, &Table),
    rows: Statement,
    surroundings: Surroundings,
    on_taken: OnTaken,
) -> TriggeredQuery {
    let mut values = vec!["1".to_owned()];
    let mut stand_in = |column: &str| {
        let name = format!("circlestore_new_{}", values.len());
        values.push(format!("{} AS {name}", column_sql(column)));
        if is_rowid_of(table, column) {
            name
        } else {
            format!("(+{name})")
        }
    };
    let mut over_the_row = |text: Statement| {
        let text = with_rows_number(text);
        with_new_replaced(SchemaSource::new(&text).whole(), &mut stand_in)
    };
    let (rows, may_hold) = (over_the_row(rows), surroundings.condition_sql(over_the_row));
    let replaces = u8::from(on_taken == OnTaken::Replace);
    let columns = Vec::from_iter((0..feed.columns.len()).map(|it| format!("c{it}"))).join(", ");
    let rowid = feed
        .rowid_place()
        .map_or("NULL".into(), |it| it.to_string());
    let select = format!(
        "SELECT (WITH circlestore_entry ({columns}) AS ({rows}) SELECT {GATHER}({rowid}, {replaces}, {columns}) FROM circlestore_entry) \
         FROM (SELECT {} {}) WHERE ({may_hold})",
        values.join(", "),
        from_row(table),
    );
    TriggeredQuery { select, on_taken }
}

/// The text with `new.rowid` in the place of each `last_insert_rowid()`.
fn with_rows_number(text: Statement) -> String {
    let mut replacements = Replacements::default();
    for index in calls(text, "last_insert_rowid") {
        let span = text.slice(index..index + 3).span();
        replacements.replace(
            span.start - text.at()..span.end - text.at(),
            "new.rowid".to_owned(),
        );
    }
    replacements.apply(text.text()).into_owned()
}

/// The text with something else in the place of each `new.column`.
fn with_new_replaced(text: Statement, mut value: impl FnMut(&str) -> String) -> String {
    let mut replacements = Replacements::default();
    for index in qualified_by(text, "new") {
        let span = text.slice(index..index + 3).span();
        replacements.replace(
            span.start - text.at()..span.end - text.at(),
            value(&text.name(index + 2)),
        );
    }
    replacements.apply(text.text()).into_owned()
}

fn from_content(
    draft: &DeclaredSchema,
    search: &DeclaredSearch,
    content: &str,
    rowid: &str,
) -> Feed {
    let names = search.column_names();
    let values = [rowid].into_iter().chain(names.iter().map(String::as_str));
    let values: Vec<_> = values.map(column_sql).collect();
    let columns = [vec!["rowid".to_owned()], names].concat();
    match draft.position_of(content) {
        Some(table) => Feed::of_rows(&draft.tables[table].table, &values, columns),
        None => Feed {
            table: None,
            select: format!("SELECT {} FROM {}", values.join(", "), quote(content)),
            columns,
            also_reads: tables_in(draft, SchemaSource::new(&quote(content)).whole()),
            as_triggered: None,
        },
    }
}

/// In double quotes, a column that does not exist would be a string.
fn column_sql(name: &str) -> String {
    match Rowid::is_name(name) {
        true => name.to_owned(),
        false => format!("`{}`", name.replace('`', "``")),
    }
}

/// The index of `row` in each `row.column`.
pub(super) fn qualified_by(text: Statement, row: &str) -> impl Iterator<Item = usize> {
    (0..text.tokens.len())
        .filter(move |&at| text.is(at + 1, TK_DOT) && text.name(at).eq_ignore_ascii_case(row))
}

/// A table for each mention of one, and the same for the views that the text mentions. It goes by
/// names alone, and so may find too many.
fn tables_in(draft: &DeclaredSchema, text: Statement) -> Vec<TableId> {
    let names = names_in(draft, text).into_iter();
    (names.filter_map(|name| Some(draft.tables[draft.position_of(&name)?].table.id))).collect()
}

/// Each word that may name a table, in the text and in the views that it mentions.
fn names_in(draft: &DeclaredSchema, text: Statement) -> Vec<String> {
    let words_of = |text: Statement| -> Vec<String> {
        (0..text.tokens.len())
            .filter(|&at| text.may_name_a_table(at))
            .map(|at| text.name(at))
            .collect()
    };
    let (mut unread, mut views, mut names) = (words_of(text), draft.views.clone(), Vec::new());
    while let Some(name) = unread.pop() {
        if let Some(view) = views
            .iter()
            .position(|it| it.name.eq_ignore_ascii_case(&name))
        {
            unread.extend(words_of(
                SchemaSource::new(&views.swap_remove(view).sql).whole(),
            ));
        }
        names.push(name);
    }
    names
}
