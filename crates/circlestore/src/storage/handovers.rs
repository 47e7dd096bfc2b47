//! The [hand-overs](circlestore_protocol::handover) that a device has made, and those that it has been given.
//!
//! None of this is state that readers share. What they share is the mark that [settles](circlestore_rows::Settlement) one.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, AudienceKey, DeviceId, Hash, UserId, WriteId,
    codec::{decode, encode},
    handover::ListedParcel,
};
use circlestore_rows::{HandedWrite, HandoverId};

use super::{Database, Sql, parsed};
use crate::Result;

/// A rejected write's id follows. The value is the hand-over that a retry of it must settle.
const SETTLES: &str = "hand-over of write ";
const FORBIDDEN: &str = "forbidden hand-overs";
/// Whether `handover`, a row of `circlestore__handovers`, has been settled. The view has the same condition.
const IS_SETTLED: &str = "(EXISTS (SELECT 1 FROM circlestore__versions
    WHERE audience = handover.audience AND table_id = 65534 AND key = handover.mark)
    OR EXISTS (SELECT 1 FROM circlestore__circle_versions
    WHERE audience = handover.audience AND table_id = 65534 AND key = handover.mark))";

/// Notes that a rejected write stands for this hand-over.
pub(super) fn note_settles(database: &Database, write: WriteId, id: HandoverId) -> Result<()> {
    database.put(&format!("{SETTLES}{write}"), &id)
}

pub(crate) fn settled_by_retry_of(
    database: &Database,
    write: WriteId,
) -> Result<Option<HandoverId>> {
    database.get(&format!("{SETTLES}{write}"))
}

/// Keeps a write's parcel until a relay has it, and then for as long as the outbox lists the write. With no parcel, the
/// outbox says that it cannot be handed over.
pub(crate) fn queue(database: &Database, write: WriteId, parcel: Option<&[u8]>) -> Result<()> {
    let sql = "REPLACE INTO circlestore__handed_over (id, state, is_due, parcel)
               VALUES (?1, iif(?2 IS NULL, 'refused', 'pending'), ?2 IS NOT NULL, ?2)";
    database.run(sql, (write.to_string(), parcel)).map(drop)
}

pub(crate) fn has_parcel(database: &Database, write: WriteId) -> Result<bool> {
    let sql = "SELECT 1 FROM circlestore__handed_over WHERE id = ? AND state <> 'refused'";
    Ok(!(database.select(sql, [write.to_string()], |_| Ok(()))?).is_empty())
}

/// Whether the write has a parcel that a relay has refused.
pub(crate) fn is_refused(database: &Database, write: WriteId) -> Result<bool> {
    let sql = "SELECT 1 FROM circlestore__handed_over WHERE id = ? AND state = 'refused' AND parcel IS NOT NULL";
    Ok(!(database.select(sql, [write.to_string()], |_| Ok(()))?).is_empty())
}

/// The first parcel after the one with this number that is to be sent, with its own number and its write.
pub(crate) fn next_due(database: &Database, after: i64) -> Result<Option<(i64, WriteId, Vec<u8>)>> {
    let sql = "SELECT number, id, parcel FROM circlestore__handed_over WHERE is_due AND number > ? ORDER BY number LIMIT 1";
    let read = |row: &rusqlite::Row<'_>| Ok((row.get(0)?, parsed(row, 1)?, row.get(2)?));
    Ok(database.select(sql, [after], read)?.pop())
}

pub(crate) fn has_due(database: &Database) -> Result<bool> {
    let sql = "SELECT 1 FROM circlestore__handed_over WHERE is_due LIMIT 1";
    Ok(!database.select(sql, [], |_| Ok(()))?.is_empty())
}

/// Takes a relay's last word on a parcel. One that was saved before a restore, and is refused after it, may still be there.
pub(crate) fn note_answer(database: &Database, write: WriteId, is_saved: bool) -> Result<()> {
    let sql = "UPDATE circlestore__handed_over SET is_due = FALSE, state = iif(?2 OR state = 'saved', 'saved', 'refused')
               WHERE id = ?1";
    database.run(sql, (write.to_string(), is_saved))?;
    let sql = "DELETE FROM circlestore__handed_over WHERE id = ? AND is_dismissed";
    database.run(sql, [write.to_string()]).map(drop)
}

/// Follows the dismissal of an item. Its parcel still goes out.
pub(super) fn follow_dismissal(database: &Database, id: WriteId) -> Result<()> {
    database.forget(&format!("{SETTLES}{id}"))?;
    let sql = "DELETE FROM circlestore__handed_over WHERE id = ? AND NOT is_due";
    database.run(sql, [id.to_string()])?;
    let sql = "UPDATE circlestore__handed_over SET is_dismissed = TRUE WHERE id = ?";
    database.run(sql, [id.to_string()]).map(drop)
}

/// Drops the parcel of a write that has been retried, or has reached the log after all.
pub(super) fn drop_parcel(database: &Database, id: WriteId) -> Result<()> {
    let sql = "DELETE FROM circlestore__handed_over WHERE id = ?";
    database.run(sql, [id.to_string()]).map(drop)
}

/// Follows a restore of the relays, which may have lost any parcel or prohibition.
pub(super) fn send_all_again(database: &Database) -> Result<()> {
    let sql = "UPDATE circlestore__handed_over SET is_due = TRUE WHERE state = 'saved'";
    database.run(sql, [])?;
    match Prohibitions::load(database)? {
        Prohibitions { all, .. } if all.is_empty() => Ok(()),
        Prohibitions { all, .. } => Prohibitions { all, heard: 0 }.save(database),
    }
}

/// The users and devices whose hand-overs this device has forbidden.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Prohibitions {
    pub all: Vec<(Vec<UserId>, Vec<DeviceId>)>,
    /// How many of those a relay has answered.
    pub heard: usize,
}

impl Prohibitions {
    pub fn load(database: &Database) -> Result<Self> {
        Ok(database.get(FORBIDDEN)?.unwrap_or_default())
    }

    pub fn save(&self, database: &Database) -> Result<()> {
        database.put(FORBIDDEN, self)
    }
}

/// Keeps a parcel that has been fetched. One that is unsound, or a second one for the same write, is only remembered.
pub(crate) fn receive(
    database: &Database,
    parcel: Hash,
    opened: Option<(Audience, &HandedWrite, &AudienceKey)>,
) -> Result<()> {
    let Some((audience, handed, key)) = opened else {
        let sql = "INSERT OR IGNORE INTO circlestore__handovers (parcel) VALUES (?)";
        return database.run(sql, [parcel.0]).map(drop);
    };
    let (id, mark) = (handed.id.write.to_string(), handed.id.mark());
    let same =
        "SELECT 1 FROM circlestore__handovers WHERE id = ? AND mark = ? AND content IS NOT NULL";
    let is_new = (database.select(same, (&id, &mark), |_| Ok(()))?).is_empty();
    let sql = "INSERT OR IGNORE INTO circlestore__handovers VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)";
    let row = (
        parcel.0,
        id,
        audience.to_string(),
        handed.id.author.to_string(),
        mark,
        handed.sequence.cast_signed(),
        is_new.then_some(&handed.content),
        is_new.then(|| encode(handed)),
        key.as_bytes(),
    );
    database.run(sql, row).map(drop)
}

/// The audience and the key of a parcel whose hand-over is open.
pub(crate) fn key_of(database: &Database, parcel: Hash) -> Result<Option<(Audience, AudienceKey)>> {
    let sql = format!(
        "SELECT audience, key FROM circlestore__handovers AS handover WHERE parcel = ? AND key IS NOT NULL AND NOT {IS_SETTLED}"
    );
    let read = |row: &rusqlite::Row<'_>| {
        Ok((
            parsed(row, 0)?,
            AudienceKey::from_slice(row.get_ref(1)?.as_blob()?),
        ))
    };
    let found = database.select(&sql, [parcel.0], read)?.pop();
    Ok(found.and_then(|(audience, key)| Some((audience, key?))))
}

/// How a relay's list differs from what the device has.
pub(crate) struct Differences {
    pub to_fetch: Vec<Hash>,
    pub to_forget: Vec<Hash>,
}

/// One that the relay no longer lists is kept until it is settled, since a restore may have lost it there.
pub(crate) fn compare(database: &Database, listed: &[ListedParcel]) -> Result<Differences> {
    let sql = format!(
        "SELECT parcel, content IS NULL OR {IS_SETTLED} FROM circlestore__handovers AS handover"
    );
    let here: Vec<(Hash, bool)> =
        database.select(&sql, [], |row| Ok((Hash(row.get(0)?), row.get(1)?)))?;
    let hashes = |is_forbidden| {
        let some = listed
            .iter()
            .filter(move |it| it.is_forbidden == is_forbidden);
        some.map(|it| it.hash)
    };
    let (open, forbidden) = (
        BTreeSet::from_iter(hashes(false)),
        BTreeSet::from_iter(hashes(true)),
    );
    let (known, is_decided) = (
        BTreeSet::from_iter(here.iter().map(|it| it.0)),
        has_no_undecided_write(database),
    );
    let is_gone = |(hash, is_spent): &(Hash, bool)| {
        forbidden.contains(hash) || *is_spent && is_decided && !open.contains(hash)
    };
    Ok(Differences {
        to_fetch: hashes(false).filter(|it| !known.contains(it)).collect(),
        to_forget: here.into_iter().filter(is_gone).map(|it| it.0).collect(),
    })
}

/// An undecided write's mark is in the tables too, and may yet be taken back.
fn has_no_undecided_write(database: &Database) -> bool {
    !(database.outbox().items().iter()).any(|it| it.task.is_write())
}

/// The parcels whose hand-overs the log has settled, each with its audience.
pub(crate) fn settled(database: &Database) -> Result<Vec<(Hash, Audience)>> {
    if !has_no_undecided_write(database) {
        return Ok(Vec::new());
    }
    let sql = format!(
        "SELECT parcel, audience FROM circlestore__handovers AS handover WHERE {IS_SETTLED}"
    );
    database.select(&sql, [], |row| Ok((Hash(row.get(0)?), parsed(row, 1)?)))
}

pub(crate) fn forget(database: &Database, parcels: &[Hash]) -> Result<()> {
    let sql = "DELETE FROM circlestore__handovers WHERE parcel = ?";
    (parcels.iter()).try_for_each(|it| database.run(sql, [it.0]).map(drop))
}

/// Follows the loss of an audience, or of an admin's rights. Returns whether it had any.
pub(crate) fn forget_audience(database: &Database, audience: Audience) -> Result<bool> {
    let sql = "DELETE FROM circlestore__handovers WHERE audience = ?";
    Ok(database.run(sql, [audience.to_string()])? > 0)
}

/// The hand-over with this id. Should two authors have given theirs the same, it is the first that the view lists.
pub(crate) fn find(database: &Database, id: WriteId) -> Result<Option<(Audience, HandedWrite)>> {
    let sql = format!(
        "SELECT audience, handed FROM circlestore__handovers AS handover WHERE id = ? AND handed IS NOT NULL
         ORDER BY {IS_SETTLED}, author LIMIT 1"
    );
    let read = |row: &rusqlite::Row<'_>| Ok((parsed(row, 0)?, row.get::<_, Vec<u8>>(1)?));
    let found = database.select(&sql, [id.to_string()], read)?.pop();
    found
        .map(|(audience, handed)| Ok((audience, decode(&handed)?)))
        .transpose()
}

/// The first open hand-over that its author made before this one.
pub(crate) fn open_before(database: &Database, handed: &HandedWrite) -> Result<Option<WriteId>> {
    let sql = format!(
        "SELECT id FROM circlestore__handovers AS handover
         WHERE author = ? AND sequence < ? AND content IS NOT NULL AND NOT {IS_SETTLED} ORDER BY sequence LIMIT 1"
    );
    let place = (handed.id.author.to_string(), handed.sequence.cast_signed());
    Ok(database.select(&sql, place, |row| parsed(row, 0))?.pop())
}
