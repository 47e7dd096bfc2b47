//! The chain of migrations that have applied, as the store's roster has it.
//!
//! Whether a migration applies can depend on the store's rows, so only a device that has followed the log
//! knows. Such a device says so by an [`Anchor`], and becomes a **witness** of that link. No honest device sends
//! a write under a schema until its own user, or two others, have witnessed it. So every row is written under
//! the one chain that is here, and a device that loads a checkpoint can refuse any other.
//!
//! A member could witness a migration that an admin has signed and that has lost. So a link is **settled**
//! for ever only once two users have witnessed it, and name the same position. Until then it is **firm** for as
//! long as a witness is enrolled, and revoking those devices lets the link be replaced. So circles' rows wait
//! until it is settled. Those of a user who need not wait name their schema instead, and are read under no other.

use serde::{Deserialize, Serialize};

use super::StoreRoster;
use crate::{
    Anchor, Denial, DeviceId, Hash, MigrationTerms, Position, Rejection, Rosters, StoreId, UserId,
    denial::require,
};

/// One migration in the chain.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MigrationLink {
    /// The schema's head after it.
    pub head: Hash,
    /// Devices of different users, each with the position at which it says that the migration applied. Once
    /// two name the same, only those two are kept.
    witnesses: Vec<(DeviceId, Position)>,
}

impl MigrationLink {
    fn is_settled(&self) -> bool {
        self.settled_at().is_some()
    }

    fn settled_at(&self) -> Option<Position> {
        match self.witnesses[..] {
            [(_, one), (_, other)] if one == other => Some(one),
            _ => None,
        }
    }

    /// Whether it is this migration's, and keeps resets from going back that far.
    fn stands_for(&self, applied: &Anchor) -> bool {
        self.head == applied.head() && self.settled_at().is_none_or(|it| it >= applied.applied_at)
    }

    /// Whether every witness says that it had applied by a position.
    fn had_applied_by(&self, position: Position) -> bool {
        self.witnesses.iter().all(|(_, at)| *at <= position)
    }
}

/// How the migrations that a device has applied compare with the roster's.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SchemaStanding {
    /// The roster needs nothing more from this device's user.
    Anchored,
    /// The device must log this before it sends a write.
    Owes(Anchor),
    /// Only the word of this device's user stands for its latest migration. An admin could revoke the device and
    /// put another in its place, so nothing may be written to circles until a second user has witnessed it.
    Unsettled,
    /// One member, or only revoked devices, say that a further migration has applied, and here it has not. The device's writes are safe, but
    /// a migration of its own could not be anchored, and its checkpoints would be refused.
    Disputed,
    /// The roster has other migrations, or lacks some that only an admin can anchor. A write that the device
    /// sent could be read under another schema, or may have been made by a false trigger.
    Contradicted,
}

impl StoreRoster {
    /// Every link, oldest first.
    pub fn migrations(&self) -> &[MigrationLink] {
        &self.migrations
    }

    /// The links that cannot be replaced now. Each head covers all the earlier ones.
    pub fn firm_migrations(&self) -> &[MigrationLink] {
        let is_firm = |it: &MigrationLink| it.is_settled() || self.witnesses_of(it).count() > 0;
        let last = self.migrations.iter().rposition(is_firm);
        &self.migrations[..last.map_or(0, |it| it + 1)]
    }

    /// Whether the first so many migrations are there for ever.
    pub fn has_settled(&self, migrations: usize) -> bool {
        let last = migrations.checked_sub(1);
        last.is_none_or(|last| (self.migrations.iter().skip(last)).any(MigrationLink::is_settled))
    }

    /// No reset may give up an epoch that began before this position. A migration that it did not seal
    /// could still lose without the rows that it did.
    ///
    /// Until a link is settled only enrolled witnesses count, so that one who names too late a position stops
    /// no reset for good.
    pub fn latest_migration(&self) -> Position {
        let witnesses = self.migrations.iter().flat_map(|it| self.witnesses_of(it));
        let settled = self.migrations.iter().filter_map(MigrationLink::settled_at);
        let positions = witnesses.map(|(_, at)| at).chain(settled);
        positions.max().unwrap_or_default()
    }

    /// Whether a migration may have such terms at a position. In format 6, one of format 5 could come back after a restart.
    pub fn takes_terms(&self, terms: MigrationTerms, position: Position) -> bool {
        if self.rules_at(position).marks_are_required {
            return terms.is_revised_four_times();
        }
        let is_early = |position| !self.rules_at(position).migrations_are_chained;
        let has_restarted = self.restarts.all().iter().any(|it| it.position < position);
        match terms.follows() {
            Some(_) => !is_early(position),
            None => is_early(position) || (is_early(Position::START) && has_restarted),
        }
    }

    /// Whether these can be all the migrations that had applied by `pin`.
    pub fn confirms_migrations(&self, applied: &[Anchor], pin: Position) -> bool {
        let shared = self.shared_links(applied);
        let further = self.firm_migrations().get(shared..).unwrap_or_default();
        match &applied[shared..] {
            [] => !further.iter().any(|it| it.had_applied_by(pin)),
            // Those from before format 6 are not in the roster until an admin's device has put them there.
            unanchored => further.is_empty() && unanchored.iter().all(|it| it.signed.is_none()),
        }
    }

    /// For a device that has read the log up to `position`, and applied these migrations.
    pub fn schema_standing(
        &self,
        store: StoreId,
        device: DeviceId,
        applied: &[Anchor],
        position: Position,
    ) -> SchemaStanding {
        let shared = self.shared_links(applied);
        let further = self.firm_migrations().get(shared..).unwrap_or_default();
        let may_log = |it: &&Anchor| self.decide_anchor(store, device, it).is_ok();
        if let Some(next) = applied.get(shared) {
            return match Some(next).filter(may_log) {
                Some(next) => SchemaStanding::Owes(*next),
                None if self.confirms_migrations(applied, position) => SchemaStanding::Anchored,
                None => SchemaStanding::Contradicted,
            };
        }
        // To a device that has the further migrations, this one's writes are only late ones. So it need not
        // wait for ever on the word of witnesses who have been revoked.
        let is_believed = |it: &MigrationLink| {
            (self.witnesses_of(it)).any(|(user, _)| it.is_settled() || self.is_admin(user))
        };
        let missed = || further.iter().filter(|it| it.had_applied_by(position));
        if missed().any(is_believed) {
            SchemaStanding::Contradicted
        } else if let Some(last) = applied.last().filter(may_log) {
            SchemaStanding::Owes(*last)
        } else if let Ok(user) = self.acting_user(device, Rosters::NOW)
            && !applied.is_empty()
            && !self.await_an_admin(applied)
            && !(self.migrations[shared - 1..].iter()).any(MigrationLink::is_settled)
            && self.needs_a_second_witness(user)
        {
            SchemaStanding::Unsettled
        } else if missed().next().is_some() {
            SchemaStanding::Disputed
        } else {
            SchemaStanding::Anchored
        }
    }

    /// Whether these are all from before format 6, and no firm link has the last. Only an admin can
    /// anchor it then. That is the same whether none has yet, or the one who did has been revoked, and no write waits.
    fn await_an_admin(&self, applied: &[Anchor]) -> bool {
        applied.len() > self.firm_migrations().len() && applied.iter().all(|it| it.signed.is_none())
    }

    /// Whether some user's writes may be waiting for another to log this anchor.
    pub fn awaits(&self, anchor: &Anchor) -> bool {
        let link = self.migrations.iter().rfind(|it| it.head == anchor.head());
        let mut witnesses = link.into_iter().flat_map(|it| self.witnesses_of(it));
        witnesses.any(|(user, _)| self.needs_a_second_witness(user))
    }

    /// An admin must be able to work while nobody else is there. So must a user whose
    /// devices nobody else can revoke, since no other admin has a device or a code.
    fn needs_a_second_witness(&self, user: UserId) -> bool {
        if self.is_admin(user) {
            return false;
        }
        self.current_admins().next().is_some()
    }

    pub(super) fn decide_anchor(
        &self,
        store: StoreId,
        author: DeviceId,
        anchor: &Anchor,
    ) -> Result<(), Denial> {
        require(self.rules().migrations_are_chained, Denial::Invalid)?;
        let user = self.acting_user(author, Rosters::NOW)?;
        let index = self.index_after(anchor.follows).ok_or(Denial::Stale)?;
        let Some(firm @ [link, ..]) = self.firm_migrations().get(index..) else {
            let may = self.is_admin(user) || anchor.is_signed_by_an_admin(store, self);
            return require(may, Rejection::NotPermitted);
        };
        require(link.head == anchor.head(), Denial::Stale)?;
        let is_news = !firm.iter().any(MigrationLink::is_settled)
            && self.witnesses_of(link).all(|(witness, _)| witness != user);
        require(is_news, Denial::Unchanged)
    }

    pub(super) fn enact_anchor(&mut self, author: DeviceId, anchor: &Anchor, position: Position) {
        let index = (self.index_after(anchor.follows)).expect("the decision found the link");
        let head = anchor.head();
        if self.migrations.get(index).is_none_or(|it| it.head != head) {
            self.migrations.truncate(index);
            let witnesses = Vec::new();
            self.migrations.push(MigrationLink { head, witnesses });
        }
        let applied_at = anchor.applied_at.min(position);
        let mut witnesses = std::mem::take(&mut self.migrations[index].witnesses);
        // A witness who has been revoked since still counts, if another user agrees with her.
        let user_of = |device| self.principal(device).map(|it| it.user);
        let is_anothers = |device| user_of(device).is_some_and(|it| Some(it) != user_of(author));
        match (witnesses.iter()).find(|(device, at)| *at == applied_at && is_anothers(*device)) {
            Some(&agreeing) => witnesses = vec![agreeing],
            None => witnesses.retain(|it| self.acting_user(it.0, Rosters::NOW).is_ok()),
        }
        witnesses.push((author, applied_at));
        self.migrations[index].witnesses = witnesses;
    }

    /// Forgets the migrations that had not applied by the position from which the store resumes.
    pub(in crate::roster) fn drop_migrations_after(&mut self, cut: Position) {
        let stays = |link: &MigrationLink| link.witnesses.iter().any(|(_, at)| *at <= cut);
        let last = self.migrations.iter().rposition(stays);
        self.migrations.truncate(last.map_or(0, |it| it + 1));
    }

    /// Whether it has every link that can no longer have been replaced in `earlier`.
    pub(super) fn keeps_migrations_of(&self, earlier: &Self) -> bool {
        let is_enrolled = |link| self.witnesses_of(link).count() > 0;
        // A resume may have dropped any link that had not applied by its cut.
        let cut = (self.record.recoveries).lowest_cut_after(earlier.record.chain.last());
        let links = earlier.migrations.iter().enumerate();
        let mut links = links.filter(|(_, it)| it.had_applied_by(cut));
        links.all(|(index, was)| {
            let is_kept = (self.migrations.get(index)).is_some_and(|it| it.head == was.head);
            is_kept || !(was.is_settled() || is_enrolled(was))
        })
    }

    /// The users of those of a link's witnesses that are still enrolled, with the positions that they name.
    fn witnesses_of(&self, link: &MigrationLink) -> impl Iterator<Item = (UserId, Position)> {
        (link.witnesses.iter())
            .filter_map(|(device, at)| Some((self.acting_user(*device, Rosters::NOW).ok()?, *at)))
    }

    fn index_after(&self, head: Hash) -> Option<usize> {
        let found = self.migrations.iter().rposition(|it| it.head == head);
        (found.map(|it| it + 1)).or((head == Hash::default()).then_some(0))
    }

    /// How many of the roster's first links these migrations lead to.
    fn shared_links(&self, applied: &[Anchor]) -> usize {
        let is_anchored = |index: &usize| self.migrations[*index].stands_for(&applied[*index]);
        let both = 0..applied.len().min(self.migrations.len());
        both.rev().find(is_anchored).map_or(0, |it| it + 1)
    }
}
