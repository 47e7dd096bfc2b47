//! A schema as it was declared, before the rules that relate its tables are checked.
//!
//! Every `at` is a byte offset in the text being checked.

use std::collections::BTreeSet;

use circlestore_protocol::Position;
use sqlite3_parser::{
    ast::{RefAct, ResolveType},
    lexer::sql::TokenType,
};

use super::{
    ColumnId, KeyColumn, OnUpdate, Table, migrate::rewrite::Rewrite, notes::Difference, quote,
    search::declaration::DeclaredSearch,
};

#[derive(Clone, Default)]
pub(super) struct DeclaredSchema {
    pub tables: Vec<DraftTable>,
    pub views: Vec<DeclaredView>,
    pub triggers: Vec<Trigger>,
    pub searches: Vec<DeclaredSearch>,
    /// The columns that have [few values](super::few_values), each with its table's serial number.
    pub few_values: Vec<(usize, ColumnId)>,
    /// All that has been done to tables and indexes, in order. Devices do the same.
    pub storage: Vec<ColumnStorage>,
    /// The tables that devices have really dropped. They have no ids, and only `storage` knows them.
    pub gone: Vec<DraftTable>,
    pub rewrites: Vec<Rewrite>,
    pub side_effects: Vec<super::SideEffect>,
    /// The position of the text that is being read.
    pub position: Position,
    /// Whether that text does nothing but set write rules. Its rebuilds then change no row.
    pub only_sets_rules: bool,
    /// Whether the feeds of all the triggers that it creates are [checked](super::search::feeds::unchecked).
    pub checks_every_feed: bool,
}

impl DeclaredSchema {
    pub fn position_of(&self, table: &str) -> Option<usize> {
        self.tables
            .iter()
            .position(|draft| draft.table.name.eq_ignore_ascii_case(table))
    }

    /// The index of the table that has the named index, and that index's among the table's.
    pub fn index_named(&self, name: &str) -> Option<(usize, usize)> {
        let has_it = |index: &DraftIndex| matches!(&index.origin, IndexOrigin::Statement(it) if it.eq_ignore_ascii_case(name));
        let mut tables = self.tables.iter().enumerate();
        tables.find_map(|(table, draft)| Some((table, draft.indexes.iter().position(has_it)?)))
    }

    pub fn search_named(&self, name: &str) -> Option<usize> {
        let mut searches = self.searches.iter();
        searches.position(|it| it.name.eq_ignore_ascii_case(name))
    }

    /// Call it while the table still has its old name.
    pub fn alter(&mut self, at: usize, table: usize, alteration: Alteration) {
        self.storage.push(ColumnStorage {
            at,
            position: self.position,
            table: self.tables[table].serial,
            name: self.tables[table].table.name.clone(),
            alteration,
        });
    }
}

#[derive(Clone)]
pub(super) struct ColumnStorage {
    pub at: usize,
    pub position: Position,
    /// Its table's [serial number](DraftTable::serial).
    pub table: usize,
    /// The table's name at the time.
    pub name: String,
    pub alteration: Alteration,
}

#[derive(Clone)]
pub(super) enum Alteration {
    Create,
    Drop,
    Rename(String),
    /// Renames it, and leaves other tables' references with the old name.
    RenameAlone(String),
    /// Runs an INSERT, an UPDATE or a DELETE. No circle has rows in the tables that are named as new.
    Rows {
        sql: String,
        new_tables: Vec<String>,
        /// See [`Work::OnePass`](super::Work::OnePass).
        is_one_pass: bool,
    },
    /// Numbers its rowids in the order of its key. The columns are quoted, and the key is for ORDER BY.
    Sort {
        columns: Vec<String>,
        key: String,
    },
    /// The column's definition.
    AddColumn(String),
    RenameColumn {
        from: String,
        to: String,
    },
    /// Takes NOT NULL off this column.
    AllowNull(String),
    /// `definition` is what follows the table's name in CREATE INDEX.
    CreateIndex {
        name: String,
        unique: bool,
        definition: String,
    },
    DropIndex(String),
}

#[derive(Clone)]
pub(super) struct DraftTable {
    pub at: usize,
    /// How many tables were created before it. Unlike its id, this stays with SQLite's table through
    /// a rebuild, so the names that the library gives to tables and indexes are made of it.
    pub serial: usize,
    /// Its model, whose audience, uniques and references are filled in as the rules are checked.
    pub table: Table,
    /// Its column definitions and constraints, as devices create them.
    pub items: Vec<String>,
    /// The parenthesised columns of each UNIQUE constraint, which `items` leave out.
    pub unique_constraints: Vec<String>,
    /// How many of `items` are columns. ALTER TABLE added the table's others.
    pub created_columns: usize,
    /// Its primary key, UNIQUE constraints and indexes.
    pub indexes: Vec<DraftIndex>,
    pub rules: Vec<Rule>,
    pub conflict_clauses: Vec<ConflictClause>,
    pub foreign_keys: Vec<ForeignKey>,
    /// Its references to the system tables, of which there should be one at most.
    pub audience_keys: Vec<ForeignKey>,
    /// How it differs from plain SQLite, as far as its model does not show, and in which column.
    pub notes: Vec<(Difference, Option<ColumnId>)>,
    /// Whether its definition says who may write it, if only that anyone may.
    pub states_rules: bool,
    /// The same for `keep`.
    pub states_keep: bool,
    /// The columns that a migration has filled from others.
    pub computed: BTreeSet<ColumnId>,
}

impl DraftTable {
    pub fn note(&mut self, difference: Difference, column: Option<ColumnId>) {
        self.notes.push((difference, column));
    }

    /// Points all that it declares at one place.
    pub fn forget_places(&mut self, at: usize) {
        self.at = at;
        self.indexes.iter_mut().for_each(|index| index.at = at);
        self.foreign_keys.iter_mut().for_each(|key| key.at = at);
    }

    /// The name of the index that stands for one of its UNIQUE constraints.
    pub fn unique_constraint_name(&self, number: usize) -> String {
        format!("circlestore_unique_{}_{number}", self.serial)
    }

    /// Whether its rows can be a circle's.
    pub fn is_in_circles(&self) -> bool {
        !self.audience_keys.is_empty()
    }

    /// A generated column's formula, with the names that its inputs have now.
    pub fn formula_of(&self, column: ColumnId) -> Vec<String> {
        let rule = self.rules.iter().find(|it| it.generates == Some(column));
        let word = |token: &FormulaToken| match token {
            FormulaToken::Column(id) => quote(&self.table.columns[*id].name.to_ascii_lowercase()),
            FormulaToken::Other(text) => text.clone(),
        };
        rule.iter().flat_map(|it| &it.formula).map(word).collect()
    }

    /// The columns, and every column from which one of them is generated.
    pub fn with_inputs(&self, columns: impl IntoIterator<Item = ColumnId>) -> BTreeSet<ColumnId> {
        let mut found = BTreeSet::new();
        let mut stack: Vec<_> = columns.into_iter().collect();
        while let Some(column) = stack.pop() {
            if found.insert(column) && self.table.columns[column].generated {
                let formula = self
                    .rules
                    .iter()
                    .find(|rule| rule.generates == Some(column));
                stack.extend(formula.iter().flat_map(|rule| &rule.inputs));
            }
        }
        found
    }
}

/// A CHECK, or the formula of a generated column.
#[derive(Clone)]
pub(super) struct Rule {
    pub generates: Option<ColumnId>,
    pub inputs: BTreeSet<ColumnId>,
    /// The inputs whose nulling could make it fail.
    pub needs: BTreeSet<ColumnId>,
    /// The tokens of a generated column's formula. A CHECK has none here.
    pub formula: Vec<FormulaToken>,
}

/// A token in a form that neither quotes, capitals nor a rename change.
#[derive(Clone)]
pub(super) enum FormulaToken {
    Column(ColumnId),
    Other(String),
}

/// A constraint's `ON CONFLICT`, other than `ABORT`.
#[derive(Clone, PartialEq)]
pub(super) struct ConflictClause {
    pub action: ResolveType,
    /// Whether the constraint is a primary key or a UNIQUE.
    pub is_on_key: bool,
    pub columns: BTreeSet<ColumnId>,
}

#[derive(Clone)]
pub(super) struct DraftIndex {
    pub at: usize,
    pub origin: IndexOrigin,
    pub unique: bool,
    /// `None` stands for an expression.
    pub terms: Vec<Option<KeyColumn>>,
    pub partial: bool,
    /// Whether computing a row's entry can raise an error.
    pub fallible: bool,
    pub inputs: BTreeSet<ColumnId>,
    /// The inputs whose nulling could make it fail.
    pub needs: BTreeSet<ColumnId>,
}

impl DraftIndex {
    /// Whether it can make a write lose.
    pub fn is_rule(&self) -> bool {
        self.unique || self.fallible
    }

    pub fn columns(&self) -> impl Iterator<Item = KeyColumn> {
        self.terms.iter().flatten().copied()
    }

    pub fn is_plain(&self) -> bool {
        !self.partial && self.terms.iter().all(Option::is_some)
    }
}

#[derive(Clone, PartialEq)]
pub(super) enum IndexOrigin {
    PrimaryKey,
    UniqueConstraint,
    /// With its name.
    Statement(String),
}

#[derive(Clone)]
pub(super) struct ForeignKey {
    pub at: usize,
    pub columns: Vec<ColumnId>,
    pub parent: String,
    /// `None` stands for the primary key.
    pub parent_columns: Option<Vec<String>>,
    pub on_delete: RefAct,
    pub on_update: OnUpdate,
    /// The migration that declared it.
    pub since: Position,
    /// The migration that rebuilt its table without it, or replaced its parent.
    pub ended: Option<Position>,
}

impl ForeignKey {
    /// Whether it remains, and its columns do.
    pub fn holds_in(&self, table: &Table) -> bool {
        let remains = |&id: &ColumnId| table.columns[id].past.dropped.is_none();
        self.ended.is_none() && self.columns.iter().all(remains)
    }
}

#[derive(Clone)]
pub(super) struct DeclaredView {
    pub at: usize,
    pub since: Position,
    pub name: String,
    pub sql: String,
}

#[derive(Clone)]
pub(super) struct Trigger {
    pub at: usize,
    pub since: Position,
    pub name: String,
    /// The table or view that it is on.
    pub target: String,
    /// INSERT, UPDATE or DELETE.
    pub event: TokenType,
    /// As devices run it.
    pub sql: String,
}
