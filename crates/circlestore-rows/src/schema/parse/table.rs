//! Reads one table's columns and constraints.

use std::collections::BTreeSet;

use circlestore_protocol::Position;
use sqlite3_parser::{
    ast::{
        ColumnConstraint, ColumnDefinition, CreateTableBody, Expr, ForeignKeyClause, Literal, Name,
        Operator, RefAct, RefArg, ResolveType, TabFlags, TableConstraint,
    },
    lexer::sql::{TokenType, TokenType::*},
};

use super::{
    expression::{Facts, bare, column_name, is_quoted_string},
    source::SchemaSource,
    statement::{Statement, unquote},
};
use crate::schema::new_keys;
use crate::schema::{
    Affinity, Collation, Column, ColumnId, DROPPED_PREFIX, Difference, HIDDEN_KEY, MergeRule,
    OnUpdate, Past, ROWID, Rowid, Table, TableId,
    check::{keys::is_audience_table, nulling::Outcomes},
    draft::{ConflictClause, DraftTable, ForeignKey, FormulaToken, IndexOrigin, Rule},
    problem::Problem,
    quote,
    report::ProblemReport,
    rewrite::Replacements,
    scratch::{DeclaredColumn, Scratch, SqliteRefusal},
    unique_constraints,
    write_rules::USERS,
};

/// Adds what one statement declares to one table.
pub(in crate::schema) struct TableReader<'a> {
    pub draft: &'a mut DraftTable,
    pub report: &'a mut ProblemReport,
    pub scratch: &'a Scratch,
    pub position: Position,
}

impl TableReader<'_> {
    pub fn blank(
        (id, serial): (usize, usize),
        name: &str,
        since: Position,
        statement: Statement,
    ) -> DraftTable {
        let table = Table {
            id: TableId(u16::try_from(id).expect("the limit on definitions keeps ids small")),
            name: name.to_owned(),
            since,
            past: Past::default(),
            columns: vec![],
            primary_key: vec![],
            audience: None,
            uniques: vec![],
            references: vec![],
            referenced_by: vec![],
            strict: false,
            rowid: Rowid::Local,
            fixed_column: None,
            permissions: Default::default(),
            merges_inserts: false,
            versioned_since: None,
            is_rearranged: false,
        };
        DraftTable {
            at: statement.at(),
            serial,
            table,
            items: vec![],
            unique_constraints: vec![],
            created_columns: 0,
            indexes: vec![],
            rules: vec![],
            conflict_clauses: vec![],
            foreign_keys: vec![],
            audience_keys: vec![],
            notes: vec![],
            states_rules: false,
            states_keep: false,
            computed: BTreeSet::new(),
        }
    }

    pub fn refuse(&mut self, at: usize, column: Option<ColumnId>, problem: Problem) {
        self.report.add_in(at, &self.draft.table, column, problem);
    }

    /// `rest` is what follows the table's name.
    pub fn create(&mut self, body: &CreateTableBody, rest: Statement) -> Result<(), SqliteRefusal> {
        let CreateTableBody::ColumnsAndConstraints {
            columns,
            constraints,
            flags,
        } = body
        else {
            return Err(Problem::TableFromQuery.into());
        };
        let text = rest.parenthesised();
        for (item, uniques) in text.items().into_iter().map(unique_constraints::take_from) {
            let item = without_autoincrement(&item);
            self.draft
                .items
                .extend(Some(item).filter(|item| !item.is_empty()));
            self.draft.unique_constraints.extend(uniques);
        }
        self.draft.table.strict = flags.contains(TabFlags::Strict);
        if flags.contains(TabFlags::WithoutRowid) {
            self.draft.table.rowid = Rowid::Without;
        }
        let declared = self.scratch.columns(&self.draft.table.name)?;
        if declared.len() != columns.len() {
            return Err(Problem::Unreadable.into());
        }
        for (declared, definition) in declared.into_iter().zip(columns) {
            self.push_column(declared, definition);
        }
        self.draft.created_columns = columns.len();
        let mut places = ConstraintLocator::new(text);
        for (column, definition) in columns.iter().enumerate() {
            self.read_column_constraints(column, definition, &mut places);
        }
        for named in constraints.unwrap_or_default() {
            self.read_table_constraint(&named.constraint, &mut places);
        }
        for index in 0..self.draft.items.len() {
            self.draft.items[index] = self.with_plain_strings(&self.draft.items[index]);
        }
        self.note_formulas();
        self.choose_rowid()
    }

    fn note_formulas(&mut self) {
        let DraftTable {
            table,
            items,
            rules,
            ..
        } = &mut *self.draft;
        for rule in rules {
            let Some(item) = rule.generates.and_then(|column| items.get(column)) else {
                continue;
            };
            let source = SchemaSource::new(item);
            let start = source.whole().outermost(TK_AS).next();
            let text = source.whole().after(start.unwrap_or(0)).parenthesised();
            let token = |index| {
                let written = text.slice(index..index + 1).text();
                let column = table.column_named(&text.name(index));
                match column.filter(|_| text.is_column(index)) {
                    Some(id) => FormulaToken::Column(id),
                    None if text.is(index, TK_STRING) => FormulaToken::Other(written.into()),
                    None => FormulaToken::Other(written.to_ascii_lowercase()),
                }
            };
            rule.formula = (0..text.tokens.len()).map(token).collect();
        }
    }

    fn choose_rowid(&mut self) -> Result<(), SqliteRefusal> {
        let table = &self.draft.table;
        if table.rowid == Rowid::Without {
            return Ok(());
        } else if table.primary_key.is_empty() {
            return self.add_hidden_key();
        } else if self.scratch.key_is_rowid(&table.name)? {
            self.draft.table.rowid = Rowid::Key;
            return Ok(());
        }
        let declared = self.scratch.columns(&table.name)?;
        for key in table
            .primary_key
            .iter()
            .filter(|it| !declared[it.column].not_null)
        {
            self.draft.items[key.column] += " NOT NULL";
            self.draft
                .notes
                .push((Difference::KeyIsNotNull, Some(key.column)));
        }
        Ok(())
    }

    fn add_hidden_key(&mut self) -> Result<(), SqliteRefusal> {
        let (id, draft) = (self.draft.table.columns.len(), &mut *self.draft);
        let audience = draft
            .audience_keys
            .first()
            .and_then(|it| it.columns.first());
        let mut names: Vec<_> = (audience.iter())
            .map(|&&column| quote(&draft.table.columns[column].name))
            .collect();
        let name = if names.is_empty() { ROWID } else { HIDDEN_KEY };
        names.push(name.to_owned());
        if name == ROWID {
            draft.table.rowid = Rowid::Hidden;
        } else {
            let default = format!("{}({})", new_keys::FUNCTION, draft.table.id.0);
            let column = format!("{name} INTEGER NOT NULL DEFAULT ({default})");
            draft.items.insert(id, column);
            draft
                .items
                .push(format!("PRIMARY KEY ({})", names.join(", ")));
            draft.created_columns += 1;
        }
        draft.table.columns.push(Column {
            name: name.to_owned(),
            since: self.position,
            past: Past::default(),
            place: Some(id),
            earlier_value: None,
            affinity: Affinity::Integer,
            collation: Collation::Binary,
            not_null: true,
            default: None,
            generated: false,
            immutable: true,
            constrained: false,
            merge: MergeRule::default(),
        });
        let terms: Vec<_> = names.iter().map(|it| Expr::Name(Name(it))).collect();
        self.add_primary_key(self.draft.at, terms.iter().collect());
        Ok(())
    }

    /// SQLite takes a name in double quotes for a string if no column has it. This puts those of
    /// the table's rules in single quotes, so that no later column can change what they mean.
    pub fn with_plain_strings(&self, definition: &str) -> String {
        let (source, mut replacements) = (SchemaSource::new(definition), Replacements::default());
        let (text, mut is_in_a_rule) = (source.whole(), false);
        for (index, depth) in text.depths() {
            if depth == 0 && !text.is(index, TK_LP) {
                is_in_a_rule = matches!(text.kind(index), TK_CHECK | TK_AS);
            }
            let token = text.slice(index..index + 1);
            if (is_in_a_rule || text.is(0, TK_LP))
                && !text.is(index + 1, TK_LP)
                && is_quoted_string(&self.draft.table, token.text())
            {
                let string = token.name(0).replace('\'', "''");
                replacements.replace(token.span(), format!("'{string}'"));
            }
        }
        replacements.apply(definition).into_owned()
    }

    pub fn push_column(&mut self, declared: DeclaredColumn, definition: &ColumnDefinition) {
        let collation =
            definition
                .constraints
                .iter()
                .rev()
                .find_map(|named| match &named.constraint {
                    ColumnConstraint::Collate { collation_name } => {
                        Some(collation_named(collation_name.0))
                    }
                    _ => None,
                });
        if is_reserved_column(&declared.name) {
            self.refuse(
                self.draft.at,
                None,
                Problem::Reserved(declared.name.clone()),
            );
        }
        let place = Some(self.draft.table.columns_in_order().count());
        self.draft.table.columns.push(Column {
            name: declared.name,
            since: self.position,
            past: Past::default(),
            place,
            earlier_value: None,
            affinity: affinity_of(&declared.type_name, self.draft.table.strict),
            collation: collation.unwrap_or_default(),
            not_null: declared.not_null,
            default: declared.default,
            generated: declared.generated,
            immutable: false,
            constrained: false,
            merge: MergeRule::default(),
        });
    }

    pub fn read_column_constraints(
        &mut self,
        column: ColumnId,
        definition: &ColumnDefinition,
        places: &mut ConstraintLocator,
    ) {
        let name = [Expr::Name(definition.col_name.clone())];
        for named in definition.constraints {
            match &named.constraint {
                ColumnConstraint::PrimaryKey {
                    conflict_clause, ..
                } => {
                    let at = places.next(TK_PRIMARY);
                    self.note_conflict_clause(*conflict_clause, true, &name);
                    self.add_primary_key(at, name.iter().collect());
                }
                ColumnConstraint::Unique(conflict_clause) => {
                    self.note_conflict_clause(*conflict_clause, true, &name);
                    self.add_key(
                        places.next(TK_UNIQUE),
                        IndexOrigin::UniqueConstraint,
                        name.iter().collect(),
                    );
                }
                ColumnConstraint::NotNull {
                    conflict_clause, ..
                } => {
                    self.note_conflict_clause(*conflict_clause, false, &name);
                }
                ColumnConstraint::Check(expr) => self.add_rule(places.next(TK_CHECK), None, expr),
                ColumnConstraint::Generated { expr, .. } => {
                    self.add_rule(places.next(TK_AS), Some(column), expr)
                }
                ColumnConstraint::ForeignKey { clause, .. } => {
                    self.add_foreign_key(places.next(TK_REFERENCES), vec![column], clause);
                }
                ColumnConstraint::Default(_)
                | ColumnConstraint::Defer(_)
                | ColumnConstraint::Collate { .. } => {}
            }
        }
    }

    fn read_table_constraint(
        &mut self,
        constraint: &TableConstraint,
        places: &mut ConstraintLocator,
    ) {
        match constraint {
            TableConstraint::PrimaryKey {
                columns,
                conflict_clause,
                ..
            } => {
                let terms: Vec<_> = columns.iter().map(|term| &term.expr).collect();
                self.note_conflict_clause(*conflict_clause, true, terms.iter().copied());
                self.add_primary_key(places.next(TK_PRIMARY), terms);
            }
            TableConstraint::Unique {
                columns,
                conflict_clause,
            } => {
                let terms: Vec<_> = columns.iter().map(|term| &term.expr).collect();
                self.note_conflict_clause(*conflict_clause, true, terms.iter().copied());
                self.add_key(places.next(TK_UNIQUE), IndexOrigin::UniqueConstraint, terms);
            }
            TableConstraint::Check(expr, conflict_clause) => {
                self.note_conflict_clause(*conflict_clause, false, [expr]);
                self.add_rule(places.next(TK_CHECK), None, expr);
            }
            TableConstraint::ForeignKey {
                columns, clause, ..
            } => {
                let table = &self.draft.table;
                let columns = columns
                    .iter()
                    .filter_map(|column| table.column_named(&unquote(column.col_name.0)));
                self.add_foreign_key(places.next(TK_REFERENCES), columns.collect(), clause);
            }
        }
    }

    /// The clause stays, for the app's statements. The fold's own say `OR ABORT`, which overrides it.
    fn note_conflict_clause<'e>(
        &mut self,
        clause: Option<ResolveType>,
        is_on_key: bool,
        terms: impl IntoIterator<Item = &'e Expr<'e>>,
    ) {
        if let Some(action) = clause.filter(|it| *it != ResolveType::Abort) {
            self.draft.note(Difference::ConflictClause, None);
            self.draft.conflict_clauses.push(ConflictClause {
                action,
                is_on_key,
                columns: Facts::of(&self.draft.table, terms).inputs,
            });
        }
    }

    /// Learns what a rule's expressions read, and refuses what is not deterministic.
    pub fn examine<'e>(
        &mut self,
        at: usize,
        expressions: impl IntoIterator<Item = &'e Expr<'e>>,
    ) -> Facts {
        let facts = Facts::of(&self.draft.table, expressions);
        for what in &facts.unstable {
            self.refuse(at, None, Problem::NonDeterministic(what.clone()));
        }
        facts
    }

    fn add_rule(&mut self, at: usize, generates: Option<ColumnId>, expr: &Expr) {
        let facts = self.examine(at, [expr]);
        if let (Expr::Binary(left, Operator::Equals, right), None) = (bare(expr), generates)
            && let (Some(name), Expr::Literal(Literal::Numeric(_))) = (column_name(left), right)
        {
            let table = &mut self.draft.table;
            table.fixed_column = table.fixed_column.or(table.column_named(&name));
        }
        let could_fail = |&column: &ColumnId| {
            let name = &self.draft.table.columns[column].name;
            generates.is_some() || facts.fallible || Outcomes::when_null(name, expr).can_be_false()
        };
        let needs: BTreeSet<_> = facts.inputs.iter().copied().filter(could_fail).collect();
        self.draft.rules.push(Rule {
            generates,
            inputs: facts.inputs,
            needs,
            formula: Vec::new(),
        });
    }

    /// ON UPDATE is not kept: what is referenced never changes, so the action never runs.
    fn add_foreign_key(&mut self, at: usize, columns: Vec<ColumnId>, clause: &ForeignKeyClause) {
        let on_delete = clause
            .args
            .iter()
            .rev()
            .find_map(|argument| match argument {
                RefArg::OnDelete(action) => Some(*action),
                _ => None,
            });
        let on_update = clause
            .args
            .iter()
            .rev()
            .find_map(|argument| match argument {
                RefArg::OnUpdate(action) => Some(*action),
                _ => None,
            });
        let key = ForeignKey {
            at,
            columns,
            parent: unquote(clause.tbl_name.0),
            parent_columns: clause
                .columns
                .map(|names| names.iter().map(|name| unquote(name.col_name.0)).collect()),
            on_delete: on_delete.unwrap_or(RefAct::NoAction),
            on_update: match on_update.unwrap_or(RefAct::NoAction) {
                RefAct::Cascade => OnUpdate::Cascade,
                RefAct::SetNull => OnUpdate::SetNull,
                RefAct::SetDefault => OnUpdate::SetDefault,
                RefAct::Restrict | RefAct::NoAction => OnUpdate::Restrict,
            },
            since: self.position,
            ended: None,
        };
        if key.parent.eq_ignore_ascii_case(USERS) {
            return self.add_user_column(&key);
        }
        let list = if is_audience_table(&key.parent) {
            &mut self.draft.audience_keys
        } else {
            &mut self.draft.foreign_keys
        };
        list.push(key);
    }

    /// ON DELETE is not kept either: a user who has left can still be referenced.
    fn add_user_column(&mut self, key: &ForeignKey) {
        let table = &mut self.draft.table;
        let mut named = key.parent_columns.iter().flatten();
        let demand = match key.columns[..] {
            [id] if table.columns[id].generated => "not be generated",
            // A user's id can be all digits, and would be stored as a number.
            [id] if !matches!(table.columns[id].affinity, Affinity::Text | Affinity::Blob) => {
                "be TEXT"
            }
            [id] if named.all(|name| name.eq_ignore_ascii_case("id")) => {
                return table.permissions.edit(self.position).user_columns.push(id);
            }
            _ => "reference `id`, by itself",
        };
        let column = key.columns.first().copied();
        self.refuse(key.at, column, Problem::BadUserColumn(demand));
    }
}

/// Finds constraints in the text, as the parser keeps no offsets: the nth CHECK is at the nth such
/// keyword.
pub(in crate::schema) struct ConstraintLocator {
    start: usize,
    /// Last first.
    keywords: Vec<(TokenType, usize)>,
}

impl ConstraintLocator {
    pub fn new(text: Statement) -> Self {
        let kinds = [TK_PRIMARY, TK_UNIQUE, TK_CHECK, TK_AS, TK_REFERENCES];
        let tokens = kinds
            .into_iter()
            .flat_map(|kind| text.outermost(kind))
            .map(|index| text.tokens[index]);
        let mut keywords: Vec<_> = tokens.map(|token| (token.kind, token.start)).collect();
        keywords.sort_by_key(|&(_, at)| std::cmp::Reverse(at));
        Self {
            start: text.at(),
            keywords,
        }
    }

    fn next(&mut self, keyword: TokenType) -> usize {
        let found = self.keywords.iter().rposition(|&(kind, _)| kind == keyword);
        found.map_or(self.start, |index| self.keywords.remove(index).1)
    }
}

/// The library names columns so, and must be able to reach any table's rowid.
pub(in crate::schema) fn is_reserved_column(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    name.starts_with(DROPPED_PREFIX) || name == HIDDEN_KEY || name == ROWID
}

/// The library numbers the rows, and never uses a number twice.
fn without_autoincrement(item: &str) -> String {
    let (source, mut replacements) = (SchemaSource::new(item), Replacements::default());
    if let Some(index) = source.whole().find(TK_AUTOINCR) {
        replacements.replace(source.whole().slice(index..index + 1).span(), "");
    }
    replacements.apply(item).into_owned()
}

/// SQLite has refused any other name.
pub(in crate::schema) fn collation_named(token: &str) -> Collation {
    let name = unquote(token);
    let mut known = [Collation::NoCase, Collation::RTrim].into_iter();
    known
        .find(|collation| collation.sql().eq_ignore_ascii_case(&name))
        .unwrap_or_default()
}

/// As in section 3.1 of <https://sqlite.org/datatype3.html>.
fn affinity_of(type_name: &str, strict: bool) -> Affinity {
    let name = type_name.to_ascii_uppercase();
    let has = |parts: &[&str]| parts.iter().any(|part| name.contains(part));
    if has(&["INT"]) {
        Affinity::Integer
    } else if has(&["CHAR", "CLOB", "TEXT"]) {
        Affinity::Text
    } else if has(&["BLOB"]) || name.is_empty() || strict && name == "ANY" {
        Affinity::Blob
    } else if has(&["REAL", "FLOA", "DOUB"]) {
        Affinity::Real
    } else {
        Affinity::Numeric
    }
}
