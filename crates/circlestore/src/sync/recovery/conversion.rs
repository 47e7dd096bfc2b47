//! Converting what a folder of format 6 kept for restarts. Opening the folder has moved that to one table.
//!
//! The device's own writes are kept as if it had just sent them. Its roster changes have no stamps, so a relay takes
//! them back only from an admin. Former rows are listed, and the people whom it had yet to put out again become a doubt.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, AudienceKey, ChangeStamp, CircleId, DeviceId, Epoch, FirstSigned, Position,
    SequenceNumbers, StampedChange, UserId, WriteId, codec::decode_start,
};
use circlestore_rows::{Draft, LooseRows};

use crate::{
    Result,
    storage::{
        Database, Durability, QueuedMigration, Sql, Task, held_over,
        missing_authors::{self, MissingAuthor},
        parsed,
        restart_records::{self, KnownMembers, Place},
        sent_writes, stamped_changes, traces,
    },
    sync::{
        batch::Batch,
        body::{PartBody, SignedPart},
        replica::Replica,
    },
};

/// How the record of restarts starts: those seen, how many the device has followed, and the latest of these.
pub(super) type Record = (BTreeSet<WriteId>, u32, Option<(u64, bool, Absent)>);

/// The devices that had ended, those that had not, and who had been removed from which circle, as of a position.
type Absent = (
    BTreeSet<DeviceId>,
    BTreeSet<DeviceId>,
    Vec<(CircleId, UserId, Position)>,
);

/// Does nothing to a folder that has nothing of the kind.
pub(in crate::sync) fn convert(replica: &mut Replica) -> Result<()> {
    let any = "SELECT 1 FROM circlestore__unconverted LIMIT 1";
    if (replica.device.lock())
        .read(|it| it.select(any, [], |_| Ok(())))?
        .is_empty()
    {
        return Ok(());
    }
    replica.transact_with(Durability::Durable, |batch| {
        keep_own_writes(batch)?;
        keep_changes(batch)?;
        keep_keys(batch)?;
        list_former_rows(batch)?;
        doubt_the_absent(batch)?;
        batch.database.clear(&["_unconverted"])?;
        traces::owe_scrubbing(batch.database, vec!["circlestore__unconverted".into()])
    })
}

/// The audience, the number and the body of each record of a kind.
fn records(database: &Database, kind: &str) -> Result<Vec<(Audience, i64, Vec<u8>)>> {
    let sql = "SELECT audience, number, body FROM circlestore__unconverted WHERE kind = ? ORDER BY number";
    database.select(sql, [kind], |row| {
        Ok((parsed(row, 0)?, row.get(1)?, row.get(2)?))
    })
}

fn keep_own_writes(batch: &Batch<'_>) -> Result<()> {
    let (database, store) = (&*batch.database, batch.sync_state.rosters.id());
    let mut writes = BTreeMap::<_, (_, Option<Task>, Vec<_>)>::new();
    for (kind, is_owed) in [("write", false), ("owed write", true)] {
        for (audience, position, body) in records(database, kind)? {
            let SignedPart { entry, key } = decode_start(&body)?;
            if entry.author != batch.identity.id() {
                continue;
            }
            let entry = entry.trust(store, batch.identity.keys());
            let Some((write, key)) = entry.write().zip(AudienceKey::from_slice(&key)) else {
                continue;
            };
            let opened = write.part(audience).and_then(|part| entry.open(part, &key));
            let body = opened.map(|it| PartBody::open(&it, store, audience, write).unmarked());
            // An owed write has a position in a log that is gone, and is in question at any resume.
            let position = Position(position.cast_unsigned());
            let made_at = Position(position.0.saturating_sub(1));
            let place = if is_owed {
                (Position::START, Position::HIGHEST)
            } else {
                (made_at, position)
            };
            let kept = writes.entry((entry.stamp.id, write.write_sequence, write.slots.len()));
            let (_, task, parts) = kept.or_insert((place, None, Vec::new()));
            match body {
                Some(PartBody::Changes(part)) => parts.push((audience, part)),
                Some(PartBody::Migration(it, _)) => {
                    *task = Some(Task::Migrate(QueuedMigration {
                        ddl: it.ddl,
                        terms: it.terms,
                    }))
                }
                Some(_) | None => {}
            }
        }
    }
    for ((id, number, slots), (place, task, parts)) in writes {
        let draft = Draft::of_parts(parts, []);
        // Half a write must not be sent for the whole.
        if task.is_some() || draft.parts.len() == slots {
            sent_writes::keep_finished(database, (id, number), place, task, &draft)?;
        }
    }
    Ok(())
}

/// Openings of epochs were not kept, nor what came before a change. A wrong guess at that raises a doubt at worst.
fn keep_changes(batch: &Batch<'_>) -> Result<()> {
    let (database, rosters) = (&*batch.database, &batch.sync_state.rosters);
    let mut lasts = BTreeMap::new();
    for (audience, position, body) in records(database, "change")? {
        let position = Position(position.cast_unsigned());
        let epochs = rosters
            .epochs(audience)
            .into_iter()
            .flat_map(|it| it.iter());
        let opening = epochs.map(|it| it.span.from).rfind(|it| *it < position);
        let previous = lasts.insert(audience, position).max(opening);
        let change = StampedChange {
            position,
            entry: decode_start::<FirstSigned>(&body)?.entry(audience),
            stamp: ChangeStamp {
                previous: previous.unwrap_or_default(),
                ..ChangeStamp::default()
            },
        };
        stamped_changes::keep(database, audience, &change)?;
    }
    Ok(())
}

/// An admin who gave back this device's place in a circle had no key to wrap for it.
fn keep_keys(batch: &mut Batch<'_>) -> Result<()> {
    for (audience, epoch, key) in records(batch.database, "key")? {
        let (Ok(epoch), Some(key)) = (epoch.try_into().map(Epoch), AudienceKey::from_slice(&key))
        else {
            continue;
        };
        let record = (batch.sync_state.rosters.epochs(audience)).and_then(|it| it.get(epoch));
        if batch.sync_state.keyring.get(audience, epoch).is_none()
            && record.is_none_or(|it| it.commitment == key.commitment(audience, epoch))
        {
            batch.database.keys().keep_key(audience, epoch, &key)?;
            batch.sync_state.keyring.restore(audience, epoch, key);
        }
    }
    Ok(())
}

/// No hash was kept of their authors' writes, so the rows leave the list only as they are found in their tables.
fn list_former_rows(batch: &mut Batch<'_>) -> Result<()> {
    let (database, rosters) = (&*batch.database, &batch.sync_state.rosters);
    let rows = records(database, "row")?;
    for (audience, _, schema) in rows.iter().filter(|(_, table, _)| *table < 0) {
        let own = rows.iter().filter(|it| it.0 == *audience);
        let own = own.filter_map(|(_, table, row)| Some(((*table).try_into().ok()?, row.clone())));
        let place = (*audience, Position::HIGHEST);
        for row in LooseRows::of_format_6(place, schema, &Vec::from_iter(own))? {
            held_over::list_row(database, &row)?;
        }
    }
    for (index, (audience, _, device)) in (0..).zip(records(database, "author")?) {
        let device = DeviceId(device.try_into().unwrap_or_default());
        let missing = MissingAuthor {
            author: Position::START,
            position: Position::HIGHEST,
            is_gone: true,
            is_listed: true,
        };
        let unmatched = SequenceNumbers {
            write_count: u64::from(u32::MAX) + index,
            ..Default::default()
        };
        let user = rosters.store().principal(device).map(|it| it.user);
        missing_authors::note(
            database,
            audience,
            &missing,
            unmatched,
            (Some(device), user),
        )?;
    }
    batch.sync_state.recovery.listed = missing_authors::counts(database)?;
    Ok(())
}

fn doubt_the_absent(batch: &mut Batch<'_>) -> Result<()> {
    let Some((.., record)) = records(batch.database, "record")?.pop() else {
        return Ok(());
    };
    // A later build has left only the restarts that it had seen.
    let Ok((.., Some((.., (devices, _, members))))) = decode_start::<Record>(&record) else {
        return Ok(());
    };
    let out_until = |since| Place {
        since,
        ..Place::default()
    };
    let mut absent = BTreeMap::<Audience, BTreeMap<_, _>>::new();
    for device in devices {
        let store = absent.entry(Audience::Store).or_default();
        store.insert(device.0, out_until(Position::HIGHEST));
    }
    for (circle, user, position) in members {
        absent
            .entry(circle.into())
            .or_default()
            .insert(user.0, out_until(position));
    }
    let doubts = &mut batch.sync_state.recovery.doubts;
    doubts.extend(absent.into_iter().map(|(audience, members)| KnownMembers {
        audience,
        lost: None,
        proof: None,
        members,
        lists_those_out: true,
        newcomers: Vec::new(),
    }));
    restart_records::keep_doubts(batch.database, doubts)
}
