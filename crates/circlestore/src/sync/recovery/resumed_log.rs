//! Reading a resumed log's rosters beside the device's own, and deciding whether to follow that log.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, DeviceId, LogTerms, Position, Resumption, Rosters,
    message::{Mark, PositionedEntry, ToDevice},
};

use super::{
    legacy_restarts::{self, RestartedLog},
    reports, trust,
};
use crate::{
    Error, Result, Tampering,
    storage::{Durability, stamped_changes},
    sync::{
        batch::Batch,
        inbound::{messages::InboundAction, shown_rosters::Invited, verifying},
        losses::{doubts::LostChanges, following, parting::Parting, resending},
        receive::{rosters, snapshots},
        replica::Replica,
        revocation::ending,
        session::{Session, phase::EndReason},
    },
};

/// The rosters of a log that has resumed, as far as they have been read.
pub(in crate::sync) struct ResumedLog {
    parting: Parting,
    /// The terms of its history.
    terms: LogTerms,
    shown: Box<Invited>,
    /// What has brought them, so that the device can read it again as its own.
    messages: Vec<ToDevice>,
    /// The positions of each roster's changes and snapshots.
    positions: BTreeMap<Audience, BTreeSet<Position>>,
    /// Those of the store's resumes whose own entries have been read.
    signed: BTreeSet<Position>,
    /// Where the store's roster has the snapshot that it was read from.
    snapshot_at: Position,
    /// The store's roster has been seen to continue the device's own.
    continues_the_store: bool,
    /// The rosters that have a change where the device's own has its last, and yet another history.
    differing: BTreeSet<Audience>,
}

impl ResumedLog {
    pub fn new(replica: &Replica, parting: Parting) -> Box<Self> {
        Box::new(Self {
            parting,
            terms: LogTerms::default(),
            shown: Invited::new(replica.device.store(), (*replica.identity).clone()),
            messages: Vec::new(),
            positions: BTreeMap::new(),
            signed: BTreeSet::new(),
            snapshot_at: Position::START,
            continues_the_store: false,
            differing: BTreeSet::new(),
        })
    }

    pub fn read(&mut self, message: ToDevice, former: &Rosters) -> Result<()> {
        match &message {
            ToDevice::Rosters {
                entries, stamps, ..
            } => {
                if let Some(terms) = &stamps.terms {
                    self.terms = terms.clone();
                }
                for (position, roster) in entries
                    .iter()
                    .filter_map(|it| Some((it.position, it.entry.roster()?)))
                {
                    self.positions
                        .entry(roster.audience)
                        .or_default()
                        .insert(position);
                    self.signed
                        .extend(reports::is_the_stores_resume(roster).then_some(position));
                }
                let ending_at = |it: &PositionedEntry| {
                    let audience = it.entry.roster()?.audience;
                    let own = former.chain(audience)?;
                    (own.last() == it.position).then_some((audience, own))
                };
                for run in entries.split_inclusive(|it| ending_at(it).is_some()) {
                    self.shown.read(run.to_vec())?;
                    let Some((audience, own)) = run.last().and_then(ending_at) else {
                        continue;
                    };
                    if !(self.shown.rosters.chain(audience)).is_some_and(|it| it.ends_like(own)) {
                        self.differing.insert(audience);
                    } else if audience == Audience::Store {
                        self.continues_the_store = true;
                    }
                }
            }
            ToDevice::SnapshotBytes(bytes) => self.shown.snapshot_pieces.add(bytes)?,
            ToDevice::Snapshots(copies) => {
                for (audience, position) in copies.iter().filter_map(|it| it.place()) {
                    self.positions.entry(audience).or_default().insert(position);
                }
                let last = |it: &Invited| it.rosters.chain(Audience::Store).map(|it| it.last());
                let before = last(&self.shown);
                self.shown.adopt(copies.clone())?;
                if last(&self.shown) != before {
                    self.snapshot_at = last(&self.shown).unwrap_or_default();
                }
                // What has come before a snapshot says nothing of it.
                if copies
                    .iter()
                    .any(|it| it.place().is_some_and(|it| it.0 == Audience::Store))
                {
                    (self.continues_the_store, self.signed) = Default::default();
                }
            }
            ToDevice::Own(_)
            | ToDevice::OwnProofs(_)
            | ToDevice::OwnWrites(..)
            | ToDevice::ChangesDue(_)
            | ToDevice::Offer(_)
            | ToDevice::Probe(_) => {
                return Ok(());
            }
            _ => return Err(Tampering::Nonsense.into()),
        }
        self.messages.push(message);
        Ok(())
    }

    /// How far the log has one of the device's rosters. Every change that was returned comes before `resumed_at`.
    /// Both histories are the same up to `shared`.
    fn kept_through(
        &self,
        former: &Rosters,
        audience: Audience,
        (shared, resumed_at): (Position, Position),
    ) -> Position {
        let restored = &self.shown.rosters;
        if let Some((own, logged)) = former.chain(audience).zip(restored.chain(audience))
            && (logged.continues(own) || (audience == Audience::Store && self.continues_the_store))
        {
            return own.last();
        }
        if self.differing.contains(&audience) {
            return self.parting.sure;
        }
        let read = self.positions.get(&audience).into_iter().flatten().copied();
        let before_resumes = restored.resumes(audience).iter().map(|it| it.previous);
        let logged = read.chain(before_resumes).filter(|it| *it < resumed_at);
        logged.fold(self.parting.sure, Position::max).min(shared)
    }

    /// Whether an admin whom the device knows has signed a snapshot that has it as revoked.
    fn is_revoked_by_snapshot(&self, former: &Rosters, me: DeviceId) -> bool {
        let restored = &self.shown.rosters;
        let revoked_at = restored.store().principal(me).and_then(|it| it.span.until);
        revoked_at.is_some_and(|it| it < self.snapshot_at)
            && (self.shown.signer).is_some_and(|it| trust::is_a_known_admins(former, restored, it))
    }

    /// Whether an admin whom the device knows has signed this resume, or the snapshot that tells of it.
    fn is_trusted(&self, former: &Rosters, resume: &Resumption) -> bool {
        let is_known = |device| trust::is_a_known_admins(former, &self.shown.rosters, device);
        self.continues_the_store
            || (is_known(resume.author)
                && (self.signed.contains(&resume.position)
                    || self.shown.signer.is_some_and(is_known)))
    }
}

/// Goes on with a log whose rosters have been read up to `head`, if the device may. If it has missed a restart of an earlier
/// release there, it must first look at that.
pub(super) fn follow(
    replica: &mut Replica,
    mut log: ResumedLog,
    head: Mark,
) -> Result<Option<RestartedLog>> {
    // A snapshot stands in for the entry that would have shown this sooner.
    if let Some(restart) = legacy_restarts::missed_in(replica, &log.shown.rosters)? {
        return RestartedLog::look_at(replica, Some(restart)).map(Some);
    }
    let (former, restored) = (&replica.sync_state.rosters, &log.shown.rosters);
    // A restart from before format 7 used the lost positions again, and no term tells the relay so.
    let mut restarts = restored.restarts().all().iter();
    if restarts
        .any(|it| it.position <= log.parting.sure && !legacy_restarts::has_read(former, it.id))
    {
        (log.parting.shared, log.parting.sure) = (Position::START, Position::START);
    }
    let record = &replica.sync_state.recovery.record;
    let is_new = |it: &Resumption| {
        let has_read = former.resumes(Audience::Store).contains(it);
        !(record.left.contains(it) || (has_read && it.position <= record.followed))
    };
    let resumes = restored.resumes(Audience::Store);
    let latest = resumes.last().copied().filter(is_new);
    let first = resumes.iter().find(|it| is_new(it));
    let resumed_at = first.map_or(Rosters::NOW, |it| it.position);
    let lost = replica.device.lock().read(|database| {
        // The relay has compared the histories only up to the cursor, and the device may have changes beyond that.
        let mut shared = log.parting.shared;
        let terms = stamped_changes::terms(database)?;
        if shared == database.progress().roster.position
            && !terms.0.is_empty()
            && !log.terms.0.is_empty()
        {
            shared = shared.max(terms.shared_with(&log.terms, head.position));
        }
        let lasts = reports::last_changes(former)
            .map(|(it, last)| (it, log.kept_through(former, it, (shared, resumed_at)), last));
        (lasts.filter(|(_, kept, last)| kept < last))
            .map(|(audience, kept, last)| LostChanges::after(database, audience, kept, last))
            .collect::<Result<Vec<_>>>()
    })?;
    let me = replica.identity.id();
    let forgotten =
        (first.zip(log.shown.signer)).and_then(|it| trust::forgotten_in(former, restored, it, me));
    let is_revoked = forgotten.is_some()
        || restored
            .store()
            .principal(me)
            .is_some_and(|it| it.span.until.is_some());
    let may_follow = match latest {
        _ if is_revoked => {
            log.continues_the_store
                || forgotten.is_some()
                || log.is_revoked_by_snapshot(former, me)
                || trust::is_revoked_in(former, restored, log.shown.last_actor, me)
        }
        Some(_) if lost.is_empty() => true,
        Some(latest) => log.is_trusted(former, &latest),
        None => lost.is_empty() && log.parting.sure >= replica.roster_cursor()?,
    };
    if !may_follow || !trust::keeps_the_custodian(former, restored) {
        let left = resumes.last().filter(|it| record.left.contains(it));
        if let Some(nonce) = left.map(|it| it.resume.nonce)
            && replica.sync_state.recovery.refused.replace(nonce) != Some(nonce)
        {
            // The next connection tells the relay so.
            replica.session.end(EndReason::LogResumed);
            return Ok(None);
        }
        return Err(Error::RelayRolledBack);
    }
    let parting = match latest {
        Some(_) => Parting {
            cut: match is_revoked {
                // It is shown no resume after its revocation.
                true => log.parting.cut.min(following::lowest_cut(resumes, is_new)),
                false => following::lowest_cut(resumes, is_new),
            },
            ..log.parting
        },
        None => log.parting,
    };
    // What the device lists may be all that is left of some writes.
    replica.transact_with(Durability::Durable, |batch| {
        batch.session.end(EndReason::LogResumed);
        if is_revoked {
            batch.sync_state.rosters = log.shown.rosters;
            if let Some(own) = forgotten {
                batch.sync_state.rosters.remember_revoked(own);
            }
            batch
                .database
                .keys()
                .keep_rosters(&batch.sync_state.rosters)?;
            return end_revoked(batch, parting);
        }
        if let Some(latest) = &latest {
            following::follow_store(batch, parting, latest, &lost)?;
        }
        if !lost.is_empty() {
            following::leave_rosters(batch, &lost)?;
        }
        read_as_own(batch, log.messages, head)?;
        if latest
            .is_some_and(|it| batch.sync_state.rosters.latest_resume(Audience::Store) != Some(&it))
        {
            return Err(Tampering::Nonsense.into());
        }
        batch.unsaved.has_resumes = true;
        following::follow_circles(batch)
    })?;
    Ok(None)
}

/// Reads the log's changes as on any other connection. They are judged again, by the device's own rosters.
fn read_as_own(batch: &mut Batch<'_>, messages: Vec<ToDevice>, head: Mark) -> Result<()> {
    let mut decoder = Session::default();
    batch.database.progress_mut().roster = Mark::default();
    for message in messages {
        let step = Vec::from_iter(decoder.receive(message, &batch.sync_state.rosters)?);
        for step in verifying::verify(step, &batch.sync_state.rosters)? {
            match step.action {
                InboundAction::Rosters(extras) => {
                    rosters::read_rosters(batch, step.entries, &extras)?
                }
                InboundAction::Snapshots(copies) => snapshots::read_snapshots(batch, &copies)?,
                _ => return Err(Tampering::Nonsense.into()),
            }
        }
    }
    rosters::complete_rosters(batch, head)
}

/// Ends a device that the log has revoked. It lists all that may be lost, except what the relay says is kept.
fn end_revoked(batch: &mut Batch<'_>, parting: Parting) -> Result<()> {
    // Otherwise an earlier resume, which it is shown, would count as having kept those writes.
    batch.session.kept_writes.get_or_insert_default();
    following::note_what_may_be_lost(batch, parting)?;
    resending::question(batch, parting, parting.cut)?;
    ending::end_revoked_id(batch)
}
