//! When a removal may be rejected as `WouldDestroy`: all who would remain are waiting for a key, or
//! are suspended, have only paper keys, have a replacement code out, or have long been silent.
//!
//! A device judges by its rosters, which may be anywhere from where it made the removal to the head
//! of the log. So each state of a circle is kept with the position at which it ended.

use std::collections::{BTreeMap, BTreeSet};

use circlestore::{Audience, CircleId, DeviceId, Epoch, UserId, WriteId};
use circlestore_protocol::{
    Change, CircleChange, CodeKind, KeyChange, Rejection, RosterChange, StoreChange,
    message::{Refusal, ToDevice, ToRelay},
};

use super::{
    Checker,
    members::{Members, STILL},
};

#[derive(Default)]
pub(super) struct KeyHolders {
    circles: BTreeMap<CircleId, CircleKeys>,
    silence: Silence,
}

/// A user is silent if, within the retention, no device of hers has logged anything or connected to the relay that judges.
#[derive(Default)]
struct Silence {
    /// When each running relay last welcomed each device.
    welcomed: BTreeMap<(usize, DeviceId), u64>,
    /// For each removal that a relay has been sent and has not refused, each user's latest sign of life.
    removals: BTreeMap<(usize, WriteId), BTreeMap<UserId, u64>>,
    /// Who was silent when a relay refused a removal as `WouldDestroy`.
    silent: BTreeMap<WriteId, BTreeSet<UserId>>,
}

#[derive(Default)]
struct CircleKeys {
    /// Those that have had no answer, and whose epoch has not been given up.
    asks: BTreeSet<(Epoch, DeviceId)>,
    /// The epochs that do not lead back to an earlier one, and where each began.
    breaks: BTreeMap<Epoch, u64>,
    /// The requests whose device has opened an epoch before it had an answer.
    passed_over: BTreeSet<(Epoch, DeviceId)>,
    /// Where the newest epoch began.
    opened: u64,
    /// Where each member last entered.
    entered: BTreeMap<UserId, u64>,
    /// Who has entered with a pass that lacks the newest key, while nobody has asked for that one.
    yet_to_ask: BTreeSet<UserId>,
    /// The members who were waiting, those who were not, those who may have had some key, and until where.
    states: Vec<([BTreeSet<UserId>; 3], u64)>,
}

impl KeyHolders {
    /// Call it after each roster change. `lacks_a_wrap` says whether the change has left a
    /// recipient without the newest key.
    pub fn follow(
        &mut self,
        position: u64,
        (author, roster): (DeviceId, &RosterChange),
        lacks_a_wrap: bool,
        members: &Members,
    ) {
        if let Some(circle) = roster.audience.circle() {
            let keys = self.circles.entry(circle).or_default();
            match &roster.change {
                Change::Key(KeyChange::AskKey(epoch)) => {
                    keys.asks.insert((*epoch, author));
                }
                Change::Key(KeyChange::Rewrap(epoch, devices)) => {
                    (keys.asks).retain(|(asked, it)| asked != epoch || !devices.contains(it));
                    let given = devices.iter().filter_map(|it| members.devices.get(it));
                    given.for_each(|user| _ = keys.yet_to_ask.remove(user));
                }
                Change::Key(KeyChange::Open(opening)) => {
                    keys.asks.retain(|(asked, _)| !opening.void.contains(asked));
                    keys.yet_to_ask.clear();
                    keys.opened = position;
                    if opening.back.is_empty() {
                        keys.breaks.insert(opening.epoch, position);
                    }
                    let own = keys.asks.iter().filter(|(_, asker)| *asker == author);
                    keys.passed_over.extend(own);
                }
                Change::Circle(CircleChange::Create { .. }) => keys.opened = position,
                Change::Circle(CircleChange::Enter { .. }) if lacks_a_wrap => {
                    keys.yet_to_ask.extend(members.devices.get(&author));
                }
                _ => {}
            }
        }
        for (circle, listed) in &members.circles {
            let keys = self.circles.entry(*circle).or_default();
            keys.note_state(
                (*circle, position),
                listed.iter().map(|it| it.0).collect(),
                members,
            );
        }
    }

    /// Whether a device has opened an epoch while it lacked a key that it has still not been sent. Whoever
    /// is added afterwards lacks that key too, also once the one who asked has left.
    pub fn has_gone_on_without_a_key(&self, audience: Audience) -> bool {
        let keys = audience.circle().and_then(|it| self.circles.get(&it));
        keys.is_some_and(|it| !it.asks.is_disjoint(&it.passed_over))
    }

    /// Whether, at some time since `made_at`, removing these users would have left only members who wait or are silent.
    pub fn explain(
        &self,
        circle: CircleId,
        users: &[UserId],
        made_at: u64,
        (removal, author): (WriteId, Option<UserId>),
    ) -> bool {
        let silent = self.silence.silent.get(&removal);
        let is_silent = |user| Some(user) != author && silent.is_some_and(|it| it.contains(&user));
        let mut states = self
            .circles
            .get(&circle)
            .into_iter()
            .flat_map(|it| &it.states);
        states.any(|([waiting, holders, with_a_key], until)| {
            *until > made_at
                && users.iter().any(|it| with_a_key.contains(it))
                && holders
                    .iter()
                    .all(|it| users.contains(it) || is_silent(*it))
                && waiting.union(holders).any(|it| !users.contains(it))
        })
    }
}

impl Checker {
    /// A relay has been sent a message. If it is a removal, this notes what the relay then knew of each user.
    pub fn note_signs_of_life(&mut self, relay: usize, message: &ToRelay) {
        let ToRelay::Submit { submission, .. } = message else {
            return;
        };
        let change = submission.entry.roster().map(|it| &it.change);
        if !matches!(change, Some(Change::Circle(CircleChange::Remove { .. }))) {
            return;
        }
        let (silence, mut latest) = (&mut self.key_holders.silence, BTreeMap::new());
        for (&device, &user) in &self.members.devices {
            let logged = self.log.iter().rfind(|it| it.record.entry.author == device);
            let welcomed = silence.welcomed.get(&(relay, device)).copied();
            let sign = welcomed.max(logged.map(|it| it.record.saved_at * 1000));
            if let Some(sign) = sign.filter(|_| !self.members.consent.is_suspended(device)) {
                let hers = latest.entry(user).or_default();
                *hers = sign.max(*hers);
            }
        }
        // The custodian's paper key shows no life after the entry that printed it.
        for (key, _, user) in self.members.unused(CodeKind::PaperKey) {
            let prints = |change: &Change| matches!(change, Change::Store(StoreChange::Invite { keys, .. }) if keys.id() == key);
            let printed = (self.log.iter().map(|it| &it.record))
                .find(|it| it.entry.roster().is_some_and(|it| prints(&it.change)));
            if let Some(printed) = printed.filter(|_| self.members.custodian == Some(user)) {
                let hers = latest.entry(user).or_default();
                *hers = (printed.saved_at * 1000).max(*hers);
            }
        }
        (silence.removals.entry((relay, submission.entry.stamp.id))).or_insert(latest);
    }

    /// A relay has said something to a device, at this time of day.
    pub fn note_silence(
        &mut self,
        (relay, device): (usize, DeviceId),
        message: &ToDevice,
        unix_ms: u64,
    ) {
        let (silence, retention_ms) = (&mut self.key_holders.silence, self.trimmed.retention_ms);
        match message {
            ToDevice::Welcome { .. } => _ = silence.welcomed.insert((relay, device), unix_ms),
            ToDevice::Refused { id, refusal, .. } => {
                let mut signs = silence.removals.remove(&(relay, *id)).unwrap_or_default();
                signs.retain(|_, at| *at + retention_ms <= unix_ms);
                if *refusal == Refusal::Denied(Rejection::WouldDestroy.into()) {
                    (silence.silent.entry(*id).or_default()).extend(signs.into_keys());
                }
            }
            _ => {}
        }
    }

    /// A relay that starts again knows of no earlier connection, and judges a repeated removal anew.
    pub fn forget_connections_to(&mut self, relay: usize) {
        (self.key_holders.silence.welcomed).retain(|(to, _), _| *to != relay);
        (self.key_holders.silence.removals).retain(|(to, _), _| *to != relay);
    }
}

impl CircleKeys {
    fn note_state(
        &mut self,
        (circle, position): (CircleId, u64),
        listed: BTreeSet<UserId>,
        members: &Members,
    ) {
        self.entered.retain(|user, _| listed.contains(user));
        self.yet_to_ask.retain(|user| listed.contains(user));
        for user in &listed {
            self.entered.entry(*user).or_insert(position);
        }
        let is_waiting = |user: &UserId| {
            let came_after_a_break = |asked: &Epoch| {
                let mut breaks = self.breaks.iter();
                breaks.any(|(epoch, began)| epoch > asked && *began < self.entered[user])
            };
            self.yet_to_ask.contains(user)
                || (members.holds.since(circle.into(), *user))
                    .is_some_and(|it| it < self.opened.max(self.entered[user]))
                || self.asks.iter().any(|(epoch, device)| {
                    let asker = members.devices.get(device);
                    asker.is_some_and(|asker| asker == user || came_after_a_break(epoch))
                })
        };
        let (mut waiting, mut holders): (BTreeSet<_>, BTreeSet<_>) =
            listed.into_iter().partition(is_waiting);
        let has_an_earlier_key =
            |it: &&UserId| self.entered[*it] < self.opened || !self.breaks.is_empty();
        let with_a_key = waiting
            .iter()
            .filter(has_an_earlier_key)
            .chain(&holders)
            .copied()
            .collect();
        let mut replaced =
            BTreeSet::from_iter(members.unused(CodeKind::Replacement).map(|it| it.2));
        let has_no_device = |user: &&UserId| {
            let mut hers = members.devices.iter().filter(|(_, owner)| owner == user);
            members.custodian != Some(**user)
                && hers.all(|(id, _)| members.consent.is_suspended(*id))
        };
        replaced.extend(
            holders
                .iter()
                .filter(|it| members.is_suspended(**it) || has_no_device(it)),
        );
        waiting.extend(holders.extract_if(.., |it| replaced.contains(it)));
        let state = [waiting, holders, with_a_key];
        match self.states.last_mut() {
            Some((last, _)) if *last == state => return,
            Some((_, until)) => *until = position,
            None => {}
        }
        self.states.push((state, STILL));
    }
}
