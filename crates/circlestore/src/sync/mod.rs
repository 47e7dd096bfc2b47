//! Syncing, as a state machine: messages come in through [`Syncer::handle`] and go out through
//! [`Syncer::poll`], and the time is passed in.
//!
//! | module | what it does |
//! | --- | --- |
//! | `connection` | the handshake, enrolment, flow control, and resting while off screen |
//! | `receive` | checks what comes in, and applies it in one transaction |
//! | `send` | chooses what may go out of the outbox, then seals it and tracks it until it is saved |
//! | `load` | catches up from checkpoints |
//! | `publish` | makes checkpoints, and vouches for those of others |
//! | `files` | claims, uploads and fetches the app's files |
//! | `recovery` | goes on after a relay has lost the end of its log |
//! | `reloading` | reads the log again when the user asks |
//! | `merger` | drops old versions from files that overwrite nothing, while there is time |
//!
//! Each part keeps its state in a type with private fields, and is passed only what it needs. A step
//! that coordinates several parts is a plain function. It takes the `ReceiveBatch` if it runs inside
//! one transaction, and the [`Syncer`] if it starts transactions of its own.

mod audit;
mod body;
mod connection;
mod copies;
mod files;
mod freshness;
mod kept_keys;
mod legacy_restarts;
mod load;
mod merger;
mod publish;
mod receive;
mod recovery;
mod relay_clock;
mod reloading;

mod revocation;
mod scope;
mod send;
mod shrinker;
mod strays;
mod sync_state;

use std::{ops::ControlFlow, sync::Arc, time::Duration};

use bytes::Bytes;
use circlestore_protocol::{
    Audience, CircleClaim, Epoch, Hash, Identity, OfferTerms, Position,
    message::{PositionedEntry, ToDevice, ToRelay},
};

use self::{
    connection::{
        chunk_cache::CacheFetches,
        flow::Flow,
        greeting::{Cursors, Greeting},
        handshake,
        phase::EndReason,
        pocket::{self, Pocket, Waking},
        session::Session,
    },
    copies::hidden_circles,
    files::{FileContext, FileTransfers},
    freshness::Freshness,
    load::{continuation, last_verdicts, loader::Loader, rereading, size::SizeRule, tails},
    merger::Merger,
    publish::export,
    receive::{
        batch::{ReceiveBatch, expects_leftovers},
        inbound::{InboundAction, InboundMessage, Verified, verify},
        rosters::repeats_a_circles_change,
    },
    shrinker::Shrinker,
    sync_state::SyncState,
};
use crate::{
    Device, Event, Result,
    storage::{Durability, Lane, LockedDatabase, Sql, traces},
};

pub use self::audit::{Audit, AuditAction, Log, LogEntry, LogQuery, Subject};
pub use self::connection::{chunk_cache::ChunkFetch, rotation::Rotation, rounds::SyncRounds};
pub use crate::storage::CheckpointRules;

/// The pause between two polls that try to finish a purge doubles from the first of these to the second. A disk that
/// has failed for a moment must not keep what was purged for long.
const WIPE_PAUSES_MS: (u64, u64) = (50, 5_000);
/// The most entries of its own that a device reads between two durable commits. Relays keep many more receipts.
const ENTRIES_BETWEEN_SYNCS: u64 = 256;
/// The longest that a scrub waits for the queued writes that will owe another. They may never get their turn.
const LONGEST_WAIT_TO_SCRUB_MS: u64 = 5_000;

/// Where a [`Syncer`] stands, after the latest [`Syncer::poll`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SyncStatus {
    /// No relay has welcomed it yet.
    Greeting,
    /// There is something to send, to decide or to load.
    Working,
    /// Nothing is pending or undecided, and it has all that was saved before it connected or last
    /// asked.
    Current,
    /// As `Current`, except that an audience is waiting for a key.
    BadKey(Audience, Epoch),
    /// As `Current`, except that the relay has no way for an audience to load until a new
    /// checkpoint is published.
    BadCheckpoint(Audience),
    /// It is off screen, was current when it last looked, and is being sent no writes.
    Resting,
    /// It needs a new connection, at once.
    Reconnect,
    /// The device has been revoked, and has nothing more to learn.
    Revoked,
}

impl SyncStatus {
    /// What keeps it from being current until another member helps.
    pub fn obstacle(self) -> Option<crate::Error> {
        match self {
            Self::BadKey(audience, epoch) => Some(crate::Error::BadKey { audience, epoch }),
            Self::BadCheckpoint(audience) => Some(crate::Error::BadCheckpoint(audience)),
            _ => None,
        }
    }
}

/// Keeps one device in step with its store, over one connection at a time. A device has at most
/// one.
///
/// After an error, close the connection. Nothing of the transaction that it arose in has been
/// applied, and the syncer can go on with the next connection.
pub struct Syncer {
    device: Device,
    /// The keys that the present connection is under.
    identity: Arc<Identity>,
    sync_state: SyncState,
    greeting: Greeting,
    flow: Flow,
    copy_enrolment: copies::CopyEnrolment,
    session: Session,

    pocket: Pocket,
    cache: CacheFetches,
    rules: CheckpointRules,
    stays_connected: bool,
    /// The app may have asked for a reload since that was last looked up.
    may_have_to_reload: bool,
    /// The device has been revoked and has kept its keys, and no relay has yet said what has become of that.
    awaits_an_answer: bool,
    /// A transaction failed, so what is in memory may be ahead of what is on disk.
    ahead_of_disk: bool,
    /// An earlier connection ended with entries unanswered, and no later one has done better.
    left_unanswered: bool,
    /// A purge may have left traces in the file, or a load a file that is not in use.
    has_traces: bool,
    /// When a poll may next try to wipe them.
    wipe_again_at: u64,
    /// The pause after the latest try, or 0 if that succeeded.
    wipe_pause_ms: u64,
    /// Until when a scrub that is owed waits for the outbox.
    scrub_waits_until: Option<u64>,
    freshness: Freshness,
    loader: Loader,
    merger: Merger,
    shrinker: Shrinker,
}

impl Syncer {
    /// How often a device that is off screen catches up, unless it is told otherwise.
    pub const CATCH_UP_EVERY: Duration = Pocket::CATCH_UP_EVERY;

    /// Reads the device's rosters and keys.
    pub fn new(device: &Device) -> Result<Self> {
        let has_traces = !device.wipe_traces();
        let awaits_an_answer = (device.lock()).read(|it| kept_keys::awaits_an_answer(it))?;
        let mut syncer = Self {
            awaits_an_answer,
            sync_state: device.lock().read(|database| {
                device.refresh_identity(database)?;
                SyncState::load(database, device.store())
            })?,
            device: device.clone(),
            identity: device.identity(),
            greeting: Greeting::default(),
            flow: Flow::default(),
            copy_enrolment: copies::CopyEnrolment::Due,
            session: Session::default(),

            pocket: Pocket::default(),
            cache: CacheFetches::default(),
            rules: CheckpointRules::default(),
            stays_connected: false,
            may_have_to_reload: true,
            ahead_of_disk: false,
            left_unanswered: false,
            has_traces,
            wipe_again_at: 0,
            wipe_pause_ms: 0,
            scrub_waits_until: None,
            freshness: Freshness::default(),
            loader: Loader::default(),
            merger: Merger::default(),
            shrinker: Shrinker::default(),
        };
        recovery::convert(&mut syncer).map(|()| syncer)
    }

    /// Says whether to load checkpoints, and when to publish them.
    pub fn set_checkpoint_rules(&mut self, rules: CheckpointRules) {
        self.rules = rules;
    }

    /// Says that the connection will not be closed once the device is current. It then publishes
    /// checkpoints and vouches only in the background, and [`SyncStatus::Current`] waits for neither.
    pub fn stay_connected(&mut self) {
        self.stays_connected = true;
    }

    /// Starts on a new connection, and forgets the old one. The relay speaks first.
    ///
    /// `relay` is the URL that was dialled. The greeting is signed for it, so that it is of no use
    /// at another relay.
    pub fn connected(&mut self, relay: &str) -> Result<()> {
        self.recover()?;
        self.loader.pause();
        self.identity = self.device.identity();
        self.start_session();
        self.greeting.connected(relay);
        self.flow = Flow::default();
        self.session.sender.connected();
        self.pocket.connected();
        self.merger.look_again();
        Ok(())
    }

    /// Says that the connection has ended. Without this, writes that are made before the next one
    /// count as sent, and end as `DeviceCopied` if the device turns out to be a copy.
    pub fn disconnected(&mut self) {
        self.session.sender.stop_signing();
        self.loader.pause();
    }

    /// Takes in messages from the relay. The more at once, the fewer transactions and rebases they
    /// cost.
    pub fn handle(&mut self, now_ms: u64, messages: Vec<ToDevice>) -> Result<()> {
        continuation::complete_announced_load(self, now_ms)?;
        let (mut steps, mut close_reason) = (Vec::new(), None);
        let mut is_behind = false;
        for message in messages {
            let Some(message) = self.flow.receive(now_ms, message)? else {
                continue;
            };
            if let ToDevice::Pong { unix_ms, .. } = message {
                self.greeting.clock = relay_clock::RelayClock::new(unix_ms, now_ms);
            }
            if !matches!(message, ToDevice::Challenge { .. }) {
                self.session.relay_unix_ms = self.greeting.relay_unix_ms(now_ms);
            }
            // The session passes over changes that the rosters have, and an earlier step may
            // drop a circle's roster.
            if repeats_a_circles_change(&self.sync_state.rosters, &message)
                && self.apply_steps(&mut steps)?.is_break()
            {
                return Ok(());
            }
            match handshake::greet(self, now_ms, message)? {
                Some(ToDevice::Behind) if self.session.is_welcome() => is_behind = true,
                Some(ToDevice::Bye(reason)) => close_reason = Some(reason),
                Some(message) => {
                    // What follows a snapshot is verified by the roster that it brings.
                    let is_snapshot = matches!(message, ToDevice::Snapshots(_));
                    steps.extend(self.session.receive(now_ms, message, &self.sync_state)?);
                    if is_snapshot && self.apply_steps(&mut steps)?.is_break() {
                        return Ok(());
                    }
                }
                None => {}
            }
            let is_welcome = self.session.is_welcome();
            self.session.sender.note_heard(now_ms, is_welcome);
        }
        if self.apply_steps(&mut steps)?.is_break() {
            return Ok(());
        }
        if let Some(reason) = close_reason {
            return handshake::take_leave(self, reason);
        }
        self.end_if_suspended()?;
        // A device that is passing over blocks is not where the relay takes it to be.
        let is_following =
            !self.session.is_over() && !self.session.is_passing_over(&self.sync_state);
        if is_following
            && !self.sync_state.revoked
            && (is_behind || self.lacks_a_roster_change() || self.delays_a_removal()?)
        {
            self.greet_again()?;
        } else if is_following && self.has_all_rows() {
            self.freshness.note_level(&self.device);
        }
        Ok(())
    }

    /// Whether every audience is as far as the relay has said that the log goes.
    fn has_all_rows(&self) -> bool {
        let state = &self.sync_state;
        self.is_level()
            && !(state.revoked || state.is_loading())
            && state.loading.is_empty()
            && state.missing_keys().next().is_none()
    }

    /// Ends the session of a device that has read its suspension, before it gives up what it can no longer send.
    /// A greeting goes on, since it may bring a reinstatement.
    fn end_if_suspended(&self) -> Result<()> {
        match self.session.is_welcome() && self.sync_state.is_suspended(self.identity.id()) {
            true => Err(crate::Error::Suspended),
            false => Ok(()),
        }
    }

    /// Whether an entry was refused for a roster change that would come only behind a long backlog of writes. A
    /// greeting brings the rosters first.
    fn lacks_a_roster_change(&self) -> bool {
        (self.session.sender).is_stale_far_beyond(self.session.delivered())
    }

    /// The same for a removal or a revocation, behind a backlog of any length.
    fn delays_a_removal(&self) -> Result<bool> {
        let held_until = self.session.sender.urgent_held_until();
        if !self.session.sender.is_idle() || held_until == Position::START {
            return Ok(false);
        }
        self.device.lock().read(|database| {
            let read = database.progress();
            Ok(read.data.position < read.roster.position
                && read.roster.position < held_until
                && database.outbox().pending(Lane::Urgent, 0).next().is_some())
        })
    }

    /// Verifies and applies the steps so far. It breaks if they show that the relay has another log.
    fn apply_steps(
        &mut self,
        steps: &mut Vec<InboundMessage<PositionedEntry>>,
    ) -> Result<ControlFlow<()>> {
        if steps.is_empty() {
            return Ok(ControlFlow::Continue(()));
        }
        match self.apply(verify(std::mem::take(steps), &self.sync_state.rosters)?) {
            Err(crate::Error::RelayRolledBack) => {
                let latest = self.sync_state.rosters.restarts().latest().map(|it| it.id);
                legacy_restarts::look_at_restored_log(self, latest).map(ControlFlow::Break)
            }
            applied => applied.map(ControlFlow::Continue),
        }
    }

    /// What to send. Call it after [`Self::handle`], after a local commit, and at
    /// [`Self::wake_at`].
    pub fn poll(&mut self, now_ms: u64) -> Result<Vec<ToRelay>> {
        self.freshness.note_waiting(&self.device);
        self.finish_purges(now_ms)?;
        self.end_if_suspended()?;
        self.end_rest_if_due(now_ms)?;
        continuation::complete_announced_load(self, now_ms)?;
        if self.session.is_open() {
            self.session.outgoing.forget_wake_time();
            copies::enrol_successor(self, now_ms)?;
        }
        if self.session.is_open() {
            reloading::poll(self)?;
        }
        if self.session.is_open() {
            rereading::poll(self)?;
        }
        if self.session.is_open() {
            last_verdicts::poll(self, now_ms)?;
        }
        if self.session.is_open() {
            recovery::poll(self, now_ms)?;
        }
        if self.session.is_open() {
            hidden_circles::fetch(self, now_ms)?;
            send::send_entries(self, now_ms)?;
            self.with_files(now_ms, FileTransfers::announce)?;
            load::shortcuts::survey(self)?;
            // What is to be sent goes first, and the longer work waits for the next poll.
            if self.session.outgoing.is_empty() {
                self.with_loader(|loader, syncer| loader.poll(syncer, now_ms))?;
                if self.session.has_announced_a_load() || !self.session.is_welcome() {
                    return Ok(self.session.outgoing.take());
                }
                export::publish(self, now_ms)?;
            } else {
                self.session.wake_by(now_ms);
            }
            tails::fetch_tails(
                &mut self.session,
                &self.sync_state,
                &self.device,
                &self.rules,
            )?;
            self.download(now_ms);
            self.with_files(now_ms, FileTransfers::poll)?;
            self.shrink(now_ms);
            self.merge(now_ms)?;
            if self.standing() == SyncStatus::Current {
                self.session.note_current();
            }
            self.rest_if_done(now_ms)?;
        } else {
            self.merge(now_ms)?;
        }
        // It is added last, since a device that always had one to send would never get to the
        // longer work above.
        self.session
            .outgoing
            .extend(self.flow.acknowledgement(now_ms));
        Ok(self.session.outgoing.take())
    }

    /// Wipes out what a purge has had to leave, because of a reader or a full disk, or what the app has
    /// dismissed. [`Self::poll`] does this too, but it needs no connection.
    pub fn finish_purges(&mut self, now_ms: u64) -> Result<()> {
        if self.ahead_of_disk {
            return Ok(());
        }
        let until = self.scrub_waits_until.take();
        let until = until.unwrap_or(now_ms + LONGEST_WAIT_TO_SCRUB_MS);
        if !self.has_traces {
            self.device.lock().read(|database| {
                if traces::owes_tables(database)? {
                    let waits = now_ms < until
                        && expects_leftovers(database, &self.sync_state, self.identity.id());
                    self.scrub_waits_until = waits.then_some(until);
                    self.has_traces = !waits;
                }
                Ok(())
            })?;
        }
        if self.purges_due_at().is_some_and(|at| at <= now_ms) {
            self.wipe_pause_ms = (2 * self.wipe_pause_ms).clamp(WIPE_PAUSES_MS.0, WIPE_PAUSES_MS.1);
            self.wipe_again_at = now_ms + self.wipe_pause_ms;
            self.wipe_traces();
        }
        Ok(())
    }

    /// When [`Self::finish_purges`] has work to try again.
    pub fn purges_due_at(&self) -> Option<u64> {
        let retry = self.has_traces.then_some(self.wipe_again_at);
        (retry.or(self.scrub_waits_until)).filter(|_| !self.ahead_of_disk)
    }

    /// When to poll again if nothing else happens.
    pub fn wake_at(&self) -> Option<u64> {
        let times = [
            self.session.outgoing.wake_at(),
            self.pocket.wake_at(),
            self.merger.wake_at(),
            self.purges_due_at(),
        ];
        times.into_iter().flatten().min()
    }

    /// Asks the relay where the log ends, so that [`SyncStatus::Current`] covers all that was saved
    /// before now.
    pub fn confirm(&mut self) {
        self.session.confirm();
        self.wipe_again_at = 0;
        self.may_have_to_reload = true;
        self.session.sender.note_sync_wanted();
        self.session.reporter.note_sync_wanted();
    }

    /// The longest that the relay has promised to stay silent, once it has welcomed the device.
    pub fn heartbeat_ms(&self) -> Option<u32> {
        self.session.heartbeat_ms().or(self.pocket.heartbeat_ms())
    }

    /// Whether the relay has shown that it works. One with a full disk still welcomes devices, so
    /// once entries have gone unanswered, only saving one counts.
    pub fn is_served(&self) -> bool {
        let session = &self.session;
        let has_nothing_to_save = session.sender.is_idle() && !session.has_work();
        session.is_welcome()
            && (!self.left_unanswered || session.sender.has_saved() || has_nothing_to_save)
    }

    /// Whether it has been sent the log as far as the relay has said that it goes.
    pub fn is_level(&self) -> bool {
        self.session.is_welcome() && self.session.has_reached_head()
    }

    /// What keeps it from being current until another member helps, or a budget is renewed.
    pub fn obstacle(&self) -> Option<crate::Error> {
        let has_read_all = self.session.has_reached_head() && !self.sync_state.is_loading();
        match self.standing() {
            // A read of a file waits on a sync, and must not fail for what holds up the rest.
            _ if self.session.files.is_awaited() => None,
            SyncStatus::Working if has_read_all && self.session.reporter.is_held_up() => {
                Some(crate::Error::RelayRestored)
            }
            SyncStatus::BadKey(audience, _) | SyncStatus::BadCheckpoint(audience)
                if self.is_on_hold(audience) =>
            {
                Some(circlestore_protocol::Rejection::Unconfirmed.into())
            }
            SyncStatus::BadCheckpoint(audience)
                if self.sync_state.recovery.waits(audience)
                    || (self.sync_state.retry_states.get(&audience))
                        .is_some_and(|it| it.awaits_a_source()) =>
            {
                Some(crate::Error::RelayRestored)
            }
            SyncStatus::Working if has_read_all => (self.session.sender.obstacle()).or_else(|| {
                self.session
                    .files
                    .obstacle()
                    .filter(|_| self.session.sender.is_idle())
            }),
            standing => standing.obstacle(),
        }
    }

    fn is_on_hold(&self, audience: Audience) -> bool {
        (self.sync_state.rosters).is_on_hold(
            self.identity.id(),
            audience,
            circlestore_protocol::Rosters::NOW,
        )
    }

    /// Where it stands.
    pub fn standing(&self) -> SyncStatus {
        let Self {
            session,
            sync_state,
            ..
        } = self;
        if sync_state.revoked
            && !self.awaits_an_answer
            && !self.ahead_of_disk
            && !session.has_work()
        {
            SyncStatus::Revoked
        } else if session.is_over() {
            SyncStatus::Reconnect
        } else if self.pocket.is_resting() {
            SyncStatus::Resting
        } else if !session.is_welcome() {
            SyncStatus::Greeting
        } else if !session.has_reached_head()
            || session.sender.is_busy(self.owes_its_share_now())
            || session.reporter.is_busy()
            || sync_state.is_loading()
        {
            SyncStatus::Working
        } else if session.passes_over_for_a_load() {
            match sync_state.store_missing {
                _ if sync_state.transfers.contains_key(&Audience::Store) => SyncStatus::Working,
                _ if sync_state.staged.is_some() => SyncStatus::Working,
                Some(epoch) => SyncStatus::BadKey(Audience::Store, epoch),
                None if sync_state.is_stuck(Audience::Store) => {
                    SyncStatus::BadCheckpoint(Audience::Store)
                }
                None => SyncStatus::Working,
            }
        } else if let Some(epoch) = sync_state.store_missing {
            SyncStatus::BadKey(Audience::Store, epoch)
        } else if sync_state.rereading.is_some() {
            SyncStatus::Working
        } else if sync_state.is_changing_identity && session.has_work() {
            // A copy's outbox waits for its new id, which needs no circle.
            SyncStatus::Working
        } else if let Some(circle) = sync_state
            .loading
            .iter()
            .find(|circle| sync_state.is_stuck((**circle).into()))
        {
            SyncStatus::BadCheckpoint((*circle).into())
        } else if session.outbox_waits()
            && let Some((audience, epoch)) = sync_state.missing_keys().next()
        {
            SyncStatus::BadKey(audience, epoch)
        } else if session.has_work()
            || session.reporter.keeps_items_pending()
            || session.files.is_busy()
            || self.shrinker == Shrinker::Shrinking
            || (self.owes_its_share_now() && session.publisher.is_busy())
            || self.merger.holds_up(self.owes_its_share_now())
        {
            SyncStatus::Working
        } else {
            sync_state
                .missing_keys()
                .next()
                .map_or(SyncStatus::Current, |(audience, epoch)| {
                    SyncStatus::BadKey(audience, epoch)
                })
        }
    }

    /// Returns the one that has ended.
    fn start_session(&mut self) -> Session {
        self.left_unanswered =
            !self.session.sender.is_idle() || (self.left_unanswered && !self.is_served());
        self.cache.end_session();
        let mut ended = std::mem::take(&mut self.session);
        self.session.sender = ended.sender.hand_over();
        ended
    }

    /// In one transaction, unless a circle becomes due for a load. That comes before the next block.
    fn apply(&mut self, steps: Vec<InboundMessage<Verified>>) -> Result<()> {
        let mut steps = steps.into_iter().peekable();
        while steps.len() > 0 {
            let outcome = self.transact(|batch| {
                while let Some(step) = steps.next_if(|step| {
                    batch.session.due.is_empty()
                        || matches!(step.action, InboundAction::History { .. })
                }) {
                    batch.apply(step)?;
                }
                Ok(())
            });
            if let Err(crate::Error::Rows(circlestore_rows::Error::MigrationAbandoned)) = outcome {
                // The blocks are sent again, and this time the migration loses without being run.
                self.session
                    .end(connection::phase::EndReason::MigrationAbandoned);
                return self.recover();
            }
            if let Err(
                error @ crate::Error::Rows(circlestore_rows::Error::CircleFailed { circle, .. }),
            ) = outcome
            {
                // The blocks are sent again, and are folded without that circle.
                self.session.end(connection::phase::EndReason::CircleFailed);
                self.recover()?;
                return self.transact(|batch| {
                    receive::circles::reload_after_failure(batch, circle, error)
                });
            }
            if outcome.as_ref().is_err_and(strays::are_the_cause) {
                return strays::mend(self);
            }
            if let Err(error) = outcome {
                if matches!(&error, crate::Error::Rows(it) if it.is_an_unreadable_value()) {
                    return load::rereading::begin_for_damage(self, error);
                }
                return self
                    .with_loader(|loader, syncer| loader.follow_failed_commit(syncer, error));
            }
            self.with_loader(|loader, syncer| loader.load_due_circles(syncer))?;
        }
        Ok(())
    }

    /// Pages that the outbox or a load is about to use again are not worth giving back.
    fn shrink(&mut self, now_ms: u64) {
        let (session, sync_state) = (&self.session, &self.sync_state);
        let is_loading = !sync_state.transfers.is_empty() || sync_state.is_loading();
        if session.has_work() || is_loading || sync_state.staged.is_some() {
            return self.shrinker.note_work();
        }
        self.shrinker.poll(&self.device);
        if self.shrinker == Shrinker::Shrinking {
            self.merger.look_again();
            self.session.wake_by(now_ms + 1);
        }
    }

    /// A merge waits for catching up, which the app cares more about.
    fn merge(&mut self, now_ms: u64) -> Result<()> {
        let is_loading = self.sync_state.is_loading() || self.sync_state.staged.is_some();
        if is_loading || !(self.is_level() || self.pocket.is_resting()) {
            self.merger.pause();
            return Ok(());
        }
        let may_exit = self.owes_its_share_now();
        self.merger.poll(&self.device, now_ms, may_exit)
    }

    fn with_files(
        &mut self,
        now_ms: u64,
        step: fn(&mut FileTransfers, FileContext<'_>) -> Result<()>,
    ) -> Result<()> {
        if !self.session.is_welcome() {
            return Ok(());
        }
        let context = FileContext {
            device: &self.device,
            sync_state: &self.sync_state,
            outgoing: &mut self.session.outgoing,
            now_ms,
            relay_unix_ms: self.greeting.relay_unix_ms(now_ms),
        };
        step(&mut self.session.files, context)
    }

    /// The loader runs transactions of its own, for which it needs the rest of the syncer.
    fn with_loader(
        &mut self,
        work: impl FnOnce(&mut Loader, &mut Self) -> Result<()>,
    ) -> Result<()> {
        let mut loader = std::mem::take(&mut self.loader);
        let outcome = work(&mut loader, self);
        self.loader = loader;
        outcome
    }

    /// Reads back from disk what a failed transaction may have changed in memory.
    fn recover(&mut self) -> Result<()> {
        if self.ahead_of_disk {
            let mut sync_state = self.device.lock().read(|database| {
                self.device.refresh_identity(database)?;
                SyncState::load(database, self.device.store())
            })?;
            sync_state.retry_states = std::mem::take(&mut self.sync_state.retry_states);
            (self.sync_state, self.ahead_of_disk) = (sync_state, false);
        }
        Ok(())
    }

    fn transact(&mut self, work: impl FnOnce(&mut ReceiveBatch<'_>) -> Result<()>) -> Result<()> {
        // A founder whom a power cut took back to before her pin would have to load her own rows.
        let durability = match self.session.owes_first_rows() {
            true => Durability::Durable,
            false => Durability::Recomputable,
        };
        self.transact_with(durability, work)
    }

    fn transact_with(
        &mut self,
        durability: Durability,
        work: impl FnOnce(&mut ReceiveBatch<'_>) -> Result<()>,
    ) -> Result<()> {
        self.ahead_of_disk = true;
        let device = self.device.clone();
        let (mut locked, size_rule) = (device.lock(), self.size_rule());
        let mut has_entries_to_sync = false;
        let events = locked.write(durability, |database| {
            let (before, was_idle) = (
                database.progress().last.number,
                database.outbox().items().is_empty(),
            );
            if self.session.relay_unix_ms > 0 {
                crate::storage::age_clock::advance(database, self.session.relay_unix_ms)?;
            }
            let mut batch = ReceiveBatch::new(
                &self.device,
                database,
                &mut self.sync_state,
                &mut self.session,
                size_rule,
            );
            work(&mut batch)?;
            let events = batch.finish(&mut self.has_traces)?;
            // A device that a power cut takes back past more of its entries than the relay has receipts for looks like
            // a restored backup, and gives up what it has queued. Entries from no outbox, such as a keeper's pins,
            // come with no durable commit of their own.
            let after = database.progress().last.number;
            has_entries_to_sync = was_idle && after != before
                || after / ENTRIES_BETWEEN_SYNCS != before / ENTRIES_BETWEEN_SYNCS;
            Ok(events)
        })?;
        self.follow_commit(locked, events, has_entries_to_sync)
    }

    fn follow_commit(
        &mut self,
        mut locked: LockedDatabase,
        events: Vec<Event>,
        must_sync: bool,
    ) -> Result<()> {
        if events
            .iter()
            .any(|event| matches!(event, Event::Copied { .. }))
        {
            self.device.refresh_identity(&locked)?;
        }
        self.ahead_of_disk = false;
        // A power cut must not take back a circle that the app has been shown and may write to, nor
        // the device's new id, nor a rejection.
        let must_last = |event: &Event| match event {
            Event::Outbox { state, .. } => *state == crate::ItemState::Rejected,
            _ => matches!(event, Event::Circle { .. } | Event::Copied { .. }),
        };
        let synced = (must_sync || events.iter().any(must_last)).then(|| {
            locked.write(Durability::Durable, |database| {
                database.put("circles shown at", &self.device.random().bytes::<8>())
            })
        });
        // The commit stands even if that has failed, so the app must hear of it.
        self.device.announce(locked, events);
        self.loader.close_if_abandoned(&self.sync_state);
        self.wipe_traces();
        synced.unwrap_or(Ok(()))
    }

    fn wipe_traces(&mut self) {
        if self.has_traces {
            // A revoked device merges at once, and only one merge can be open.
            if self.sync_state.revoked {
                self.merger = Merger::default();
            }
            self.has_traces = !self.device.wipe_traces();
            if !self.has_traces {
                (self.wipe_again_at, self.wipe_pause_ms) = (0, 0);
            }
            self.merger.look_again();
            self.shrinker.note_work();
            // A search index that is built again lists its rows in another order.
            self.device.refresh_watches();
        }
    }

    /// Whether the device may disconnect as soon as it is current, and so must first do its share
    /// of publishing and vouching. One that stays connected does that afterwards, unless it is a
    /// keeper, whose app syncs for that very purpose.
    fn owes_its_share_now(&self) -> bool {
        let stays = self.stays_connected && self.pocket.is_on_screen() && !self.rules.keeper;
        self.session.is_awaited() && !stays
    }

    fn size_rule(&self) -> SizeRule {
        SizeRule::new(&self.rules, self.pocket.is_on_screen())
    }

    fn download(&mut self, now_ms: u64) {
        let session = &mut self.session;
        if session.downloads.end_rests(now_ms, &mut session.outgoing) {
            session.end(EndReason::NewOfferNeeded);
        }
        session.downloads.ask(
            &self.sync_state,
            self.cache.is_in_use(now_ms),
            &mut session.outgoing,
        );
    }

    /// Takes the requests for chunks out of what [`Self::poll`] has returned, if there is a cache to
    /// ask, and returns the fetches to start. If the cache has failed, it puts requests back.
    ///
    /// A driver that cannot speak HTTP never calls this.
    pub fn divert_to_cache(&mut self, now_ms: u64, outgoing: &mut Vec<ToRelay>) -> Vec<ChunkFetch> {
        let unix_ms = self.greeting.relay_unix_ms(now_ms);
        self.cache.divert(
            now_ms,
            outgoing,
            self.device.store(),
            &self.identity,
            unix_ms,
        )
    }

    /// Takes in the bodies of fetches, with `None` for any that failed or was not answered with
    /// status 200. Poll afterwards.
    pub fn fetched(&mut self, now_ms: u64, answers: Vec<(Hash, Option<Bytes>)>) -> Result<()> {
        continuation::complete_announced_load(self, now_ms)?;
        let steps = self.cache.take_answers(now_ms, answers);
        self.apply(steps)
    }

    /// Says whether anyone is looking at the app. It starts on screen. Poll after a change.
    ///
    /// Off screen, the device is sent no stream of writes. It still sends its own at once, learns
    /// their verdicts and purges what it loses access to, and it catches up on a slow timer.
    pub fn set_on_screen(&mut self, is_on_screen: bool) {
        self.pocket.set_on_screen(is_on_screen);
    }

    /// Replaces [`Self::CATCH_UP_EVERY`], from the next rest on.
    pub fn set_catch_up_interval(&mut self, interval: Duration) {
        self.pocket.set_catch_up_interval(interval);
    }

    /// Whether connecting can wait, because the device is off screen and has nothing to send.
    pub fn may_stay_offline(&self) -> bool {
        !self.pocket.is_on_screen()
            && pocket::last_item(&self.device).is_ok_and(|last| last == 0)
            && pocket::has_file_work(&self.device).is_ok_and(|has_any| !has_any)
    }

    /// Counts a failed connection, and returns how long to pause for as long as
    /// [`Self::may_stay_offline`] holds. Trying every few seconds would keep a phone's radio awake,
    /// and after a relay's restart these devices should not crowd out those on screen.
    pub fn pause_off_screen(&mut self) -> Duration {
        self.pocket.pause_after_failure(&mut self.device.random())
    }

    fn end_rest_if_due(&mut self, now_ms: u64) -> Result<()> {
        let Some(waking) =
            self.pocket
                .wake_if_due(now_ms, self.session.is_awaited(), &self.device)?
        else {
            return Ok(());
        };
        let cursors = self.cursors()?;
        match waking {
            Waking::ToSend => self.say_hello_to_send(cursors),
            Waking::ToCatchUp => self.say_hello(cursors),
        }
        self.greeting.await_again();
        Ok(())
    }

    /// Ends the session of a device that is off screen, once it has nothing left to do.
    fn rest_if_done(&mut self, now_ms: u64) -> Result<()> {
        let status = self.standing();
        if !self
            .pocket
            .is_time_to_rest(now_ms, status, &mut self.session)
        {
            return Ok(());
        }
        // An item that was queued since this poll looked at the outbox has not been sent. So unless
        // items are known to be stuck, any item ends the rest.
        let last_item = match self.session.has_work() {
            true => pocket::last_item(&self.device)?,
            false => 0,
        };
        let position = self.cursors()?.roster.position;
        tracing::debug!(%position, "the device rests");
        let mut ended = self.start_session();
        self.session.outgoing.extend(ended.outgoing.take());
        self.session.outgoing.push(ToRelay::Rest(position));
        self.pocket
            .rest(now_ms, last_item, &mut self.device.random());
        self.device.0.listeners.tell(Event::Resting);
        Ok(())
    }

    fn say_hello(&mut self, cursors: Cursors) {
        self.session.hello(cursors.data.position);
        let hello = self
            .greeting
            .hello(self.device.store(), &self.identity, cursors);
        self.session.outgoing.push(ToRelay::Hello(hello));
    }

    /// Its `Welcome` may be a moment old, so it answers no question about where the log ends.
    fn say_hello_to_send(&mut self, cursors: Cursors) {
        self.session.start_at(cursors.data.position);
        let mut hello = self
            .greeting
            .hello(self.device.store(), &self.identity, cursors);
        hello.woke_to_send = true;
        self.session.outgoing.push(ToRelay::Hello(hello));
    }

    fn cursors(&self) -> Result<Cursors> {
        let progress = self
            .device
            .lock()
            .read(|database| Ok(database.progress().clone()))?;
        let terms = self
            .sync_state
            .terms(Audience::Store, &progress.chain, Position::START);
        Ok(Cursors {
            roster: progress.roster,
            data: (self.sync_state.rereading).map_or(progress.data, |it| it.downloaded),
            terms: (self.to_state(terms)?).filter(|_| !self.sync_state.has_begun_rereading()),
            // What has only been downloaded has decided none of the device's own entries.
            own_after: if self.session.sender.receipts().lacks_receipts()
                || self.sync_state.has_begun_rereading()
            {
                Some(Position::START)
            } else {
                progress.identity.unlisted_since()
            },
            circles: self.circles_to_name(progress.roster.position),
        })
    }

    /// A relay takes a device with no cursor for a new one, and does not ask.
    fn circles_to_name(&self, cursor: Position) -> Option<Vec<CircleClaim>> {
        let user = self.sync_state.user_of(self.identity.id());
        let claims = || user.map_or(Vec::new(), |it| self.sync_state.rosters.claims_of(it));
        (cursor == Position::START || self.greeting.must_name_circles(cursor)).then(claims)
    }

    /// A device that would sooner replay is offered checkpoints once it cannot, and may have to
    /// refuse some.
    fn to_state(&self, terms: OfferTerms) -> Result<Option<OfferTerms>> {
        // The latest checkpoints are sealed with keys that a device on hold lacks.
        let may_load =
            self.rules.load && !self.sync_state.is_replaying && !self.is_on_hold(Audience::Store);
        // A consumer of the change feed would miss the writes that a load passes over.
        let may_load = may_load
            && !self
                .device
                .lock()
                .read(|it| Ok(it.rows().is_store_fed()?))?;
        Ok(Some(terms)
            .filter(|terms| may_load || terms.only_trim_point || !terms.refused.is_empty()))
    }

    /// Starts a new session on the open connection, from where the device now stands. The relay
    /// then offers checkpoints as it would to a device that had just connected.
    fn greet_again(&mut self) -> Result<()> {
        let cursors = self.cursors()?;
        tracing::debug!(data = %cursors.data.position, "greeting the relay again");
        let ended = self.start_session();
        self.session.go_on_from(&ended, cursors.data.position);
        self.say_hello(cursors);
        self.greeting.await_again();
        Ok(())
    }
}
