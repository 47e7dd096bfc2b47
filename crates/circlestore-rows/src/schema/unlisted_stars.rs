//! Views and triggers whose `*` could not be [written out](super::stars), and so still has hidden columns.
//!
//! Refusing the definition would make migrations lose that have applied. So it is installed as it is, and the
//! app's statements in which those columns would count are refused.

use std::collections::BTreeSet;

use sqlite3_parser::lexer::sql::TokenType::{self, *};

use super::{
    OnDelete, OnUpdate, Schema,
    install::StepKind,
    parse::{source::SchemaSource, statement::Statement},
    rewrite::{counts_stars, has_natural_join, hides_a_column, needs_its_tables},
    trigger,
};

/// Which of a schema's definitions those are, by their places among its install steps.
pub(crate) struct UnlistedStars(BTreeSet<usize>);

impl UnlistedStars {
    pub(crate) fn of(schema: &Schema) -> Self {
        let is_unlisted = |sql: &str| {
            schema.hide_columns(sql) != sql && needs_its_tables(SchemaSource::new(sql).whole())
        };
        let unlisted = definitions(schema).filter(|it| is_unlisted(it.sql));
        Self(unlisted.map(|it| it.step).collect())
    }

    /// The name of one whose hidden columns may count in one of these statements.
    pub(crate) fn counted_in(&self, schema: &Schema, sql: &str) -> Option<String> {
        if self.0.is_empty() {
            return None;
        }
        let source = SchemaSource::new(sql);
        let mut statements = source.statements().into_iter();
        statements.find_map(|it| self.counted_in_one(schema, it))
    }

    fn counted_in_one(&self, schema: &Schema, statement: Statement<'_>) -> Option<String> {
        let reached = reached_from(schema, statement);
        let first = reached.iter().find(|it| self.0.contains(&it.step))?;
        let is_counted = |definition: &Definition<'_>| {
            let source = SchemaSource::new(definition.sql);
            let text = source.whole();
            // Two tables' hidden keys have one name. A join compares them, and a view renames the second.
            let shows_a_second_key = || {
                let tables = table_names(text).filter_map(|it| schema.table_named(&it));
                tables.filter(|it| hides_a_column(it)).count() > 1
                    && (has_natural_join(text) || statement.selects_all())
            };
            counts_stars(text)
                || match self.0.contains(&definition.step) {
                    true => shows_a_second_key(),
                    false => has_natural_join(text),
                }
        };
        (counts_stars(statement) || has_natural_join(statement) || reached.iter().any(is_counted))
            .then(|| first.name.to_owned())
    }
}

/// A view or a trigger, as it is installed.
struct Definition<'s> {
    step: usize,
    name: &'s str,
    is_a_view: bool,
    sql: &'s str,
}

fn definitions(schema: &Schema) -> impl Iterator<Item = Definition<'_>> {
    let steps = schema.install.iter().zip(&schema.installs).enumerate();
    steps.filter_map(|(step, (sql, kind))| match kind {
        StepKind::View(name) | StepKind::Trigger(name) => Some(Definition {
            step,
            name,
            is_a_view: matches!(kind, StepKind::View(_)),
            sql,
        }),
        _ => None,
    })
}

/// The views that a statement may read and the triggers that it may fire, directly or not.
fn reached_from<'s>(schema: &'s Schema, statement: Statement<'_>) -> Vec<Definition<'s>> {
    let (mut others, mut reached) = (Vec::from_iter(definitions(schema)), Vec::new());
    let mut uses = TableUses::default();
    uses.add(schema, statement);
    while let Some(index) = others.iter().position(|it| uses.reaches(it)) {
        let definition = others.remove(index);
        let source = SchemaSource::new(definition.sql);
        uses.add(schema, source.whole());
        if !definition.is_a_view
            && let Some((_, body)) = trigger::condition_and_body(source.whole())
        {
            body.into_iter().for_each(|it| uses.add(schema, it));
        }
        reached.push(definition);
    }
    reached
}

/// What some statements may do to tables and views. The names are in lower case.
#[derive(Default)]
struct TableUses {
    named: BTreeSet<String>,
    /// Each with the word by which a trigger waits for that change.
    changed: Vec<(String, TokenType)>,
}

impl TableUses {
    fn add(&mut self, schema: &Schema, statement: Statement<'_>) {
        self.named.extend(table_names(statement));
        let Some(table) = statement.written_table() else {
            return;
        };
        for word in statement.tokens.iter().map(|it| it.kind) {
            let events: &[_] = match word {
                TK_REPLACE => &[TK_INSERT, TK_DELETE],
                TK_INSERT | TK_UPDATE | TK_DELETE => &[word],
                _ => &[],
            };
            for &event in events {
                self.add_change(schema, &statement.name(table), event);
            }
        }
    }

    /// It includes what the actions of references may make of the change.
    fn add_change(&mut self, schema: &Schema, table: &str, event: TokenType) {
        let mut due = vec![(table.to_ascii_lowercase(), event)];
        while let Some(change) = due.pop() {
            if self.changed.contains(&change) {
                continue;
            }
            let parent = schema.table_named(&change.0).into_iter();
            for (child, reference) in parent.flat_map(|it| schema.children(it)) {
                let event = match (change.1, reference.on_delete) {
                    (TK_DELETE, OnDelete::Cascade) => TK_DELETE,
                    (TK_DELETE, OnDelete::SetNull) => TK_UPDATE,
                    (TK_DELETE, _) if reference.sets_default => TK_UPDATE,
                    (TK_UPDATE, _) if reference.on_update != OnUpdate::Restrict => TK_UPDATE,
                    _ => continue,
                };
                due.push((child.name.to_ascii_lowercase(), event));
            }
            self.changed.push(change);
        }
    }

    fn reaches(&self, definition: &Definition<'_>) -> bool {
        if definition.is_a_view {
            return self.named.contains(&definition.name.to_ascii_lowercase());
        }
        let source = SchemaSource::new(definition.sql);
        trigger::target_and_event(source.whole()).is_some_and(|(target, event)| {
            let target = source.whole().name(target).to_ascii_lowercase();
            self.changed.contains(&(target, event))
        })
    }
}

/// Every word that could be the name of a table or a view, in lower case.
fn table_names(text: Statement<'_>) -> impl Iterator<Item = String> {
    let places = (0..text.tokens.len()).filter(move |&at| text.may_name_a_table(at));
    places.map(move |at| text.name(at).to_ascii_lowercase())
}
