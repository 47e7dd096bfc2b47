//! What only some builds of SQLite have is refused by all. `sdk/typescript/tests/accepted-migrations.test.js`
//! compares two builds.

use circlestore_protocol::Position;

use crate::{accepted, names};

const BASE: &str =
    "CREATE TABLE base (id TEXT PRIMARY KEY, x); CREATE TABLE spare (id TEXT PRIMARY KEY);";

fn places(query: &str) -> [String; 2] {
    [
        format!("CREATE VIEW v AS {query}"),
        format!("CREATE TRIGGER r AFTER INSERT ON spare BEGIN {query}; END"),
    ]
}

#[test]
fn functions_and_virtual_tables_that_this_build_adds_are_refused() {
    let queries = [
        "SELECT soundex(x) FROM base",
        "SELECT rtreenode(2, x) FROM base",
        "SELECT sqlite_compileoption_get(0)",
        "SELECT fts5_source_id()",
        "SELECT 1 FROM fts3tokenize",
        "SELECT 1 FROM pragma_compile_options",
        "SELECT 1 FROM base JOIN pragma_table_list ON 0",
    ];
    let others = [
        "CREATE TABLE t (id TEXT PRIMARY KEY, x DEFAULT (soundex('a')))",
        // Only the rename looks into this view.
        "CREATE VIEW v AS SELECT 1 FROM fts3tokenize; ALTER TABLE spare RENAME TO other; DROP VIEW v",
    ];
    for ddl in queries
        .into_iter()
        .flat_map(places)
        .chain(others.map(str::to_owned))
    {
        assert_eq!(
            names(accepted(BASE).migrate(&ddl, Position(5))),
            ["UnsupportedSchema"],
            "{ddl}"
        );
    }
}

#[test]
fn what_every_build_has_is_accepted() {
    let queries = [
        "SELECT value FROM base, json_each(x)",
        "SELECT count(*) OVER (), x ->> 'a', date('now'), random(), uuid7() FROM base WHERE x LIKE 'a'",
    ];
    let drops = [
        "DROP TABLE IF EXISTS dbstat".to_owned(),
        "DROP VIEW IF EXISTS fts3tokenize".to_owned(),
    ];
    for ddl in queries.into_iter().flat_map(places).chain(drops) {
        assert_eq!(
            names(accepted(BASE).migrate(&ddl, Position(5))),
            [""; 0],
            "{ddl}"
        );
    }
}

#[test]
fn a_table_that_is_named_like_a_function_does_not_make_it_callable() {
    let schema = accepted(&format!(
        "{BASE} CREATE TABLE soundex (id TEXT PRIMARY KEY)"
    ));
    for ddl in places("SELECT soundex(x) FROM base") {
        assert_eq!(
            names(schema.migrate(&ddl, Position(5))),
            ["UnsupportedSchema"],
            "{ddl}"
        );
    }
}
