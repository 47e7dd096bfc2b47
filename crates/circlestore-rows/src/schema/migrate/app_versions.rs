//! Which apps a schema suits, by the numbers that its migrations state as `PRAGMA user_version`. No verdict depends on this.

use std::borrow::Cow;

use circlestore_protocol::Position;
use sqlite3_parser::lexer::sql::TokenType::*;

use crate::schema::{
    SchemaErrors,
    parse::{head::StatementHead, source::SchemaSource, statement::Statement},
    problem::Problem,
    report::ProblemReport,
};

/// What a schema's migrations say of its version.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SchemaVersions {
    /// The latest number that one has stated.
    pub current: Option<u32>,
    /// The number after the latest that did more than add. An app for a lower one would misread the rows.
    pub oldest_app: u32,
}

impl SchemaVersions {
    /// Those after one more migration, or after a schema file.
    #[must_use]
    pub fn after(self, ddl: &str) -> Self {
        let source = SchemaSource::new(ddl);
        let stated = source.statements().into_iter().rev().find_map(stated_by);
        let current = stated.or(self.current);
        let oldest_app = match only_adds(&source.definitions(Position::START.next())) {
            true => self.oldest_app,
            false => self.oldest_app.max(current.unwrap_or(0)),
        };
        Self {
            current,
            oldest_app,
        }
    }

    /// A migration as it must follow the number `current`. Once a schema has one, it never falls, and it rises with each
    /// migration that does more than add. An ORM's statements state none, so this adds the number where it is missing.
    pub fn numbered(current: u32, ddl: &str) -> Result<Cow<'_, str>, SchemaErrors> {
        let source = SchemaSource::new(ddl);
        let stated = source.statements().into_iter().rev().find_map(stated_by);
        let converts = !only_adds(&source.definitions(Position::START.next()));
        let least = current.saturating_add(u32::from(converts));
        let mut report = ProblemReport::default();
        match stated {
            _ if current == 0 => {}
            None if converts => return Ok(format!("{ddl}\n;PRAGMA user_version = {least};").into()),
            // It may have applied already. Or apps name its number, and would be shown another migration's rows.
            Some(stated) if stated < least => report.add(0, Problem::NeedsHigherVersion(current)),
            Some(_) | None => {}
        }
        report.conclude(ddl).map(|()| ddl.into())
    }

    /// Whether this text is `PRAGMA user_version`, and nothing else.
    pub fn are_asked_for_by(sql: &str) -> bool {
        let first_word = sql.trim_start().get(..6).unwrap_or_default();
        first_word.eq_ignore_ascii_case("pragma")
            && matches!(SchemaSource::new(sql).statements()[..], [it] if end_of_name(it) == Some(it.tokens.len()))
    }
}

fn end_of_name(statement: Statement<'_>) -> Option<usize> {
    let name = statement.skip_schema(1);
    (statement.is(0, TK_PRAGMA) && statement.name(name).eq_ignore_ascii_case("user_version"))
        .then_some(name + 1)
}

fn stated_by(statement: Statement<'_>) -> Option<u32> {
    // An equals sign or a parenthesis comes first.
    let value = end_of_name(statement)? + 1;
    let value = value + usize::from(statement.is(value, TK_PLUS));
    statement.name(value).parse().ok()
}

/// Whether whatever an app could read and write before means the same, and is still allowed.
fn only_adds(statements: &[Statement<'_>]) -> bool {
    let mut new_tables = Vec::new();
    statements.iter().all(|&statement| {
        let is_new = |at| new_tables.contains(&statement.name(at).to_ascii_lowercase());
        let is_on_a_new_table =
            || (statement.find(TK_ON)).is_some_and(|on| is_new(statement.skip_schema(on + 1)));
        match (statement.kind(0), statement.kind(1)) {
            (TK_PRAGMA, _) | (TK_CREATE, TK_INDEX | TK_VIEW | TK_VIRTUAL) => true,
            (TK_CREATE, TK_UNIQUE | TK_TRIGGER) => is_on_a_new_table(),
            (TK_CREATE, TK_TABLE) => {
                // With `IF NOT EXISTS` it may be an old one.
                let head = StatementHead::of(statement).ok();
                let head = head.filter(|_| !statement.is(2, TK_IF));
                new_tables.extend(head.map(|it| it.name.to_ascii_lowercase()));
                true
            }
            (TK_ALTER, _) => {
                let verb = statement.skip_schema(2) + 1;
                statement.is(verb, TK_ADD) && statement.find(TK_CHECK).is_none()
            }
            (TK_INSERT, _) => {
                statement.find(TK_UPDATE).is_none() && !statement.is(2, TK_REPLACE)
                    || statement.written_table().is_some_and(is_new)
            }
            _ => statement.written_table().is_some_and(is_new),
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn oldest_app_after(ddl: &str) -> u32 {
        let first = SchemaVersions::default().after("PRAGMA user_version = 7");
        let next = first.after(&format!("{ddl}; PRAGMA main.user_version(8)"));
        assert_eq!(next.current, Some(8));
        next.oldest_app
    }

    #[test]
    fn a_migration_that_only_adds_leaves_older_apps_working() {
        for ddl in [
            "ALTER TABLE trip ADD COLUMN van TEXT; CREATE INDEX by_van ON trip (van)",
            "CREATE TABLE van (id PRIMARY KEY); CREATE UNIQUE INDEX one ON Van (id); UPDATE van SET id = 1",
            "BEGIN; INSERT INTO applied VALUES ('eighth'); CREATE VIEW far AS SELECT * FROM trip; COMMIT",
        ] {
            assert_eq!(oldest_app_after(ddl), 0, "{ddl}");
        }
    }

    #[test]
    fn any_other_needs_an_app_of_its_version() {
        for ddl in [
            "UPDATE trip SET length = length * 1609",
            "ALTER TABLE trip RENAME COLUMN miles TO metres",
            "ALTER TABLE trip DROP COLUMN van",
            "CREATE UNIQUE INDEX one ON trip (van)",
            "INSERT OR REPLACE INTO rate VALUES (1, 2)",
            "CREATE TABLE IF NOT EXISTS trip (id PRIMARY KEY); DELETE FROM trip",
            "DROP VIEW far",
        ] {
            assert_eq!(oldest_app_after(ddl), 8, "{ddl}");
        }
    }

    #[test]
    fn a_number_never_falls_and_rises_with_a_migration_that_does_more_than_add() {
        for (current, ddl, next) in [
            (0, "DROP TABLE trip", Some(0)),
            (8, "DROP TABLE trip -- unused", Some(9)),
            (8, "DROP TABLE trip; PRAGMA user_version = 8", None),
            (8, "DROP TABLE trip; PRAGMA user_version = 20", Some(20)),
            (8, "CREATE INDEX by_van ON trip (van)", Some(8)),
            (8, "PRAGMA user_version = 7", None),
        ] {
            let stated = |it: Cow<'_, str>| SchemaVersions::default().after(&it).current;
            let numbered = SchemaVersions::numbered(current, ddl).ok();
            assert_eq!(
                numbered.map(|it| stated(it).unwrap_or(current)),
                next,
                "{ddl}"
            );
        }
    }
}
