//! Lost writes to a circle that perhaps only a removed member's device has.
//!
//! That device can give nothing back to the circle, and must keep nothing that its user could read. So as it erases
//! the circle, it seals its owed writes again under the keys that they were written with, and erases those keys.
//! It then logs the result in the store, as a **handover**. Only those who could read the writes can open that.
//!
//! A member trusts nothing in a handover but the authors' signatures, and no row changes because of one. Once the
//! restart has ended, her device lists the writes that the log still lacks in `circlestore_voided_rows`.

use std::collections::BTreeMap;

use bytes::Bytes;
use circlestore_protocol::{
    Audience, AudienceKey, DeviceId, Entry, Epoch, Hash, Position, Rejection, ReturnedWrite, Role,
    Rosters, SealPurpose, Sealed, SequenceProof, StoreFormat, VerifiedEntry, Wrap, WriteKind,
    codec::{decode, digest, encode},
    limits,
};
use circlestore_rows::Loss;
use serde::{Deserialize, Serialize};

use super::{
    giving::{self, GivingStep, UnsealedWrite},
    own_writes,
    writes::{AT_ONCE, first_changes},
};
use crate::{
    Result, Syncer,
    entropy::Random,
    storage::{
        Database, Sql, held_over,
        kept_entries::{KeptWrite, OwedPlace, SignedPart},
        traces,
    },
    sync::{
        receive::batch::ReceiveBatch,
        send::{outbound, sender::Basis},
        sync_state::SyncState,
    },
};

/// The record of the numbers of the handovers that the device has yet to log. Each has a record of its own.
const UNSENT: &str = "unsent handovers";
/// The record of the circles of which writes have been handed over to the device. It is read at every step, and any
/// member can hand over many writes, so those have records of their own.
const RECEIVED: &str = "writes handed over";
/// The record of the hashes of the latest spanning writes whose store part an admin has given back for another user.
const WITNESSED: &str = "witnessed writes";
const MOST_WITNESSED: usize = 1024;
/// A handover with several writes has at most so many bytes of them.
const BYTES: usize = 256 << 10;
/// An honest write is smaller. A larger one would make a handover that no relay takes, and hold up the others.
const LARGEST_ENTRY: usize = limits::ENTRY_BYTES - (8 << 10);
/// No device knows where the two logs part. This many positions before the restart may be lost too.
const UNCERTAIN_POSITIONS: u64 = 1024;

/// The record of the devices that could read a circle's every key in the log of each rewind.
pub(super) const READERS: &str = "former readers";
type Readers = BTreeMap<(u32, Audience), Vec<DeviceId>>;
/// A handover's key is wrapped for at most so many of them. Its wraps are made for an epoch that no roster has.
const WRAPS: usize = 16;
const NO_EPOCH: Epoch = Epoch(u32::MAX);
const LABEL_BYTES: usize = 64;

/// The body of a handover. It shows neither the circle, nor the key, nor whom the wraps are for.
#[derive(Serialize, Deserialize)]
struct Handover {
    /// The circle. It is sealed on its own, so that it costs little to try a key.
    label: Sealed,
    /// A list of [`HandedWrite`].
    writes: Sealed,
    /// The key, since its epoch may have been lost before any member had synced.
    wraps: Vec<Bytes>,
}

#[derive(Serialize, Deserialize)]
struct HandedWrite {
    entry: Entry,
    /// Why it had lost, on the word of the device that hands it over.
    loss: Option<Loss>,
}

/// The writes of a circle that wait to be listed, or found in the log.
#[derive(Default, Serialize, Deserialize)]
struct Received {
    count: u64,
    /// When the first came.
    since: u64,
}

/// The record of a waiting write, by its number, or the one that shows by its author and id that it has come.
fn record_of(circle: Audience, write: impl std::fmt::Display) -> String {
    format!("{RECEIVED} {circle} {write}")
}

fn unsent_record(number: u32) -> String {
    format!("{UNSENT} {number}")
}

fn unsent(database: &Database) -> Result<Vec<u32>> {
    Ok(database.get(UNSENT)?.unwrap_or_default())
}

fn received(database: &Database) -> Result<BTreeMap<Audience, Received>> {
    Ok(database.get(RECEIVED)?.unwrap_or_default())
}

/// Notes the other users' devices in each of the user's circles, managers' first, as the device leaves `former`.
pub(super) fn note_rewind(database: &Database, rewinds: u32, former: &Rosters) -> Result<()> {
    let Some(me) = database.progress().user else {
        return Ok(());
    };
    let mut readers: Readers = database.get(READERS)?.unwrap_or_default();
    for (id, circle) in former.circles() {
        if former.role(me, id.into(), Rosters::NOW).is_none() {
            continue;
        }
        let mut members = circle.roles(former.store(), Rosters::NOW);
        members.retain(|(user, _)| *user != me);
        members.sort_by_key(|(_, role)| *role != Role::Manager);
        let users = members.iter().filter_map(|it| former.store().user(it.0));
        let is_in = |it: &DeviceId| {
            (former.store().principal(*it)).is_some_and(|it| it.is_device())
                && former.access(*it, id.into(), Rosters::NOW).is_some()
        };
        let devices = users.flat_map(|it| it.principals.iter().rev().copied());
        let devices = devices.filter(is_in).take(WRAPS).collect();
        readers.insert((rewinds, id.into()), devices);
    }
    database.put(READERS, &readers)
}

/// Makes handovers of a circle's owed writes that the log may lack, just before those and their keys are erased.
pub(super) fn seal_owed(batch: &ReceiveBatch<'_>, circle: Audience) -> Result<()> {
    let (database, mut after) = (&*batch.database, OwedPlace::START);
    let (mut writes, mut origin, mut bytes) = (Vec::new(), (0, [0; 32]), 0);
    loop {
        let page = database.kept_entries().owed_writes(after, AT_ONCE)?;
        let Some(last) = page.last() else {
            return queue(batch, circle, origin, &writes);
        };
        after = last.place;
        for owed in page.into_iter().filter(|it| it.audience == circle) {
            let (log, position) = owed.place.in_lost_log();
            let latest = Position(position.0.saturating_add(UNCERTAIN_POSITIONS));
            let KeptWrite { signed, loss, .. } = owed.kept;
            let size = encode(&signed.entry).len();
            if size > LARGEST_ENTRY
                || !own_writes::is_past_the_backup(database, log, latest)?
                || (database.kept_entries()).has_write(circle, signed.entry.stamp.id)?
            {
                continue;
            }
            if (log, signed.key) != origin || bytes + size > BYTES {
                queue(batch, circle, origin, &std::mem::take(&mut writes))?;
                (origin, bytes) = ((log, signed.key), 0);
            }
            bytes += size;
            let entry = signed.entry;
            writes.push(HandedWrite { entry, loss });
        }
    }
}

/// Makes one handover, of writes that the log of one rewind had under one key.
fn queue(
    batch: &ReceiveBatch<'_>,
    circle: Audience,
    (rewinds, key): (u32, [u8; 32]),
    writes: &[HandedWrite],
) -> Result<()> {
    let Some(key) = AudienceKey::from_slice(&key).filter(|_| !writes.is_empty()) else {
        return Ok(());
    };
    let (database, rosters) = (&*batch.database, &batch.sync_state.rosters);
    let mut readers: Readers = database.get(READERS)?.unwrap_or_default();
    let (mut wraps, random) = (Vec::new(), &mut Random(batch.random.0));
    for reader in readers.remove(&(rewinds, circle)).unwrap_or_default() {
        if let Some(device) = rosters.store().principal(reader)
            && rosters.access(reader, circle, Rosters::NOW).is_some()
        {
            wraps.push((key.wrap(Audience::Store, NO_EPOCH, &device.keys, random)).bytes);
        }
    }
    let handover = Handover {
        label: key.seal(SealPurpose::Handover, &encode(&circle), random),
        writes: key.seal(SealPurpose::Handover, &encode(&writes), random),
        wraps,
    };
    let mut numbers = unsent(database)?;
    let number = numbers.last().map_or(0, |it| it + 1);
    numbers.push(number);
    database.put(&unsent_record(number), &handover)?;
    database.put(UNSENT, &numbers)
}

/// Lists the received writes that are due, and sends the next handover. Nothing may be in flight.
pub(super) fn take_step(syncer: &mut Syncer, basis: Basis) -> Result<GivingStep> {
    let rosters = &syncer.sync_state.rosters;
    let pipeline = &syncer.session.sender.pipeline;
    // What waits in the outbox may be the removal that ends a stall.
    let can_be_logged = rosters.store().format() >= StoreFormat::SIX
        && rosters.restarts().latest().is_some()
        && pipeline.over_budget().is_none()
        && !pipeline.is_stalled()
        && !pipeline.is_refused_in_vain();
    let (has_due, next) = syncer.device.lock().read(|database| {
        let mut has_due = false;
        for (circle, writes) in received(database)? {
            has_due |= is_due(database, &syncer.sync_state, circle, &writes)?;
        }
        let next = unsent(database)?.first().copied();
        Ok((has_due, next.filter(|_| can_be_logged)))
    })?;
    if !(has_due || next.is_some()) || !giving::is_level(syncer, basis)? {
        return Ok(GivingStep::Nothing);
    }
    let mut writes = Vec::new();
    syncer.transact(|batch| {
        if has_due {
            list_due(batch)?;
        }
        if let Some(number) = next
            && let Some(handover) = batch.database.get::<Handover>(&unsent_record(number))?
        {
            writes.push(UnsealedWrite {
                kind: WriteKind::Handover,
                parts: vec![giving::part(batch, Audience::Store, encode(&handover))],
            });
        }
        Ok(())
    })?;
    // Nothing is in flight while the device waits for its turn to open the store's next epoch.
    let epoch = (syncer.sync_state.rosters).open_epoch(Audience::Store, Rosters::NOW);
    if !writes.is_empty() && epoch.is_none() {
        syncer.session.giving.stay_busy();
    }
    let (sender, mut context) = outbound::sender_of(syncer);
    giving::send(sender, &mut context, basis, writes);
    Ok(match sender.pipeline.is_empty() {
        true => GivingStep::Nothing,
        false => GivingStep::UnderWay,
    })
}

/// Follows a handover in the store's log.
pub(in crate::sync) fn read(
    batch: &ReceiveBatch<'_>,
    position: Position,
    entry: &VerifiedEntry,
) -> Result<()> {
    let (database, keyring) = (&*batch.database, &batch.sync_state.keyring);
    let part = entry.write().and_then(|it| it.part(Audience::Store));
    let body = part.and_then(|it| entry.open(it, keyring.get(it.audience, it.epoch)?));
    let Some(handover) = body.and_then(|it| decode::<Handover>(&it).ok()) else {
        return Ok(());
    };
    if entry.author == batch.identity.id() {
        note_logged(database, &handover)?;
    }
    let Some((circle, key)) = find_key(batch, &handover)? else {
        return Ok(());
    };
    let writes = key.open(SealPurpose::Handover, &handover.writes);
    let writes = writes.and_then(|it| decode::<Vec<HandedWrite>>(&it).ok());
    let witnessed: Vec<Hash> = database.get(WITNESSED)?.unwrap_or_default();
    let mut all = received(database)?;
    for HandedWrite { entry, loss } in writes.unwrap_or_default() {
        let known = record_of(circle, format_args!("{} {}", entry.author, entry.stamp.id));
        let kept = KeptWrite {
            signed: SignedPart {
                entry,
                key: *key.as_bytes(),
            },
            previous: 0,
            resolves: Vec::new(),
            loss,
        };
        if database.get::<()>(&known)?.is_none()
            && is_genuine(batch, (circle, position), &kept, &witnessed)
        {
            let waiting = all.entry(circle).or_default();
            if waiting.count == 0 {
                waiting.since = database.unix_ms();
            }
            database.put(&known, &())?;
            database.put(&record_of(circle, waiting.count), &kept)?;
            waiting.count += 1;
        }
    }
    database.put(RECEIVED, &all)
}

/// The circle of a handover and the key that opens it, if the device is in that circle.
fn find_key(
    batch: &ReceiveBatch<'_>,
    handover: &Handover,
) -> Result<Option<(Audience, AudienceKey)>> {
    let (sync_state, me) = (&*batch.sync_state, batch.identity.id());
    // Any user can log one, and each key costs as much as the label is long.
    if handover.label.bytes.len() > LABEL_BYTES {
        return Ok(None);
    }
    let held = sync_state.keyring.iter().map(|(.., key)| key.clone());
    let former = batch.database.kept_entries().former_keys()?;
    let wrapped = handover.wraps.iter().take(WRAPS).filter_map(|bytes| {
        let wrap = Wrap {
            audience: Audience::Store,
            epoch: NO_EPOCH,
            recipient: me,
            bytes: bytes.clone(),
        };
        wrap.open(&batch.identity)
    });
    let mut keys = held.chain(former.into_iter().map(|it| it.2)).chain(wrapped);
    let found = keys.find_map(|key| {
        let circle = decode(&key.open(SealPurpose::Handover, &handover.label)?).ok()?;
        Some((circle, key))
    });
    Ok(found.filter(|(it, _)| {
        *it != Audience::Store && sync_state.rosters.access(me, *it, Rosters::NOW).is_some()
    }))
}

fn note_logged(database: &Database, handover: &Handover) -> Result<()> {
    if let [first, rest @ ..] = &unsent(database)?[..]
        && (database.get::<Handover>(&unsent_record(*first))?)
            .is_some_and(|it| it.label == handover.label)
    {
        database.forget(&unsent_record(*first))?;
        database.put(UNSENT, &rest)?;
    }
    Ok(())
}

/// Follows the store's part of a write that `giver` has given back. An admin's word shows that it was in the lost log.
pub(super) fn note_given_back(
    batch: &ReceiveBatch<'_>,
    (position, giver): (Position, DeviceId),
    first: &Entry,
) -> Result<()> {
    let sync_state = &*batch.sync_state;
    if first.write().is_some_and(|it| it.is_spanning())
        && sync_state.rosters.runs(giver, Audience::Store, position)
        && sync_state.user_of(giver) != sync_state.user_of(first.author)
        && let Some(proof) = first.prove_sequence(sync_state.rosters.id())
    {
        let mut witnessed: Vec<Hash> = batch.database.get(WITNESSED)?.unwrap_or_default();
        witnessed.insert(0, digest("witnessed write", &proof));
        witnessed.truncate(MOST_WITNESSED);
        batch.database.put(WITNESSED, &witnessed)?;
    }
    Ok(())
}

/// Whether the members will take a write of a former member's from a handover.
pub(super) fn will_count(batch: &ReceiveBatch<'_>, proof: &SequenceProof) -> Result<bool> {
    let witnessed: Vec<Hash> = batch.database.get(WITNESSED)?.unwrap_or_default();
    Ok(
        batch.sync_state.rosters.store().format() >= StoreFormat::SIX
            && witnessed.contains(&digest("witnessed write", proof)),
    )
}

/// Whether a write opens, and was signed by a device that may write to the circle at the handover's position.
/// Any other device can sign a new write at any time, and only an admin's witness tells a lost one from that.
/// The admin sees no circle's part, so her witness does not show that its author was ever in the circle.
fn is_genuine(
    batch: &ReceiveBatch<'_>,
    (circle, position): (Audience, Position),
    kept: &KeptWrite,
    witnessed: &[Hash],
) -> bool {
    let rosters = &batch.sync_state.rosters;
    let Some(header) = header_of(rosters, kept) else {
        return false;
    };
    let Some(author) = rosters.store().principal(header.author) else {
        return false;
    };
    let role = rosters.role(author.user, circle, position);
    let may_write = rosters.access(header.author, circle, position).is_some()
        && matches!(role, Some(Role::Member | Role::Manager));
    let is_witnessed = || {
        witnessed.contains(&digest("witnessed write", &header.proof))
            && (role.is_some() || giving::has_left(rosters, author.user, circle))
    };
    author.is_device()
        && (may_write || is_witnessed())
        && header.proof.is_signed_by(rosters.id(), &author.keys)
        && first_changes(batch, &header, circle, kept).is_some()
}

fn header_of(rosters: &Rosters, kept: &KeptWrite) -> Option<ReturnedWrite> {
    let entry = &kept.signed.entry;
    Some(ReturnedWrite {
        author: entry.author,
        proof: entry.prove_sequence(rosters.id())?,
        withdrawn: entry.write()?.is_withdrawn(),
    })
}

/// While the restart is open another device may give the writes back, so they wait, for the retention at most.
fn is_due(
    database: &Database,
    sync_state: &SyncState,
    circle: Audience,
    writes: &Received,
) -> Result<bool> {
    if writes.count == 0 || !giving::is_ready(sync_state, circle) {
        return Ok(false);
    }
    let age = database.unix_ms().saturating_sub(writes.since);
    let restart = sync_state.rosters.restarts().open_at(Rosters::NOW);
    Ok(restart.is_none() || age.cast_signed() > database.rows().retention_ms()?)
}

/// Lists the changes of the writes that are due, unless the log has them.
fn list_due(batch: &ReceiveBatch<'_>) -> Result<()> {
    let database = &*batch.database;
    let mut all = received(database)?;
    for (&circle, writes) in &mut all {
        if !is_due(database, batch.sync_state, circle, writes)? {
            continue;
        }
        for record in (0..std::mem::take(&mut writes.count)).map(|it| record_of(circle, it)) {
            if let Some(kept) = database.get(&record)? {
                list_if_lacking(batch, circle, &kept)?;
            }
            database.forget(&record)?;
        }
    }
    database.put(RECEIVED, &all)
}

fn list_if_lacking(batch: &ReceiveBatch<'_>, circle: Audience, kept: &KeptWrite) -> Result<()> {
    let (database, rosters) = (&*batch.database, &batch.sync_state.rosters);
    let (rows, now) = (database.rows(), database.progress().data.position);
    let author = rosters.enrolment(kept.signed.entry.author);
    let logged = rows.sequences().sequence_numbers(circle, author)?;
    if let Some(header) = header_of(rosters, kept)
        && logged.write < header.proof.write_sequence
        && let Some(part) = first_changes(batch, &header, circle, kept)
    {
        tracing::warn!(write = %header.proof.id, "only a former member had this lost write, so it is listed as voided");
        let error = (kept.loss).map_or(Rejection::AccessLost.name(), |it| it.name());
        for change in rows.loose_rows().of_former_part(circle, now, &part)? {
            held_over::keep_change(database, &change, error)?;
        }
    }
    Ok(())
}

/// Erases what has been handed over of these circles. Its records have held their keys.
pub(super) fn forget_received(
    batch: &mut ReceiveBatch<'_>,
    is_gone: impl Fn(Audience) -> bool,
) -> Result<()> {
    let (gone, left): (BTreeMap<_, _>, BTreeMap<_, _>) =
        (received(batch.database)?.into_iter()).partition(|it| is_gone(it.0));
    if gone.is_empty() {
        return Ok(());
    }
    for circle in gone.into_keys() {
        let delete = "DELETE FROM circlestore__meta WHERE instr(name, ?) = 1";
        batch.database.run(delete, [record_of(circle, "")])?;
    }
    batch.database.put(RECEIVED, &left)?;
    traces::owe_scrubbing(batch.database, vec!["circlestore__meta".into()])
}

/// Part of a revoked device's end.
pub(super) fn forget_all(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    for number in unsent(batch.database)? {
        batch.database.forget(&unsent_record(number))?;
    }
    batch.database.forget(UNSENT)?;
    forget_received(batch, |_| true)
}
