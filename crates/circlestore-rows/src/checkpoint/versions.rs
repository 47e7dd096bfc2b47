//! The records of rows' versions: a table, a key and a version.

use std::{collections::BTreeMap, ops::Bound};

use circlestore_protocol::{Audience, Position};

use super::{borns, export::Room, load::MISSHAPEN, section::SectionRecord};
use crate::{
    Result, Rows, Value,
    order::SortKey,
    schema::TableId,
    state::{
        born,
        changes::ChangedColumns,
        legacy::holders::{self, Holder},
        restore_marks, retired_keys,
        versions::{Revision, Version, Versioned, Versions},
    },
    value::pack,
};

/// Fills the room with the versions after `last`, and moves that on.
pub(super) fn write_all(
    rows: &Rows,
    audience: Audience,
    last: &mut Option<Versioned>,
    room: &mut Room,
) -> Result<()> {
    let mut outcome = Ok(());
    Versions(rows.connection()).scan(audience, last.take().as_ref(), |row, version| {
        let row = last.insert(row);
        outcome =
            borns::is_carried(rows.tables(), row, &version).map(|is_carried| match is_carried {
                true => room.pass_one(),
                false => push(room, row, Some(&version)),
            });
        outcome.is_ok() && !room.is_full()
    })?;
    outcome
}

/// The same, for these rows only. A version changes only together with its row, and a table's retired key only
/// together with one of its rows or when it is created, dropped or given a dropped table's name. The restore marks
/// that were set after `from` follow, and then the holders of keys that rows have come to since.
pub(super) fn write_changed(
    rows: &Rows,
    audience: Audience,
    (from, changed): (
        Position,
        &BTreeMap<TableId, BTreeMap<SortKey, ChangedColumns>>,
    ),
    last: &mut Option<Versioned>,
    room: &mut Room,
) -> Result<()> {
    let after = last.take();
    let tables = changed.range(after.as_ref().map_or(TableId(0), |row| row.table)..);
    for (&table, keys) in tables {
        // The journal has the keys whose `Born` has changed under a table of their own.
        let definition = (table != born::TABLE).then(|| &rows.catalog().schema()[table]);
        let start = after
            .as_ref()
            .filter(|row| row.table == table)
            .map(|row| &row.key);
        if let Some(definition) = definition
            && let Some(record) = retired_keys::record_of(definition).filter(|_| start.is_none())
        {
            let retired = Versions(rows.connection()).get(&record)?;
            if retired.is_some() || definition.past.dropped.is_some() {
                push(room, last.insert(record), retired.as_ref());
            }
            if room.is_full() {
                return Ok(());
            }
        }
        if definition.is_some_and(|it| it.versioned_since.is_none()) {
            continue;
        }
        for (key, _) in keys.range((
            start.map_or(Bound::Unbounded, Bound::Excluded),
            Bound::Unbounded,
        )) {
            let row = last.insert(Versioned {
                audience,
                table,
                key: key.clone(),
            });
            push(room, row, Versions(rows.connection()).get(row)?.as_ref());
            if room.is_full() {
                return Ok(());
            }
        }
    }
    let after = after.filter(|it| it.table >= restore_marks::TABLE);
    let after = after.unwrap_or(restore_marks::start(audience));
    Versions(rows.connection()).scan(audience, Some(&after), |row, version| {
        let set_at = match row.table {
            holders::TABLE => Holder::of(&version).arrived_at,
            _ => restore_marks::position_of(&version),
        };
        if set_at > from {
            push(room, last.insert(row), Some(&version));
        }
        !room.is_full()
    })
}

fn push(room: &mut Room, row: &Versioned, version: Option<&Version>) {
    let body = version.map_or(Value::Null, |version| pack(Vec::new(), version).into());
    room.block.push(
        version.is_none(),
        &[
            i64::from(row.table.0).into(),
            row.key.as_bytes().into(),
            body,
        ],
    );
}

/// Returns what it has changed, for the digest.
pub(super) fn apply(rows: &Rows, audience: Audience, record: &SectionRecord) -> Result<Revision> {
    let [Value::Integer(table), Value::Blob(key), body] = &record.values[..] else {
        return Err(MISSHAPEN);
    };
    let table = TableId(u16::try_from(*table).map_err(|_| MISSHAPEN)?);
    let new = match body {
        _ if record.shape.deleted => None,
        Value::Blob(body) => Some(Version::decode(body).ok_or(MISSHAPEN)?),
        _ => return Err(MISSHAPEN),
    };
    let row = Versioned {
        audience,
        table,
        key: SortKey::from_bytes(key.clone()),
    };
    let versions = Versions(rows.connection());
    let old = versions.get(&row)?;
    versions.set(&row, new.as_ref())?;
    Ok(Revision { row, old, new })
}
