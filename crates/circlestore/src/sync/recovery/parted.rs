//! A connection on which the relay does not welcome the device: the store is stopped, or has resumed from another
//! history than the device's.
//!
//! While the store is stopped the device reports, returns roster changes, and signs the resume if its user has asked
//! for that. Then it fails, and tries again like a device that is offline. Once the store has resumed it reads the
//! log's rosters from nothing, beside its own, and compares the two.

use circlestore_protocol::{
    Audience, Choice, Entry, Position, Rejection, RosterChange, Standing, StoreStanding,
    Submission, Wait, WriteId,
    message::{Refusal, ToDevice, ToRelay},
};

use super::{
    legacy_restarts::RestartedLog,
    reporter::{self, Reporter},
    reports,
    resumed_log::{self, ResumedLog},
};
use crate::{
    Error, ItemState, Result, Tampering,
    storage::{
        Durability,
        restart_records::{self, Request},
    },
    sync::{
        files,
        losses::{following, parting::Parting, stopped_writes},
        outcomes::items,
        replica::Replica,
        send::resumes,
        session::phase::EndReason,
    },
};

/// How often a relay may refuse the resume that it has just proposed.
const TRIES: u32 = 5;

/// Such a connection.
pub(in crate::sync) struct Parted(PartedStage);

enum PartedStage {
    Reporting(Reporting),
    Reading(Box<ResumedLog>),
}

/// What follows one of its messages.
pub(in crate::sync) enum PartedEvent {
    GoesOn(Parted),
    /// The device is to greet the relay again as if it had read nothing, for the rosters alone.
    NeedsRosters(Parted),
    /// The next connection must read that log as one which an earlier release has restarted.
    Restarted(RestartedLog),
    /// The session is over.
    Ended,
}

impl Parted {
    /// Follows a relay's word that it cannot welcome the device.
    pub fn begin(replica: &mut Replica) -> Result<PartedEvent> {
        files::note_restore(&replica.device)?;
        let mut reporting = Reporting::default();
        reporting.report(replica, &[])?;
        Ok(PartedEvent::GoesOn(Self(PartedStage::Reporting(reporting))))
    }

    /// For a device that the relay has found on its log up to its cursor, and that has changes beyond that.
    pub fn begin_at_the_cursor(replica: &Replica) -> Result<PartedEvent> {
        files::note_restore(&replica.device)?;
        let cursor = replica.roster_cursor()?;
        Ok(Self::reading(
            replica,
            Parting {
                shared: cursor,
                sure: cursor,
                cut: cursor,
            },
        ))
    }

    /// Whether the relay has said that the store has resumed.
    pub fn is_reading(&self) -> bool {
        matches!(self.0, PartedStage::Reading(_))
    }

    /// Takes in any message but a `Bye`.
    pub fn hear(
        self,
        replica: &mut Replica,
        reporter: &Reporter,
        message: ToDevice,
    ) -> Result<PartedEvent> {
        let stage = match (self.0, message) {
            (PartedStage::Reporting(mut reporting), message) => {
                match message {
                    ToDevice::Standing(standing) => {
                        if let Some(parting) =
                            reporting.take_standing(replica, reporter, *standing)?
                        {
                            return Ok(Self::reading(replica, parting));
                        }
                    }
                    ToDevice::Saved(_) => replica.session.end(EndReason::LogResumed),
                    ToDevice::Refused { refusal, .. } => reporting.try_again(replica, refusal)?,
                    _ => return Err(Tampering::Nonsense.into()),
                }
                PartedStage::Reporting(reporting)
            }
            (PartedStage::Reading(_), ToDevice::Parted) => return Err(Error::RelayRolledBack),
            (PartedStage::Reading(log), ToDevice::Welcome { head, .. }) => {
                let restarted = resumed_log::follow(replica, *log, head)?;
                return Ok(restarted.map_or(PartedEvent::Ended, PartedEvent::Restarted));
            }
            (PartedStage::Reading(mut log), message) => {
                log.read(message, &replica.sync_state.rosters)?;
                PartedStage::Reading(log)
            }
        };
        Ok(PartedEvent::GoesOn(Self(stage)))
    }

    fn reading(replica: &Replica, parting: Parting) -> PartedEvent {
        PartedEvent::NeedsRosters(Self(PartedStage::Reading(ResumedLog::new(
            replica, parting,
        ))))
    }
}

#[derive(Default)]
struct Reporting {
    /// The latest roster change that has been returned.
    returned: Position,
    /// The item whose choice the latest report has stated.
    request: Option<WriteId>,
    refusals: u32,
}

impl Reporting {
    /// Sends a report, with the next of the `wanted` changes. If that names some and there are none, it sends nothing and
    /// returns false.
    fn report(&mut self, replica: &mut Replica, wanted: &[(Audience, Position)]) -> Result<bool> {
        let (sync_state, me) = (&replica.sync_state, replica.identity.id());
        let report = replica.device.lock().read(|database| {
            let changes = reports::changes_to_return(database, wanted, self.returned)?;
            if changes.is_empty() && !wanted.is_empty() {
                return Ok(None);
            }
            let mut report = reports::report(database, sync_state, me, true)?;
            // The latest counts, since an earlier one may be waiting for the very decision that it makes.
            let mut requests = restart_records::requests(database)?.into_iter().rev();
            let request = requests.find_map(|(id, request)| match request {
                Request::Resume(choice @ (Choice::Store { .. } | Choice::StoreAtAnyCost)) => {
                    Some((id, choice))
                }
                Request::Resume(_) | Request::Confirm(_) => None,
            });
            (self.request, report.choice) = request.unzip();
            if let Some(nonce) = sync_state.recovery.refused {
                (self.request, report.choice) = (None, Some(Choice::Refuse(nonce)));
            }
            let user = sync_state.user_of(me);
            report.wants_all = user.is_some_and(|it| sync_state.rosters.store().is_admin(it));
            self.returned = changes.last().map_or(self.returned, |it| it.position);
            report.changes = changes;
            Ok(Some(report))
        })?;

        let is_sent = report.is_some();
        (replica.session.outgoing).extend(report.map(|it| ToRelay::Report(it.into())));
        Ok(is_sent)
    }

    /// Returns where the histories part, once the store has resumed.
    fn take_standing(
        &mut self,
        replica: &mut Replica,
        reporter: &Reporter,
        standing: Standing,
    ) -> Result<Option<Parting>> {
        let cursor = replica.roster_cursor()?;
        let shared = standing.shared.min(cursor);
        match standing.store {
            StoreStanding::Serving => replica.session.end(EndReason::LogResumed),
            StoreStanding::Unproven => return Err(Error::RelayRolledBack),
            StoreStanding::Resumed => {
                let (sure, cut) = (
                    shared.min(standing.intact),
                    standing.cut.min(Position::HIGHEST),
                );
                return Ok(Some(Parting { shared, sure, cut }));
            }
            StoreStanding::Stopped => {
                replica.sync_state.recovery.refused = None;
                let end = shared.min(standing.intact);
                if !(replica.device.lock()).read(|it| stopped_writes::are_hidden(it, end))? {
                    replica.transact(|batch| stopped_writes::hide(batch, end))?;
                }
                if !standing.wanted.is_empty() && self.report(replica, &standing.wanted)? {
                    return Ok(None);
                }
                if self.end_lapsed_requests(replica, &standing)? {
                    return self.report(replica, &[]).map(|_| None);
                }
                reporter.keep_waiting(replica, standing.waiting)?;
                if let Some(id) = self.request {
                    match (
                        standing
                            .to_sign
                            .into_iter()
                            .find(reports::is_the_stores_resume),
                        standing.unmet,
                    ) {
                        (Some(resume), _) => return sign(replica, id, resume).map(|()| None),
                        (None, Some(unmet)) => reporter::end_request(replica, id, unmet)?,
                        (None, None) => {}
                    }
                }
                let has_read_further = shared.min(standing.intact) < cursor;
                return Err(if has_read_further {
                    Error::RelayRolledBack
                } else {
                    Error::RelayRestored
                });
            }
        }
        Ok(None)
    }

    /// A restart that has waited for one stop does not end the next, in which nobody may have reported yet. Returns whether
    /// there was any such request.
    fn end_lapsed_requests(&self, replica: &mut Replica, standing: &Standing) -> Result<bool> {
        let reported = standing.waiting.iter().find_map(|(_, wait)| match wait {
            Wait::Admin { reported, .. } => self.request.and(Some(*reported)),
            _ => None,
        });
        let Some(reported) = reported else {
            return Ok(false);
        };
        let (must_wait, mut lapsed) = (standing.to_sign.is_empty(), Vec::new());
        replica.transact_with(Durability::Durable, |batch| {
            lapsed =
                restart_records::note_stop(batch.database, (standing.intact, reported), must_wait)?;
            for &id in &lapsed {
                items::finish(
                    batch,
                    id,
                    ItemState::Rejected,
                    Some(Rejection::Superseded.name()),
                )?;
            }
            Ok(())
        })?;
        Ok(!lapsed.is_empty())
    }

    /// The relay has refused the resume that it had proposed.
    fn try_again(&mut self, replica: &mut Replica, refusal: Refusal) -> Result<()> {
        self.refusals += 1;
        if self.refusals >= TRIES {
            let why = format!("the relay does not take the restart, and says {refusal:?}");
            return Err(Error::RelayUnreachable(why));
        }
        self.report(replica, &[]).map(drop)
    }
}

/// The item ends when the device reads its entry.
fn sign(replica: &mut Replica, id: WriteId, resume: RosterChange) -> Result<()> {
    let (last, request) = replica.device.lock().read(|database| {
        let request = restart_records::requests(database)?
            .into_iter()
            .find(|it| it.0 == id);
        Ok((database.progress().last, request))
    })?;
    if !request.is_some_and(|(_, it)| reporter::answers(it, &resume)) {
        return Err(Tampering::Nonsense.into());
    }
    let stamp = following::numbered_anew(last).followed_by(id);
    let body = resumes::with_nonce(&replica.device, resume);
    let entry = Entry::sign(replica.device.store(), &replica.identity, stamp, body);
    replica.session.outgoing.push(ToRelay::Submit {
        attempt: 0,
        queued: false,
        folded: None,
        submission: Submission {
            entry,
            wraps: Vec::new(),
        },
    });
    Ok(())
}
