//! Roster changes that a device makes unasked: asking for a key, giving one again, cancelling
//! expired codes, and signing snapshots.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, DeviceId, Epoch, Intent, Principal, PrincipalKind, Rosters, SnapshotTerms,
    message::DueChange,
};

use super::{context::SendContext, openings, pipeline::Pipeline, showings::Showings, used_code};
use crate::sync::{scope::Scope, state::SyncState};

/// Every holder of a key hears an ask for it. Each waits up to this long for each other one, so
/// that few answer.
const SPREAD_MS_A_PRINCIPAL: u64 = 10;
const LONGEST_SPREAD_MS: u64 = 60_000;
/// A revocation of many devices gives every device of thousands of circles an opening to make, just when relays are
/// slow to show that another has made it. Beyond a few, each revoked device spreads those openings as one more member would.
const FEW_REVOKED: usize = 32;
/// An admin leaves an expired code to its maker for this long, which also allows for one relay's
/// wrong clock.
const ADMINS_GRACE_MS: u64 = 24 * 60 * 60 * 1000;
/// An admin's device goes through no more unused codes than this in a second, however often the roster changes.
const CODES_A_SECOND: usize = 256;
/// A member can answer every ask with a bad wrap. After this many asks for one key the pause before
/// the next starts to double, so that she cannot use up the asker's daily budget.
pub(super) const PROMPT_ASKS: u32 = 4;
const FIRST_ASK_PAUSE_MS: u64 = 100;
const LONGEST_ASK_PAUSE_MS: u64 = 15 * 60 * 1000;
/// The app's call to sync ends such a pause, since someone who has the key may have come online. It
/// does so only this often for one key, and only once the last answer has had time to arrive.
const EARLY_ASKS: u32 = 16;
const ANSWER_MS: u64 = 1_000;

/// What decides which upkeep tasks are due.
#[derive(Clone, Copy)]
pub(super) struct UpkeepMoment {
    pub now_ms: u64,
    pub relay_unix_ms: u64,
    /// The relay has just stated that time. Otherwise it is an estimate.
    pub is_time_fresh: bool,
    /// Someone is waiting for the device to finish, so no task is put off.
    pub is_hurried: bool,
    /// The outbox has something to send.
    pub outbox_waits: bool,
    /// It has any item at all, even one that cannot go yet or only awaits its verdict.
    pub outbox_has_items: bool,
    /// The store's first rows must be in the log before any further change.
    pub owes_first_rows: bool,
}

#[derive(Default)]
pub(super) struct KeyUpkeep {
    /// Each upkeep task with the time when it is due. `None` if the rosters have changed since they
    /// were looked over.
    list: Option<Vec<(u64, Intent)>>,
    /// The audiences that may have tasks: those that have changed, or had some, since the list was made.
    scope: Scope,
    /// Until then an admin's device does not look for expired codes again.
    next_look_at_codes: u64,
    /// Some code has expired by the estimate, and the relay has yet to state its time.
    awaits_the_time: bool,
    /// When the wait ends after which the store needs a key that this device's code cannot open.
    used_code_due_at: Option<u64>,
    /// When to answer each ask. It outlasts the list, so that a busy roster does not put the answer
    /// off for ever.
    answer_at: BTreeMap<(Audience, Epoch), u64>,
    asked: BTreeMap<(Audience, Epoch), Asks>,
    /// The app has called for a sync since the tasks were last looked at.
    is_sync_wanted: bool,
    rotation: Option<Audience>,
    /// The snapshots that the relay has asked for. Each is tried once.
    snapshots: BTreeMap<Audience, SnapshotTerms>,
    /// The other changes that the relay has asked for. Each is tried once.
    due_changes: Vec<DueChange>,
    /// When to open an epoch in each circle that waits for a member to show its keys.
    show_at: BTreeMap<Audience, u64>,
    showings: Showings,
    /// Whether an upkeep task has gone out since the outbox last had a turn.
    went_last: bool,
}

/// This session's asks for one key.
#[derive(Default)]
struct Asks {
    count: u32,
    last_at: u64,
    /// When the pause after the last one ends.
    again_at: u64,
    pauses_ended_early: u32,
}

impl KeyUpkeep {
    pub fn note_sync_wanted(&mut self) {
        self.is_sync_wanted = true;
    }

    pub fn review(&mut self, scope: Scope) {
        self.scope.add(scope);
        self.list = None;
    }

    pub fn awaits_the_time(&self) -> bool {
        self.awaits_the_time
    }

    pub fn rotate(&mut self, audience: Audience) {
        self.rotation = Some(audience);
    }

    pub fn sign_snapshots(&mut self, due: Vec<(Audience, SnapshotTerms)>) {
        self.snapshots = due.into_iter().collect();
    }

    pub fn log_due_changes(&mut self, due: Vec<DueChange>) {
        self.due_changes = due;
    }

    /// Another device has signed one.
    pub fn note_snapshot(&mut self, audience: Audience) {
        self.snapshots.remove(&audience);
    }

    fn note_ask(&mut self, key: (Audience, Epoch), now_ms: u64) {
        let asks = self.asked.entry(key).or_default();
        asks.count = asks.count.saturating_add(1);
        asks.last_at = now_ms;
        if let Some(doublings) = asks.count.checked_sub(PROMPT_ASKS) {
            let pause = FIRST_ASK_PAUSE_MS << doublings.min(20);
            asks.again_at = now_ms + pause.min(LONGEST_ASK_PAUSE_MS);
        }
    }

    fn end_pauses_early(&mut self, now_ms: u64) {
        for asks in self.asked.values_mut() {
            let soonest = now_ms.max(asks.last_at + ANSWER_MS);
            if soonest < asks.again_at && asks.pauses_ended_early < EARLY_ASKS {
                asks.pauses_ended_early += 1;
                asks.again_at = soonest;
            }
        }
    }

    /// When a key may be asked for again, if it may not now.
    fn no_ask_until(&self, key: (Audience, Epoch), now_ms: u64) -> Option<u64> {
        let again_at = self.asked.get(&key)?.again_at;
        (again_at > now_ms).then_some(again_at)
    }

    /// Other members can cause upkeep tasks without end, so they take turns with an outbox that has
    /// something to send.
    pub(super) fn next_task(
        &mut self,
        context: &mut SendContext<'_>,
        pipeline: &Pipeline,
        moment: UpkeepMoment,
    ) -> Option<Intent> {
        let now_ms = moment.now_ms;
        if moment.outbox_has_items {
            self.showings.note_writing(now_ms);
        }
        if std::mem::take(&mut self.is_sync_wanted) {
            self.end_pauses_early(now_ms);
        }
        if moment.is_time_fresh && std::mem::take(&mut self.awaits_the_time) {
            self.list = None;
        }
        if let Some(audience) = self.rotation.take() {
            return Some(Intent::Open {
                audience,
                void: Vec::new(),
            });
        }
        // It goes ahead of the outbox, whose changes it may bear on.
        if let Some(age) = self.due_changes.pop_if(|it| {
            matches!(it, DueChange::Age(_))
                && pipeline.is_empty()
                && !moment.owes_first_rows
                && !pipeline.pauses.holds_unasked()
        }) {
            return Some(age.into());
        }
        if moment.outbox_waits && std::mem::take(&mut self.went_last) {
            context.outgoing.wake_by(now_ms);
            return None;
        }
        let mut list = self
            .list
            .take()
            .unwrap_or_else(|| self.list_tasks(context, moment));

        let no_asks_until = pipeline.pauses.no_asks_until();
        let no_revocations_until = pipeline.pauses.no_revocations_until();

        let held_until = |upkeep_task: &Intent| match upkeep_task {
            Intent::AskKey { audience, epoch } => {
                no_asks_until.max(self.no_ask_until((*audience, *epoch), now_ms))
            }
            other => no_revocations_until.filter(|_| matches!(other, Intent::Revoke { .. })),
        };
        let is_due = |(due, upkeep_task): &(u64, Intent)| {
            (moment.is_hurried || *due <= now_ms) && held_until(upkeep_task).is_none()
        };
        let upkeep_task = list
            .iter()
            .position(is_due)
            .map(|index| list.remove(index).1);
        let due_times = list
            .iter()
            .map(|(due, task)| held_until(task).unwrap_or(*due));
        if let Some(next) = due_times
            .chain(self.used_code_due_at.filter(|at| *at > now_ms))
            .min()
        {
            context.outgoing.wake_by(next);
        }
        if let Some(Intent::AskKey { audience, epoch }) = upkeep_task {
            self.note_ask((audience, epoch), now_ms);
        }
        self.list = Some(list);
        let upkeep_task = upkeep_task
            .or_else(|| (self.showings.take(now_ms, moment.is_hurried)).map(openings::opening))
            .or_else(|| self.next_idle_task(pipeline, moment));
        if let Some(next) = self.showings.next_at() {
            context.outgoing.wake_by(next);
        }
        self.went_last = upkeep_task.is_some();
        upkeep_task
    }

    /// The first task that is left, if it is to go out with the last one.
    pub(super) fn next_task_if(
        &mut self,
        is_hurried: bool,
        joins: impl FnOnce(&Intent) -> bool,
    ) -> Option<Intent> {
        let list = self.list.as_mut()?;
        match list.first() {
            Some((_, task @ Intent::Open { .. })) => joins(task).then(|| list.remove(0).1),
            _ => (self
                .showings
                .take_along(is_hurried, |it| joins(&openings::opening(it))))
            .map(openings::opening),
        }
    }

    /// Nothing depends on these, so they wait until the device has nothing else to send.
    fn next_idle_task(&mut self, pipeline: &Pipeline, moment: UpkeepMoment) -> Option<Intent> {
        let is_idle = !moment.outbox_waits && !moment.owes_first_rows && pipeline.is_empty();
        let may_open = is_idle && !pipeline.pauses.holds_unasked();
        if (self
            .used_code_due_at
            .take_if(|at| may_open && *at <= moment.now_ms))
        .is_some()
        {
            let (audience, void) = (Audience::Store, Vec::new());
            return Some(Intent::Open { audience, void });
        }
        if let Some(due) = self.due_changes.pop_if(|_| may_open) {
            return Some(due.into());
        }
        let (audience, terms) = is_idle.then(|| self.snapshots.pop_first())??;
        Some(Intent::Snapshot { audience, terms })
    }

    fn list_tasks(
        &mut self,
        context: &SendContext<'_>,
        moment: UpkeepMoment,
    ) -> Vec<(u64, Intent)> {
        let (me, sync_state, now_ms) = (context.device.id(), context.sync_state, moment.now_ms);
        let circles = std::mem::replace(&mut self.scope, Scope::STORE).among(&sync_state.held);
        let audiences = &Vec::from_iter(
            [Audience::Store]
                .into_iter()
                .chain(circles.into_iter().map(Into::into)),
        );
        let mut list: Vec<_> = asks(sync_state, audiences, me)
            .into_iter()
            .chain(openings_for_codes(sync_state))
            .chain(changes_after_notice(&sync_state.rosters, me))
            .chain(openings_after_a_restart(sync_state, audiences))
            .chain(openings::after_a_resume(sync_state, audiences))
            .chain(used_code::openings_in_circles(sync_state, audiences, me))
            .map(|ask| (now_ms, ask))
            .collect();
        let wait = used_code::ms_until_opening_the_store(context);
        self.used_code_due_at = wait.map(|it| now_ms + it);
        let spread = |audience, others: usize| {
            let principals = sync_state.rosters.recipients(audience, Rosters::NOW).len() + others;
            let longest = LONGEST_SPREAD_MS.min(principals as u64 * SPREAD_MS_A_PRINCIPAL);
            now_ms + context.random().below(longest)
        };
        let revocations = sync_state.rosters.store().provisional_revocations();
        let revoked = revocations.map(|(_, it)| it.ended.len()).max();
        let revoked = revoked.unwrap_or_default().saturating_sub(FEW_REVOKED);
        // A circle that has not changed is not looked at again. Otherwise each opening that arrives would make a
        // supervisor's device go through all her circles that still wait for theirs.
        let is_unchanged = |it: &Audience| {
            let is_held = it
                .circle()
                .is_some_and(|it| sync_state.held.contains_key(&it));
            is_held && audiences.binary_search(it).is_err()
        };
        let mut earlier = std::mem::take(&mut self.show_at);
        (self.show_at).extend(earlier.extract_if(.., |it, _| is_unchanged(it)));
        for audience in circles_with_keys_to_show(sync_state, audiences, me) {
            let due = earlier.get(&audience).copied();
            let due = due.unwrap_or_else(|| spread(audience, revoked));
            self.show_at.insert(audience, due);
        }
        self.showings.list(&self.show_at);
        let earlier = std::mem::take(&mut self.answer_at);
        for ((audience, epoch), devices) in answerable_asks(sync_state, audiences) {
            let due = earlier
                .get(&(audience, epoch))
                .copied()
                .unwrap_or_else(|| spread(audience, 0));
            self.answer_at.insert((audience, epoch), due);
            list.push((
                due,
                Intent::Rewrap {
                    audience,
                    epoch,
                    devices,
                },
            ));
        }
        for (_, task) in &list {
            if let Intent::AskKey { audience, .. }
            | Intent::Open { audience, .. }
            | Intent::Rewrap { audience, .. } = *task
            {
                self.scope.add(audience.into());
            }
        }
        // This goes last, since a restored relay holds it back.
        list.extend(
            self.expired_codes(sync_state, me, moment)
                .map(|it| (now_ms, it)),
        );
        list
    }

    /// An expired code opens no session, but would go on being given every new key.
    fn expired_codes(
        &mut self,
        sync_state: &SyncState,
        me: DeviceId,
        moment: UpkeepMoment,
    ) -> Option<Intent> {
        let (store, now) = (sync_state.rosters.store(), moment.relay_unix_ms);
        let user = store.principal(me)?.user;
        let is_admin = store.is_admin(user);
        let codes = match is_admin {
            true if moment.now_ms < self.next_look_at_codes => return None,
            true => Vec::from_iter(store.unused_invites()),
            false => Vec::from_iter(
                store
                    .principals_of(user)
                    .filter(|(_, it)| it.span.until.is_none()),
            ),
        };
        let is_ours_to_end = |code: &Principal| match code.kind {
            PrincipalKind::Invite { maker, .. } if maker == me => code.has_expired(now),
            _ => is_admin && code.has_expired(now.saturating_sub(ADMINS_GRACE_MS)),
        };
        let expired = codes.iter().filter(|(_, code)| is_ours_to_end(code));
        let (users, devices) = (Vec::new(), Vec::from_iter(expired.map(|(id, _)| *id)));
        if devices.is_empty() {
            self.next_look_at_codes = moment.now_ms + (codes.len() / CODES_A_SECOND) as u64 * 1000;
            return None;
        }
        self.awaits_the_time = !moment.is_time_fresh;
        (moment.is_time_fresh).then_some(Intent::Revoke { users, devices })
    }
}

/// The keys that this device is waiting for, and newest ones that it would be waiting for at
/// the next write.
fn asks(sync_state: &SyncState, audiences: &[Audience], me: DeviceId) -> Vec<Intent> {
    let newest = audiences
        .iter()
        .copied()
        .filter_map(|it| Some((it, sync_state.rosters.epochs(it)?.newest()?)));
    let lacking = newest.filter(|(audience, epoch)| !sync_state.can_decide(*audience, *epoch));
    let is_unasked = |(audience, epoch): &(Audience, Epoch)| {
        sync_state
            .rosters
            .epochs(*audience)
            .is_some_and(|epochs| !epochs.asks().contains(&(*epoch, me)))
    };
    let unasked = sync_state.missing_keys().chain(lacking).filter(is_unasked);
    unasked
        .map(|(audience, epoch)| Intent::AskKey { audience, epoch })
        .collect()
}

/// The changes of which this device has given notice a retention ago. One that may cost a circle is left to a person.
fn changes_after_notice(rosters: &Rosters, me: DeviceId) -> impl Iterator<Item = Intent> {
    let harmless = rosters.store().notices_run_out(me).filter(move |it| {
        let ending = rosters.store().revoked_by(&it.motion.change());
        rosters.circles_endangered_by(me, &ending).is_empty()
    });
    harmless.map(|it| Intent::Consent {
        proposal: it.position,
        motion: it.motion.clone(),
    })
}

/// The openings that pass the keys which this device has been given on to its user's codes.
fn openings_for_codes(sync_state: &SyncState) -> impl Iterator<Item = Intent> {
    let owed = sync_state.owed_to_codes.iter();
    let held = owed.filter(|(audience, epoch)| sync_state.keyring.get(*audience, *epoch).is_some());
    let audiences = BTreeSet::from_iter(held.map(|(audience, _)| *audience));
    audiences.into_iter().map(|audience| Intent::Open {
        audience,
        void: Vec::new(),
    })
}

/// The openings that bring a circle's keys to members whose adds may have come back without them.
fn openings_after_a_restart(
    sync_state: &SyncState,
    audiences: &[Audience],
) -> impl Iterator<Item = Intent> {
    let (rosters, store) = (&sync_state.rosters, sync_state.rosters.store());
    let is_due = move |audience: &Audience| {
        let newest = rosters.epochs(*audience).and_then(|it| it.newest());
        let roster = audience.circle().and_then(|it| rosters.circle(it));
        rosters.restarts().latest().is_some()
            && newest.is_some_and(|it| sync_state.keyring.get(*audience, it).is_some())
            && roster.is_some_and(|it| {
                (it.members(store, Rosters::NOW))
                    .any(|user| it.may_have_come_without_keys(store, user))
            })
    };
    let due = audiences.iter().copied().filter(is_due);
    due.map(|audience| Intent::Open {
        audience,
        void: Vec::new(),
    })
}

/// The circles in which someone who has gone is keeping a key that this device has. An opening lets her erase it.
fn circles_with_keys_to_show(
    sync_state: &SyncState,
    audiences: &[Audience],
    me: DeviceId,
) -> Vec<Audience> {
    let (rosters, keyring) = (&sync_state.rosters, &sync_state.keyring);
    // An opening would outdate her pass, and would confirm an heir whose place she may be about to take.
    let awaits_a_newcomer = |roster: &circlestore_protocol::CircleRoster| {
        let waiting = roster.waiting(rosters.store());
        (waiting.iter()).any(|(.., why)| *why != circlestore_protocol::Waiting::KeysChanged)
    };
    let is_due = |audience: &Audience| {
        let roster = audience.circle().and_then(|it| rosters.circle(it));
        let mut awaited = roster
            .into_iter()
            .flat_map(|it| it.keys_to_show(rosters.store()));
        rosters.may_fetch(me, *audience)
            && !rosters.is_on_hold(me, *audience, Rosters::NOW)
            && awaited.any(|epoch| keyring.get(*audience, epoch).is_some())
            && !roster.is_some_and(awaits_a_newcomer)
    };
    audiences.iter().copied().filter(is_due).collect()
}

fn answerable_asks(
    sync_state: &SyncState,
    audiences: &[Audience],
) -> BTreeMap<(Audience, Epoch), Vec<DeviceId>> {
    let (rosters, keyring) = (&sync_state.rosters, &sync_state.keyring);
    let mut answerable = BTreeMap::<_, Vec<_>>::new();
    for &audience in audiences {
        for &(epoch, device) in rosters
            .epochs(audience)
            .into_iter()
            .flat_map(|epochs| epochs.asks())
        {
            if keyring.get(audience, epoch).is_some()
                && rosters.access(device, audience, Rosters::NOW).is_some()
            {
                answerable
                    .entry((audience, epoch))
                    .or_default()
                    .push(device);
            }
        }
    }
    answerable
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_keeps_coming_back_bad_is_asked_for_less_often_than_a_days_budget_allows() {
        let (mut upkeep, key) = (KeyUpkeep::default(), (Audience::Store, Epoch(1)));
        let (mut now_ms, mut asks) = (0, 0);
        while now_ms < 24 * 60 * 60 * 1000 && asks < 1000 {
            upkeep.note_ask(key, now_ms);
            asks += 1;
            now_ms = upkeep.no_ask_until(key, now_ms).unwrap_or(now_ms);
        }
        // The default budget is about 190 asks for the store's keys.
        assert!((90..120).contains(&asks), "{asks}");
        assert_eq!(upkeep.no_ask_until((Audience::Store, Epoch(2)), 0), None);
    }

    #[test]
    fn an_app_that_syncs_all_the_time_does_not_use_up_the_budget_for_asks() {
        let (mut upkeep, key) = (KeyUpkeep::default(), (Audience::Store, Epoch(1)));
        let mut asks = 0;
        for now_ms in (0..24 * 60 * 60 * 1000).step_by(500) {
            upkeep.end_pauses_early(now_ms);
            if upkeep.no_ask_until(key, now_ms).is_none() {
                upkeep.note_ask(key, now_ms);
                asks += 1;
            }
        }
        assert!((100..140).contains(&asks), "{asks}");
    }
}
