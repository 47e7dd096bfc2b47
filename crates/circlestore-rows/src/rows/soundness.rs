//! Finding damage in a database whose files do not authenticate their pages.

use crate::{
    Result, Rows,
    schema::{quote, search::KEYS_OF_AN_INDEX},
    state::{reference_history::ReferenceHistory, tables::read_row},
    value::pack,
};

/// The tables that [`Rows::hash_of_records`] leaves out.
const UNHASHED: [&str; 9] = [
    // Digests cover these, and they can be as large as the rows.
    "circlestore__digests",
    "circlestore__versions",
    "circlestore__circle_versions",
    "circlestore_conflicts",
    // So can this. It is a hash chain, whose head is hashed in its place.
    "circlestore__reference_history",
    // These end up in indexes, which SQLite checks.
    "circlestore__index_edits",
    "circlestore__indexed_early",
    // A commit writes these, and a switch puts them right.
    "circlestore__searches",
    "circlestore__edited_keys",
];

impl Rows {
    /// Has SQLite check a table's pages, and that its indexes agree with its rows.
    pub fn is_table_sound(&mut self, name: &str) -> Result<bool> {
        self.without_checks(|rows| {
            let check = "SELECT integrity_check = 'ok' FROM pragma_integrity_check(?)";
            Ok(rows.connection.query_row(check, [name], |row| row.get(0))?)
        })
    }

    /// Whether the reference history leads to its head, which is all that [`Self::hash_of_records`] reads of it.
    pub fn is_reference_history_sound(&self) -> Result<bool> {
        ReferenceHistory(&self.connection).is_chained()
    }

    /// A hash of SQLite's schema and of the system tables that no digest covers, as a commit would now
    /// leave them. The caller leaves out those that it checks in another way.
    pub fn hash_of_records(&mut self, except: &[String]) -> Result<[u8; 32]> {
        self.flush_records()?;
        let system = "SELECT name FROM sqlite_schema WHERE type = 'table' AND name GLOB 'circlestore_*' ORDER BY name";
        let mut names = self.connection.prepare(system)?;
        let mut queries = vec!["SELECT name, sql FROM sqlite_schema ORDER BY name".to_owned()];
        for name in names.query_map([], |row| row.get::<_, String>(0))? {
            let name = name?;
            // A commit brings the search indexes up to date, and these tables with them.
            let is_of_an_index = name.starts_with(KEYS_OF_AN_INDEX);
            if !UNHASHED.contains(&name.as_str()) && !is_of_an_index && !except.contains(&name) {
                queries.push(format!("SELECT * FROM {} NOT INDEXED", quote(&name)));
            }
        }
        let mut hasher = blake3::Hasher::new();
        hasher.update(&pack(
            Vec::new(),
            &ReferenceHistory(&self.connection).head()?,
        ));
        for query in queries {
            hasher.update(query.as_bytes());
            for row in self
                .connection
                .prepare(&query)?
                .query_and_then([], read_row)?
            {
                hasher.update(&pack(Vec::new(), &row?));
            }
        }
        Ok(hasher.finalize().into())
    }
}
