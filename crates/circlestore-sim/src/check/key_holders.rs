//! When a removal may be rejected as `WouldDestroy`: all who would remain are waiting for a key, or
//! are suspended, have only paper keys, or have a replacement code out.
//!
//! A device judges by its rosters, which may be anywhere from where it made the removal to the head
//! of the log. So each state of a circle is kept with the position at which it ended.

use std::collections::{BTreeMap, BTreeSet};

use circlestore::{Audience, CircleId, DeviceId, Epoch, UserId};
use circlestore_protocol::{Change, CircleChange, CodeKind, KeyChange, RosterChange};

use super::members::{Members, STILL};

#[derive(Default)]
pub(super) struct KeyHolders {
    circles: BTreeMap<CircleId, CircleKeys>,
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

    /// Whether, at some time since `made_at`, removing these users would have left only members who wait.
    pub fn explain(&self, circle: CircleId, users: &[UserId], made_at: u64) -> bool {
        let mut states = self
            .circles
            .get(&circle)
            .into_iter()
            .flat_map(|it| &it.states);
        states.any(|([waiting, holders, with_a_key], until)| {
            *until > made_at
                && users.iter().any(|it| with_a_key.contains(it))
                && holders.iter().all(|it| users.contains(it))
                && waiting.union(holders).any(|it| !users.contains(it))
        })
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
