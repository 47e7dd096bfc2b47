//! Which tables each unqualified name in an app's statement could belong to.
//!
//! SQLite looks for a name among the tables of its own query, and then among those of each query
//! around that one. This follows the same order, from tokens alone.

use sqlite3_parser::lexer::sql::TokenType::*;

use super::statement::Statement;

/// The queries of one statement. All names are lowercase.
#[derive(Debug, Default)]
pub(in crate::schema) struct Scopes {
    scopes: Vec<Scope>,
    /// The tables that any of its common table expressions reads.
    behind_common_tables: Vec<String>,
}

/// One `SELECT`, or the `UPDATE` or `DELETE` itself.
#[derive(Debug, Default, Clone)]
struct Scope {
    /// The next scope in which a name is looked for.
    outer: Option<usize>,
    place: Place,
    tables: Vec<String>,
    /// The tables that the subqueries in its `FROM` clause read.
    behind_subqueries: Vec<String>,
    names: Vec<String>,
}

#[derive(Debug, Default, Clone, Copy)]
enum Place {
    /// It is the statement, or a subquery in an expression.
    #[default]
    Ordinary,
    /// It is in the `FROM` clause of this scope.
    SourceOf(usize),
    CommonTable,
}

/// A table that a name could belong to.
#[derive(Debug, Clone, Copy)]
pub(in crate::schema) struct Candidate<'a> {
    pub table: &'a str,
    /// 0 in the name's own query, 1 in the one around it, and so on.
    pub level: usize,
    /// If not, a subquery stands between, which may leave the column out.
    pub is_direct: bool,
}

/// What is being read inside one pair of parentheses, or outside all.
#[derive(Clone, Copy)]
struct ScopeLevel {
    scope: usize,
    clause: Clause,
}

#[derive(Clone, Copy, PartialEq)]
enum Clause {
    From,
    Set,
    /// The columns that an `INSERT` fills, or that a join compares.
    ColumnList,
    Other,
}

impl Scopes {
    pub fn of(statement: Statement<'_>) -> Self {
        let mut scopes = Self::default();
        let mut level = scopes.start(Scope::default());
        let (mut enclosing, mut inserted_into) = (Vec::new(), None);
        let name = |index| statement.name(index).to_ascii_lowercase();
        for index in 0..statement.tokens.len() {
            let before = |back| index.checked_sub(back).map(|it| statement.kind(it));
            let starts_item = matches!(before(1), Some(TK_COMMA | TK_LP | TK_SET));
            let is_table = match before(1) {
                Some(TK_FROM | TK_JOIN) => level.clause == Clause::From,
                Some(TK_UPDATE) => before(2) != Some(TK_DO) && !statement.is(index, TK_OR),
                _ if before(2) == Some(TK_OR) && before(3) == Some(TK_UPDATE) => true,
                _ => starts_item && level.clause == Clause::From,
            };
            match statement.kind(index) {
                TK_LP => {
                    enclosing.push(level);
                    level = scopes.enter(statement, index, level, is_table);
                    if before(1) == Some(TK_USING) || before(2) == Some(TK_INTO) {
                        level.clause = Clause::ColumnList;
                    }
                }
                TK_RP => level = enclosing.pop().unwrap_or(level),
                TK_SELECT => {
                    // Each arm of a compound query has tables of its own.
                    if matches!(
                        before(1),
                        Some(TK_UNION | TK_EXCEPT | TK_INTERSECT | TK_ALL)
                    ) {
                        let Scope { outer, place, .. } = scopes.scopes[level.scope];
                        level = scopes.start(Scope {
                            outer,
                            place,
                            ..Scope::default()
                        });
                    }
                    level.clause = Clause::Other;
                }
                TK_INTO => inserted_into = Some(name(statement.skip_schema(index + 1))),
                TK_DO | TK_RETURNING if inserted_into.is_some() && enclosing.is_empty() => {
                    let tables = Vec::from_iter(inserted_into.clone());
                    level = scopes.start(Scope {
                        tables,
                        ..Scope::default()
                    });
                }
                TK_FROM if before(1) != Some(TK_DISTINCT) => level.clause = Clause::From,
                TK_SET => level.clause = Clause::Set,
                TK_WHERE | TK_GROUP | TK_HAVING | TK_ORDER | TK_LIMIT | TK_RETURNING => {
                    level.clause = Clause::Other;
                }
                _ if is_table => scopes.add_table(level.scope, name(statement.skip_schema(index))),
                _ => {
                    let is_use = statement.is_column(index)
                        && !matches!(before(1), Some(TK_DOT | TK_AS | TK_INTO))
                        && level.clause != Clause::ColumnList
                        && !(level.clause == Clause::Set && starts_item);
                    if is_use {
                        scopes.scopes[level.scope].names.push(name(index));
                    }
                }
            }
        }
        scopes
    }

    /// Each unqualified name that is `wanted`, with the tables that it could belong to, nearest
    /// first. A name in `FROM` that is no table is taken for a common table expression.
    pub fn names<'a>(
        &'a self,
        wanted: impl Fn(&str) -> bool + Copy,
        is_table: impl Fn(&str) -> bool + Copy,
    ) -> impl Iterator<Item = (&'a str, Vec<Candidate<'a>>)> {
        self.scopes.iter().flat_map(move |scope| {
            let names = scope.names.iter().filter(move |name| wanted(name));
            names.map(move |name| (name.as_str(), self.candidates(scope, is_table)))
        })
    }

    fn candidates<'a>(
        &'a self,
        own: &'a Scope,
        is_table: impl Fn(&str) -> bool,
    ) -> Vec<Candidate<'a>> {
        let chain = std::iter::successors(Some(own), |it| Some(&self.scopes[it.outer?]));
        let mut candidates = Vec::new();
        for (level, scope) in chain.enumerate() {
            let mut add = |tables: &'a [String], is_direct| {
                candidates.extend(tables.iter().map(|table| Candidate {
                    table,
                    level,
                    is_direct,
                }));
            };
            add(&scope.tables, true);
            add(&scope.behind_subqueries, false);
            if !scope
                .tables
                .iter()
                .chain(&scope.behind_subqueries)
                .all(|it| is_table(it))
            {
                add(&self.behind_common_tables, false);
            }
        }
        candidates
    }

    fn start(&mut self, scope: Scope) -> ScopeLevel {
        self.scopes.push(scope);
        ScopeLevel {
            scope: self.scopes.len() - 1,
            clause: Clause::Other,
        }
    }

    /// What is inside the parenthesis at `index`.
    fn enter(
        &mut self,
        statement: Statement<'_>,
        index: usize,
        around: ScopeLevel,
        is_table: bool,
    ) -> ScopeLevel {
        if !matches!(statement.kind(index + 1), TK_SELECT | TK_WITH | TK_VALUES) {
            let clause = if is_table {
                Clause::From
            } else {
                Clause::Other
            };
            return ScopeLevel { clause, ..around };
        }
        // A subquery that stands for a table does not see the tables beside it.
        let beyond = self.scopes[around.scope].outer;
        let (outer, place) = match statement.kind(index.wrapping_sub(1)) {
            _ if is_table => (beyond, Place::SourceOf(around.scope)),
            TK_AS | TK_MATERIALIZED => (beyond, Place::CommonTable),
            _ => (Some(around.scope), Place::Ordinary),
        };
        self.start(Scope {
            outer,
            place,
            ..Scope::default()
        })
    }

    fn add_table(&mut self, mut scope: usize, table: String) {
        self.scopes[scope].tables.push(table.clone());
        while let Place::SourceOf(reader) = self.scopes[scope].place {
            self.scopes[reader].behind_subqueries.push(table.clone());
            scope = reader;
        }
        if let Place::CommonTable = self.scopes[scope].place {
            self.behind_common_tables.push(table);
        }
    }
}
