//! Writing `*` as a list of the app's columns, in a query that must read its tables directly.
//!
//! SQLite would count a dropped column and a hidden key among `*`. Most queries read such a table through a
//! subquery instead ([`super::rewrite`]), which also serves joins that merge columns.

use sqlite3_parser::lexer::sql::TokenType::*;

use super::{
    Table,
    parse::statement::Statement,
    quote,
    rewrite::{Replacements, ends_a_source},
};

/// A function that does not exist. It makes SQLite refuse a `*` that cannot be written out, with this as the reason.
const REFUSAL: &str = r#""a hidden column would count here; list the columns, or leave out the rowid or the index"()"#;

/// What becomes of a `*` in such a query.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stars {
    /// It stays. A view or a trigger is judged in this form, so that a log keeps its verdicts.
    Kept,
    /// It is written out if it can be.
    Listed,
    /// It is written out, or else the statement is refused.
    ListedOrRefused,
}

/// One item of a FROM clause.
struct Source<'t> {
    /// What the query calls it, if anything.
    name: Option<String>,
    /// Its table, if that has hidden columns.
    table: Option<&'t Table>,
}

impl Source<'_> {
    fn columns(&self) -> Option<String> {
        let name = quote(self.name.as_ref()?);
        let Some(table) = self.table else {
            return Some(format!("{name}.*"));
        };
        let column = |id: usize| format!("{name}.{}", quote(&table.columns[id].name));
        Some(Vec::from_iter(table.shown_columns().map(column)).join(", "))
    }
}

/// Replaces each `*` that stands for columns of one of these tables.
pub(super) fn spell_out<'t>(
    query: Statement<'_>,
    tables: impl Iterator<Item = &'t Table> + Clone,
    stars: Stars,
    replacements: &mut Replacements,
) {
    if stars == Stars::Kept {
        return;
    }
    let refusal = || (stars == Stars::ListedOrRefused).then(|| REFUSAL.to_owned());
    for select in (0..query.tokens.len()).filter(|&at| query.is(at, TK_SELECT)) {
        let has_quantifier = matches!(query.kind(select + 1), TK_DISTINCT | TK_ALL);
        let core = up_to_its_end(query.after(select + usize::from(has_quantifier)));
        let Some(from) =
            (core.outermost(TK_FROM)).find(|&at| !core.is(at.wrapping_sub(1), TK_DISTINCT))
        else {
            continue;
        };
        let (items, clause) = (core.slice(0..from).items(), core.after(from));
        let sources = sources_in(clause, tables.clone());
        let places = || 0..clause.tokens.len();
        let is_natural = places()
            .any(|at| clause.is(at, TK_JOIN_KW) && clause.name(at).eq_ignore_ascii_case("natural"));
        let merges_columns = is_natural || places().any(|at| clause.is(at, TK_USING));
        let hiding = sources.iter().filter(|it| it.table.is_some()).count();
        for item in items {
            let columns = match item.tokens.len() {
                // The join itself would compare their hidden columns.
                1.. if is_natural && hiding > 1 => refusal(),
                1 if item.is(0, TK_STAR) && hiding > 0 => {
                    let all: Option<Vec<_>> = sources.iter().map(Source::columns).collect();
                    let all = all.filter(|_| !merges_columns);
                    all.map(|it| it.join(", ")).or_else(refusal)
                }
                3 if item.is(1, TK_DOT) && item.is(2, TK_STAR) => {
                    let is_named = |it: &String| it.eq_ignore_ascii_case(&item.name(0));
                    let mut hiding = sources.iter().filter(|it| it.table.is_some());
                    let source = hiding.find(|it| it.name.as_ref().is_some_and(is_named));
                    source.and_then(Source::columns)
                }
                _ => None,
            };
            if let Some(columns) = columns {
                replacements.replace(item.span(), columns);
            }
        }
    }
}

/// What follows a SELECT, up to the end of its FROM clause.
fn up_to_its_end(rest: Statement<'_>) -> Statement<'_> {
    let mut depth = 0_usize;
    let end = (0..rest.tokens.len()).find(|&at| match rest.kind(at) {
        TK_LP => {
            depth += 1;
            false
        }
        TK_RP if depth > 0 => {
            depth -= 1;
            false
        }
        TK_RP | TK_SEMI | TK_WHERE | TK_GROUP | TK_HAVING | TK_ORDER | TK_LIMIT | TK_UNION
        | TK_INTERSECT | TK_EXCEPT | TK_RETURNING => depth == 0,
        TK_WINDOW => depth == 0 && rest.is(at + 2, TK_AS),
        _ => false,
    });
    rest.slice(0..end.unwrap_or(rest.tokens.len()))
}

fn sources_in<'t>(
    clause: Statement<'_>,
    tables: impl Iterator<Item = &'t Table> + Clone,
) -> Vec<Source<'t>> {
    let separators = (clause.depths())
        .filter(|&(at, depth)| depth == 0 && matches!(clause.kind(at), TK_COMMA | TK_JOIN));
    let mut sources = Vec::new();
    for start in [0].into_iter().chain(separators.map(|(at, _)| at + 1)) {
        let text = clause.slice(start..clause.tokens.len());
        let is_a_query = matches!(text.kind(1), TK_SELECT | TK_VALUES | TK_WITH);
        if text.is(0, TK_LP) && !is_a_query {
            sources.extend(sources_in(text.parenthesised(), tables.clone()));
            continue;
        }
        let own = (!text.is(0, TK_LP)).then(|| text.name(text.skip_schema(0)));
        let mut next = own.as_ref().map_or(0, |_| text.skip_schema(0) + 1);
        if text.is(next, TK_LP) {
            next = text
                .outermost(TK_RP)
                .next()
                .map_or(text.tokens.len(), |it| it + 1);
        }
        let has_alias =
            !ends_a_source(text, next) && !matches!(text.kind(next), TK_INDEXED | TK_NOT);
        let alias = has_alias.then(|| text.name(next + usize::from(text.is(next, TK_AS))));
        let table = own
            .as_ref()
            .and_then(|own| tables.clone().find(|it| it.name.eq_ignore_ascii_case(own)));
        sources.push(Source {
            name: alias.or(own),
            table,
        });
    }
    sources
}
