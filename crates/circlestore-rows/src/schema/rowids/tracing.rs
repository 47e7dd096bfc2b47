//! Following values through a statement's syntax tree, to where they are stored or matched.
//!
//! Only a value counts, and not a choice of rows. So a rowid may pick, sort or count the rows that a statement writes.

use std::collections::BTreeMap;

use sqlite3_parser::ast::{
    As, DistinctNames, Expr, FromClause, FunctionTail, IndexedColumn, InsertBody, JoinConstraint,
    JoinOperator, JoinType, OneSelect, Operator, QualifiedName, ResultColumn, Select, SelectTable,
    Set, Stmt, TriggerCmd, TriggerEvent, TriggerTime, Upsert, UpsertDo, With,
};

use super::{
    LocalOrigins,
    relations::{Origin, Relation},
};
use crate::schema::{Schema, TableId, unquote};

/// Relations, each under the name that a statement knows it by.
type Named = Vec<(String, Relation)>;

pub(super) struct Tracer<'s> {
    schema: &'s Schema,
    definitions: &'s BTreeMap<String, Relation>,
    pub local: LocalOrigins,
    common_tables: Named,
    /// What each enclosing query reads, the innermost last.
    scopes: Vec<Named>,
    /// The table that `last_insert_rowid()` is a device's own rowid of.
    pub last_insert: Option<TableId>,
    /// The first table whose rowid has been stored in a synced column, or matched with one.
    pub misused: Option<TableId>,
    /// The relations that it has found no definition of.
    pub unknown: Vec<String>,
}

fn name(token: &str) -> String {
    unquote(token).to_ascii_lowercase()
}

fn alias(alias: &Option<As<'_>>) -> Option<String> {
    alias
        .as_ref()
        .map(|(As::As(it) | As::Elided(it))| name(it.0))
}

fn renamed(mut relation: Relation, names: Option<&[IndexedColumn<'_>]>) -> Relation {
    for (column, new) in relation.columns.iter_mut().zip(names.unwrap_or_default()) {
        column.0 = name(new.col_name.0);
    }
    relation
}

/// What a result column with no alias is called.
fn implied_name(mut expr: &Expr<'_>) -> String {
    loop {
        expr = match expr {
            Expr::Id(it) => return name(it.0),
            Expr::Name(it) | Expr::Qualified(_, it) | Expr::DoublyQualified(_, _, it) => {
                return name(it.0);
            }
            Expr::Collate(inner, _) => inner,
            Expr::Parenthesized(inner) if inner.len() == 1 => &inner[0],
            _ => return String::new(),
        }
    }
}

// Statements.
impl<'s> Tracer<'s> {
    pub fn new(
        schema: &'s Schema,
        definitions: &'s BTreeMap<String, Relation>,
        last_insert: Option<TableId>,
    ) -> Self {
        Self {
            schema,
            definitions,
            local: LocalOrigins::default(),
            common_tables: Vec::new(),
            scopes: Vec::new(),
            last_insert,
            misused: None,
            unknown: Vec::new(),
        }
    }

    /// What one query, view or trigger gives.
    pub fn text(&mut self, sql: &str) -> Relation {
        let mut result = Relation::default();
        super::each_statement(sql, |it| result = self.statement(it));
        result.misused = self.misused;
        result
    }

    pub fn statement(&mut self, statement: &Stmt<'_>) -> Relation {
        match statement {
            Stmt::Select(select) => return self.select(select),
            Stmt::CreateView {
                columns, select, ..
            } => return renamed(self.select(select), *columns),
            Stmt::Insert {
                with,
                tbl_name,
                columns,
                body,
                ..
            } => {
                self.define(with);
                match body {
                    InsertBody::Select(rows, upsert) => {
                        self.insert(tbl_name, columns, rows, *upsert)
                    }
                    InsertBody::DefaultValues => self.store_defaults(tbl_name, &[]),
                }
                self.note_insert(tbl_name);
            }
            Stmt::Update {
                with,
                tbl_name,
                sets,
                from,
                where_clause,
                ..
            } => {
                self.define(with);
                self.change(tbl_name, sets, from, where_clause);
            }
            Stmt::Delete {
                with,
                tbl_name,
                where_clause,
                ..
            } => {
                self.define(with);
                self.change(tbl_name, &[], &None, where_clause);
            }
            Stmt::CreateTrigger {
                time,
                event,
                tbl_name,
                when_clause,
                commands,
                ..
            } => {
                if (time, event) == (&Some(TriggerTime::After), &TriggerEvent::Insert) {
                    self.note_insert(tbl_name);
                }
                let row = self.stored(tbl_name);
                self.scopes
                    .push(vec![("old".into(), row.clone()), ("new".into(), row)]);
                self.values(when_clause);
                commands.iter().for_each(|it| self.command(it));
            }
            _ => {}
        }
        Relation::default()
    }

    fn command(&mut self, command: &TriggerCmd<'_>) {
        match command {
            TriggerCmd::Select(select) => drop(self.select(select)),
            TriggerCmd::Insert {
                tbl_name,
                col_names,
                select,
                upsert,
                ..
            } => {
                self.insert(tbl_name, col_names, select, *upsert);
                self.note_insert(tbl_name);
            }
            TriggerCmd::Update {
                tbl_name,
                sets,
                from,
                where_clause,
                ..
            } => self.change(tbl_name, sets, from, where_clause),
            TriggerCmd::Delete {
                tbl_name,
                where_clause,
            } => self.change(tbl_name, &[], &None, where_clause),
        }
    }

    /// A write to an index that tables feed does nothing.
    fn is_left_out(&self, table: &QualifiedName<'_>) -> bool {
        let (table, mut plans) = (name(table.name.0), self.schema.search_plans().iter());
        plans.any(|it| it.own_rows().is_none() && it.name.eq_ignore_ascii_case(&table))
    }

    fn insert(
        &mut self,
        table: &QualifiedName<'_>,
        columns: &Option<DistinctNames<'_>>,
        rows: &Select<'_>,
        upsert: Option<&Upsert<'_>>,
    ) {
        if self.is_left_out(table) {
            return;
        }
        let target = self.stored(table);
        let columns = match (columns, self.schema.table_named(&name(table.name.0))) {
            (Some(listed), _) => listed.iter().map(|it| unquote(it.0)).collect(),
            (None, Some(table)) => table.unlisted_insert_columns(),
            (None, None) => target.columns.iter().map(|it| it.0.clone()).collect(),
        };
        for (column, value) in columns.iter().zip(self.select(rows).origins()) {
            self.store(value, (table, &target), &column.to_ascii_lowercase());
        }
        self.store_defaults(table, &columns);
        // For a list's later rows, the last insert is the row before.
        if let OneSelect::Values(listed) = &rows.body.select {
            for row in listed.iter().skip(1) {
                self.note_insert(table);
                for (column, value) in columns.iter().zip(row.iter()) {
                    let value = self.value(value);
                    self.store(value, (table, &target), &column.to_ascii_lowercase());
                }
                self.store_defaults(table, &columns);
            }
        }
        self.scopes.push(vec![("excluded".into(), target)]);
        for upsert in std::iter::successors(upsert, |it| it.next) {
            if let UpsertDo::Set { sets, where_clause } = &upsert.do_clause {
                self.change(table, sets, &None, where_clause);
            }
        }
        self.scopes.pop();
    }

    /// Follows the defaults of the columns that an insert has not `given`.
    fn store_defaults(&mut self, table: &QualifiedName<'_>, given: &[String]) {
        let columns = self
            .schema
            .table_named(&name(table.name.0))
            .into_iter()
            .flat_map(|it| &it.columns);
        for column in columns.filter(|it| it.past.dropped.is_none()) {
            if let Some(default) = column
                .default
                .as_deref()
                .filter(|it| super::names_a_rowid(it))
                && !given.iter().any(|it| it.eq_ignore_ascii_case(&column.name))
            {
                let value = self.text(&format!("SELECT {default}")).origins();
                self.misused = self.misused.or(value.first().and_then(|it| it.rowid));
            }
        }
    }

    fn note_insert(&mut self, table: &QualifiedName<'_>) {
        let target = self.stored(table);
        if let Some(rowid) = target.rowid.or(target.any_column)
            && !self.is_left_out(table)
        {
            self.last_insert = rowid.rowid;
        }
    }

    /// An update or a delete.
    fn change(
        &mut self,
        table: &QualifiedName<'_>,
        sets: &[Set<'_>],
        from: &Option<FromClause<'_>>,
        condition: &Option<Expr<'_>>,
    ) {
        if self.is_left_out(table) {
            return;
        }
        let (target, mut conditions) = (self.stored(table), Vec::new());
        let called = name(table.alias.as_ref().unwrap_or(&table.name).0);
        self.scopes.push(vec![(called, target.clone())]);
        from.iter().for_each(|it| self.join(it, &mut conditions));
        self.values(conditions);
        self.values(condition);
        for set in sets {
            for (column, value) in set.col_names.iter().zip(self.row(&set.expr)) {
                self.store(value, (table, &target), &name(column.0));
            }
        }
        self.scopes.pop();
    }

    fn store(
        &mut self,
        value: Origin,
        (table, target): (&QualifiedName<'_>, &Relation),
        column: &str,
    ) {
        let table = name(table.name.0);
        if let Some((local, rowid)) = self.local.relations.get_mut(&table).zip(value.rowid) {
            local.feed(column, Origin::of_rowid(Some(rowid)));
            self.local.kept.push((table, column.to_owned(), rowid));
        }
        let misused = value.misused_with(target.column(column).unwrap_or_default());
        self.misused = self.misused.or(misused);
    }

    fn equate(&mut self, left: &[Origin], right: &[Origin]) {
        for (&left, &right) in left.iter().zip(right) {
            let misused = left.mismatched_with(right).or(right.mismatched_with(left));
            self.misused = self.misused.or(misused);
        }
    }
}

// Queries.
impl Tracer<'_> {
    /// A table, a view or an index.
    fn stored(&mut self, table: &QualifiedName<'_>) -> Relation {
        let table = name(table.name.0);
        if let Some(defined) = self
            .definitions
            .get(&table)
            .or(self.local.relations.get(&table))
        {
            self.misused = self.misused.or(defined.misused);
            return defined.clone();
        }
        if let Some(synced) = self.schema.table_named(&table) {
            return Relation::of_table(synced);
        }
        self.unknown.push(table);
        Relation {
            any_column: Some(Origin::default()),
            ..Relation::default()
        }
    }

    /// The same, or a common table that hides it.
    fn relation(&mut self, table: &QualifiedName<'_>) -> Relation {
        let wanted = name(table.name.0);
        match self.common_tables.iter().rfind(|it| it.0 == wanted) {
            Some((_, common)) if table.db_name.is_none() => common.clone(),
            _ => self.stored(table),
        }
    }

    fn define(&mut self, with: &Option<With<'_>>) {
        for common in with.iter().flat_map(|it| it.ctes) {
            let called = name(common.tbl_name.0);
            let itself = |rows: &Relation| (called.clone(), renamed(rows.clone(), common.columns));
            let rows = self.compound(common.select, &|rows| Some(itself(rows)));
            self.common_tables.push(itself(&rows));
        }
    }

    fn select(&mut self, select: &Select<'_>) -> Relation {
        self.compound(select, &|_| None)
    }

    /// In a common table, each later term can read the rows so far, as `itself`.
    fn compound(
        &mut self,
        select: &Select<'_>,
        itself: &dyn Fn(&Relation) -> Option<(String, Relation)>,
    ) -> Relation {
        let outer = self.common_tables.len();
        self.define(&select.with);
        let mut rows = self.term(&select.body.select);
        // Each round can take a value one column further.
        loop {
            let before = rows.origins();
            for term in select.body.compounds.iter().flatten() {
                self.common_tables.extend(itself(&rows));
                rows.append(self.term(&term.select).origins());
            }
            if rows.origins() == before || itself(&rows).is_none() {
                break;
            }
        }
        self.common_tables.truncate(outer);
        rows
    }

    fn term(&mut self, term: &OneSelect<'_>) -> Relation {
        match term {
            OneSelect::Values(rows) => {
                let width = rows.first().map_or(0, |it| it.len());
                let mut result = Relation::of_columns(Vec::from_iter(
                    (1..=width).map(|it| (format!("column{it}"), Origin::default())),
                ));
                for row in rows {
                    result.append(row.iter().map(|it| self.value(it)).collect());
                }
                result
            }
            OneSelect::Select {
                columns,
                from,
                where_clause,
                having,
                ..
            } => {
                let mut conditions = Vec::from_iter(where_clause.iter().chain(having).copied());
                self.scopes.push(Vec::new());
                from.iter().for_each(|it| self.join(it, &mut conditions));
                let result =
                    Relation::of_columns(columns.iter().flat_map(|it| self.results(it)).collect());
                // A condition may use a result's alias, where no table has a column of that name.
                let aliases = vec![(String::new(), result.clone())];
                let own = self.scopes.len() - 1;
                self.scopes.insert(own, aliases);
                self.values(conditions);
                self.scopes.truncate(own);
                result
            }
        }
    }

    fn results(&mut self, column: &ResultColumn<'_>) -> Vec<(String, Origin)> {
        let of = match column {
            ResultColumn::Expr(expr, called) => {
                let called = alias(called).unwrap_or_else(|| implied_name(expr));
                return vec![(called, self.value(expr))];
            }
            ResultColumn::Star => None,
            ResultColumn::TableStar(table) => Some(name(table.0)),
        };
        let sources = self.scopes.last().into_iter().flatten();
        let sources = sources.filter(|it| of.as_ref().is_none_or(|of| *of == it.0));
        sources.flat_map(|it| it.1.columns.clone()).collect()
    }

    /// Adds the clause's tables to the innermost scope. Its `conditions` can be traced once all are there.
    fn join<'e, 'b>(&mut self, from: &'e FromClause<'b>, conditions: &mut Vec<&'e Expr<'b>>) {
        let first = from.select.map(|it| (it, JoinOperator::Comma, &None));
        let others = from.joins.iter().flatten();
        let others = others.map(|it| (&it.table, it.operator, &it.constraint));
        for (table, operator, constraint) in first.into_iter().chain(others) {
            let Some((called, right)) = self.source(table, conditions) else {
                continue;
            };
            let mut shared = Vec::new();
            match (constraint, operator) {
                (Some(JoinConstraint::On(condition)), _) => conditions.push(condition),
                (Some(JoinConstraint::Using(names)), _) => {
                    shared.extend(names.iter().map(|it| name(it.0)))
                }
                (None, JoinOperator::TypedJoin(Some(kind))) if kind.contains(JoinType::NATURAL) => {
                    shared.extend(right.columns.iter().map(|it| it.0.clone()))
                }
                (None, _) => {}
            }
            let mut scope = self.scopes.pop().unwrap_or_default();
            for column in shared {
                let left = scope.iter().find_map(|it| it.1.listed(&column));
                self.equate(left.as_slice(), right.listed(&column).as_slice());
            }
            scope.push((called, right));
            self.scopes.push(scope);
        }
    }

    /// `None` for a join in parentheses that has no alias, whose tables it has added itself.
    fn source<'e, 'b>(
        &mut self,
        table: &'e SelectTable<'b>,
        conditions: &mut Vec<&'e Expr<'b>>,
    ) -> Option<(String, Relation)> {
        Some(match table {
            SelectTable::Table(table, called, _) => (
                alias(called).unwrap_or(name(table.name.0)),
                self.relation(table),
            ),
            SelectTable::TableCall(table, arguments, called) => {
                // As with `json_each`, whose columns are parts of its argument.
                let (mut rows, given) = (
                    self.relation(table),
                    self.values(arguments.unwrap_or_default()),
                );
                rows.any_column = rows.any_column.map(|_| given);
                (alias(called).unwrap_or(name(table.name.0)), rows)
            }
            SelectTable::Select(select, called) => {
                // It cannot see the tables beside it.
                let beside = self.scopes.pop();
                let rows = self.select(select);
                self.scopes.extend(beside);
                (alias(called).unwrap_or_default(), rows)
            }
            SelectTable::Sub(from, called) => {
                let before = self.scopes.last()?.len();
                self.join(from, conditions);
                let added = self.scopes.last()?[before..].iter();
                let columns = added.flat_map(|it| it.1.columns.clone());
                (alias(called)?, Relation::of_columns(columns.collect()))
            }
        })
    }
}

// Expressions.
impl Tracer<'_> {
    fn column(&self, table: Option<&str>, column: &str) -> Origin {
        let (table, column) = (table.map(name), name(column));
        let found = self.scopes.iter().rev().find_map(|scope| {
            let sources = scope
                .iter()
                .filter(|it| table.as_ref().is_none_or(|of| *of == it.0));
            let sources = || sources.clone().map(|it| &it.1);
            (sources().find_map(|it| it.listed(&column)))
                .or_else(|| sources().find_map(|it| it.rowid_named(&column)))
                .or_else(|| sources().find_map(|it| it.any_column))
        });
        found.unwrap_or_default()
    }

    /// An expression that may have several columns.
    fn row(&mut self, expr: &Expr<'_>) -> Vec<Origin> {
        match expr {
            Expr::Parenthesized(values) if values.len() > 1 => {
                values.iter().map(|it| self.value(it)).collect()
            }
            Expr::Subquery(select) => self.select(select).origins(),
            _ => vec![self.value(expr)],
        }
    }

    /// A value that is made from all of these.
    fn values<'e, 'b: 'e>(&mut self, all: impl IntoIterator<Item = &'e Expr<'b>>) -> Origin {
        (all.into_iter()).fold(Origin::default(), |sum, it| sum | self.value(it))
    }

    fn value(&mut self, expr: &Expr<'_>) -> Origin {
        use Operator::*;
        match expr {
            Expr::Literal(_) | Expr::Variable(_) | Expr::Raise(..) => Origin::default(),
            Expr::Id(it) => self.column(None, it.0),
            Expr::Name(it) => self.column(None, it.0),
            Expr::Qualified(table, it) | Expr::DoublyQualified(_, table, it) => {
                self.column(Some(table.0), it.0)
            }
            Expr::Cast { expr, .. } | Expr::Collate(expr, _) | Expr::Unary(_, expr) => {
                self.value(expr)
            }
            Expr::Parenthesized(all) => self.values(all),
            Expr::Subquery(_) => self.row(expr).first().copied().unwrap_or_default(),
            Expr::Binary(left, And | Or | Less | LessEquals | Greater | GreaterEquals, right) => {
                self.value(left);
                self.value(right);
                Origin::default()
            }
            Expr::Binary(left, operator, right)
                if !matches!(operator, Equals | NotEquals | Is | IsNot) =>
            {
                self.value(left).computed_with(self.value(right))
            }
            Expr::Case {
                base,
                when_then_pairs,
                else_expr,
            } => self.case(*base, when_then_pairs) | self.values(*else_expr),
            Expr::FunctionCall {
                name,
                args,
                filter_over,
                ..
            } => self.call(name.0, args.unwrap_or_default(), filter_over),
            Expr::FunctionCallStar { name, filter_over } => self.call(name.0, &[], filter_over),
            _ => {
                self.test(expr);
                Origin::default()
            }
        }
    }

    /// An expression that is true or false, and so passes no value on.
    fn test(&mut self, expr: &Expr<'_>) {
        let (left, candidates) = match expr {
            Expr::Binary(left, _, right) => (left, vec![self.row(right)]),
            Expr::InList { lhs, rhs, .. } => (
                lhs,
                rhs.unwrap_or_default()
                    .iter()
                    .map(|it| self.row(it))
                    .collect(),
            ),
            Expr::InSelect { lhs, rhs, .. } => (lhs, vec![self.select(rhs).origins()]),
            Expr::InTable { lhs, rhs, .. } => (lhs, vec![self.relation(rhs).origins()]),
            Expr::Like { lhs, rhs, .. } => (lhs, vec![self.row(rhs)]),
            Expr::Between {
                lhs, start, end, ..
            } => {
                self.values([*start, *end]);
                (lhs, Vec::new())
            }
            Expr::IsNull(it) | Expr::NotNull(it) => (it, Vec::new()),
            Expr::Exists(select) => return drop(self.select(select)),
            _ => return,
        };
        let left = self.row(left);
        candidates.iter().for_each(|it| self.equate(&left, it));
    }

    fn case(&mut self, base: Option<&Expr<'_>>, branches: &[(Expr<'_>, Expr<'_>)]) -> Origin {
        let base = self.values(base);
        for (when, _) in branches {
            let when = self.value(when);
            self.equate(&[base], &[when]);
        }
        self.values(branches.iter().map(|it| &it.1))
    }

    fn call(
        &mut self,
        function: &str,
        arguments: &[Expr<'_>],
        tail: &Option<FunctionTail<'_>>,
    ) -> Origin {
        self.values(tail.as_ref().and_then(|it| it.filter_clause));
        let given = Vec::from_iter(arguments.iter().map(|it| self.value(it)));
        let only_tested = match name(function).as_str() {
            "last_insert_rowid" => return Origin::of_rowid(self.last_insert),
            "count" | "typeof" | "iif" | "if" => 1,
            _ => 0,
        };
        let combine = match name(function).as_str() {
            "coalesce" | "ifnull" | "iif" | "if" => |sum, it| sum | it,
            _ => Origin::computed_with,
        };
        (given.into_iter().skip(only_tested)).fold(Origin::default(), combine)
    }
}
