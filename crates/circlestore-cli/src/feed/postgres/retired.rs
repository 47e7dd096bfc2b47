//! Retired rows, which the copy keeps apart, as JSON and by archive.
//!
//! They are taken from the archives, and never from the feed. So it makes no difference whether the device has read a retiring
//! or loaded past it, or whether the copy is new.

use std::collections::{BTreeMap, BTreeSet};

use circlestore::{Audience, Device, NamedRow, RetiredRows, Value};

use super::{server::Server, values::text_of};
use crate::{Output, Result, feed::following::warn};

pub const RETIRED: &str = "circlestore_retired";
/// The archives whose rows that has.
const LISTED: &str = "circlestore_retired_archives";

/// Which audiences' retired rows must be compared with the device's at the next commit.
#[derive(Default)]
pub struct RetiredCopy {
    /// `None` for all.
    pub unchecked: Option<BTreeSet<Audience>>,
    /// Those with an archive that could not be read.
    pub lacking: BTreeSet<Audience>,
}

impl RetiredCopy {
    /// Gives each of these audiences just these rows. Returns false if the tables have had to be made, and other audiences must follow.
    pub fn bring_level(
        &mut self,
        (server, device): (&Server, &Device),
        mut wanted: BTreeMap<Audience, Vec<RetiredRows>>,
        loading: &[Audience],
        output: Output,
    ) -> Result<bool> {
        let is_of_all = self.unchecked.is_none();
        if wanted.is_empty() && !is_of_all {
            self.unchecked = Some(BTreeSet::new());
            return Ok(true);
        }
        let [rows, listed] = [RETIRED, LISTED].map(|it| format!("{}.{it}", server.schema()));
        let found = server.find_tables(&[&rows, &listed])?;
        if found.iter().any(Option::is_none) {
            if found.iter().all(Option::is_none) && wanted.values().all(Vec::is_empty) {
                self.unchecked = Some(BTreeSet::new());
                return Ok(true);
            }
            // Row security keeps default privileges from showing what a policy on a row's own table hides.
            server.script(&format!(
                "CREATE TABLE IF NOT EXISTS {listed} (audience text, archive text, revision bigint NOT NULL, PRIMARY KEY (audience, archive));
                 CREATE TABLE IF NOT EXISTS {rows} (audience text, archive text, ordinal integer, table_name text NOT NULL,
                   content jsonb NOT NULL, PRIMARY KEY (audience, archive, ordinal));
                 ALTER TABLE {rows} ENABLE ROW LEVEL SECURITY; DELETE FROM {rows}; DELETE FROM {listed}"
            ))?;
            if self.unchecked.take().is_some() {
                return Ok(false);
            }
        }

        let names = Vec::from_iter(wanted.keys().map(Audience::to_string));
        let select = format!(
            "SELECT audience, archive, revision FROM {listed} WHERE $1 OR audience = ANY ($2)"
        );
        let mut held = BTreeMap::<String, BTreeMap<String, i64>>::new();
        for row in server.query(&select, &[&is_of_all, &names])? {
            held.entry(row.get(0))
                .or_default()
                .insert(row.get(1), row.get(2));
        }
        for audience in held.keys().filter_map(|it| it.parse().ok()) {
            if !loading.contains(&audience) {
                wanted.entry(audience).or_default();
            }
        }
        let delete = |audience: &String, archives: Vec<String>| {
            let mut tables = [&rows, &listed]
                .into_iter()
                .filter(|_| !archives.is_empty());
            tables.try_for_each(|table| {
                let delete =
                    format!("DELETE FROM {table} WHERE audience = $1 AND archive = ANY ($2)");
                server.query(&delete, &[audience, &archives]).map(drop)
            })
        };
        for (audience, archives) in wanted {
            let name = audience.to_string();
            let mut gone = held.remove(&name).unwrap_or_default();
            self.lacking.remove(&audience);
            for mut archive in archives {
                let (revision, had) = (i64::from(archive.revision), gone.remove(&archive.id));
                if had == Some(revision) {
                    continue;
                }
                let content = match device.finish(&mut archive, drop) {
                    // One member's bad archive must not stop the copy of everything else.
                    Err(error) if is_unreadable(&error) => {
                        warn(
                            error.name(),
                            format_args!("archive {}: {error}", archive.id),
                            output,
                        );
                        self.lacking.insert(audience);
                        continue;
                    }
                    content => content?,
                };
                delete(&name, Vec::from_iter(had.map(|_| archive.id.clone())))?;
                let (tables, contents): (Vec<_>, Vec<_>) = content.into_iter().map(as_json).unzip();
                let insert = format!(
                    "WITH listing AS (INSERT INTO {listed} VALUES ($1, $2, $5))
                     INSERT INTO {rows} SELECT $1, $2, ordinal, name, content::jsonb
                     FROM unnest($3::text[], $4::text[]) WITH ORDINALITY AS sent (name, content, ordinal)"
                );
                server.query(
                    &insert,
                    &[&name, &archive.id, &tables, &contents, &revision],
                )?;
            }
            // What could not be read may be the archive that rows which were waiting have gone to.
            gone.retain(|it, _| !self.lacking.contains(&audience) || !it.starts_with("waiting-"));
            delete(&name, gone.into_keys().collect())?;
        }
        self.unchecked = Some(BTreeSet::new());
        Ok(true)
    }
}

fn is_unreadable(error: &circlestore::Error) -> bool {
    matches!(
        error.name(),
        "BadArchive" | "FileGone" | "FileNotUploaded" | "NotAMember" | "BadFileReference"
    )
}

/// A row's table, and its values as PostgreSQL reads them.
fn as_json(row: NamedRow) -> (String, String) {
    let json = |value| match value {
        Value::Integer(number) => number.into(),
        Value::Real(number) if number.is_finite() => number.into(),
        other => serde_json::Value::from(text_of(other)),
    };
    let values = serde_json::Map::from_iter(
        row.values
            .into_iter()
            .map(|(name, value)| (name, json(value))),
    );
    (row.table, serde_json::Value::from(values).to_string())
}
