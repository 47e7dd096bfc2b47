//! Runs migrations on plain SQLite, such that a `DELETE` or a backfill does not see the late writes.

use std::collections::{BTreeMap, btree_map::Entry};

use rusqlite::Connection;

/// What each such statement did when it first ran, as SQL that does just that again. The first run has no late writes.
#[derive(Default)]
pub struct Once(BTreeMap<(usize, usize), String>);

impl Once {
    /// `place` names these statements, of which at most one is a `DELETE` or a backfill.
    pub fn run(
        &mut self,
        plain: &Connection,
        place: (usize, usize),
        sql: &str,
    ) -> rusqlite::Result<()> {
        for statement in sql.split(';') {
            let words = Vec::from_iter(statement.split_whitespace());
            let effects = match &words[..] {
                ["DELETE", "FROM", table, condition @ ..] => format!(
                    "SELECT 'DELETE FROM {table} WHERE id = ' || id AS it FROM {table} {}",
                    condition.join(" ")
                ),
                ["UPDATE", table, "SET", column, "=", value @ ..]
                    if value.contains(&"FROM") && !value.contains(column) =>
                {
                    format!(
                        "SELECT 'UPDATE {table} SET {column} = ' || quote({}) || ' WHERE id = ' || id AS it FROM {table}",
                        value.join(" ")
                    )
                }
                _ => {
                    plain.execute_batch(statement)?;
                    continue;
                }
            };
            let all = format!("SELECT coalesce(group_concat(it, ';'), '') FROM ({effects})");
            plain.execute_batch(match self.0.entry(place) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => new.insert(plain.query_one(&all, [], |it| it.get(0))?),
            })?;
        }
        Ok(())
    }
}
