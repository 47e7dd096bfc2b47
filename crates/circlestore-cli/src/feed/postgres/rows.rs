//! The net effect of many batches, written with a few statements for each table.

use std::collections::{BTreeMap, HashMap};

use circlestore::{Audience, FeedChange, FeedTable, Value};
use circlestore_protocol::codec::encode;
use tokio_postgres::{error::SqlState, types::ToSql};

use super::{
    PostgresError,
    layout::{CopiedTable, Layout, ROW_ID},
    oversize,
    server::Server,
    values::text_of,
};
use crate::Result;

/// A hash of a row's audience, and one of its primary key. That key itself will not do in PostgreSQL: it
/// may be too long for an index, or differ from another only in its type.
pub type RowId = [[u8; 16]; 2];

/// What has yet to be written.
#[derive(Default)]
pub struct NetChanges {
    /// The audiences whose rows all go first.
    cleared: Vec<[u8; 16]>,
    /// By each table's id: the last change of each row, or `None` if it has gone.
    tables: HashMap<String, BTreeMap<RowId, Option<FeedChange>>>,
}

impl NetChanges {
    pub fn clear(&mut self, audience: Audience) {
        let audience = hash(&audience);
        self.cleared.push(audience);
        for rows in self.tables.values_mut() {
            let all = [audience, [0; 16]]..=[audience, [u8::MAX; 16]];
            rows.extract_if(all, |_, _| true).for_each(drop);
        }
    }

    pub fn add(&mut self, mut change: FeedChange) {
        let rows = self.tables.entry(change.table.id.clone()).or_default();
        // A migration may change a key's type, which gives the row another id.
        if let Some(before) = change.before.take() {
            rows.insert(row_id(change.audience, &change.table, &before), None);
        }
        if let Some(after) = &change.after {
            rows.insert(row_id(change.audience, &change.table, after), Some(change));
        }
    }

    pub fn write(&mut self, server: &Server, layout: &mut Layout) -> Result<()> {
        let Self {
            cleared,
            mut tables,
        } = std::mem::take(self);
        let cleared = Vec::from_iter(cleared.iter().map(|it| &it[..]));
        for table in &mut layout.0 {
            let path = table.path(server);
            if !cleared.is_empty() {
                let picked = format!(
                    "AS copied USING unnest($1::bytea[]) AS cleared (audience)
                     WHERE copied.{ROW_ID} BETWEEN cleared.audience AND cleared.audience || $2"
                );
                table.clear(server, &picked, &[&cleared, &&[u8::MAX; 16][..]])?;
            }
            let (mut gone, mut present) = (Vec::new(), Vec::new());
            let changed = tables.remove(&table.id).unwrap_or_default();
            if table.has_oversize {
                let ids = Vec::from_iter(changed.keys().map(|it| it.concat()));
                oversize::forget(server, table, &cleared, &ids)?;
            }
            for (id, change) in changed {
                match change {
                    None => gone.push(id.concat()),
                    Some(change) => present.push((id.concat(), change)),
                }
            }
            if !gone.is_empty() {
                delete(server, &path, &gone)?;
            }
            if !present.is_empty() {
                upsert(server, table, present)?;
            }
        }
        Ok(())
    }
}

/// Each column travels as one array of text.
fn upsert(
    server: &Server,
    table: &mut CopiedTable,
    rows: Vec<(Vec<u8>, FeedChange)>,
) -> Result<()> {
    let path = table.path(server);
    let (ids, mut changes): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
    let [mut names, mut sources, mut aliases, mut values, mut updates] = [const { Vec::new() }; 5];
    let mut arrays = Vec::new();
    for (place, column) in table.columns.iter_mut().enumerate() {
        let mut kind = column.actual;
        let taken = changes
            .iter_mut()
            .map(|it| take_value(it, place, &column.id).unwrap_or_default());
        arrays.push(Vec::from_iter(
            taken.inspect(|it| kind = kind.widened_for(it)).map(text_of),
        ));
        column.widen(server, &path, kind)?;
        names.push(column.name.clone());
        sources.push(format!("unnest(${}::text[])", place + 2));
        aliases.push(format!("value_{place}"));
        values.push(format!("value_{place}::{}", kind.sql()));
        updates.push(format!("{0} = excluded.{0}", column.name));
    }
    let [names, sources, aliases, values, updates] =
        [names, sources, aliases, values, updates].map(|it| it.join(", "));
    let insert = format!(
        "INSERT INTO {path} AS copied ({ROW_ID}, {names})
         SELECT id, {values} FROM ROWS FROM (unnest($1::bytea[]), {sources}) AS sent (id, {aliases})
         ON CONFLICT ({ROW_ID}) DO UPDATE SET {updates}"
    );
    let too_large = SqlState::PROGRAM_LIMIT_EXCEEDED;
    let expected = [too_large, SqlState::UNIQUE_VIOLATION];
    let (mut pieces, mut are_deleted) = (Vec::from_iter(std::iter::once(0..ids.len())), false);
    while let Some(piece) = pieces.pop() {
        let (own_ids, columns) = (
            &ids[piece.clone()],
            Vec::from_iter(arrays.iter().map(|it| &it[piece.clone()])),
        );
        let mut parameters: Vec<&(dyn ToSql + Sync)> = vec![&own_ids];
        parameters.extend(columns.iter().map(|it| it as &(dyn ToSql + Sync)));
        let expected = if are_deleted {
            &expected[..1]
        } else {
            &expected
        };
        let Some(failure) = server.attempt(&insert, &parameters, expected)? else {
            continue;
        };
        if failure == SqlState::UNIQUE_VIOLATION {
            if table.is_referenced(server)? {
                return Err(PostgresError::Refused(format!(
                    "a unique index of {path} fails while its rows change, and a foreign key keeps them from being \
                     replaced (drop one of the two)"
                )).into());
            }
            // An index is checked row by row, so a value that passes between two rows must be freed first.
            delete(server, &path, &ids[piece.start..])?;
            are_deleted = true;
            pieces.push(piece);
        } else if let [id] = own_ids {
            delete(server, &path, own_ids)?;
            oversize::keep(
                server,
                table,
                id,
                &Vec::from_iter(columns.iter().map(|it| &it[0])),
            )?;
        } else {
            let middle = piece.start.midpoint(piece.end);
            pieces.extend([middle..piece.end, piece.start..middle]);
        }
    }
    Ok(())
}

fn delete(server: &Server, table: &str, ids: &[Vec<u8>]) -> Result<()> {
    let delete = format!("DELETE FROM {table} WHERE {ROW_ID} = ANY ($1)");
    server.query(&delete, &[&ids]).map(drop)
}

/// A row lacks the columns that a later migration drops, so the others may be before their `place`.
fn take_value(change: &mut FeedChange, place: usize, column: &str) -> Option<Value> {
    let mut columns = change.table.columns.iter().take(place + 1);
    let place = columns.rposition(|it| it.id == column)?;
    change.after.as_mut()?.get_mut(place).map(std::mem::take)
}

pub fn row_id(audience: Audience, table: &FeedTable, row: &[Value]) -> RowId {
    // A migration can change the columns' order.
    let key = table.columns.iter().zip(row).filter(|(it, _)| it.is_key);
    let key = BTreeMap::from_iter(key.map(|(column, value)| (&column.id, value)));
    [hash(&audience), hash(&key)]
}

fn hash(value: &impl serde::Serialize) -> [u8; 16] {
    blake3::hash(&encode(value)).as_bytes().as_chunks().0[0]
}
