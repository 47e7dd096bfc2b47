//! The top of syncing. It alone knows all the parts, the order in which they run, and the [`Mode`].
//!
//! | module | what it does |
//! | --- | --- |
//! | `mode` | what a connection is for |
//! | `hearing` | what a message means in each mode, and which mode follows |
//! | `parts` | routes signals and answers to the parts |
//! | `dispatch` | routes the messages that need a transaction |
//! | `hello` | words a `Hello` |
//! | `standing`, `freshness` | whether the device is current, and when it last was |

mod dispatch;
mod freshness;
mod hearing;
mod hello;
mod mode;
mod parts;
mod standing;

use std::{ops::ControlFlow, time::Duration};

use bytes::Bytes;
use circlestore_protocol::{
    Hash, Position, WriteKind,
    message::{CloseReason, PositionedEntry, ToDevice, ToRelay},
};

use self::{
    dispatch::Dispatch,
    freshness::Freshness,
    hearing::{Heard, Hearing},
    mode::Mode,
    parts::Parts,
    standing::Outlook,
};
use super::{
    audiences::{circles, keys, transfers},
    connection::{
        chunk_cache::{CacheFetches, ChunkFetch},
        flow::Flow,
        greeting::Greeting,
        pocket::{self, Pocket, PocketEvent, Waking},
    },
    copies::hidden_circles,
    enrolment::{Enrolling, copy::CopyEnrolment},
    files::{FileContext, FileTransfers},
    inbound::{
        messages::{InboundMessage, Verified},
        roster_checks, verifying,
    },
    load::{
        loader::LoadEvent,
        reloading, replacing,
        shortcuts::{self, Survey},
        size::SizeRule,
        strays, tails,
    },
    outcomes::handing_over,
    publish::{FirstRowsRefused, Occasion},
    recovery::{
        conversion,
        legacy_restarts::{RestartedLog, Unchecked},
    },
    replica::Replica,
    send::{
        context::Basis,
        outbound::{self, Round},
        unasked::{self, StepOutcome},
    },
    session::{Session, phase::EndReason, relay_clock::RelayClock},
    status::SyncStatus,
};
use crate::{
    CheckpointRules, Device, Error, Event, Result,
    storage::{Durability, Lane, handovers},
};

/// Keeps one device in step with its store, over one connection at a time. A device has at most
/// one.
///
/// After an error, close the connection. Nothing of the transaction that it arose in has been
/// applied, and the syncer can go on with the next connection.
pub struct Syncer {
    replica: Replica,
    mode: Mode,
    parts: Parts,

    greeting: Greeting,
    flow: Flow,
    cache: CacheFetches,
    pocket: Pocket,
    freshness: Freshness,
    unchecked: Unchecked,
    copy_enrolment: CopyEnrolment,
    stays_connected: bool,
    /// The app may have asked for a reload since that was last looked up.
    may_have_to_reload: bool,
    /// The device has been revoked and has kept its keys, and no relay has yet said what has become of that.
    awaits_an_answer: bool,
    /// A relay has put off the hand-overs of this revoked or suspended device, which tries again when it is next started.
    is_put_off: bool,
    /// The suspension during which hand-overs were last delivered. Every greeting ends with word of it, so a device that
    /// then offered its refused ones again would connect without end, and never tell the app that it is suspended.
    delivered_during: Option<Position>,
    /// An earlier connection ended with entries unanswered, and no later one has done better.
    left_unanswered: bool,
}

impl Syncer {
    /// How often a device that is off screen catches up, unless it is told otherwise.
    pub const CATCH_UP_EVERY: Duration = Pocket::CATCH_UP_EVERY;

    /// Reads the device's rosters and keys.
    pub fn new(device: &Device) -> Result<Self> {
        let mut replica = Replica::load(device)?;
        let awaits_an_answer = (device.lock()).read(|it| keys::awaits_an_answer(it))?;
        conversion::convert(&mut replica)?;
        let pocket = Pocket::default();
        let mut syncer = Self {
            parts: Parts::new(SizeRule::new(&replica.rules, pocket.is_on_screen())),
            replica,
            mode: Mode::Live,
            greeting: Greeting::default(),
            flow: Flow::default(),
            cache: CacheFetches::default(),
            pocket,
            freshness: Freshness::default(),
            unchecked: Unchecked::default(),
            copy_enrolment: CopyEnrolment::Due,
            stays_connected: false,
            may_have_to_reload: true,
            awaits_an_answer,
            is_put_off: false,
            delivered_during: None,
            left_unanswered: false,
        };
        syncer.route_signals();
        syncer.update_size_rule();
        // There is no telling whether a relay will be reached. If this fails, the next poll sees to it.
        let _ = syncer.scrub_without_a_copy();
        syncer.mode = syncer.first_mode();
        Ok(syncer)
    }

    /// Says whether to load checkpoints, and when to publish them.
    pub fn set_checkpoint_rules(&mut self, rules: CheckpointRules) {
        self.replica.rules = rules;
        self.update_size_rule();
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
        self.replica.recover()?;
        self.parts.loader.pause();
        self.replica.identity = self.replica.device.identity();
        self.start_session();
        // A mode that was chosen for this connection lasts until a relay has been reached.
        if self.greeting.connected(relay) {
            self.mode = self.first_mode();
        }
        self.flow = Flow::default();
        self.parts.sender.connected();
        self.pocket.connected();
        self.replica.upkeep.merger.look_again();
        Ok(())
    }

    /// Says that the connection has ended. Without this, writes that are made before the next one
    /// count as sent, and end as `DeviceCopied` if the device turns out to be a copy.
    pub fn disconnected(&mut self) {
        self.replica.session.stop_signing();
        self.parts.loader.pause();
    }

    /// Takes in messages from the relay. The more at once, the fewer transactions and rebases they
    /// cost.
    pub fn handle(&mut self, now_ms: u64, messages: Vec<ToDevice>) -> Result<()> {
        self.routed(|it| it.take_messages(now_ms, messages))
    }

    /// What to send. Call it after [`Self::handle`], after a local commit, and at
    /// [`Self::wake_at`].
    pub fn poll(&mut self, now_ms: u64) -> Result<Vec<ToRelay>> {
        self.freshness.note_waiting(&self.replica.device);
        // A new copy would be in the way of a load of the store.
        let has_a_use = self.replica.sync_state.staged.is_some() || self.is_folding();
        let upkeep = &mut self.replica.upkeep;
        upkeep.note_session(self.replica.session.is_open() && has_a_use, now_ms);
        if upkeep.copy_waits_until().is_some_and(|at| at <= now_ms) {
            self.scrub_without_a_copy()?;
        }
        self.replica.finish_purges(now_ms)?;
        if self.hand_over_last_writes(now_ms)?.is_break() {
            return Ok(self.replica.session.outgoing.take());
        }
        self.end_if_suspended()?;
        self.end_rest_if_due(now_ms)?;
        self.complete_announced_load(now_ms)?;
        if self.replica.session.is_open() {
            self.replica.session.outgoing.forget_wake_time();
        }
        for step in Self::STEPS_BEFORE_SENDING {
            if self.replica.session.is_open() {
                self.routed(|it| step(it, now_ms))?;
            }
        }
        if !self.replica.session.is_open() {
            self.merge(now_ms)?;
        } else if self.routed(|it| it.work(now_ms))?.is_break() {
            return Ok(self.replica.session.outgoing.take());
        }
        // It is added last, since a device that always had one to send would never get to the longer work.
        let outgoing = &mut self.replica.session.outgoing;
        outgoing.extend(self.flow.acknowledgement(now_ms));
        Ok(outgoing.take())
    }

    /// Wipes out what a purge has had to leave, because of a reader or a full disk, or what the app has
    /// dismissed. It is for a device that has no connection: [`Self::poll`] does the same without holding up the app.
    pub fn finish_purges(&mut self, now_ms: u64) -> Result<()> {
        self.replica.finish_purges(now_ms)?;
        self.scrub_without_a_copy()
    }

    /// When [`Self::finish_purges`] has work to try again.
    pub fn purges_due_at(&self) -> Option<u64> {
        let upkeep = &self.replica.upkeep;
        let due_at = upkeep
            .needs_a_copy()
            .then_some(0)
            .or(upkeep.purges_due_at());
        due_at.filter(|_| !self.replica.is_ahead_of_disk())
    }

    /// When to poll again if nothing else happens.
    pub fn wake_at(&self) -> Option<u64> {
        let upkeep = &self.replica.upkeep;
        let times = [
            self.replica.session.outgoing.wake_at(),
            match &self.mode {
                Mode::Resting(rest) => Some(rest.wake_at()),
                _ => self.pocket.wake_at(),
            },
            upkeep.merger.wake_at(),
            (upkeep.purges_due_at().or(upkeep.copy_waits_until()))
                .filter(|_| !self.replica.is_ahead_of_disk()),
        ];
        times.into_iter().flatten().min()
    }

    /// Asks the relay where the log ends, so that [`SyncStatus::Current`] covers all that was saved
    /// before now.
    pub fn confirm(&mut self) {
        self.replica.session.confirm();
        self.replica.upkeep.note_sync_wanted();
        self.parts.files.note_sync_wanted();
        self.parts.handovers.note_sync_wanted();
        self.may_have_to_reload = true;
        self.parts.sender.note_sync_wanted();
        self.parts.reporter.note_sync_wanted();
        self.parts.retirer.note_sync_wanted();
    }

    /// The longest that the relay has promised to stay silent, once it has welcomed the device.
    pub fn heartbeat_ms(&self) -> Option<u32> {
        match &self.mode {
            Mode::Resting(rest) => rest.heartbeat_ms(),
            _ => self.replica.session.heartbeat_ms(),
        }
    }

    /// Whether the relay has shown that it works. One with a full disk still welcomes devices, so
    /// once entries have gone unanswered, only saving one counts.
    pub fn is_served(&self) -> bool {
        let (session, sender) = (&self.replica.session, &self.parts.sender);
        let has_nothing_to_save = sender.is_idle() && !session.has_work();
        session.is_welcome() && (!self.left_unanswered || sender.has_saved() || has_nothing_to_save)
    }

    /// Whether it has been sent the log as far as the relay has said that it goes.
    pub fn is_level(&self) -> bool {
        self.replica.session.is_level()
    }

    /// What keeps it from being current until another member helps, or a budget is renewed.
    pub fn obstacle(&self) -> Option<Error> {
        self.outlook().obstacle()
    }

    /// As [`Device::require_current_app`]. A sync that has done all else ends with this.
    pub fn require_current_app(&self) -> Result<()> {
        self.replica.device.require_current_app()
    }

    /// As [`Device::require_handovers_delivered`].
    pub fn require_handovers_delivered(&self) -> Result<()> {
        self.replica.device.require_handovers_delivered()
    }

    /// Where it stands.
    pub fn standing(&self) -> SyncStatus {
        self.outlook().standing()
    }

    /// Takes the requests for chunks out of what [`Self::poll`] has returned, if there is a cache to
    /// ask, and returns the fetches to start. If the cache has failed, it puts requests back.
    ///
    /// A driver that cannot speak HTTP never calls this.
    pub fn divert_to_cache(&mut self, now_ms: u64, outgoing: &mut Vec<ToRelay>) -> Vec<ChunkFetch> {
        let unix_ms = self.replica.clock.unix_ms(now_ms);
        self.cache.divert(
            now_ms,
            outgoing,
            self.replica.device.store(),
            &self.replica.identity,
            unix_ms,
        )
    }

    /// Takes in the bodies of fetches, with `None` for any that failed or was not answered with
    /// status 200. Poll afterwards.
    pub fn fetched(&mut self, now_ms: u64, answers: Vec<(Hash, Option<Bytes>)>) -> Result<()> {
        self.complete_announced_load(now_ms)?;
        let steps = self.cache.take_answers(now_ms, answers);
        self.apply(steps)
    }

    /// Says whether anyone is looking at the app. It starts on screen. Poll after a change.
    ///
    /// Off screen, the device is sent no stream of writes. It still sends its own at once, learns
    /// their verdicts and purges what it loses access to, and it catches up on a slow timer.
    pub fn set_on_screen(&mut self, is_on_screen: bool) {
        self.pocket.set_on_screen(is_on_screen);
        self.update_size_rule();
    }

    /// Replaces [`Self::CATCH_UP_EVERY`], from the next rest on.
    pub fn set_catch_up_interval(&mut self, interval: Duration) {
        self.pocket.set_catch_up_interval(interval);
    }

    /// Whether connecting can wait, because the device is off screen and has nothing to send.
    pub fn may_stay_offline(&self) -> bool {
        !self.pocket.is_on_screen()
            && pocket::last_item(&self.replica.device).is_ok_and(|last| last == 0)
            && pocket::has_file_work(&self.replica.device).is_ok_and(|has_any| !has_any)
    }

    /// Counts a failed connection, and returns how long to pause for as long as
    /// [`Self::may_stay_offline`] holds. Trying every few seconds would keep a phone's radio awake,
    /// and after a relay's restart these devices should not crowd out those on screen.
    pub fn pause_off_screen(&mut self) -> Duration {
        self.pocket
            .pause_after_failure(&mut self.replica.device.random())
    }

    /// The bound of that pause after so many earlier failures. It is at least half as long.
    pub fn longest_pause_off_screen(failures: u32) -> Duration {
        pocket::Pocket::longest_pause(failures)
    }

    /// Whether the link carries a backlog, a large write or a file.
    pub(super) fn is_link_loaded(&self) -> bool {
        self.flow.is_loaded() || self.parts.sender.is_uploading() || self.is_downloading_files()
    }

    pub(super) fn is_downloading_files(&self) -> bool {
        self.parts.files.is_downloading()
    }

    /// Whether a load has been put in view on this connection.
    pub(super) fn has_loaded(&self) -> bool {
        self.replica.session.has_loaded()
    }
}

/// Routing.
impl Syncer {
    /// Runs a step, and then routes the signals that it has left, even if it fails.
    fn routed<T>(&mut self, step: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let outcome = step(self);
        self.route_signals();
        outcome
    }

    fn route_signals(&mut self) {
        for signal in self.replica.signals.drain(..) {
            self.parts.route(&mut self.mode, signal);
        }
        // After a failed transaction, the disk may still have the copy.
        if !self.replica.is_ahead_of_disk() && self.replica.sync_state.staged.is_none() {
            self.parts.loader.close_copy();
            self.replica.note_copy_closed();
        }
    }

    fn hearing(&mut self) -> Hearing<'_> {
        Hearing {
            mode: &mut self.mode,
            replica: &mut self.replica,
            greeting: &mut self.greeting,
            cache: &mut self.cache,
            reporter: &mut self.parts.reporter,
            unchecked: &mut self.unchecked,
            copy_enrolment: &mut self.copy_enrolment,
            awaits_an_answer: &mut self.awaits_an_answer,
        }
    }

    fn outlook(&self) -> Outlook<'_> {
        Outlook {
            replica: &self.replica,
            mode: &self.mode,
            parts: &self.parts,
            awaits_an_answer: self.awaits_an_answer,
            must_hand_over: self.must_hand_over(),
            owes_its_share: self.owes_its_share_now(),
        }
    }

    fn occasion(&self, now_ms: u64) -> Occasion {
        Occasion {
            now_ms,
            is_hurried: self.owes_its_share_now(),
            // What an export notes would not be in the staging copy.
            is_folding: self.is_folding() && self.replica.sync_state.staged.is_none(),
            has_flights: !self.parts.sender.is_idle(),
            attempt: self.parts.sender.attempt(),
        }
    }

    fn is_folding(&self) -> bool {
        self.mode.is_folding(&self.replica.sync_state)
    }

    /// Whether the device may disconnect as soon as it is current, and so must first do its share
    /// of publishing and vouching. One that stays connected does that afterwards, unless it is a
    /// keeper, whose app syncs for that very purpose.
    fn owes_its_share_now(&self) -> bool {
        let stays =
            self.stays_connected && self.pocket.is_on_screen() && !self.replica.rules.keeper;
        self.replica.session.is_awaited() && !stays
    }

    fn update_size_rule(&mut self) {
        let rule = SizeRule::new(&self.replica.rules, self.pocket.is_on_screen());
        self.parts.loader.size_rule = rule;
        self.replica.upkeep.row_limit = Box::new(move |it| rule.rows_to_erase_in_place(it));
    }

    /// Scrubs in place what was left for a staging copy. A purge must not wait for a relay.
    fn scrub_without_a_copy(&mut self) -> Result<()> {
        if !self.replica.upkeep.needs_a_copy() || self.replica.is_ahead_of_disk() {
            return Ok(());
        }
        if self.replica.sync_state.staged.is_some() {
            self.routed(|it| it.replica.transact(transfers::abandon_staging))?;
        }
        let Replica {
            upkeep,
            device,
            sync_state,
            ..
        } = &mut self.replica;
        upkeep.wipe_without_a_copy(device, sync_state.revoked);
        Ok(())
    }
}

/// Taking messages in.
impl Syncer {
    fn take_messages(&mut self, now_ms: u64, messages: Vec<ToDevice>) -> Result<()> {
        self.complete_announced_load(now_ms)?;
        let (mut steps, mut close_reason, mut is_behind) = (Vec::new(), None, false);
        for message in messages {
            let Some(message) = self.flow.receive(now_ms, message)? else {
                continue;
            };
            if let ToDevice::Pong { unix_ms, .. } = message {
                self.replica.clock = RelayClock::new(unix_ms, now_ms);
            }
            if !matches!(message, ToDevice::Challenge { .. }) {
                self.replica.session.relay_unix_ms = self.replica.clock.unix_ms(now_ms);
            }
            // The session passes over changes that the rosters have, and an earlier step may
            // drop a circle's roster.
            if roster_checks::repeats_a_circles_change(&self.replica.sync_state.rosters, &message)
                && self.apply_steps(&mut steps)?.is_break()
            {
                return Ok(());
            }
            match self.routed(|it| it.hearing().hear(now_ms, message))? {
                Heard::Nothing => {}
                Heard::Bye(reason) => close_reason = Some(reason),
                Heard::ForTheSession(ToDevice::Behind) if self.replica.session.is_welcome() => {
                    is_behind = true
                }
                Heard::ForTheSession(message) => {
                    // What follows a snapshot is verified by the roster that it brings.
                    let is_snapshot = matches!(message, ToDevice::Snapshots(_));
                    steps.extend(self.parts.hear(
                        &mut self.mode,
                        &mut self.replica,
                        now_ms,
                        message,
                    )?);
                    if is_snapshot && self.apply_steps(&mut steps)?.is_break() {
                        return Ok(());
                    }
                }
            }
            (self.parts.sender).note_heard(now_ms, self.replica.session.is_welcome());
        }
        if self.apply_steps(&mut steps)?.is_break() {
            return Ok(());
        }
        if let Some(reason) = close_reason {
            if reason == CloseReason::Revoked
                && self.is_suspended()
                && !self.replica.session.is_over()
            {
                let retries_refused = self.delivered_during != self.suspended_at();
                self.replica.transact_with(Durability::Durable, |batch| {
                    handing_over::hand_over_unsent(batch, retries_refused)
                })?;
                if self.must_hand_over() {
                    self.hearing().reconnect_in(Mode::HandingOver);
                    return Ok(());
                }
            }
            return self.hearing().take_leave(reason);
        }
        self.end_if_suspended()?;
        // A device that is passing over blocks is not where the relay takes it to be.
        if self.replica.session.is_over() || !self.is_folding() || self.replica.sync_state.revoked {
            return Ok(());
        }
        if is_behind || self.lacks_a_roster_change() || self.delays_a_removal()? {
            self.greet_again()?;
        } else if self.has_all_rows() {
            self.freshness.note_level(&self.replica.device);
        }
        Ok(())
    }

    /// Verifies and applies the steps so far. It breaks if they show that the relay has another log.
    fn apply_steps(
        &mut self,
        steps: &mut Vec<InboundMessage<PositionedEntry>>,
    ) -> Result<ControlFlow<()>> {
        if steps.is_empty() {
            return Ok(ControlFlow::Continue(()));
        }
        match self.apply(verifying::verify(
            std::mem::take(steps),
            &self.replica.sync_state.rosters,
        )?) {
            Err(Error::RelayRolledBack) => {
                let latest = self.replica.sync_state.rosters.restarts().latest();
                let log = RestartedLog::look_at(&self.replica, latest.map(|it| it.id))?;
                self.hearing().reconnect_in(Mode::Restarted(log));
                Ok(ControlFlow::Break(()))
            }
            applied => applied.map(ControlFlow::Continue),
        }
    }

    /// In one transaction, unless a circle becomes due for a load in the middle.
    fn apply(&mut self, steps: Vec<InboundMessage<Verified>>) -> Result<()> {
        let mut steps = steps.into_iter().peekable();
        while steps.len() > 0 {
            let outcome = self.routed(
                |Self {
                     replica,
                     mode,
                     parts,
                     ..
                 }| {
                    replica.transact(|batch| {
                        Dispatch { mode, parts }.apply_while_possible(batch, &mut steps)
                    })
                },
            );
            if let Err(error) = outcome {
                return self.routed(|it| it.follow_failed_batch(error));
            }
            self.routed(|it| it.parts.loader.load_due_circles(&mut it.replica))?;
        }
        Ok(())
    }

    /// Mends what can be mended, after a transaction has been rolled back. The rest of the messages are then dropped.
    fn follow_failed_batch(&mut self, error: Error) -> Result<()> {
        let replica = &mut self.replica;
        match &error {
            // The blocks are sent again, and this time the migration loses without being run.
            Error::Rows(circlestore_rows::Error::MigrationAbandoned) => {
                replica.session.end(EndReason::MigrationAbandoned);
                replica.recover()
            }
            // The blocks are sent again, and are folded without that circle.
            &Error::Rows(circlestore_rows::Error::CircleFailed { circle, .. }) => {
                replica.session.end(EndReason::CircleFailed);
                replica.recover()?;
                replica.transact(|batch| circles::reload_after_failure(batch, circle, error))
            }
            _ if strays::are_the_cause(&error) => strays::mend(replica),
            Error::Rows(it) if it.is_an_unreadable_value() => {
                replacing::begin_for_damage(replica, error)
            }
            _ => self.parts.loader.follow_failed_commit(replica, error),
        }
    }

    /// Whether every audience is as far as the relay has said that the log goes.
    fn has_all_rows(&self) -> bool {
        let state = &self.replica.sync_state;
        self.is_level()
            && !(state.revoked || state.is_loading())
            && state.loading.is_empty()
            && state.missing_keys().next().is_none()
    }

    fn is_suspended(&self) -> bool {
        let state = &self.replica.sync_state;
        state.is_suspended(self.replica.identity.id())
    }

    /// Ends the session of a device that has read its suspension, before it gives up what it can no longer send.
    /// A greeting goes on, since it may bring a reinstatement.
    fn end_if_suspended(&self) -> Result<()> {
        match self.replica.session.is_welcome() && self.is_suspended() {
            true => Err(Error::Suspended),
            false => Ok(()),
        }
    }

    /// Whether an entry was refused for a roster change that would come only behind a long backlog of writes. A
    /// greeting brings the rosters first.
    fn lacks_a_roster_change(&self) -> bool {
        (self.parts.sender).is_stale_far_beyond(self.replica.session.delivered())
    }

    /// The same for a removal or a revocation, behind a backlog of any length.
    fn delays_a_removal(&self) -> Result<bool> {
        let held_until = self.parts.sender.urgent_held_until();
        if !self.parts.sender.is_idle() || held_until == Position::START {
            return Ok(false);
        }
        self.replica.device.lock().read(|database| {
            let read = database.progress();
            Ok(read.data.position < read.roster.position
                && read.roster.position < held_until
                && database.outbox().pending(Lane::Urgent, 0).next().is_some())
        })
    }
}

/// The steps of a poll.
impl Syncer {
    /// In their order. Each can end the session, or change what may be sent.
    const STEPS_BEFORE_SENDING: [fn(&mut Self, u64) -> Result<()>; 5] = [
        Self::enrol_successor,
        |it, _| {
            let is_folding = it.is_folding();
            reloading::poll(&mut it.replica, &mut it.may_have_to_reload, is_folding)
        },
        |it, _| replacing::poll(&mut it.replica, it.parts.loader.size_rule),
        |it, now_ms| {
            (it.mode.loading()).map_or(Ok(()), |loading| {
                loading.last_verdicts.poll(&mut it.replica, now_ms)
            })
        },
        |Self { replica, parts, .. }, now_ms| {
            (parts.reporter).poll(replica, &mut parts.sender, &mut parts.publishing, now_ms)
        },
    ];

    fn enrol_successor(&mut self, now_ms: u64) -> Result<()> {
        if let Some(entry) = self.copy_enrolment.poll(&mut self.replica, now_ms)? {
            let enrolling = Enrolling::with_entry(self.replica.device.store(), None, entry);
            self.hearing().reconnect_in(Mode::Enrolling(enrolling));
        }
        Ok(())
    }

    /// Sends, takes one step of the longer work, and asks for what that needs next. It breaks if a `Hello` has gone out,
    /// which must be the last message of its session.
    fn work(&mut self, now_ms: u64) -> Result<ControlFlow<()>> {
        let Replica {
            device,
            identity,
            session,
            sync_state,
            ..
        } = &mut self.replica;
        let failed_at = self.parts.sender.guard_failed_at();
        hidden_circles::fetch(
            device,
            identity.id(),
            (session, sync_state),
            failed_at,
            now_ms,
        )?;
        self.send(now_ms)?;
        self.with_files(now_ms, FileTransfers::announce)?;
        if let Some(loading) = self.mode.loading() {
            shortcuts::survey(&mut self.replica, &mut loading.survey)?;
        }
        // What is to be sent goes first, and the longer work waits for the next poll.
        if self.replica.session.outgoing.is_empty() {
            if self.load(now_ms)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
            self.routed(|it| it.publish(now_ms))?;
        } else {
            self.replica.session.wake_by(now_ms);
        }
        self.download(now_ms)?;
        self.with_files(now_ms, FileTransfers::poll)?;
        if self.replica.session.is_welcome() {
            self.parts.handovers.poll(&mut self.replica, now_ms)?;
        }
        self.shrink(now_ms);
        self.merge(now_ms)?;
        if self.parts.retirer.is_busy() && self.is_level() && self.is_folding()
            || self.standing() == SyncStatus::Current
        {
            let stays = self.stays_connected && self.pocket.is_on_screen();
            self.parts.retirer.poll(&mut self.replica, stays, now_ms);
        }
        if self.standing() == SyncStatus::Current {
            self.replica.session.note_current();
        }
        self.rest_if_done(now_ms).map(ControlFlow::Continue)
    }

    fn send(&mut self, now_ms: u64) -> Result<()> {
        let turn = outbound::begin_turn(&mut self.parts.sender, &mut self.replica)?;
        // What waited behind a run of rejected items goes out at once. After a second run the driver
        // has its turn, so that it can read, stop, and let the app commit.
        if self.send_round(now_ms)? && self.send_round(now_ms)? {
            self.replica.session.wake_by(now_ms);
        }
        outbound::end_turn(&mut self.parts.sender, &mut self.replica, turn, now_ms)
    }

    /// Returns true if an item has ended unsent, and there may be more to do.
    fn send_round(&mut self, now_ms: u64) -> Result<bool> {
        match self.routed(|it| {
            outbound::send_what_is_due(&mut it.parts.sender, &mut it.replica, now_ms)
        })? {
            Round::Done => Ok(false),
            Round::ItemEnded => Ok(true),
            Round::RoomForCheckpoints(basis) => {
                while self.send_checkpoint_step(basis, now_ms)? {}
                Ok(false)
            }
        }
    }

    /// Hands the next entry about a checkpoint to the sender. Returns whether another may follow it at once.
    fn send_checkpoint_step(&mut self, basis: Basis, now_ms: u64) -> Result<bool> {
        let occasion = self.occasion(now_ms);
        let (
            replica,
            Parts {
                sender, publishing, ..
            },
        ) = (&mut self.replica, &mut self.parts);
        let Some((audience, kind, body)) = publishing.next_step(replica, occasion)? else {
            return Ok(false);
        };
        // Vouches and the like go alone, since a relay refuses one that another device has sent first.
        let is_own_step = matches!(kind, WriteKind::Pin | WriteKind::Manifest(_));
        let (is_sent, goes_on) =
            match unasked::send_checkpoint_step(sender, replica, basis, (audience, &kind, body))? {
                StepOutcome::AwaitsAnEpoch => return Ok(false),
                StepOutcome::Sent(has_room) => (true, has_room && is_own_step),
                StepOutcome::HeldBack => (false, true),
                StepOutcome::Denied => (false, false),
            };
        publishing.note_step(
            &mut replica.sync_state,
            (audience, &kind),
            occasion.attempt,
            is_sent,
        );
        Ok(goes_on)
    }

    /// Takes a step of a load. It breaks if the device has said hello again.
    fn load(&mut self, now_ms: u64) -> Result<ControlFlow<()>> {
        let (sync_state, upkeep) = (&self.replica.sync_state, &self.replica.upkeep);
        if upkeep.needs_a_copy() && sync_state.staged.is_none() && self.is_folding() {
            self.routed(|it| it.parts.loader.begin_scrub(&mut it.replica))?;
        }
        let was_staged = self.replica.sync_state.staged.is_some();
        let survey = self.mode.loading().map(|it| it.survey);
        if !(was_staged || survey.is_some()) || self.replica.session.are_rosters_incomplete() {
            self.parts.loader.idle(&self.replica);
            return Ok(ControlFlow::Continue(()));
        }
        let survey = survey.unwrap_or_default();
        let has_greeted =
            match self.routed(|it| it.parts.loader.poll(&mut it.replica, survey, now_ms))? {
                None => false,
                Some(LoadEvent::AboutToArrive) => self.announce_load(now_ms)?,
                Some(LoadEvent::Ended) => {
                    if was_staged && self.mode.is_loading() {
                        self.replica.session.end(EndReason::StagingCopySwitched);
                    }
                    self.follow_unannounced_load()?
                }
            };
        Ok(if has_greeted {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        })
    }

    fn publish(&mut self, now_ms: u64) -> Result<()> {
        let occasion = self.occasion(now_ms);
        let Some(FirstRowsRefused) = self.parts.publishing.poll(&mut self.replica, occasion)?
        else {
            return Ok(());
        };
        // So a relay that welcomes the device and never keeps the chunks does not count as working.
        self.left_unanswered = true;
        let why =
            "the relay does not keep the imported rows; check its disk and its --upload-bytes";
        Err(Error::RelayUnreachable(why.into()))
    }

    /// Asks for the circles' writes and the chunks that loads need.
    fn download(&mut self, now_ms: u64) -> Result<()> {
        let (replica, downloads) = (&mut self.replica, &mut self.parts.loader.downloads);
        if self.mode.is_folding(&replica.sync_state) {
            // The switch to a staging copy would not carry the answers over.
            if replica.sync_state.staged.is_none() {
                tails::fetch_joined_circles(replica, downloads)?;
            }
        } else if self
            .mode
            .loading()
            .is_some_and(|it| it.survey == Survey::Over)
        {
            tails::fetch_gaps(&mut replica.session, &replica.sync_state);
        }
        let session = &mut replica.session;
        if downloads.end_rests(now_ms, &mut session.outgoing) {
            session.end(EndReason::NewOfferNeeded);
        }
        downloads.ask(
            &replica.sync_state,
            self.cache.is_in_use(now_ms),
            &mut session.outgoing,
        );
        Ok(())
    }

    fn with_files(
        &mut self,
        now_ms: u64,
        step: fn(&mut FileTransfers, FileContext<'_>) -> Result<()>,
    ) -> Result<()> {
        if !self.replica.session.is_welcome() {
            return Ok(());
        }
        let context = FileContext {
            device: &self.replica.device,
            sync_state: &self.replica.sync_state,
            outgoing: &mut self.replica.session.outgoing,
            now_ms,
            relay_unix_ms: self.replica.clock.unix_ms(now_ms),
        };
        step(&mut self.parts.files, context)
    }

    /// Pages that the outbox or a load is about to use again are not worth giving back.
    fn shrink(&mut self, now_ms: u64) {
        let Replica {
            device,
            session,
            sync_state,
            upkeep,
            ..
        } = &mut self.replica;
        let is_loading = !sync_state.transfers.is_empty() || sync_state.is_loading();
        if session.has_work() || is_loading || sync_state.staged.is_some() {
            upkeep.shrinker.note_work();
        } else if upkeep.shrink(device) {
            session.wake_by(now_ms + 1);
        }
    }

    /// A merge waits for catching up, which the app cares more about.
    fn merge(&mut self, now_ms: u64) -> Result<()> {
        let is_loading =
            self.replica.sync_state.is_loading() || self.replica.sync_state.staged.is_some();
        if is_loading || !(self.is_level() || self.mode.is_resting()) {
            self.replica.upkeep.merger.pause();
            return Ok(());
        }
        let may_exit = self.owes_its_share_now();
        self.replica
            .upkeep
            .merger
            .poll(&self.replica.device, now_ms, may_exit)
    }
}

/// From one session to the next.
impl Syncer {
    /// The mode of a connection for which no other has been chosen.
    fn first_mode(&self) -> Mode {
        match self.replica.sync_state.revoked || self.awaits_an_answer {
            _ if self.must_hand_over() => Mode::HandingOver,
            true => Mode::Revoked,
            false => Mode::Live,
        }
    }

    fn suspended_at(&self) -> Option<Position> {
        let store = self.replica.sync_state.rosters.store();
        store.suspended_at(self.replica.identity.id())
    }

    fn must_hand_over(&self) -> bool {
        let has_due = || (self.replica.device.lock()).read(|it| handovers::has_due(it));
        (self.replica.sync_state.revoked || self.is_suspended())
            && !self.is_put_off
            && has_due().unwrap_or(false)
    }

    /// Has a revoked or suspended device deliver its hand-overs, on a connection of their own. It breaks if that is all that it does now.
    fn hand_over_last_writes(&mut self, now_ms: u64) -> Result<ControlFlow<()>> {
        if !matches!(self.mode, Mode::HandingOver) {
            if self.must_hand_over() && !self.replica.is_ahead_of_disk() {
                self.hearing().reconnect_in(Mode::HandingOver);
            }
            return Ok(ControlFlow::Continue(()));
        }
        if self.greeting.has_challenge() && !self.replica.session.is_over() {
            self.parts.handovers.poll(&mut self.replica, now_ms)?;
            if !self.parts.handovers.is_busy(false) {
                self.is_put_off = self.must_hand_over();
                self.delivered_during = self.suspended_at();
                let next = self.first_mode();
                self.hearing().reconnect_in(next);
            }
        }
        Ok(ControlFlow::Break(()))
    }

    /// Returns the one that has ended. No signal of that one may be left to route.
    fn start_session(&mut self) -> Session {
        self.left_unanswered =
            !self.parts.sender.is_idle() || (self.left_unanswered && !self.is_served());
        self.cache.end_session();
        self.parts.start_session();
        if self.mode.is_for_device() {
            self.mode = self.first_mode();
        }
        self.replica.session.start_anew()
    }

    /// Starts a new session on the open connection, from where the device now stands. The relay
    /// then offers checkpoints as it would to a device that had just connected.
    fn greet_again(&mut self) -> Result<()> {
        let cursors = hello::cursors(&self.replica, &self.greeting)?;
        tracing::debug!(data = %cursors.data.position, "greeting the relay again");
        let ended = self.start_session();
        self.replica
            .session
            .go_on_from(&ended, cursors.data.position);
        hello::say(&mut self.replica, &self.greeting, cursors);
        self.greeting.await_again();
        Ok(())
    }

    /// Says hello as what the device is about to become, so that the rest of the log travels while it puts the load in
    /// view. Nothing else is sent or read in this session, so the load finds all as it is now. Returns whether it did.
    fn announce_load(&mut self, now_ms: u64) -> Result<bool> {
        let Some(cursors) = hello::cursors_after_the_load(&self.replica, &self.greeting)? else {
            return Ok(false);
        };
        hello::say(&mut self.replica, &self.greeting, cursors.clone());
        if let Some(loading) = self.mode.loading() {
            loading.announced = Some(cursors.into());
        }
        self.replica.session.wake_by(now_ms);
        Ok(true)
    }

    /// Completes the load that the last poll announced, if it did. If that leads elsewhere, the device connects anew.
    fn complete_announced_load(&mut self, now_ms: u64) -> Result<()> {
        let Some(announced) = self.mode.loading().and_then(|it| it.announced.take()) else {
            return Ok(());
        };
        self.replica.session.end(EndReason::StoreLoaded);
        self.routed(|it| it.parts.loader.complete(&mut it.replica, now_ms))?;
        if hello::cursors(&self.replica, &self.greeting)? == *announced {
            let ended = self.start_session();
            self.replica
                .session
                .go_on_from(&ended, announced.data.position);
            self.greeting.await_again();
        }
        Ok(())
    }

    /// Starts the next session on the same connection, if a first install or a load of circles has ended this one.
    /// Returns whether it did.
    fn follow_unannounced_load(&mut self) -> Result<bool> {
        let Replica {
            device,
            identity,
            session,
            sync_state,
            ..
        } = &self.replica;
        let has_same_keys = identity.id() == device.id() && !sync_state.revoked;
        let goes_on = session.is_over() && session.has_loaded() && has_same_keys;
        if goes_on {
            self.greet_again()?;
        }
        Ok(goes_on)
    }

    /// Ends the session of a device that is off screen, once it has nothing left to do.
    fn rest_if_done(&mut self, now_ms: u64) -> Result<()> {
        match self.pocket.poll(now_ms, self.standing()) {
            None => {}
            Some(PocketEvent::CatchUp) => {
                self.replica.session.confirm();
                self.parts.files.note_sync_wanted();
                self.parts.handovers.note_sync_wanted();
            }
            Some(PocketEvent::Rest) => self.rest(now_ms)?,
        }
        Ok(())
    }

    fn rest(&mut self, now_ms: u64) -> Result<()> {
        // An item that was queued since this poll looked at the outbox has not been sent. So unless
        // items are known to be stuck, any item ends the rest.
        let last_item = match self.replica.session.has_work() {
            true => pocket::last_item(&self.replica.device)?,
            false => 0,
        };
        let position = self.replica.roster_cursor()?;
        tracing::debug!(%position, "the device rests");
        let mut ended = self.start_session();
        let Replica {
            device, session, ..
        } = &mut self.replica;
        session.outgoing.extend(ended.outgoing.take());
        session.outgoing.push(ToRelay::Rest(position));
        self.mode = Mode::Resting(self.pocket.rest(now_ms, last_item, &mut device.random()));
        device.0.listeners.tell(Event::Resting);
        Ok(())
    }

    fn end_rest_if_due(&mut self, now_ms: u64) -> Result<()> {
        let Mode::Resting(rest) = &self.mode else {
            return Ok(());
        };
        let (is_on_screen, is_awaited) = (
            self.pocket.is_on_screen(),
            self.replica.session.is_awaited(),
        );
        let Some(waking) = rest.waking(now_ms, is_on_screen, is_awaited, &self.replica.device)?
        else {
            return Ok(());
        };
        self.mode = Mode::Live;
        let cursors = hello::cursors(&self.replica, &self.greeting)?;
        match waking {
            Waking::ToCatchUp => hello::say(&mut self.replica, &self.greeting, cursors),
            // Its `Welcome` may be a moment old, so it answers no question about where the log ends.
            Waking::ToSend => {
                self.replica.session.start_at(cursors.data.position);
                let mut hello = hello::sign(&self.replica, &self.greeting, cursors);
                hello.woke_to_send = true;
                self.replica.session.outgoing.push(ToRelay::Hello(hello));
            }
        }
        self.greeting.await_again();
        Ok(())
    }
}
