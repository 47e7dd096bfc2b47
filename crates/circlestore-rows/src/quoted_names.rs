//! In an app's statement, what stands in double quotes is always a name.
//!
//! SQLite takes such a name for a string if no column has it. Query builders quote every name, so
//! while an app and the schema differ by a migration, `DELETE FROM visit WHERE "status" != 'planned'`
//! would delete every row. The connection must go on allowing these strings, for the views and triggers
//! of older schemas. So the app's text is respelled with backticks, which never make a string.

use std::{borrow::Cow, ops::Range};

use crate::nesting::tokens;

/// An app's text, and what SQLite is given in its place.
pub(crate) struct Respelled<'a> {
    original: &'a str,
    text: Cow<'a, str>,
    /// Where each respelled name is in `text`, and where it was.
    names: Vec<(Range<usize>, Range<usize>)>,
}

impl<'a> Respelled<'a> {
    pub fn new(original: &'a str) -> Self {
        let (mut text, mut names) = (Cow::Borrowed(original), Vec::new());
        if original.contains('"') {
            let (mut respelled, mut copied) = (String::with_capacity(original.len()), 0);
            for (_, span) in
                tokens(original).filter(|(_, it)| original.as_bytes()[it.start] == b'"')
            {
                let name = original[span.start + 1..span.end - 1].replace("\"\"", "\"");
                respelled += &original[copied..span.start];
                // Two backticks in a row would join two names into one.
                if respelled.ends_with('`') {
                    respelled.push(' ');
                }
                let start = respelled.len();
                respelled.extend(["`", &name.replace('`', "``"), "`"]);
                copied = span.end;
                names.push((start..respelled.len(), span));
                if original[copied..].starts_with('`') {
                    respelled.push(' ');
                }
            }
            text = (respelled + &original[copied..]).into();
        }
        Self {
            original,
            text,
            names,
        }
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    /// SQLite names a column that has no alias by its expression's text. This gives the app's own.
    pub fn column_name(&self, name: &str) -> String {
        let start = name.contains('`').then(|| self.text.find(name)).flatten();
        let spelled = start.and_then(|start| {
            let span = self.original_offset(start)?..self.original_offset(start + name.len())?;
            self.original.get(span)
        });
        spelled.unwrap_or(name).to_owned()
    }

    /// Where a place in `text` was, unless it is inside a name.
    fn original_offset(&self, offset: usize) -> Option<usize> {
        match self.names.iter().rfind(|(now, _)| now.start <= offset) {
            Some((now, was)) if now.start == offset => Some(was.start),
            Some((now, was)) => Some(was.end + offset.checked_sub(now.end)?),
            None => Some(offset),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_names_in_double_quotes_are_respelled() {
        for (original, expected) in [
            (
                r#"SELECT "a", "b""c", "d`e" FROM t"#,
                r#"SELECT `a`, `b"c`, `d``e` FROM t"#,
            ),
            (r#"SELECT "a"`b`, `c`"d""#, "SELECT `a` `b`, `c` `d`"),
            (
                r#"SELECT '"a"', [b"c], /* "d" */ "é" -- "f""#,
                r#"SELECT '"a"', [b"c], /* "d" */ `é` -- "f""#,
            ),
            (
                r#"SELECT $a('), '"b"', "unended"#,
                r#"SELECT $a('), '"b"', "unended"#,
            ),
        ] {
            assert_eq!(Respelled::new(original).text(), expected);
        }
    }
}
