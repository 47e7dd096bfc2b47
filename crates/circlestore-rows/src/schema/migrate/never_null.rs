//! Proving that a backfill leaves no NULL, from the columns that had none.
//!
//! It errs towards "may be NULL". Arithmetic on two columns may be, since SQLite turns NaN into NULL.

use std::collections::BTreeSet;

use bumpalo::Bump;
use fallible_iterator::FallibleIterator;
use sqlite3_parser::{
    ast::{Cmd, Expr, Literal, OneSelect, Operator, ResultColumn, Stmt},
    lexer::sql::Parser,
};

use super::rewrite::{Conversion, Stage};
use crate::schema::{ColumnId, parse::source::SchemaSource, unquote};

/// These give NULL only for a NULL argument.
const TOTAL_FUNCTIONS: [&str; 10] = [
    "hex", "length", "lower", "ltrim", "max", "min", "round", "rtrim", "trim", "upper",
];

/// For each value of a conversion's last stage, whether it is never NULL.
pub(super) fn values_never_null(
    conversion: &Conversion,
    had_values: impl Fn(ColumnId) -> bool,
) -> Vec<bool> {
    let width = conversion.stages.first().map_or(0, |it| it.columns.len());
    let first = Vec::from_iter((0..width).map(had_values));
    conversion
        .stages
        .iter()
        .fold(first, |known, stage| after(stage, &known))
}

fn after(stage: &Stage, known: &[bool]) -> Vec<bool> {
    let columns = stage.columns.iter().zip(known).filter(|(_, it)| **it);
    let name = |(definition, _): (&String, _)| {
        SchemaSource::new(definition)
            .whole()
            .name(0)
            .to_ascii_lowercase()
    };
    let filled = Filled(columns.map(name).collect());
    stage
        .values
        .iter()
        .map(|it| filled.holds_of_text(it))
        .collect()
}

/// The names of the columns that are not NULL, in lower case.
#[derive(Clone)]
struct Filled(BTreeSet<String>);

impl Filled {
    fn holds_of_text(&self, expression: &str) -> bool {
        let (bump, sql) = (Bump::new(), format!("SELECT {expression}"));
        let Ok(Some(Cmd::Stmt(Stmt::Select(select)))) = Parser::new(&bump, sql.as_bytes()).next()
        else {
            return false;
        };
        matches!(&select.body.select, OneSelect::Select { columns, .. }
            if matches!(&columns[..], [ResultColumn::Expr(it, _)] if self.holds_of(it)))
    }

    fn holds_of(&self, expression: &Expr<'_>) -> bool {
        if let Some(name) = column_in(expression) {
            return self.0.contains(&name);
        }
        match expression {
            Expr::Literal(literal) => !matches!(literal, Literal::Null),
            Expr::IsNull(_)
            | Expr::NotNull(_)
            | Expr::Binary(_, Operator::Is | Operator::IsNot, _) => true,
            Expr::Cast { expr: inner, .. } | Expr::Collate(inner, _) | Expr::Unary(_, inner) => {
                self.holds_of(inner)
            }
            Expr::Parenthesized(inner) => matches!(&inner[..], [it] if self.holds_of(it)),
            Expr::Binary(left, operator, right) => {
                let is_total = match operator {
                    Operator::Add | Operator::Subtract | Operator::Multiply => {
                        is_plain_number(left) || is_plain_number(right)
                    }
                    Operator::Divide => is_plain_number(right),
                    Operator::Modulus | Operator::ArrowRight | Operator::ArrowRightShift => false,
                    _ => true,
                };
                is_total && self.holds_of(left) && self.holds_of(right)
            }
            Expr::Case {
                base,
                when_then_pairs: branches,
                else_expr: Some(otherwise),
            } => {
                let mut rest = self.clone();
                let tested = branches
                    .iter()
                    .filter_map(|(test, _)| tested_for_null(test));
                rest.0.extend(tested.filter(|_| base.is_none()));
                branches.iter().all(|(_, it)| self.holds_of(it)) && rest.holds_of(otherwise)
            }
            Expr::FunctionCall {
                name,
                args: Some(arguments),
                ..
            } => {
                let holds = |it| self.holds_of(it);
                match (&*unquote(name.0).to_ascii_lowercase(), *arguments) {
                    ("coalesce" | "ifnull", all) => all.iter().any(holds),
                    ("iif", [_, yes, no]) => holds(yes) && holds(no),
                    (name, all) => TOTAL_FUNCTIONS.contains(&name) && all.iter().all(holds),
                }
            }
            _ => false,
        }
    }
}

fn column_in(expression: &Expr<'_>) -> Option<String> {
    match expression {
        Expr::Id(name) => Some(unquote(name.0).to_ascii_lowercase()),
        Expr::Name(name) | Expr::Qualified(_, name) => Some(unquote(name.0).to_ascii_lowercase()),
        _ => None,
    }
}

fn tested_for_null(test: &Expr<'_>) -> Option<String> {
    match test {
        Expr::IsNull(it) | Expr::Binary(it, Operator::Is, Expr::Literal(Literal::Null)) => {
            column_in(it)
        }
        _ => None,
    }
}

/// Whether it is a literal that is neither zero nor infinite, and so makes no NaN.
fn is_plain_number(expression: &Expr<'_>) -> bool {
    matches!(expression, Expr::Literal(Literal::Numeric(it)) if it.parse().is_ok_and(f64::is_normal))
}
