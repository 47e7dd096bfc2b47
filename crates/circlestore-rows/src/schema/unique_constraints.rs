//! Turning UNIQUE constraints into unique indexes, which mean the same.
//!
//! SQLite cannot drop a constraint's index. A separate one can be left out while a whole store is
//! loaded, and built afterwards by one sort.

use sqlite3_parser::lexer::sql::TokenType::*;

use super::{
    parse::{source::SchemaSource, statement::Statement},
    quote,
    rewrite::Replacements,
};

/// One item of a CREATE TABLE without its UNIQUE constraints, and the parenthesised columns of
/// each. Nothing may be left of the item. A constraint that resolves its own conflicts stays, as an
/// index cannot do that.
pub(super) fn take_from(item: Statement) -> (String, Vec<String>) {
    let (mut kept, mut uniques, mut next) = (Vec::new(), Vec::new(), 0);
    for keyword in item.outermost(TK_UNIQUE) {
        let columns = (item.is(keyword + 1, TK_LP)).then(|| item.after(keyword).parenthesised());
        let end = keyword + 1 + columns.map_or(0, |it| it.tokens.len() + 2);
        let has_clause = item.is(end, TK_ON) && item.is(end + 1, TK_CONFLICT);
        if has_clause && !item.is(end + 2, TK_ABORT) {
            continue;
        }
        let is_named = keyword >= 2 && item.is(keyword - 2, TK_CONSTRAINT);
        kept.push(item.slice(next..if is_named { keyword - 2 } else { keyword }));
        let columns = columns.map_or(quote(&item.name(0)), Statement::unqualified_text);
        let name = is_named.then(|| item.name(keyword - 1));
        uniques.push(match name.filter(|name| !name.contains("*/")) {
            // A tool that reads the schema back, to rebuild the table, needs the constraint's name.
            Some(name) => format!("/* CONSTRAINT {name} */ ({columns})"),
            None => format!("({columns})"),
        });
        next = end + if has_clause { 3 } else { 0 };
    }
    kept.push(item.slice(next..item.tokens.len()));
    let kept = kept
        .into_iter()
        .map(Statement::unqualified_text)
        .filter(|text| !text.is_empty());
    (kept.collect::<Vec<_>>().join(" "), uniques)
}

/// What follows a table's name in its CREATE TABLE, with a CHECK that always holds in place of its
/// PRIMARY KEY. That fits wherever the key stood, and under its name.
pub(crate) fn without_primary_key(definition: &str) -> String {
    let (source, mut replacements) = (SchemaSource::new(definition), Replacements::default());
    let text = source.whole();
    if let Some(keyword) = (0..text.tokens.len()).find(|&at| text.is(at, TK_PRIMARY)) {
        let mut end = keyword + 2;
        if text.is(end, TK_LP) {
            end += text.after(end - 1).parenthesised().tokens.len() + 2;
        } else if text.is(end, TK_ASC) || text.is(end, TK_DESC) {
            end += 1;
        }
        if text.is(end, TK_ON) && text.is(end + 1, TK_CONFLICT) {
            end += 3;
        }
        replacements.replace(text.slice(keyword..end).span(), "CHECK (1)".to_owned());
    }
    replacements.apply(definition).into_owned()
}
