//! One person's history in the store.

use serde::{Deserialize, Serialize};

use super::Period;
use crate::{DeviceId, Epoch, Fingerprint, Position, PublicKeys, Right, Role, Sealed};

/// A person in the store, now or once.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    /// From joining, or from using her latest replacement code, until she has neither a device nor
    /// a paper key.
    pub span: Period,
    /// Her other spans, in the order in which they ended. No device of one span was enrolled by a device of another, so a
    /// circle's trust in her does not carry over. If a replacement has been taken back, its span lies within the one that
    /// she has returned to, and is called an **interlude**.
    earlier_spans: Vec<Period>,
    /// For each span in order, the keys of its first device. All her other devices lead back to that.
    first_keys: Vec<Fingerprint>,
    /// Her name, and the store's epoch that sealed it.
    pub name: (Epoch, Sealed),
    /// Her devices, and the codes that she made for further devices.
    pub principals: Vec<DeviceId>,
    /// When each holder of her circles' keys was revoked, or she stopped being an admin, in order.
    /// Each closes the epochs of her circles.
    pub(super) losses: Vec<Position>,
    /// Each time that an admin trusted her as a keeper, or stopped.
    pub(super) keeper: Vec<(Position, bool)>,
    rights: Vec<(Right, Period)>,
}

impl User {
    pub(super) fn new(name: (Epoch, Sealed), keys: &PublicKeys, position: Position) -> Self {
        Self {
            span: Period::starting(position),
            earlier_spans: Vec::new(),
            first_keys: vec![keys.fingerprint()],
            name,
            principals: Vec::new(),
            losses: Vec::new(),
            keeper: Vec::new(),
            rights: Vec::new(),
        }
    }

    /// Whether she had a right at a position.
    pub fn has(&self, right: Right, position: Position) -> bool {
        self.periods_of(right).any(|period| period.holds(position))
    }

    /// Whether a right was taken from her after a position, even if she has it again.
    pub fn has_lost_since(&self, right: Right, position: Position) -> bool {
        self.periods_of(right).any(|it| it.until > Some(position))
    }

    /// Whether an admin's trust in her as a keeper ended after a position, even if she has it again.
    pub fn has_stopped_keeping_since(&self, position: Position) -> bool {
        self.keeper_spans().any(|it| it.until > Some(position))
    }

    /// The last position, up to `through`, at which she had a right.
    pub(super) fn last_with(&self, right: Right, through: Position) -> Option<Position> {
        let begun = self.periods_of(right).filter(|it| it.from <= through);
        let last_of = |it: Period| {
            it.until
                .map_or(through, |until| through.min(Position(until.0 - 1)))
        };
        begun.map(last_of).max()
    }

    /// Whether her devices may publish the store's checkpoints at a position.
    pub fn may_keep(&self, position: Position) -> bool {
        self.has(Right::Admin, position) || self.is_keeper(position)
    }

    /// Whether an admin had named her a keeper at a position.
    pub fn is_keeper(&self, position: Position) -> bool {
        self.keeper
            .iter()
            .rfind(|(at, _)| *at <= position)
            .is_some_and(|(_, trusted)| *trusted)
    }

    /// Her role in the store at a position, if she was in it.
    pub fn role(&self, position: Position) -> Option<Role> {
        let role = if self.has(Right::Admin, position) {
            Role::Admin
        } else {
            Role::Member
        };
        self.span_at(position).map(|_| role)
    }

    /// Where she first joined the store.
    pub fn first_joined(&self) -> Position {
        self.spans()
            .fold(self.span.from, |first, it| first.min(it.from))
    }

    /// Where her present keys came in, if she has ever used a replacement code.
    pub fn keys_changed(&self) -> Option<Position> {
        (!self.earlier_spans.is_empty()).then_some(self.span.from)
    }

    /// The same, or where she lost the keys that she has had in between.
    pub(super) fn keys_changed_hands(&self) -> Option<Position> {
        self.keys_changed().max(self.earlier_spans.last()?.until)
    }

    /// The [`keys_since`](super::Principal) of the devices of one of her spans.
    pub(super) fn keys_since(&self, span: Period) -> Position {
        match span.from == self.first_joined() {
            true => Position::START,
            false => span.from,
        }
    }

    /// The interlude that holds a position, if any does.
    pub(super) fn interlude_at(&self, position: Position) -> Option<Period> {
        let mut around = self.spans().filter(|it| it.holds(position));
        around.next().filter(|_| around.next().is_some())
    }

    /// Whether she has come back after a position from being out of the store, and not merely changed her keys.
    pub fn was_out_after(&self, position: Position) -> bool {
        let mut neighbours = self.spans().zip(self.spans().skip(1));
        neighbours.any(|(span, next)| span.until.is_some_and(|it| position < it && it < next.from))
    }

    pub(super) fn spans(&self) -> impl Iterator<Item = Period> {
        self.earlier_spans.iter().copied().chain([self.span])
    }

    pub(super) fn span_at(&self, position: Position) -> Option<Period> {
        self.spans().find(|span| span.holds(position))
    }

    /// The keys at the start of her chain of devices, if she was in the store at a position.
    pub fn first_keys_at(&self, position: Position) -> Option<Fingerprint> {
        let index = self.spans().position(|span| span.holds(position))?;
        self.first_keys.get(index).copied()
    }

    /// Whether these keys are the first of a span that had begun by a position.
    pub(super) fn has_begun_with(&self, keys: &PublicKeys, position: Position) -> bool {
        let mut spans = self.spans().zip(&self.first_keys);
        spans.any(|(span, first)| span.from <= position && *first == keys.fingerprint())
    }

    /// Whether her spans are ones that changes before `position` can have made.
    pub(super) fn has_spans_in_order(&self, position: Position) -> bool {
        let follows = |earlier: Period, later: Period| {
            let lies_within = |end| later.from < earlier.from && later.holds(end) && end < position;
            earlier.had_ended_by(later.from) || earlier.until.is_some_and(lies_within)
        };
        self.first_keys.len() == self.spans().count()
            && self.spans().enumerate().all(|(index, earlier)| {
                (self.spans().skip(index + 1)).all(|later| follows(earlier, later))
            })
            && self
                .spans()
                .all(|span| span.until.is_none_or(|until| span.from < until))
            && self.span.until.unwrap_or(self.span.from) < position
    }

    /// Whether changes after the position `known` can have made her of `earlier`.
    pub(super) fn continues(&self, earlier: &Self, known: Position) -> bool {
        let [now, was] = [self, earlier].map(|user| {
            let mut spans = Vec::from_iter(user.spans().zip(user.first_keys.iter()));
            spans.sort_by_key(|(span, _)| span.from);
            spans
        });
        let mut old = now.iter().zip(&was);
        let mut new = now.iter().skip(was.len());
        let mut rights = self.rights.iter().zip(&earlier.rights);
        now.len() >= was.len()
            && self.losses.starts_with(&earlier.losses)
            && old.all(|(now, was)| now.1 == was.1 && now.0.continues(was.0, known))
            && new.all(|(span, _)| span.from > known)
            && self.rights.len() >= earlier.rights.len()
            && rights.all(|(now, was)| now.0 == was.0 && now.1.continues(was.1, known))
            && self.rights[earlier.rights.len()..]
                .iter()
                .all(|(_, it)| it.from > known)
    }

    /// The part of a period in a circle that counts: it starts no sooner than she joins the store,
    /// and ends with the keys that she was let in with.
    pub(super) fn cut_to_span(&self, period: Period) -> Option<Period> {
        self.span_for(period).map(|span| period.within(span))
    }

    /// The span whose keys she was let in with. Nobody is let in between two of her spans: only a false snapshot of the
    /// store says so.
    pub(super) fn span_for(&self, period: Period) -> Option<Period> {
        self.span_at(period.from.max(self.first_joined()))
    }

    pub(super) fn periods_of(&self, right: Right) -> impl Iterator<Item = Period> {
        let held = self.rights.iter().filter(move |(held, _)| *held == right);
        held.map(|(_, period)| *period)
    }

    /// The unbroken periods in which she was a named keeper.
    pub(super) fn keeper_spans(&self) -> impl Iterator<Item = Period> {
        let mut changes = self.keeper.iter();
        std::iter::from_fn(move || {
            let (from, _) = *changes.find(|(_, trusted)| *trusted)?;
            Some(Period {
                from,
                until: changes.find(|(_, trusted)| !trusted).map(|(at, _)| *at),
            })
        })
    }

    /// Where she joined, if she was made an admin only later.
    pub(super) fn joined_before_an_appointment(&self) -> Option<Position> {
        let joined = self.first_joined();
        let mut rights = self.rights.iter();
        (rights.any(|(right, it)| *right == Right::Admin && it.from > joined)).then_some(joined)
    }

    /// Whether she was given a right, or new keys, after `seen` and before `position`.
    pub(super) fn has_gained_since(&self, seen: Position, position: Position) -> bool {
        let rights = self.rights.iter().filter(|(it, _)| *it != Right::Listed);
        (rights.map(|(_, period)| *period))
            .chain(self.spans().filter(|it| it.from > self.first_joined()))
            .any(|period| seen < period.from && period.from < position)
    }

    pub(super) fn grant(&mut self, right: Right, position: Position) {
        self.rights.push((right, Period::starting(position)));
    }

    pub(super) fn take_away(&mut self, right: Right, position: Position) {
        for (_, period) in self.rights.iter_mut().filter(|(held, _)| *held == right) {
            period.until.get_or_insert(position);
        }
    }

    /// Ends her span, and her rights with it.
    pub(super) fn leave(&mut self, position: Position) {
        self.span.until.get_or_insert(position);
        for (_, period) in &mut self.rights {
            period.until.get_or_insert(position);
        }
    }

    /// Gives back, at `position`, the rights that ended at `lost`, other than an admin's.
    pub(super) fn regain_rights(&mut self, lost: Position, position: Position) {
        let ended = (self.rights.iter())
            .filter(|(it, period)| *it != Right::Admin && period.until == Some(lost));
        for right in Vec::from_iter(ended.map(|(it, _)| *it)) {
            if !self.has(right, position) {
                self.grant(right, position);
            }
        }
    }

    /// Makes the span that holds `enrolled` her present one again, and returns where it had ended, if it had.
    pub(super) fn return_to(&mut self, enrolled: Position) -> Option<Position> {
        if let Some(index) = (self.earlier_spans.iter()).position(|it| it.holds(enrolled)) {
            self.earlier_spans.push(self.span);
            self.span = self.earlier_spans.remove(index);
            self.first_keys[index..].rotate_left(1);
        }
        self.span.until.take()
    }

    /// Follows [`Self::leave`], from format 6 on.
    pub(super) fn stop_keeping(&mut self, position: Position) {
        if self.is_keeper(position) {
            self.keeper.push((position, false));
        }
    }

    /// Begins a span with new keys. If the same entry has ended the last one, she keeps her rights.
    pub(super) fn come_back(&mut self, keys: &PublicKeys, position: Position) {
        self.first_keys.push(keys.fingerprint());
        self.earlier_spans.push(self.span);
        self.span = Period::starting(position);
        self.keeper.pop_if(|last| *last == (position, false));
        for (_, period) in &mut self.rights {
            period.until.take_if(|until| *until == position);
        }
    }
}
