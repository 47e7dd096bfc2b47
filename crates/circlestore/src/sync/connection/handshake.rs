//! What a device does at each step of a greeting, and when a relay says goodbye. These steps need
//! the database and the rosters as well as the [`super::greeting::Greeting`].

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, AudienceKey, Change, Composer, Denial, Epoch, Identity, Intent, Keyring, Position,
    Rejection, Rosters, Stamp, Start, StoreFormat, Submission, Unready, WriteId,
    message::{CloseReason, Mark, Refusal, ToDevice, ToRelay},
};

use super::{
    greeting::{ConnectionPurpose, GreetingStep, Invited, wrong_relay},
    phase::EndReason,
};
use crate::{
    Error, Result, Syncer, Tampering,
    storage::{Database, Durability, Enrolment, Sql, WITHOUT_CONSENT, stamped_changes},
    sync::{
        copies::CopyEnrolment,
        kept_keys, legacy_restarts,
        receive::{batch::ReceiveBatch, rosters::drop_false_keys},
        recovery, revocation,
    },
};

/// The latest join that this device may have sent is kept under this name.
const SENT_JOIN: &str = "sent join";

/// A join holds the device's first wraps, which must not outlast the keys in them.
pub(in crate::sync) fn forget_sent_join(database: &Database) -> Result<()> {
    database
        .run("DELETE FROM circlestore__meta WHERE name = ?", [SENT_JOIN])
        .map(drop)
}

/// Deals with a message if it belongs to the greeting, and otherwise hands it back.
pub(in crate::sync) fn greet(
    syncer: &mut Syncer,
    now_ms: u64,
    message: ToDevice,
) -> Result<Option<ToDevice>> {
    if syncer.session.is_over() || matches!(message, ToDevice::Wait) {
        return Ok(None);
    }
    if syncer.pocket.is_resting() && !matches!(message, ToDevice::Bye(_)) {
        syncer.pocket.hear(&message);
        return Ok(None);
    }
    if syncer.greeting.is_left_over(&message) {
        return Ok(None);
    }
    if let ToDevice::ChunkCache(url) = &message {
        syncer.cache.name(url, syncer.greeting.relay());
        return Ok(None);
    }
    if let ToDevice::EarlierRestart(restart) = message {
        // A code's cursor is not the device's, and is moments old.
        if syncer.greeting.is_for_device() {
            legacy_restarts::require_read(syncer, restart)?;
        }
        return Ok(None);
    }
    match syncer
        .greeting
        .receive(now_ms, syncer.device.store(), message)?
    {
        GreetingStep::Nothing => {}
        GreetingStep::PassOn(message) if syncer.awaits_an_answer => {
            return kept_keys::hear_answer(syncer, message);
        }
        GreetingStep::PassOn(ToDevice::KeepKeys(it)) => syncer.session.keep_keys_of(it),
        // The rest of an answer.
        GreetingStep::PassOn(_) if syncer.sync_state.revoked && !syncer.session.is_welcome() => {}
        GreetingStep::PassOn(message) => {
            if let ToDevice::Rosters { entries, .. } = &message
                && legacy_restarts::looks_at_restart_among(syncer, entries)?
            {
                return Ok(None);
            }
            return match syncer.greeting.is_for_device() {
                true => recovery::intercept(syncer, now_ms, message),
                false => Ok(Some(message)),
            };
        }
        GreetingStep::SayHello => {
            if syncer.sync_state.rosters.expected().awaits_its_list()
                && let Some(Enrolment::Join { code_seed, .. }) = syncer.device.settings()?.enrolment
            {
                return greet_as_code(syncer, code_seed).map(|()| None);
            }
            let cursors = syncer.cursors()?;
            legacy_restarts::note_hello(syncer, cursors.roster.position)?;
            recovery::note_hello(syncer, cursors.roster.position);
            syncer.say_hello(cursors);
        }
        GreetingStep::Send(message) => syncer.session.outgoing.push(message),
        GreetingStep::Upload(pieces) => {
            (pieces.into_iter()).for_each(|it| syncer.session.outgoing.push(it))
        }
        GreetingStep::Join(invited, head) => prepare_join(syncer, invited, head)?,
        GreetingStep::Enrolled(invited) => {
            syncer
                .greeting
                .reconnect_as(&mut syncer.session, ConnectionPurpose::Device);
            if let Some(invited) = invited {
                adopt(syncer, *invited)?;
            }
        }
        // A key has changed. Reading all the rosters again could take longer than until the next does.
        GreetingStep::Refused(Refusal::Denied(Denial::Stale), Some(invited)) => syncer
            .greeting
            .reconnect_as(&mut syncer.session, ConnectionPurpose::Code(invited)),
        GreetingStep::Refused(refusal, _) => enrolment_refused(syncer, refusal)?,
        GreetingStep::Restored(shown, head) => {
            legacy_restarts::follow_if_restarted(syncer, &shown, head)?
        }
    }
    Ok(None)
}

/// Makes the next connection one that sends this first entry.
pub(in crate::sync) fn enrol(
    syncer: &mut Syncer,
    token: Option<String>,
    submission: Submission,
    invited: Option<Box<Invited>>,
) {
    let message = ToRelay::Enrol {
        store: syncer.device.store(),
        token,
        submission,
    };
    syncer.greeting.reconnect_as(
        &mut syncer.session,
        ConnectionPurpose::Enrol(message.into(), invited),
    );
}

pub(in crate::sync) fn take_leave(syncer: &mut Syncer, close_reason: CloseReason) -> Result<()> {
    // A revoked device is sent away right after its greeting. If that has ended the session, as a resume does, the
    // device is about to connect again, and decides then.
    if close_reason == CloseReason::Revoked && syncer.session.is_over() {
        return Ok(());
    }
    let is_device = syncer.greeting.is_for_device();
    let enrolment = syncer.device.settings()?.enrolment.filter(|_| is_device);
    match (close_reason, enrolment) {
        (
            CloseReason::UnknownStore,
            Some(Enrolment::Found {
                name,
                schema,
                token,
                has_rows,
                first_key,
            }),
        ) => {
            let (rosters, mut keyring) = (Rosters::new(syncer.device.store()), Keyring::default());
            if let Some(key) = AudienceKey::from_slice(&first_key) {
                keyring.restore(Audience::Store, Epoch(0), key);
            }
            let found = Intent::Found {
                name,
                schema,
                start: match syncer.device.lock().get(WITHOUT_CONSENT)? {
                    Some(true) => Start::WithoutConsent {
                        format: StoreFormat::NEWEST,
                        has_rows,
                    },
                    Some(false) | None => Start::new(StoreFormat::NEWEST, has_rows),
                },
            };
            let submission = first_entry(syncer, &rosters, &keyring, &found)?;
            enrol(syncer, token, submission, None);
        }
        (CloseReason::UnknownDevice, Some(Enrolment::Join { code_seed, .. })) => {
            greet_as_code(syncer, code_seed)?
        }
        (CloseReason::UnknownDevice, None) if syncer.greeting.is_for_a_restored_log() => {
            return Err(Error::RelayRolledBack);
        }

        (CloseReason::Restarted(id), _) if is_device => {
            legacy_restarts::look_at_restored_log(syncer, Some(id))?
        }
        (CloseReason::UnknownDevice, None) if !is_device => {
            return Err(Rejection::InviteEnded.into());
        }
        // The store has welcomed this device before, so a relay that knows the store has lost
        // that part of it.
        (CloseReason::UnknownDevice, None)
        | (CloseReason::RolledBack | CloseReason::Restarted(_), _) => {
            return Err(Error::RelayRolledBack);
        }
        (CloseReason::UnknownStore, None) if is_device && recovery::return_founding(syncer)? => {}
        (CloseReason::UnknownStore | CloseReason::UnknownDevice, _) => {
            return Err(Error::UnknownStore);
        }
        (CloseReason::InviteEnded, _) if !is_device => {
            // An earlier join may be on its way into the log. The sequencer answers a repeat
            // only after that one.
            syncer.greeting.note_code_ended();
            let sent = syncer.device.lock().get::<Submission>(SENT_JOIN)?;
            match sent {
                Some(join) => enrol(syncer, None, join, None),
                None => syncer
                    .greeting
                    .reconnect_as(&mut syncer.session, ConnectionPurpose::Device),
            }
        }
        (CloseReason::InviteEnded, _) => return Err(Rejection::InviteEnded.into()),
        // Only the signed revocation counts. A relay's word hides no row.
        (CloseReason::Revoked, _) if syncer.sync_state.revoked => {}
        (CloseReason::Revoked, _) if syncer.sync_state.is_suspended(syncer.identity.id()) => {
            return Err(Error::Suspended);
        }
        // It has read its revocation, and the relay no longer has what its last verdicts need.
        (CloseReason::Revoked, _) if syncer.session.began_revoked() => {
            syncer.transact(revocation::end_revoked_id)?
        }
        (CloseReason::UpdateNeeded, _) => return Err(Error::UpdateNeeded),
        (CloseReason::NameCircles, _) => name_circles(syncer)?,
        (CloseReason::WrongRelay, _) => return Err(wrong_relay(syncer.greeting.relay())),
        (CloseReason::Stopping, _) => {
            let why = "its operator is stopping or upgrading it";
            return Err(Error::RelayUnreachable(why.into()));
        }
        (CloseReason::Unavailable, _) => {
            let why = "it is stopping, overloaded, out of disk space or out of touch with its log";
            return Err(Error::RelayUnreachable(why.into()));
        }
        (CloseReason::Revoked | CloseReason::BadMessage, _) => {
            return Err(Error::RelayUnreachable(format!(
                "the relay said {close_reason:?}"
            )));
        }
    }
    Ok(())
}

/// Makes the next connection one that reads the rosters and keys as the code.
fn greet_as_code(syncer: &mut Syncer, code_seed: [u8; 32]) -> Result<()> {
    if syncer.greeting.take_code_ended() {
        return Err(Rejection::InviteEnded.into());
    }
    let mut invited = Invited::new(syncer.device.store(), Identity::from_seed(code_seed));
    let expected = (syncer.device.lock()).read(|it| it.keys().expected_circles())?;
    invited.rosters.expect(expected);
    syncer
        .greeting
        .reconnect_as(&mut syncer.session, ConnectionPurpose::Code(invited));
    Ok(())
}

fn name_circles(syncer: &mut Syncer) -> Result<()> {
    let cursors = syncer.cursors()?;
    if cursors.circles.is_some() {
        return Err(Tampering::Nonsense.into());
    }
    syncer.greeting.note_circles_asked(cursors.roster.position);
    syncer.session.end(EndReason::CirclesAskedFor);
    Ok(())
}

fn prepare_join(syncer: &mut Syncer, mut invited: Box<Invited>, head: Mark) -> Result<()> {
    if let Some(enrolment) = syncer.device.settings()?.enrolment {
        enrolment.check_code(&invited.rosters, invited.code.id())?;
    }
    // It has joined with an earlier code, and came only for this one's list.
    if syncer.sync_state.rosters.expected().awaits_its_list()
        && (invited.rosters.store().principal(syncer.identity.id())).is_some()
    {
        (syncer.greeting).reconnect_as(&mut syncer.session, ConnectionPurpose::Device);
        return syncer.transact(|batch| keep_expected(batch, &invited));
    }
    let proof = invited.code.sign(Change::join_proof(
        syncer.device.store(),
        &syncer.identity.keys(),
    ));
    let join = Intent::Join {
        invite: invited.code.id(),
        proof,
    };
    let submission = first_entry(syncer, &invited.rosters, &invited.keyring, &join)?;
    inherit(syncer, &invited, &submission)?;
    invited.head = head;
    enrol(syncer, None, submission, Some(invited));
    Ok(())
}

/// Keeps the rosters that were verified as the code, so that a large one is not downloaded and
/// verified twice.
///
/// The join has been admitted, so the user is still in every circle that the code saw her in.
fn adopt(
    syncer: &mut Syncer,
    Invited {
        rosters,
        head,
        terms,
        first_schema,
        ..
    }: Invited,
) -> Result<()> {
    if syncer
        .sync_state
        .rosters
        .chain(Audience::Store)
        .is_some_and(|chain| chain.last() > Position::START)
    {
        return Ok(());
    }
    syncer.transact(|batch| {
        batch
            .database
            .keys()
            .keep_first_schema(&first_schema.ok_or(Tampering::Nonsense)?)?;
        batch.database.keys().keep_rosters(&rosters)?;
        stamped_changes::keep_terms(batch.database, &terms.unwrap_or_default())?;
        (
            batch.sync_state.rosters,
            batch.database.progress_mut().roster,
        ) = (rosters, head);
        batch.sync_state.freshly_pruned.insert(Audience::Store);
        // An earlier try may have been shown other rosters.
        drop_all_false_keys(batch)
    })
}

/// The join hands on only the newest keys, and the relay then deletes the code's wraps. If a
/// dishonest member has broken the back chain, nobody may be left to give the older ones again.
fn inherit(syncer: &mut Syncer, invited: &Invited, join: &Submission) -> Result<()> {
    syncer.transact_with(Durability::Durable, |batch| {
        batch.database.put(SENT_JOIN, join)?;
        // If no receipt comes, the device reads the rosters again as itself, and must then pass what the code has passed.
        keep_expected(batch, invited)?;
        batch
            .database
            .keys()
            .note_code_used(batch.database.unix_ms())?;
        for (audience, epoch, key) in invited.keyring.iter() {
            batch.database.keys().keep_key(audience, epoch, key)?;
            (batch.sync_state.keyring).restore(audience, epoch, key.clone());
        }
        drop_all_false_keys(batch)
    })
}

fn keep_expected(batch: &mut ReceiveBatch<'_>, invited: &Invited) -> Result<()> {
    let expected = invited.rosters.expected();
    batch.sync_state.rosters.expect(expected.clone());
    batch.database.keys().keep_expected_circles(expected)
}

fn drop_all_false_keys(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    let audiences = BTreeSet::from_iter(batch.sync_state.keyring.iter().map(|(it, ..)| it));
    (audiences.into_iter()).try_for_each(|it| drop_false_keys(batch, it, Epoch(0)))
}

fn first_entry(
    syncer: &Syncer,
    rosters: &Rosters,
    keyring: &Keyring,
    intent: &Intent,
) -> Result<Submission> {
    let composer = Composer {
        identity: &syncer.identity,
        rosters,
        keyring,
    };
    let stamp = Stamp::first(WriteId(syncer.device.random().bytes()));
    composer
        .change(stamp, intent, &mut syncer.device.random())
        .and_then(|it| Ok(it.check_size().map(|()| it)?))
        .map_err(|unready| match unready {
            Unready::Denied(Denial::Rejected(rejection)) => rejection.into(),
            _ => Error::RelayUnreachable("the enrolment raced an earlier try".into()),
        })
}

fn enrolment_refused(syncer: &mut Syncer, refusal: Refusal) -> Result<()> {
    match refusal {
        Refusal::MayNotCreate => return Err(Error::MayNotCreate),
        Refusal::Restored => return Err(Error::RelayRestored),
        Refusal::Denied(Denial::Rejected(Rejection::WouldDestroy)) => {
            return Err(Error::JoinWouldDestroy);
        }
        // The keys moved on, or an earlier try got there first. Starting again finds out which.
        Refusal::Denied(Denial::Stale | Denial::OutOfOrder | Denial::Rejected(_)) => syncer
            .greeting
            .reconnect_as(&mut syncer.session, ConnectionPurpose::Device),
        Refusal::OverBudget(_) if syncer.sync_state.is_changing_identity => {
            syncer.copy_enrolment = CopyEnrolment::Refused;
            syncer
                .greeting
                .reconnect_as(&mut syncer.session, ConnectionPurpose::Device);
        }
        _ => {
            return Err(Error::RelayUnreachable(format!(
                "the relay said {refusal:?}"
            )));
        }
    }
    Ok(())
}
