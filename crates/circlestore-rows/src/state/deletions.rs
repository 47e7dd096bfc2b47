//! What writes have deleted, kept for the store's retention so that a mistake can be undone.
//!
//! Each device notes this as it folds, and checkpoints carry it to those that load. It is not state:
//! it is in no digest, and no verdict depends on it.
//!
//! Rows that were set aside are not here. Conflicts keep those, until somebody dismisses them. The
//! exception is one that a write has [deleted since](super::deleted_since).
//!
//! Some records are [renewed](super::renewals) instead of being forgotten. Others say what [has come back](super::returns).

use std::{collections::BTreeSet, ops::RangeInclusive};

use circlestore_protocol::{Audience, Position, WriteId};
use rusqlite::Connection;
use serde_json::{Map, Value as Json};

use super::{
    conflicts::{self, Origin},
    deleted_parents::LARGE_BYTES,
    edit::RowEdit,
    kept::{Content, Redoing},
    orphans::Parent,
    position_at, renewals, sql,
    tables::Tables,
};
use crate::{
    Entropy, Error, Read, Result, RowChange, Value,
    key::Key,
    schema::{LATEST, OnDelete, Table, TableId},
    value::{Row, bytes_in},
};

/// Until a relay has said how long it keeps a write.
const DEFAULT_RETENTION_S: i64 = 7 * 24 * 60 * 60;
/// How far ahead of this device's clock that of a checkpoint's publisher may be.
const CLOCK_ERROR_MS: i64 = 24 * 60 * 60 * 1000;
/// How many records one transaction forgets at most, so that it stays short.
pub(super) const FORGOTTEN_AT_ONCE: i64 = 10_000;
/// A larger row is not noted, since its JSON can be six times as long, and SQLite holds 10^9 bytes.
/// No write leaves such a row from format 6 on.
pub(super) const LARGEST_ROW_BYTES: u64 = 128 << 20;
/// A checkpoint has no room for a longer record, and carries it with no columns, as this kind. An undo counts
/// that row as left, as it does on the devices that have it whole.
const CARRIED_BYTES: usize = 56 << 20;
const TOO_LONG: &str = "too long";

/// The two are apart so that the purge of a circle need not write the store's again.
pub(crate) const OF_THE_STORE: &str = "circlestore__store_deletions";
pub(crate) const OF_CIRCLES: &str = "circlestore__circle_deletions";

pub(super) const DAMAGED: Error = Error::Damaged("record of deleted rows");

pub(crate) fn table_for(audience: Audience) -> &'static str {
    match audience {
        Audience::Store => OF_THE_STORE,
        Audience::Circle(_) => OF_CIRCLES,
    }
}

/// The kind of record that has a deleted row, and the kind that has a reference's former values.
pub(super) const DELETE: &str = "delete";
pub(super) const UPDATE: &str = "update";
/// The kind of record that has only the key of a delete which found no row. See [`super::deleted_since`].
pub(super) const MISSED: &str = "missed";
/// The kinds of record that have a row, or a reference's values, which an undo [has brought back](super::returns).
pub(super) const RETURNED: &str = "returned";
pub(super) const RELINKED: &str = "relinked";
/// What a checkpoint makes of a [judged](JUDGED) record. No undo inserts its row.
pub(super) const CLAIMED: &str = "claimed";
/// A checkpoint gives such records ordinals just below this, clear of the write's others.
const CLAIMED_BELOW: i64 = 1 << 60;
/// The kind of a circle's record that has a store row which was [too large](super::deleted_parents) for that
/// circle's conflicts. Only the circle's checkpoints make these, for those who join after the retention.
pub(super) const PARENT: &str = "parent";
/// A checkpoint gives such records ordinals from this on.
const PARENTS_FROM: i64 = 1 << 61;
/// A record with a larger ordinal is not loaded, so that there is always a next one.
const LARGEST_ORDINAL: i64 = 1 << 62;

/// One change to be noted, and its kind.
pub(super) type Record = (RowChange, &'static str);

/// What one write has done in one audience.
pub(crate) struct Deletions<'a> {
    pub(crate) edits: &'a [RowEdit],
    /// The keys of the rows that conflicts keep.
    pub(crate) set_aside: &'a BTreeSet<Key>,
    /// Whether SET NULL has changed a row.
    pub(crate) has_nulled: bool,
}

impl Tables<'_> {
    /// `unix_ms` is asked only if there is something to note.
    pub(crate) fn note_deletions(
        &self,
        audience: Audience,
        origin: Origin,
        deletions: Deletions<'_>,
        unix_ms: impl Fn() -> u64,
    ) -> Result<()> {
        // A write carries the actions for a parent that it has deleted and inserted again, and ORMs
        // null references themselves before a delete. Those are undone with the rest.
        let notes_nulls = deletions.has_nulled || deletions.edits.iter().any(|it| it.new.is_none());
        let records = deletions.edits.iter().filter_map(|edit| {
            let table = &self.catalog().schema()[edit.table];
            let is_set_aside = |row| {
                !deletions.set_aside.is_empty()
                    && deletions.set_aside.contains(&Key::primary(table, row))
            };
            match (&edit.old, &edit.new) {
                (Some(old), None) if bytes_in(old) > LARGEST_ROW_BYTES => None,
                (Some(old), None) if !is_set_aside(old) => {
                    Some((reinsertion(table, old, origin.position), DELETE))
                }
                (Some(old), Some(new)) if notes_nulls => {
                    Some((relinking(table, old, new)?, UPDATE))
                }
                _ => None,
            }
        });
        self.note_records(audience, origin, records, None, unix_ms)
    }

    /// Their ordinals start at `first`, or else after those that the write has.
    pub(super) fn note_records(
        &self,
        audience: Audience,
        origin: Origin,
        records: impl IntoIterator<Item = Record>,
        first: Option<i64>,
        unix_ms: impl Fn() -> u64,
    ) -> Result<()> {
        let (position, mut prepared) = (origin.position, None);
        for (change, kind) in records {
            let table = &self.catalog().schema()[change.table()];
            let Some(content) = text_of(table, position, &change)? else {
                continue;
            };
            let (insert, now, ordinal) = match &mut prepared {
                Some(prepared) => prepared,
                None => {
                    let name = table_for(audience);
                    let insert = format!("INSERT INTO {name} VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)");
                    // A circle follows the store's deletes in a second step, at the same position.
                    let next = format!(
                        "SELECT coalesce(max(ordinal) + 1, 0) FROM {name} WHERE audience = ? AND position = ? AND ordinal >= 0"
                    );
                    let place = (audience.to_string(), sql(position));
                    let next: i64 = match first {
                        Some(first) => first,
                        None => (self.connection().prepare_cached(&next)?)
                            .query_one(place, |row| row.get(0))?,
                    };
                    let insert = self.connection().prepare_cached(&insert)?;
                    prepared.insert((insert, unix_ms().cast_signed(), next))
                }
            };
            insert.execute((
                audience.to_string(),
                sql(position),
                origin.write.to_string(),
                origin.author.to_string(),
                *now,
                table.name_at(position),
                kind,
                content,
                *ordinal,
            ))?;
            *ordinal += 1;
        }
        Ok(())
    }
}

/// A record's content. A circle that is replayed still has the values that a later migration erases, and
/// those are left out.
pub(super) fn text_of(
    table: &Table,
    position: Position,
    change: &RowChange,
) -> Result<Option<String>> {
    let content = conflicts::content(Some(table), position, change, &Read::new());
    if table.past.dropped.is_some() {
        Ok(None)
    } else if (table.columns.iter()).any(|it| it.past.dropped > Some(position)) {
        without_dropped_columns(table, position, &content).map(Some)
    } else {
        Ok(Some(content))
    }
}

/// The query for the records in an audience's checkpoint. It takes the audience, the position and the ordinal
/// after which to begin, and the last position.
pub(crate) fn select_for_a_checkpoint(audience: Audience) -> String {
    let select = |ordinal: &str, kind: &str, from: &str| {
        let fits = format!("octet_length(content) <= {CARRIED_BYTES}");
        format!(
            "SELECT position, {ordinal}, write, author, noted_at, table_name, \
               iif({fits}, {kind}, '{TOO_LONG}'), iif({fits}, content, '{{}}') FROM {from} \
             AND (position, {ordinal}) > (?2, ?3) AND position <= ?4"
        )
    };
    let own = format!("{} WHERE audience = ?1", table_for(audience));
    let mut selects = vec![select(
        "ordinal",
        "change",
        &format!("{own} AND ordinal >= 0"),
    )];
    if audience != Audience::Store {
        selects.push(select(
            &format!("ordinal + {CLAIMED_BELOW}"),
            &format!("'{CLAIMED}'"),
            &format!("{own} AND ordinal < 0 AND change = '{DELETE}'"),
        ));
        let (store, large) = (Audience::Store, LARGE_BYTES);
        selects.push(select(
            &format!("max(ordinal, ~ordinal) + {PARENTS_FROM}"),
            &format!("'{PARENT}'"),
            &format!(
                "{OF_THE_STORE} WHERE audience = '{store}' AND change = '{DELETE}' AND octet_length(content) > {large} \
                 AND position IN (SELECT position FROM circlestore_conflicts \
                   WHERE audience = ?1 AND position BETWEEN ?2 AND ?4 AND error = 'ParentDeleted')"
            ),
        ));
    }
    selects.join(" UNION ALL ") + " ORDER BY 1, 2"
}

/// Notes a record from a checkpoint: its position and ordinal, and then the table's other columns.
///
/// No vouch covers it. Any member can publish a circle's, and could have another insert rows under her own
/// name by making them up. So a circle's records count only for tables in which anyone may write anything,
/// except for the kinds from which no row is inserted.
pub(crate) fn load_deletion(
    tables: Tables<'_>,
    audience: Audience,
    (position, ordinal): (Position, i64),
    rest: &[Value],
) -> Result<()> {
    use Value::{Integer, Text};
    let [
        Text(write),
        author @ Text(_),
        noted_at @ Integer(_),
        Text(name),
        Text(kind),
        Text(content),
    ] = rest
    else {
        return Err(Error::BadCheckpoint(
            "a record of a deleted row is misshapen",
        ));
    };
    // A claim that no undo could name would hold up a restore for good.
    if !(write.parse()).is_ok_and(|it: WriteId| it.to_string() == write.as_str()) {
        return Ok(());
    }
    let table = tables.catalog().schema().table_named_at(name, position);
    let is_believed = |it: &&Table| {
        audience == Audience::Store
            || [MISSED, CLAIMED, RETURNED, RELINKED].contains(&kind.as_str())
            || !(it.rules().admins_write || it.rules().author.is_some())
    };
    let home = match kind.as_str() {
        PARENT => Audience::Store,
        _ => audience,
    };
    let table = table
        .filter(|it| it.past.dropped.is_none() && it.can_hold(home) && ordinal <= LARGEST_ORDINAL)
        .filter(is_believed);
    let Some(Ok(content)) = table.map(|it| without_dropped_columns(it, position, content)) else {
        return Ok(());
    };
    // A write's records must expire together, though their publishers' clocks may disagree.
    let insert = format!(
        "INSERT OR IGNORE INTO {} VALUES (?1, ?2, ?3, ?4, coalesce(
             (SELECT noted_at FROM {OF_THE_STORE} WHERE audience = '{}' AND position = ?2 LIMIT 1), ?5), ?6, ?7, ?8, ?9)",
        table_for(audience),
        Audience::Store
    );
    let values = (
        audience.to_string(),
        sql(position),
        write.as_str(),
        author,
        noted_at,
        name.as_str(),
        kind.as_str(),
        content,
        ordinal,
    );
    tables
        .connection()
        .prepare_cached(&insert)?
        .execute(values)?;
    Ok(())
}

pub(super) fn reinsertion(table: &Table, old: &Row, position: Position) -> RowChange {
    let columns = table.sent_columns(position);
    RowChange::Insert {
        table: table.id,
        values: columns.map(|id| old[id].clone()).collect(),
    }
}

/// The update that gives the row's references their values again, if a delete's action may have changed any.
pub(super) fn relinking(table: &Table, old: &Row, new: &Row) -> Option<RowChange> {
    let nulled = table.references.iter().filter(|it| {
        let is_nulled = it.on_delete == OnDelete::SetNull
            && it.columns.iter().all(|&id| new[id] == Value::Null);
        let may_be_reset = it.sets_default && it.columns.iter().any(|&id| new[id] != old[id]);
        (is_nulled || may_be_reset) && it.values(old).is_some()
    });
    let columns: BTreeSet<_> = nulled.flat_map(|it| it.columns.iter().copied()).collect();
    (!columns.is_empty()).then(|| RowChange::Update {
        table: table.id,
        key: table.sent_key().map(|id| old[id].clone()).collect(),
        values: columns
            .into_iter()
            .map(|id| (id, old[id].clone()))
            .collect(),
    })
}

fn without_dropped_columns(table: &Table, position: Position, content: &str) -> Result<String> {
    let mut columns: Map<String, Json> = serde_json::from_str(content).map_err(|_| DAMAGED)?;
    columns.retain(|name, _| {
        (table.column_named_at(name, position)).is_some_and(|id| table.keeps(id, LATEST))
    });
    Ok(Json::from(columns).to_string())
}

/// Where the first write with this id deleted something within the retention, and in which audiences.
/// Those in which it set rows aside are among them, and those with a claim under its id at any position.
///
/// Conflicts outlast the retention. While they keep the write in reach, so are its expired records that
/// are still listed, or an undo would pass those over and say that nothing is left. A claim that may hold up
/// their restore keeps its own write in reach, whatever time its checkpoint gave it.
pub(crate) fn find_deletions(
    connection: &Connection,
    entropy: &dyn Entropy,
    write: WriteId,
) -> Result<Option<(Position, BTreeSet<Audience>)>> {
    let mut select = connection.prepare_cached(&format!(
            "WITH live AS (
                 SELECT position, audience FROM circlestore_deletions WHERE write = ?1 AND noted_at >= ?2
                 UNION SELECT position, audience FROM {OF_CIRCLES} AS d WHERE write = ?1 AND change IN ('{CLAIMED}', '{MISSED}')
                     AND EXISTS (SELECT 1 FROM circlestore_conflicts AS c WHERE c.audience = d.audience AND c.position < d.position)
                 UNION SELECT position, audience FROM circlestore_conflicts WHERE write = ?1 AND error = 'ParentDeleted')
             SELECT position, audience FROM live
             UNION SELECT position, audience FROM circlestore_deletions
                 WHERE write = ?1 AND position IN (SELECT position FROM live)
             ORDER BY position",
        ))?;
    let read = |row: &rusqlite::Row<'_>| {
        let audience = row.get::<_, String>(1)?.parse().map_err(|_| DAMAGED)?;
        Ok((position_at(row, 0)?, audience))
    };
    let found = select.query_and_then(
        (write.to_string(), oldest_deletion(connection, entropy)?),
        read,
    )?;
    let found: Vec<(Position, Audience)> = found.collect::<Result<_>>()?;
    let mut select = connection.prepare_cached(&format!(
        "SELECT DISTINCT position, audience FROM {OF_CIRCLES} WHERE write = ? AND change IN ('{CLAIMED}', '{MISSED}')"
    ))?;
    let claimed: Vec<_> =
        (select.query_and_then([write.to_string()], read)?).collect::<Result<_>>()?;
    Ok(found.first().map(|&(first, _)| {
        let at_first = found.iter().filter(|(position, _)| *position == first);
        (first, at_first.chain(&claimed).map(|it| it.1).collect())
    }))
}

/// The inserts and the updates that reverse what the write at `position` did to the audience, under
/// today's schema. `None` stands for one that a migration since then cannot convert.
pub(crate) fn reversals(
    tables: Tables<'_>,
    audience: Audience,
    position: Position,
) -> Result<Vec<Option<RowChange>>> {
    reversals_within(
        tables,
        audience,
        position,
        i64::MIN..=i64::MAX,
        &[DELETE, UPDATE, TOO_LONG],
    )
}

/// The store rows that the write at `position` deleted, of those that may be too large for a circle's conflicts.
/// The store's own records come before those from the circle's checkpoints.
pub(crate) fn large_store_rows(
    tables: Tables<'_>,
    circle: Audience,
    position: Position,
) -> Result<Vec<Parent>> {
    let mut select = tables.connection().prepare_cached(&format!(
        "SELECT table_name, content FROM {OF_THE_STORE} \
         WHERE audience = ?1 AND position = ?2 AND change = '{DELETE}' AND octet_length(content) > {LARGE_BYTES} \
         UNION ALL SELECT table_name, content FROM {OF_CIRCLES} WHERE audience = ?3 AND position = ?2 AND change = '{PARENT}'"
    ))?;
    let read = |record: &rusqlite::Row<'_>| {
        let (table, content): (String, String) = record.try_into()?;
        let content = serde_json::from_str(&content).map_err(|_| DAMAGED)?;
        Ok(Parent { table, content })
    };
    let place = (
        Audience::Store.to_string(),
        sql(position),
        circle.to_string(),
    );
    select.query_and_then(place, read)?.collect()
}

/// The ordinals of the records which say that a write rule has allowed the delete, and those of the others. No
/// other device may take that on trust: checkpoints only [claim](CLAIMED) it, and loaders refuse negative ordinals.
pub(super) const JUDGED: RangeInclusive<i64> = i64::MIN..=-1;
pub(super) const UNJUDGED: RangeInclusive<i64> = 0..=i64::MAX;

/// The same, of the records that have these ordinals and one of these kinds.
pub(super) fn reversals_within(
    tables: Tables<'_>,
    audience: Audience,
    position: Position,
    ordinals: RangeInclusive<i64>,
    kinds: &[&str],
) -> Result<Vec<Option<RowChange>>> {
    let mut select = tables.connection().prepare_cached(&format!(
        "SELECT table_name, change, content FROM {} WHERE position = ? AND audience = ? AND ordinal BETWEEN ? AND ?",
        table_for(audience)
    ))?;
    let mut records = select.query((
        sql(position),
        audience.to_string(),
        ordinals.start(),
        ordinals.end(),
    ))?;
    let mut reversals = Vec::new();
    while let Some(record) = records.next()? {
        let (table, kind, columns): (String, String, String) = record.try_into()?;
        if !kinds.contains(&&*kind) {
            continue;
        } else if kind == TOO_LONG {
            reversals.push(None);
            continue;
        }
        let is_a_whole_row = [DELETE, CLAIMED].contains(&&*kind);
        let content = Content {
            audience,
            position,
            table: &table,
            columns: &serde_json::from_str(&columns).map_err(|_| DAMAGED)?,
            is_a_whole_row,
        };
        let kind = if is_a_whole_row { "insert" } else { "update" };
        match content.redo(kind, tables, Redoing::Drafting)? {
            Ok(redo) => reversals.extend(redo.map(|it| Some(it.change))),
            Err(_) => reversals.push(None),
        }
    }
    Ok(reversals)
}

/// Forgets some of the deleted rows that are older than the retention, by this device's clock.
pub(crate) fn forget_old_deletions(
    tables: Tables<'_>,
    entropy: &dyn Entropy,
    uncover: renewals::Uncover<'_>,
) -> Result<()> {
    let connection = tables.connection();
    for table in [OF_THE_STORE, OF_CIRCLES] {
        let first = format!("SELECT rowid, noted_at FROM {table} ORDER BY rowid LIMIT 1");
        let mut first = connection.prepare_cached(&first)?;
        let first: Option<(i64, i64)> = first
            .query_map([], |row| row.try_into())?
            .next()
            .transpose()?;
        let Some((rowid, noted_at)) = first else {
            continue;
        };
        // A record from a day on which the clock was far ahead must not hold up the others.
        let oldest = oldest_deletion(connection, entropy)?;
        let newest =
            entropy.unix_ms().cast_signed() + retention_ms(connection)?.max(CLOCK_ERROR_MS);
        if !(oldest..=newest).contains(&noted_at) {
            if tables.catalog().installing() {
                continue;
            }
            let now = entropy.unix_ms().cast_signed();
            renewals::renew(tables, table, rowid, oldest..=newest, now, uncover)?;
            connection.execute(
                &format!("DELETE FROM {table} WHERE rowid < ? AND noted_at NOT BETWEEN ? AND ?"),
                (rowid + FORGOTTEN_AT_ONCE, oldest, newest),
            )?;
        }
    }
    Ok(())
}

/// Takes what the latest migration has dropped out of the deleted rows too.
pub(crate) fn erase_dropped_deletions(
    tables: Tables<'_>,
    erased: &mut BTreeSet<TableId>,
) -> Result<()> {
    let (schema, connection) = (&tables.catalog().schema(), tables.connection());
    let cut: BTreeSet<_> = (schema.cut_at(schema.latest_position()))
        .map(|table| table.id)
        .collect();
    for name in [OF_THE_STORE, OF_CIRCLES]
        .iter()
        .filter(|_| !cut.is_empty())
    {
        let select = format!("SELECT rowid, position, table_name FROM {name}");
        let read = |row: &rusqlite::Row<'_>| Ok((row.get(0)?, position_at(row, 1)?, row.get(2)?));
        let records: Vec<(i64, Position, String)> =
            (connection.prepare(&select)?.query_map([], read)?).collect::<Result<_, _>>()?;
        for (rowid, position, table) in records {
            let table = schema.table_named_at(&table, position);
            let Some(table) = table.filter(|it| cut.contains(&it.id)) else {
                continue;
            };
            erased.insert(table.id);
            let take = format!("DELETE FROM {name} WHERE rowid = ?");
            let read = format!("SELECT content FROM {name} WHERE rowid = ?");
            let write = format!("UPDATE {name} SET content = ? WHERE rowid = ?");
            if table.past.dropped.is_some() {
                connection.prepare_cached(&take)?.execute([rowid])?;
            } else {
                let content: String =
                    (connection.prepare_cached(&read)?).query_one([rowid], |row| row.get(0))?;
                let content = without_dropped_columns(table, position, &content)?;
                connection
                    .prepare_cached(&write)?
                    .execute((content, rowid))?;
            }
        }
    }
    Ok(())
}

fn oldest_deletion(connection: &Connection, entropy: &dyn Entropy) -> Result<i64> {
    Ok(entropy.unix_ms().cast_signed() - retention_ms(connection)?)
}

pub(crate) fn retention_ms(connection: &Connection) -> Result<i64> {
    let select = "SELECT coalesce(max(seconds), ?) * 1000 FROM circlestore__retention";
    Ok(connection
        .prepare_cached(select)?
        .query_one([DEFAULT_RETENTION_S], |row| row.get(0))?)
}

pub(crate) fn set_retention(connection: &Connection, seconds: u32) -> Result<()> {
    if retention_ms(connection)? != i64::from(seconds) * 1000 {
        connection.execute(
            "REPLACE INTO circlestore__retention VALUES (0, ?)",
            [seconds],
        )?;
    }
    Ok(())
}
