//! The names that each table's and view's columns have had, and the statements whose meaning they
//! decide.
//!
//! An app's statement that names a column without its table, or joins by `NATURAL`, leaves it to
//! the schema which columns it means. A migration could then put a circle's column in the place of
//! one that the app publishes, or have it compared with guesses.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
};

use circlestore_protocol::{Position, Rules};
use serde::{Deserialize, Serialize};
use sqlite3_parser::lexer::sql::TokenType::TK_JOIN_KW;

use super::{
    DROPPED_PREFIX, TableId,
    draft::DeclaredSchema,
    footprint::{Footprint, Object},
    parse::{
        scopes::{Candidate, Scopes},
        statement::Statement,
    },
    problem::Problem,
    report::ProblemReport,
};

/// These mean something else until a table has a column of that name.
const BUILT_IN_NAMES: [&str; 3] = ["rowid", "oid", "_rowid_"];

/// By the name of the table or view, and then of the column. All names are lowercase, and none is
/// ever forgotten.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ColumnNames(BTreeMap<String, BTreeMap<String, Presence>>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Presence {
    /// Whether the first table or view of that name had such a column.
    at_first: bool,
    /// Whether the latest has.
    now: bool,
    /// The first migration after which it had.
    since: Position,
    /// Whether any since then has left it without.
    has_lapsed: bool,
}

/// How some tables differed in one column's name under an earlier schema.
pub(super) struct EarlierNames {
    /// Those that have the name now, and did not.
    pub lacking: BTreeSet<String>,
    /// One that had it, and has lost it.
    pub having: Option<String>,
}

impl ColumnNames {
    /// Every name that a table or a view has gained or lost.
    pub fn changed(&self) -> BTreeSet<String> {
        let columns = self.0.values().flatten();
        let changed = columns.filter(|(_, it)| !it.at_first || it.has_lapsed);
        changed.map(|(name, _)| name.clone()).collect()
    }

    /// One for each of these tables that has gained or lost the name, and one for each loss together with the gains.
    pub fn earlier_names(&self, name: &str, tables: &BTreeSet<String>) -> Vec<EarlierNames> {
        let holders = tables
            .iter()
            .filter_map(|table| Some((table, self.0.get(table)?.get(name)?)));
        let earlier = |(table, presence): (&String, &Presence)| {
            // Those that got the name with it, or after it, lacked it too.
            let later = holders
                .clone()
                .filter(|(_, it)| !presence.has_lapsed && it.since >= presence.since);
            let lacking = later.map(|it| it.0).chain([table]).filter(|_| presence.now);
            EarlierNames {
                lacking: lacking.cloned().collect(),
                having: (!presence.now).then(|| table.clone()),
            }
        };
        // With only the loss taken back, a name that has passed from one table to another would be ambiguous.
        let gained = holders
            .clone()
            .filter(|(_, it)| it.now && (!it.at_first || it.has_lapsed));
        let gained = BTreeSet::from_iter(gained.map(|it| it.0.clone()));
        let lost = holders
            .clone()
            .filter(|(_, it)| !it.now && !gained.is_empty());
        let before_both = lost.map(|(table, _)| EarlierNames {
            lacking: gained.clone(),
            having: Some(table.clone()),
        });
        holders
            .clone()
            .filter(|(_, it)| !it.at_first || it.has_lapsed)
            .map(earlier)
            .chain(before_both)
            .collect()
    }

    /// Whether one of these tables has lost the name, and another has it.
    pub fn has_passed_between(&self, name: &str, tables: &BTreeSet<String>) -> bool {
        let mut holders = tables.iter().filter_map(|it| self.0.get(it)?.get(name));
        holders.clone().any(|it| it.now) && holders.any(|it| !it.now)
    }

    /// Takes in the columns that a table or a view has after a migration.
    pub fn note<'a>(
        &mut self,
        name: &str,
        columns: impl Iterator<Item = &'a str>,
        since: Position,
    ) {
        let at_first = !self.0.contains_key(name);
        let known = self.0.entry(name.to_owned()).or_default();
        known.values_mut().for_each(|it| it.now = false);
        for column in columns.filter(|it| !it.starts_with(DROPPED_PREFIX)) {
            let absent = Presence {
                at_first,
                now: false,
                since,
                has_lapsed: false,
            };
            let name = column.to_ascii_lowercase();
            known.entry(name).or_insert(absent).now = true;
        }
        known.values_mut().for_each(|it| it.has_lapsed |= !it.now);
    }

    /// The column names whose meaning a migration may have changed in some statement about circles.
    pub fn contested(&self, shows_circles: impl Fn(&str) -> bool) -> BTreeSet<String> {
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for (table, columns) in &self.0 {
            for (column, presence) in columns {
                holders.entry(column).or_default().push((table, presence));
            }
        }
        let contested = holders.into_iter().filter(|(column, holders)| {
            (holders.len() > 1 || BUILT_IN_NAMES.contains(&column.as_str()))
                && holders.iter().any(|(_, it)| !it.at_first || it.has_lapsed)
                && holders.iter().any(|(table, _)| shows_circles(table))
        });
        contested.map(|(column, _)| column.clone()).collect()
    }

    /// A name that a statement leaves unqualified, and that means one table's column now and meant
    /// another's under an earlier schema, where one of the two tables shows circles' rows.
    pub fn captured_in(
        &self,
        statement: Statement<'_>,
        contested: &BTreeSet<String>,
        shows_circles: impl Fn(&str) -> bool,
    ) -> Option<String> {
        let scopes = Scopes::of(statement);
        let mut names = scopes.names(|it| contested.contains(it), |it| self.0.contains_key(it));
        let (name, _) =
            names.find(|(name, candidates)| self.is_captured(name, candidates, &shows_circles))?;
        Some(name.to_owned())
    }

    fn is_captured(
        &self,
        name: &str,
        candidates: &[Candidate<'_>],
        shows_circles: impl Fn(&str) -> bool,
    ) -> bool {
        let holders: Vec<_> = (candidates.iter())
            .filter_map(|it| Some((it, self.0.get(it.table)?.get(name)?)))
            .collect();
        // SQLite looks no further out than the first table that has the column.
        let found = holders
            .iter()
            .find(|(it, column)| it.is_direct && column.now);
        let furthest = found.map_or(usize::MAX, |(it, _)| it.level);
        let mut present = holders
            .iter()
            .filter(|(it, column)| column.now && it.level <= furthest);
        present.any(|(meant, column)| {
            if BUILT_IN_NAMES.contains(&name) && !column.at_first && shows_circles(meant.table) {
                return true;
            }
            holders.iter().any(|(other, its)| {
                let came_first =
                    column.has_lapsed || (!column.at_first && its.since < column.since);
                let was_meant = match other.level.cmp(&meant.level) {
                    Ordering::Less => its.has_lapsed,
                    Ordering::Equal => its.has_lapsed && came_first,
                    Ordering::Greater => came_first,
                };
                was_meant
                    && other.table != meant.table
                    && (shows_circles(other.table) || shows_circles(meant.table))
            })
        })
    }

    /// Reports each column of a circle table that was renamed, or filled from others, and has a name
    /// which another column has given up. If it had the name before this migration, it is enough that the statements
    /// [which meant the other](Self::captured_in) are refused, as for any column that two tables have. But no
    /// statement shows where a view takes a name from, so none of the `readers`, the views and triggers, may read both.
    pub fn check_renames(
        &self,
        draft: &DeclaredSchema,
        (position, rules): (Position, Rules),
        readers: &[&Footprint],
        report: &mut ProblemReport,
    ) {
        let tables = &draft.tables;
        let before = Position(position.0.saturating_sub(1));
        let mut former = BTreeMap::<_, BTreeSet<_>>::new();
        for table in draft.tables.iter().map(|it| &it.table) {
            for (id, column) in table.columns.iter().enumerate() {
                for name in column.past.former_names() {
                    let holders = former.entry(name.to_ascii_lowercase()).or_default();
                    holders.insert((table.id, id));
                }
            }
        }
        let columns = self.0.values().flatten();
        let gone: BTreeSet<_> = columns.filter(|(_, it)| !it.now).map(|it| it.0).collect();

        let in_circles = draft.tables.iter().filter(|it| it.is_in_circles());
        for draft in in_circles.filter(|it| it.table.past.dropped.is_none()) {
            for (id, column) in draft.table.columns.iter().enumerate() {
                let name = column.name.to_ascii_lowercase();
                let had_the_name =
                    column.since < position && column.name_at(before).eq_ignore_ascii_case(&name);
                let first = column.past.former_names().next();
                let is_renamed = first.is_some_and(|first| !first.eq_ignore_ascii_case(&name));
                let mut holders = former.get(&name).into_iter().flatten();
                // A new column may have had the name, and so taken the other's place, before it was filled.
                let mut givers = holders.clone().filter(|&&(table, column)| {
                    let column = &tables[usize::from(table.0)].table.columns[column];
                    !is_renamed || column.name_at(before).eq_ignore_ascii_case(&name)
                });
                let is_read_with = |&(giver, _): &(TableId, _)| {
                    giver == draft.table.id
                        || readers.iter().any(|it| {
                            it.objects.contains(&Object::Table(giver))
                                && (it.reads.keys())
                                    .any(|it| (it.table, it.column) == (draft.table.id, id))
                        })
                };
                if had_the_name && rules.columns_give_up_shared_names && !givers.any(is_read_with) {
                    continue;
                }
                if (is_renamed || draft.computed.contains(&id))
                    && (gone.contains(&name) || holders.any(|it| *it != (draft.table.id, id)))
                {
                    report.add_in(draft.at, &draft.table, Some(id), Problem::TakesFormerName);
                }
            }
        }
    }

    /// A column by which migrations may have changed what a statement's `NATURAL` joins compare.
    /// Any word of the statement counts as a table if there is one of that name, which can only
    /// refuse more.
    pub fn changed_in_joins(
        &self,
        statement: Statement<'_>,
        shows_circles: impl Fn(&str) -> bool,
    ) -> Option<String> {
        if !has_natural_join(statement) {
            return None;
        }
        let words: BTreeSet<_> = (0..statement.tokens.len())
            .map(|index| statement.name(index).to_ascii_lowercase())
            .collect();
        let tables: Vec<_> = words
            .iter()
            .filter_map(|word| self.0.get_key_value(word))
            .collect();
        if !tables.iter().any(|(name, _)| shows_circles(name)) {
            return None;
        }
        // An added column changes a join only if something else in the statement has its name.
        let is_shared = |column: &String| {
            let holders = tables.iter().filter(|(_, it)| it.contains_key(column));
            words.contains(column) || holders.count() > 1
        };
        tables.iter().find_map(|(table, columns)| {
            let (column, _) = columns
                .iter()
                .find(|(column, it)| !it.now || (!it.at_first && is_shared(column)))?;
            Some(format!("{table}.{column}"))
        })
    }
}

pub(super) fn has_natural_join(statement: Statement<'_>) -> bool {
    (0..statement.tokens.len()).any(|index| {
        statement.is(index, TK_JOIN_KW) && statement.name(index).eq_ignore_ascii_case("natural")
    })
}
