//! In an app's statement, what stands in double quotes is always a name.
//!
//! SQLite takes such a name for a string if no column has it. Query builders quote every name, so
//! while an app and the schema differ by a migration, `DELETE FROM visit WHERE "status" != 'planned'`
//! would delete every row. The connection must go on allowing these strings, for the views and triggers
//! of older schemas. So the app's text is respelled with backticks, which never make a string.

use std::borrow::Cow;

use crate::nesting::tokens;

/// An app's text, and what SQLite is given in its place.
pub(super) struct Respelled<'a> {
    original: &'a str,
    text: Cow<'a, str>,
}

impl<'a> Respelled<'a> {
    pub fn new(original: &'a str) -> Self {
        let mut text = Cow::Borrowed(original);
        if original.contains('"') {
            let (mut respelled, mut copied) = (String::with_capacity(original.len()), 0);
            for (_, span) in
                tokens(original).filter(|(_, it)| original.as_bytes()[it.start] == b'"')
            {
                let name = original[span.start + 1..span.end - 1].replace("\"\"", "\"");
                let before = &original[copied..span.start];
                // Two backticks in a row would join two names into one.
                let gap_before = if before.ends_with('`') { " " } else { "" };
                let gap_after = if original[span.end..].starts_with('`') {
                    " "
                } else {
                    ""
                };
                respelled.extend([
                    before,
                    gap_before,
                    "`",
                    &name.replace('`', "``"),
                    "`",
                    gap_after,
                ]);
                copied = span.end;
            }
            text = (respelled + &original[copied..]).into();
        }
        Self { original, text }
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    /// SQLite names a column that has no alias by its expression's text. This gives the app's own.
    pub fn column_name(&self, name: &str) -> String {
        let may_differ = name.contains('`') && self.text.len() == self.original.len();
        let start = may_differ.then(|| self.text.find(name)).flatten();
        let spelled = start.and_then(|start| self.original.get(start..start + name.len()));
        spelled.unwrap_or(name).to_owned()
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
