//! A device whose history is not the log's, or whose store is stopped. It is sent nothing of the log,
//! and may only report, or resume the store.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use circlestore_protocol::{
    Audience, KeptWrites, Position, PublicKeys, Report, StoreStanding, Submission, UserId,
    codec::decode,
    message::{CloseReason, Hello, Mark, ToDevice, ToRelay},
};
use futures_util::{FutureExt, Stream, StreamExt};

use super::{End, Outlet, replies::AwaitedAnswer, requests::reply_to};
use crate::{
    Unserved,
    limits::ReadLane,
    log::{KeptReport, StoreLog},
    routing::MarkCheck,
    sequencer::{Holding, Request, SequencerAnswer},
    store::Store,
};

const SLOWEST_REPORT: Duration = Duration::from_secs(600);
const SIGN_OF_LIFE: Duration = Duration::from_secs(2);

pub(super) struct PartedDevice {
    pub store: Arc<Store>,
    pub keys: PublicKeys,
    /// A device that has joined in the lost part of the log has none.
    pub user: Option<UserId>,
}

impl PartedDevice {
    /// Answers the device until it says `Hello` again, and returns that with its message.
    pub async fn serve(
        self,
        mut incoming: impl Stream<Item = Bytes> + Unpin,
        outlet: &mut Outlet<'_>,
    ) -> Result<(Box<Hello>, Bytes), End> {
        let log = &self.store.log;
        let (context, rate) = (log.context(), log.rates().of(self.user));
        let mut answer = ToDevice::Parted;
        loop {
            outlet.send(&answer).await?;
            outlet.flush().await?;
            answer = loop {
                let message = self.next_message(&mut incoming, outlet).await?;
                rate.pace_message(message.len(), context, log.id()).await;
                match decode(&message).or(Err(CloseReason::BadMessage))? {
                    ToRelay::Hello(hello) => return Ok((hello, message)),
                    ToRelay::Report(it) => break self.standing(it).await?,
                    ToRelay::Submit {
                        attempt,
                        submission,
                        ..
                    } => break self.resume(attempt, submission).await?,
                    // It answers a probe of the session before.
                    ToRelay::Acknowledge { .. } => {}
                    _ => return Err(CloseReason::BadMessage.into()),
                }
            };
        }
    }

    /// A report grows with the device's circles, and can take minutes on a slow link. So a known user is given
    /// that long, and is told meanwhile that the relay is there.
    async fn next_message(
        &self,
        incoming: &mut (impl Stream<Item = Bytes> + Unpin),
        outlet: &mut Outlet<'_>,
    ) -> Result<Bytes, End> {
        let context = self.store.log.context();
        let (host, handshake) = (context.host(), context.limits().handshake());
        let patience = self
            .user
            .map_or(handshake, |_| handshake.max(SLOWEST_REPORT));
        let deadline = host.now() + patience;
        loop {
            let message = host
                .within(SIGN_OF_LIFE.min(patience), incoming.next())
                .await;
            match message {
                Some(message) if !context.is_draining() => return message.ok_or(End::Silent),
                None if !context.is_draining() && host.now() < deadline => {
                    outlet.send(&ToDevice::Wait).await?;
                    outlet.flush().await?;
                }
                Some(_) | None => return Err(CloseReason::Unavailable.into()),
            }
        }
    }

    /// A device that proves nothing may only be late for a restart from before format 7.
    async fn standing(&self, sent: Box<Report>) -> Result<ToDevice, End> {
        let answer = *report(&self.store, self.keys, sent).await?.await?;
        let is_unproven =
            matches!(&answer, ToDevice::Standing(it) if it.store == StoreStanding::Unproven);
        match self.store.log.view().state.rosters().restarts().latest() {
            Some(restart) if is_unproven => Err(CloseReason::Restarted(restart.id).into()),
            Some(_) | None => Ok(answer),
        }
    }

    async fn resume(&self, attempt: u32, submission: Submission) -> Result<ToDevice, End> {
        let (log, entry) = (&self.store.log, submission.entry);
        let (id, roster) = (entry.stamp.id, entry.roster());
        let is_resume =
            roster.is_some_and(|it| it.audience == Audience::Store && it.change.resume().is_some());
        if !is_resume || entry.author != self.keys.id() {
            return Err(CloseReason::BadMessage.into());
        }
        let entry = (entry.verify(log.id(), self.keys)).or(Err(CloseReason::BadMessage))?;
        let submission = Submission {
            entry: entry.into_entry(),
            wraps: Vec::new(),
        };
        let request = Request::Submit {
            signer: self.keys,
            submission: submission.into(),
            folded: None,
            holding: Holding::Held,
            load: Default::default(),
        };
        let answer = self.store.sequencer.ask(request).await.await;
        let answer = answer.or(Err(CloseReason::Unavailable))?;
        Ok(reply_to(answer, attempt, id))
    }
}

/// Hands a report to the store's sequencer. Its news, and any halt that it causes, are durable before it
/// is answered.
pub(super) async fn report(
    store: &Arc<Store>,
    keys: PublicKeys,
    report: Box<Report>,
) -> Result<AwaitedAnswer<Box<ToDevice>>, Unserved> {
    let log = store.log.clone();
    log.note_report();
    let (device, mark) = (keys.id(), check_mark(&log, report.roster).await?);
    let request = Request::Report {
        device,
        mark,
        report: report.clone(),
    };
    let ticket = store.sequencer.ask(request).await;
    let answer = async move {
        let Ok(SequencerAnswer::Standing(standing, halts, place)) = ticket.await else {
            return Err(CloseReason::Unavailable.into());
        };
        log.keep_halts(&halts).await?;
        if let Some(place) = place {
            let kept = KeptReport {
                place,
                device,
                mark,
                report: *report,
            };
            // The sequencer has it, so the recovery can go on without.
            if let Err(error) = log.keep_report(&kept).await {
                tracing::warn!(store = %log.id(), %device, %error, "a report was not stored, and will be forgotten if this relay ends");
            }
        }
        Ok(ToDevice::Standing(standing).into())
    };
    Ok(answer.boxed())
}

/// What a user's device that was revoked at `end` may erase, if the store has ever resumed.
pub(super) fn kept_writes(log: &StoreLog, user: UserId, end: Position) -> Option<ToDevice> {
    let view = log.view();
    let (state, rosters) = (&view.state, view.state.rosters());
    rosters.latest_resume(Audience::Store)?;
    let circles = rosters.circles_of(user, Position(end.0.saturating_sub(1)));
    let audiences = circles.map(Audience::from).chain([Audience::Store]);
    let kept = audiences
        .filter(|it| !state.is_resuming(*it))
        .map(|audience| {
            let resumes = rosters.resumes(audience).iter();
            let gaps = resumes.map(|it| (it.resume.cut, it.position)).collect();
            KeptWrites { audience, gaps }
        });
    Some(ToDevice::Kept(kept.collect()))
}

/// Whether the log has the record that a mark is of.
pub(super) async fn check_mark(log: &StoreLog, mark: Mark) -> Result<MarkCheck, Unserved> {
    if lacks(log, mark.position) {
        return Ok(MarkCheck::Lacking);
    }
    let is_on_the_log = match log.mark_at(mark.position, ReadLane::Greeting).await {
        Ok(own) => own == mark,
        // A mark from before format 7 has no stamp, and that of a trimmed revocation has no link.
        Err(Unserved::Trimmed) => {
            let is_issued = log.view().state.history().issued(mark);
            is_issued != Some(false) || mark.link == Mark::default().link
        }
        Err(error) => return Err(error),
    };
    Ok(match is_on_the_log {
        true => MarkCheck::OnTheLog,
        false => MarkCheck::Forked,
    })
}

/// Whether a position is beyond the log's end, or in a part that it has lost.
pub(super) fn lacks(log: &StoreLog, position: Position) -> bool {
    let view = log.view();
    position > view.state.tip().position || view.state.history().is_lost(position)
}
