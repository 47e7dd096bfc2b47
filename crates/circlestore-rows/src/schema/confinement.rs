//! Keeps a migration from reaching into circles. Its author is an admin, and in none of them.
//!
//! A trigger runs on members' devices and can write whatever they read to wherever they write. So it may write only
//! if it is as old as every private name that it reaches: whoever put rows there had it in their schema already. And
//! a name that apps write circles' rows to never comes to mean anything else.
//!
//! What a definition reaches goes by its words alone, so a column that is named like a table counts as that table.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::Position;
use serde::{Deserialize, Serialize};
use sqlite3_parser::lexer::sql::TokenType::*;

use super::{
    ColumnId, Table, draft::Draft, problem::Problem, report::Report, source::Source, statement::Statement,
};

/// The system tables that show what is in circles.
const SYSTEM_TABLES: [&str; 3] = ["circlestore_circles", "circlestore_conflicts", "circlestore_outbox"];

/// A lowercase name under which apps have been able to write circles' rows: a table's, or a view's that has triggers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PrivateName {
    name: String,
    since: Position,
    /// For a table: the place and the lowercase name of its audience column.
    audience: Option<(ColumnId, String)>,
}

/// A view or a trigger.
struct Definition {
    at: usize,
    /// The view's name, or the trigger's target.
    owner: String,
    words: BTreeSet<String>,
    since: Position,
    is_view: bool,
    writes: bool,
}

/// Checks a schema whose migration, if it is one, is at `position`. Adds its names to those of its earlier forms.
pub(super) fn check(draft: &Draft, position: Position, names: &mut Vec<PrivateName>, report: &mut Report) {
    for table in &draft.tables {
        let name = table.table.name.to_ascii_lowercase();
        if names.iter().any(|private| private.name == name && !private.suits(&table.table)) {
            report.add_in(table.at, &table.table, None, Problem::TakesPrivateName);
        }
        if let Some(column) = table.table.audience.map(|audience| audience.column) {
            let audience = Some((column, table.table.columns[column].name.to_ascii_lowercase()));
            remember(names, PrivateName { name, since: table.table.since, audience });
        }
    }
    let mut ages: BTreeMap<_, _> = SYSTEM_TABLES.map(|name| (name.to_owned(), Position::START)).into();
    for PrivateName { name, since, .. } in &*names {
        ages.entry(name.clone()).and_modify(|age| *age = (*since).min(*age)).or_insert(*since);
    }
    let definitions = definitions(draft);
    for trigger in definitions.iter().filter(|definition| definition.writes) {
        let (words, newest) = reach(trigger, &definitions);
        let oldest = words.into_iter().filter_map(|word| Some((*ages.get(word)?, word))).min();
        let Some((since, name)) = oldest else { continue };
        if since < newest.since {
            report.add(newest.at, Problem::ReachesIntoCircles(name.clone()));
        } else if draft.position_of(&trigger.owner).is_none() {
            remember(names, PrivateName { name: trigger.owner.clone(), since: position, audience: None });
        }
    }
}

impl PrivateName {
    /// Whether a statement that was written for this name would still put its rows in the audience that it says.
    fn suits(&self, table: &Table) -> bool {
        self.audience.as_ref().is_some_and(|(column, name)| {
            table.is_audience_column(*column) && table.column_named(name).is_none_or(|named| named == *column)
        })
    }
}

fn remember(names: &mut Vec<PrivateName>, new: PrivateName) {
    if !names.iter().any(|known| known.name == new.name && known.audience == new.audience) {
        names.push(new);
    }
}

fn definitions(draft: &Draft) -> Vec<Definition> {
    let views = draft.views.iter().map(|view| Definition {
        at: view.at,
        owner: view.name.to_ascii_lowercase(),
        words: words(Source::new(&view.sql).whole()),
        since: view.since,
        is_view: true,
        writes: false,
    });
    let triggers = draft.triggers.iter().map(|trigger| {
        let source = Source::new(&trigger.sql);
        Definition {
            at: trigger.at,
            owner: trigger.target.to_ascii_lowercase(),
            words: words(source.whole()),
            since: trigger.since,
            is_view: false,
            writes: writes(source.whole()),
        }
    });
    views.chain(triggers).collect()
}

/// Every word that could name a table or a view. SQLite takes even a string for one.
fn words(text: Statement) -> BTreeSet<String> {
    let word = |index| text.name(index).to_ascii_lowercase();
    let is_of_the_row =
        |index: usize| index >= 2 && text.is(index - 1, TK_DOT) && matches!(&*word(index - 2), "new" | "old");
    (0..text.tokens.len()).filter(|&index| !is_of_the_row(index)).map(word).collect()
}

/// Whether a trigger's body has a statement that is not a query.
fn writes(trigger: Statement) -> bool {
    (1..trigger.tokens.len()).any(|index| {
        matches!(trigger.kind(index - 1), TK_BEGIN | TK_SEMI)
            && matches!(trigger.kind(index), TK_INSERT | TK_REPLACE | TK_UPDATE | TK_DELETE)
    })
}

/// The words of a trigger, of the views that it reads and of the triggers that it may fire, and the newest of those.
fn reach<'d>(trigger: &'d Definition, all: &'d [Definition]) -> (BTreeSet<&'d String>, &'d Definition) {
    let mut unreached = BTreeMap::<_, Vec<_>>::new();
    for definition in all.iter().filter(|definition| definition.is_view || definition.writes) {
        unreached.entry(&definition.owner).or_default().push(definition);
    }
    let (mut words, mut newest, mut pending) = (BTreeSet::new(), trigger, vec![trigger]);
    while let Some(definition) = pending.pop() {
        newest = if definition.since > newest.since { definition } else { newest };
        for word in definition.words.iter().filter(|word| words.insert(*word)) {
            pending.extend(unreached.remove(word).into_iter().flatten());
        }
    }
    (words, newest)
}
