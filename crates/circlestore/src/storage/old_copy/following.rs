//! What the old copy learns from the database in use: the outcomes of its writes, the directory, and purges.
//!
//! Each step compares the two databases, so it can be repeated after a crash. The app's handle takes them before it uses the old
//! copy, and the syncer before it wipes out a purge.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, CircleId, DeviceId, WriteId, codec::encode};
use circlestore_rows::{Rows, Value};
use rusqlite::params_from_iter;
use serde::{Deserialize, Serialize};

use super::{Record, forwarding, release, with_both};
use crate::{
    AudienceState, Error, ItemState, Result,
    storage::{
        Database, Durability, SharedDatabase, Sql, busy, in_use, outbox, parsed, rebase, traces,
    },
};

/// In the old copy.
const FOLLOWED: &str = "followed";

/// The tables that show the rosters, each after `circlestore_`. The circles are followed too.
const DIRECTORY: [&str; 9] = [
    "users",
    "former_users",
    "devices",
    "codes",
    "settings",
    "proposals",
    "_members",
    "_holds",
    "_invitees",
];

/// What a query may name after `circlestore_`, and get the same answer in the old copy.
pub(super) const FOLLOWED_BY_NAME: [&str; 12] = [
    "audiences",
    "circles",
    "codes",
    "devices",
    "former_users",
    "members",
    "people",
    "proposals",
    "settings",
    "user",
    "users",
    "waiting",
];

/// The old copy keeps none of the library's other tables, which hold keys, files and what was sent.
const KEPT: [&str; 5] = ["_meta", "_queue", "_undo_pieces", "_unapplied", "circles"];
/// So many rows are deleted in one step. Those of files are large.
const ROWS_A_STEP: usize = 64;

#[derive(Default, Serialize, Deserialize)]
struct Followed {
    /// As [`Record::roster_changes`].
    roster_changes: u64,
    to_empty: BTreeSet<String>,
    to_scrub: BTreeSet<String>,
    /// Whether its write-ahead log may hold what has been wiped out.
    has_old_pages: bool,
}

/// Brings the two databases in step, if they are not. Neither may be in a transaction.
pub(crate) fn catch_up(database: &mut Database) -> Result<()> {
    if !database.old_app.may_have_copy && database.old_app.schema.is_none() {
        return Ok(());
    }
    let look = |database: &mut Database, copy: &mut Database, record: Record| {
        copy.read(|copy| {
            let must_forward = forwarding::is_due(copy, &record)?;
            let is_behind = must_forward || is_behind(database, copy, &record)?;
            Ok((is_behind, must_forward))
        })
    };
    let outcome = match database.read(|it| with_both(it, look)) {
        Ok(None | Some((false, _))) => return Ok(()),
        Ok(Some((true, must_forward))) => {
            let durability = match must_forward {
                true => Durability::Durable,
                false => Durability::Recomputable,
            };
            database.write(durability, catch_up_within)
        }
        Err(error) => Err(error),
    };
    match outcome {
        // All that it has is in the database in use too, so its damage must not stop the device.
        Err(error) if error.name() == "DatabaseDamaged" && database.old_app.may_have_copy => {
            database.write(Durability::Durable, |database| {
                // Without its record, nothing would say that a file which cannot be read has been replaced.
                if let Some(number) = super::number(database)? {
                    database.old_app.close();
                    database.files()?.remove(number)?;
                }
                release(database)
            })
        }
        // A full disk must still be readable, unless that would show a circle that the user has left.
        Err(error) if error.name() == "DiskFull" => {
            let look = |database: &mut Database, copy: &mut Database, _| {
                copy.read(|copy| Ok(circles_left(database, copy)?.is_empty()))
            };
            match database.read(|it| with_both(it, look))? {
                Some(false) => Err(error),
                Some(true) | None => Ok(()),
            }
        }
        outcome => outcome,
    }
}

/// The same, under the write lock of the database in use.
///
/// It comes before any item gets its id. The outbox is in the order of the ids, so a transaction that a crash has left in the
/// old copy could not follow a later item.
pub(crate) fn catch_up_within(database: &mut Database) -> Result<()> {
    with_both(database, |database, copy, mut record| {
        let (must_forward, is_behind) = copy.read(|copy| {
            let must_forward = forwarding::is_due(copy, &record)?;
            Ok((must_forward, is_behind(database, copy, &record)?))
        })?;
        if is_behind || must_forward {
            // The database in use may forget an outcome once this has it.
            copy.write(Durability::Durable, |copy| follow(database, copy, &record))?;
        }
        if must_forward {
            copy.read(|copy| {
                forwarding::forward_writes(database, copy, &mut record)?;
                forwarding::forward_the_rest(database, copy, record)
            })?;
            database.old_app.has_just_forwarded = true;
        }
        Ok(())
    })
    .map(drop)
}

/// Wipes out of the old copy what it has purged or has no use for. Others get the database between its steps.
///
/// Returns false if another process's reader is in the way.
pub(crate) fn wipe_traces(shared: &SharedDatabase) -> Result<bool> {
    shared.lock().read(|_| Ok(()))?;
    catch_up(&mut shared.lock())?;
    loop {
        let mut locked = shared.lock();
        let is_due = |_: &mut Database, copy: &mut Database, _| {
            copy.read(|copy| Ok(followed(copy)?.has_old_pages))
        };
        if locked.read(|it| with_both(it, is_due))? != Some(true) {
            return Ok(true);
        }
        let step = |it: &mut Database| with_both(it, |_, copy, _| wipe_some(copy));
        if locked.write(Durability::Recomputable, step)? == Some(false) {
            return Ok(false);
        }
    }
}

/// The old copy's number, if there is one and every purge has been wiped out of it.
pub(in crate::storage) fn number_if_wiped(database: &mut Database) -> Result<Option<u64>> {
    let number = with_both(database, |database, copy, record| {
        copy.read(|copy| {
            let followed = followed(copy)?;
            let is_wiped = followed.roster_changes > 0 && !followed.has_old_pages;
            Ok((is_wiped && circles_left(database, copy)?.is_empty()).then_some(record.number))
        })
    });
    number.map(Option::flatten)
}

/// Returns whether it got any further.
fn wipe_some(copy: &mut Database) -> Result<bool> {
    let is_scrubbed = copy.write(Durability::Recomputable, |copy| {
        let mut followed = followed(copy)?;
        if let Some(table) = followed.to_empty.pop_first() {
            let some = format!("WHERE rowid IN (SELECT rowid FROM {table} LIMIT {ROWS_A_STEP})");
            let some = if table.ends_with("chunks") { &some } else { "" };
            match copy.run(&format!("DELETE FROM {table} {some}"), [])? {
                0 => followed.to_scrub.insert(table),
                _ => followed.to_empty.insert(table),
            };
        } else if let Some(table) = followed.to_scrub.pop_first() {
            copy.rows.scrub(&table)?;
        } else {
            return traces::zero_free_pages(copy.connection()).map(|()| true);
        }
        copy.put(FOLLOWED, &followed).map(|()| false)
    })?;
    if !is_scrubbed {
        return Ok(true);
    }
    let is_busy = |row: &rusqlite::Row<'_>| row.get::<_, bool>(0);
    let empty_log = || copy.select("PRAGMA wal_checkpoint(TRUNCATE)", [], is_busy);
    if busy::without_waiting(empty_log).0? == [true] {
        return Ok(false);
    }
    copy.write(Durability::Recomputable, |copy| {
        let mut followed = followed(copy)?;
        followed.has_old_pages = false;
        copy.put(FOLLOWED, &followed).map(|()| true)
    })
}

pub(super) fn device_of(database: &Database) -> Result<DeviceId> {
    Ok(database
        .settings()?
        .ok_or(Error::NotJoined)?
        .seed
        .identity()
        .id())
}

fn followed(copy: &Database) -> Result<Followed> {
    Ok(copy.get(FOLLOWED)?.unwrap_or_default())
}

fn is_behind(database: &Database, copy: &Database, record: &Record) -> Result<bool> {
    Ok(followed(copy)?.roster_changes != record.roster_changes
        || !outcomes(database, copy, record)?.is_empty())
}

fn follow(database: &Database, copy: &mut Database, record: &Record) -> Result<()> {
    let mut followed = followed(copy)?;
    if followed.roster_changes == 0 {
        strip(copy, record, &mut followed)?;
    }
    let device = device_of(database)?;
    for (id, state) in outcomes(database, copy, record)? {
        if state == ItemState::Applied {
            rebase::put_writes_back(copy, device)?;
        }
        outbox::end_in_old_copy(copy, id, state)?;
    }
    if std::mem::replace(&mut followed.roster_changes, record.roster_changes)
        != record.roster_changes
    {
        // The user's roles decide whether her writes hold.
        rebase::take_writes_off(copy)?;
        for circle in circles_left(database, copy)? {
            purge(copy, circle, &mut followed)?;
        }
        show_circles(database, copy, device)?;
        for table in DIRECTORY {
            make_alike(database, copy, &format!("circlestore_{table}"))?;
        }
        copy.progress.device_number = database.progress.device_number;
    }
    rebase::put_writes_back(copy, device)?;
    copy.put(FOLLOWED, &followed)
}

/// Makes a database that has been replaced into an old copy.
fn strip(copy: &mut Database, record: &Record, followed: &mut Followed) -> Result<()> {
    followed.to_scrub = traces::tables_owed(copy.connection())?;
    followed
        .to_scrub
        .extend(KEPT.map(|it| format!("circlestore_{it}")));
    followed.to_empty = crate::storage::staging::own_tables()?.into_iter().collect();
    for table in KEPT.iter().chain(&DIRECTORY) {
        followed.to_empty.remove(&format!("circlestore_{table}"));
    }
    followed.has_old_pages = true;
    // Its feed's consumers have gone on in the database in use.
    for table in Rows::FEED_TABLES {
        copy.run(&format!("DELETE FROM {table}"), [])?;
        followed.to_scrub.insert(table.into());
    }
    copy.run("DELETE FROM circlestore__queue WHERE kind <> 'write'", [])?;
    copy.run("DELETE FROM circlestore__meta WHERE name <> 'progress'", [])?;
    in_use::mark_replaced(copy.connection())?;
    copy.put(outbox::LAST_SEQ, &record.forwarded.last_seq())?;
    // The database in use makes the ids, and keeps them in order.
    copy.progress.ids = None;
    copy.progress.identity = Default::default();
    outbox::load_outbox(copy)?;
    copy.outbox.note_change();
    Ok((copy.rows).start_noting_edits(&Rows::LASTING_TABLES.map(String::from))?)
}

/// The writes that have ended in the database in use. One that has applied stays in the rows, so it waits for those beneath it.
fn outcomes(
    database: &Database,
    copy: &Database,
    record: &Record,
) -> Result<Vec<(WriteId, ItemState)>> {
    let (mut ended, mut is_lowest) = (Vec::new(), true);
    let items = copy.outbox.items().iter();
    for item in items.take_while(|it| it.seq <= record.forwarded.last_seq()) {
        if database.outbox.item(item.id).is_some() {
            is_lowest = false;
            continue;
        }
        let select = "SELECT state FROM circlestore__finished WHERE id = ?";
        let state = |row: &rusqlite::Row<'_>| Ok(ItemState::named(row.get_ref(0)?.as_str()?));
        match database.select(select, [item.id.to_string()], state)?.pop() {
            Some(state @ (ItemState::Lost | ItemState::Rejected)) => ended.push((item.id, state)),
            _ if is_lowest => ended.push((item.id, ItemState::Applied)),
            _ => {}
        }
    }
    Ok(ended)
}

fn circles_left(database: &Database, copy: &Database) -> Result<Vec<CircleId>> {
    let mut left = Vec::new();
    for (audience, ..) in copy.directory().shown_circles()? {
        if let Audience::Circle(circle) = audience
            && database.directory().circle_state(circle)?.is_none()
        {
            left.push(circle);
        }
    }
    Ok(left)
}

fn purge(copy: &mut Database, circle: CircleId, followed: &mut Followed) -> Result<()> {
    let items = copy.outbox.items().iter();
    let there = items.filter(|it| it.task.written().contains(&circle.into()));
    for id in Vec::from_iter(there.map(|it| it.id)) {
        outbox::end_in_old_copy(copy, id, ItemState::Rejected)?;
    }
    copy.rows.purge(circle)?;
    copy.rows.purge_local(circle)?;
    copy.directory().hide_circle(circle)?;
    followed
        .to_scrub
        .extend(copy.rows.tables_to_scrub(circle.into()));
    followed
        .to_scrub
        .extend(KEPT.map(|it| format!("circlestore_{it}")));
    followed.has_old_pages = true;
    Ok(())
}

/// A circle is ready in the old copy if its rows are there, or if this device has created it since.
fn show_circles(database: &Database, copy: &Database, device: DeviceId) -> Result<()> {
    let creator = database.progress.identity.first_id(device);
    let select = "SELECT id FROM circlestore_outbox WHERE kind = 'create'";
    let created = database.select(select, [], |row| {
        Ok(CircleId::created_by(creator, parsed(row, 0)?))
    })?;
    let select = "SELECT id, name, closed FROM circlestore_circles";
    let read = |row: &rusqlite::Row<'_>| Ok((parsed(row, 0)?, row.get(1)?, row.get(2)?));
    let circles: Vec<(CircleId, Option<String>, bool)> = database.select(select, [], read)?;
    for (circle, name, is_closed) in circles {
        let is_ready = match copy.directory().circle_state(circle)? {
            Some(state) => state == AudienceState::Ready,
            None => created.contains(&circle),
        };
        let (state, error) = match is_ready {
            true => (AudienceState::Ready, None),
            false => (AudienceState::Reloading, Some("UpdateNeeded")),
        };
        (copy.directory()).show_circle(circle, name.as_deref(), state, error)?;
        copy.directory().show_closed(circle, is_closed)?;
    }
    Ok(())
}

/// Changes only the rows that differ, so that the live queries of the others do not run.
fn make_alike(database: &Database, copy: &Database, table: &str) -> Result<()> {
    let rows = |it: &Database| -> Result<BTreeMap<Vec<u8>, Vec<Value>>> {
        let read = |row: &rusqlite::Row<'_>| {
            let values = (0..row.as_ref().column_count()).map(|at| match row.get(at)? {
                rusqlite::types::Value::Null => Ok(Value::Null),
                rusqlite::types::Value::Integer(it) => Ok(it.into()),
                rusqlite::types::Value::Real(it) => Ok(it.into()),
                rusqlite::types::Value::Text(it) => Ok(it.into()),
                rusqlite::types::Value::Blob(it) => Ok(it.into()),
            });
            let values = values.collect::<rusqlite::Result<Vec<Value>>>()?;
            Ok((encode(&values), values))
        };
        let rows = it.select(&format!("SELECT * FROM {table}"), [], read)?;
        Ok(rows.into_iter().collect())
    };
    let (wanted, present) = (rows(database)?, rows(copy)?);
    let select = "SELECT name FROM pragma_table_info(?)";
    let columns: Vec<String> = copy.select(select, [table], |row| row.get(0))?;
    let is_the_row = Vec::from_iter(columns.iter().map(|it| format!("{it} IS ?")));
    let delete = format!("DELETE FROM {table} WHERE {}", is_the_row.join(" AND "));
    let places = vec!["?"; columns.len()].join(", ");
    let insert = format!("INSERT INTO {table} VALUES ({places})");
    for (sql, rows, except) in [(delete, &present, &wanted), (insert, &wanted, &present)] {
        for (_, row) in rows.iter().filter(|it| !except.contains_key(it.0)) {
            copy.run(&sql, params_from_iter(row))?;
        }
    }
    Ok(())
}
