//! Which items of the outbox may go out now, and in what form. This is where spanning writes are
//! made all or nothing.

use std::collections::BTreeMap;

use circlestore_protocol::{
    Audience, Chain, CircleId, DeviceId, Epoch, Guard, Head, Identity, Intent, OtherCopies,
    Position, Rejection, Right, Role, Rosters, StoreFormat, Subject, UnsealedPart, UserId, Waiting,
    WriteId,
};
use circlestore_rows::{Draft, Loss, OpenedPart, schema::Schema};

use super::{
    hidden_circles, key_upkeep::PROMPT_ASKS, pipeline::Pipeline, rejections, shared_writes,
};
use crate::{
    Result,
    storage::{
        Database, Item, NewCode, QueuedWrite, Sql, Task,
        names::{self, NameOf},
        outbox, overtaken, undos,
    },
    sync::{
        body::{PartBody, may_be_tagged_as_an_undo},
        sync_state::SyncState,
    },
};

type Guards = BTreeMap<Audience, Guard<Subject>>;

/// What to do with one item.
pub(in crate::sync) enum SendPlan {
    Write {
        write_sequence: u64,
        withdrawn: bool,
        parts: Vec<UnsealedPart>,
    },
    Change(Intent),
    Code(NewCode),
    Reject(Rejection),
}

impl SendPlan {
    fn as_it_is(item: &Item, parts: Vec<UnsealedPart>) -> Self {
        Self::Write {
            write_sequence: item.write_sequence.unwrap_or(0),
            withdrawn: false,
            parts,
        }
    }

    pub fn is_withdrawn(&self) -> bool {
        matches!(
            self,
            Self::Write {
                withdrawn: true,
                ..
            }
        )
    }
}

pub(in crate::sync) struct SendPlanner<'a> {
    pub identity: &'a Identity,
    pub database: &'a Database,
    pub sync_state: &'a SyncState,
}

/// Whether a change is a removal, or the cancelling of a code, that a restored relay holds back.
fn is_held_removal(pipeline: &Pipeline, id: WriteId, intent: &Intent) -> bool {
    let shuts_out = matches!(intent, Intent::Remove { .. }) || intent.revocation().is_some();
    shuts_out && pipeline.is_held_at_gate(id)
}

impl SendPlanner<'_> {
    /// Plans the next items, in order, as far as the pipeline has room and none has to wait.
    pub fn plan(&self, pipeline: &Pipeline) -> Result<Vec<(i64, WriteId, SendPlan)>> {
        if let Some((id, revocation)) = self.urgent_revocation(pipeline) {
            let plan = SendPlan::Change(revocation.clone());
            return Ok(vec![(pipeline.sent_seq(), id, plan)]);
        }
        if let Some(refused) = pipeline.over_budget() {
            return Ok(Vec::from_iter(
                match self.plan_over_budget(refused, pipeline) {
                    None => self.write_behind_changes(refused, pipeline)?,
                    removal => removal,
                },
            ));
        }
        if pipeline.is_stalled()
            && pipeline.is_empty()
            && let Some((id, removal)) = self.waiting_removal(pipeline)
        {
            return Ok(vec![(
                pipeline.sent_seq(),
                id,
                SendPlan::Change(removal.clone()),
            )]);
        }
        if pipeline.is_gated()
            && let Some(removal) = self.removal_behind_writes(pipeline)
        {
            return Ok(vec![removal]);
        }
        let items = self.database.outbox().items();
        let first = items.partition_point(|item| item.seq <= pipeline.sent_seq());
        let (entries, mut bytes) = pipeline.room();
        // A copy keeps its outbox for its new id. Only what may be needed to get that far goes out
        // under the old one.
        let entries = if self.sync_state.is_changing_identity {
            0
        } else {
            entries
        };
        let mut plans = Vec::new();
        for (index, item) in (first..)
            .zip(items.range(first..))
            .filter(|(_, item)| item.saved.is_none())
            .take(entries)
        {
            let is_first = (index == 0 && pipeline.is_empty())
                || self.fails_behind_withdrawn_writes(index, &plans, pipeline);
            let Some(plan) = self.plan_item(item, is_first, pipeline)? else {
                break;
            };
            bytes = match &plan {
                SendPlan::Write { parts, .. } => {
                    bytes.saturating_sub(parts.iter().map(|part| part.body.len()).sum())
                }
                SendPlan::Change(_) | SendPlan::Code(_) | SendPlan::Reject(_) => 0,
            };
            plans.push((item.seq, item.id, plan));
            if bytes == 0 {
                break;
            }
        }
        let lacks_store =
            self.database.progress().missing.is_some() || self.sync_state.is_stuck(Audience::Store);
        if plans.is_empty() && pipeline.is_empty() && lacks_store {
            plans.extend(
                self.waiting_remedy(pipeline)
                    .map(|(id, remedy)| (pipeline.sent_seq(), id, remedy)),
            );
        }
        if plans.is_empty() && entries > 0 && !self.is_current() {
            plans.extend(self.removal_behind_writes(pipeline));
        }
        Ok(plans)
    }

    /// Whether an item is a spanning write that does not hold, and that no verdict before it can change:
    /// it builds on no undecided write, and all of those are out of the rows and go out withdrawn. If each
    /// such write waited for the one before, an outbox of them would drain at one to a round trip.
    fn fails_behind_withdrawn_writes(
        &self,
        index: usize,
        planned: &[(i64, WriteId, SendPlan)],
        pipeline: &Pipeline,
    ) -> bool {
        let outbox = self.database.outbox();
        let (item, earlier) = (&outbox.items()[index], outbox.items().range(..index));
        let Task::Write(write) = &item.task else {
            return false;
        };
        let is_withdrawn = |it: &Item| {
            let is_planned = planned.first().is_some_and(|(seq, ..)| *seq <= it.seq);
            it.task.is_write()
                && !it.showing.is_shown()
                && (is_planned || pipeline.has_withdrawn_from(it.seq))
        };
        write.audiences().len() > 1
            && !item.showing.is_shown()
            && outbox.dependencies_of(write).next().is_none()
            && planned.iter().all(|(.., plan)| plan.is_withdrawn())
            && earlier.clone().all(is_withdrawn)
            // Any other entry may be giving back a write that this one needs.
            && earlier.filter(|it| it.saved.is_none()).count() == pipeline.flights() + planned.len()
    }

    /// Whether an item is known to mean whom its author meant, and so may go ahead of its turn.
    fn is_unambiguous(&self, item: &Item) -> bool {
        matches!(self.is_ambiguous(item), Ok(false))
    }

    /// Whether an item has used a name that has come to fit someone else.
    fn is_ambiguous(&self, item: &Item) -> Result<bool> {
        if !item.task.may_use_names() {
            return Ok(false);
        }
        let removed = match &item.task {
            Task::Change(Intent::Remove {
                users,
                destroy: false,
                ..
            }) => &users[..],
            _ => &[],
        };
        // A circle that is not in the log yet was created here, after this item. And nobody may stop her
        // own removal by creating one.
        let may_be_meant = |circle: &str| {
            let roster = (circle.parse().ok()).and_then(|it| self.sync_state.rosters.circle(it));
            let me = self.database.progress().user;
            let mut others = removed.iter().filter(|user| Some(**user) != me);
            roster.is_some_and(|it| !others.any(|user| it.began_with(*user)))
        };
        let namesakes = names::namesakes(self.database.connection(), item.seq)?;
        Ok((namesakes.iter()).any(|(of, id)| *of != NameOf::Circle || may_be_meant(id)))
    }

    /// A write may have to wait until its device has caught up, or until a second user has witnessed a migration.
    /// Either can take without bound, and whoever is being shut out must not go on reading meanwhile. The removal
    /// passes only writes, and removals of those who are out already, since another change could alter its outcome.
    /// It also passes one that a restored relay holds back, which is judged again when it goes.
    pub fn removal_behind_writes(&self, pipeline: &Pipeline) -> Option<(i64, WriteId, SendPlan)> {
        let items = self.database.outbox().items().iter();
        let mut unsaved = items.filter(|item| item.saved.is_none());
        let first_change = unsaved.find(|item| match &item.task {
            Task::Write(_) => false,
            Task::Change(intent) if is_held_removal(pipeline, item.id, intent) => false,
            Task::Change(intent) => !self.finds_all_out(intent) && self.is_unambiguous(item),
            Task::Migrate(_) | Task::Code(_) => true,
        })?;
        let (id, removal) = self.waiting_removal(pipeline)?;
        (pipeline.is_empty() && id == first_change.id)
            .then(|| (pipeline.sent_seq(), id, SendPlan::Change(removal.clone())))
    }

    /// Whether a change is a removal or a revocation of users who have all gone.
    fn finds_all_out(&self, intent: &Intent) -> bool {
        let (audience, users) = match (intent, intent.revocation()) {
            (Intent::Remove { circle, users, .. }, _) => ((*circle).into(), &users[..]),
            (_, Some((users, []))) => (Audience::Store, users),
            _ => return false,
        };
        let rosters = &self.sync_state.rosters;
        users.iter().all(|&user| {
            rosters.store().user(user).is_some()
                && rosters.role(user, audience, Rosters::NOW).is_none()
        })
    }

    /// A revocation of this user's other devices, while a budget holds up the outbox. One of them may
    /// be stolen, and may be what has spent it. Unlike other revocations, the hourly budget lets it in.
    fn urgent_revocation(&self, pipeline: &Pipeline) -> Option<(WriteId, &Intent)> {
        let refused = pipeline.over_budget()?;
        if !pipeline.is_empty() || self.sync_state.is_changing_identity {
            return None;
        }
        let roster = self.sync_state.rosters.store();
        let is_sibling = |device: &DeviceId| {
            let user = roster.principal(*device).map(|principal| principal.user);
            *device != self.identity.id() && user.is_some() && user == self.database.progress().user
        };
        let items = self.database.outbox().items().iter();
        let mut unsaved = items.filter(|item| item.saved.is_none());
        unsaved.find_map(|item| {
            let Task::Change(intent) = &item.task else {
                return None;
            };
            let (users, devices) = intent.revocation()?;
            let is_urgent = item.id != refused
                && users.is_empty()
                && devices.iter().all(is_sibling)
                && roster.ends_a_device(users, devices);
            is_urgent.then_some((item.id, intent))
        })
    }

    /// No daily budget holds back a removal or a revocation, so neither may wait behind what a
    /// budget does hold back.
    fn plan_over_budget(
        &self,
        refused: WriteId,
        pipeline: &Pipeline,
    ) -> Option<(i64, WriteId, SendPlan)> {
        let first = self
            .database
            .outbox()
            .items()
            .iter()
            .find(|item| item.saved.is_none())?;
        let (id, removal) = match &first.task {
            Task::Change(intent)
                if first.task.shuts_out_of().is_some()
                    && first.id != refused
                    && self.is_unambiguous(first)
                    && !self.takes_last_keys(intent) =>
            {
                (first.id, intent)
            }
            _ => self.waiting_removal(pipeline)?,
        };
        pipeline
            .is_empty()
            .then(|| (pipeline.sent_seq(), id, SendPlan::Change(removal.clone())))
    }

    /// Writes have a budget of their own. The first that is not saved passes the changes that another budget
    /// holds back, unless one of them concerns a circle that it touches, or takes a right away.
    fn write_behind_changes(
        &self,
        refused: WriteId,
        pipeline: &Pipeline,
    ) -> Result<Option<(i64, WriteId, SendPlan)>> {
        let items = self.database.outbox().items();
        let unsaved = || items.iter().filter(|item| item.saved.is_none());
        let write = unsaved().find(|item| !item.task.is_roster_change());
        let is_ready = pipeline.is_empty() && !self.sync_state.is_changing_identity;
        let Some(write) = write.filter(|it| is_ready && it.task.is_write()) else {
            return Ok(None);
        };
        let creator = (self.database.progress().identity).first_id(self.identity.id());
        let (written, held_back) = (write.task.written(), || {
            unsaved().take_while(|it| it.seq < write.seq)
        });
        let is_unrelated = |item: &Item| match &item.task {
            Task::Code(_) => true,
            Task::Change(Intent::Add { role, .. }) if *role == Role::ReadOnly => false,
            Task::Change(
                Intent::Create { .. }
                | Intent::Add { .. }
                | Intent::Confirm { .. }
                | Intent::Rename { .. },
            ) => (item
                .task
                .roster_changed(CircleId::created_by(creator, item.id)))
            .is_some_and(|circle| !written.contains(&circle)),
            _ => false,
        };
        if !held_back().any(|it| it.id == refused) || !held_back().all(is_unrelated) {
            return Ok(None);
        }
        let mut earlier = items.iter().take_while(|it| it.seq < write.seq);
        let first = earlier.all(|it| it.saved.is_none());
        let plan = self.plan_item(write, first, pipeline)?;
        Ok(plan.map(|plan| (write.seq, write.id, plan)))
    }

    /// A member who keeps ending epochs or failing guards holds up writes and adds. Her removal needs neither,
    /// and must not wait behind them. It does not pass an add of the same user, and this device
    /// never puts its own end first.
    fn waiting_removal(&self, pipeline: &Pipeline) -> Option<(WriteId, &Intent)> {
        let (rosters, mut added) = (&self.sync_state.rosters, Vec::<UserId>::new());
        self.database
            .outbox()
            .items()
            .iter()
            .filter(|item| item.saved.is_none())
            .find_map(|item| {
                let Task::Change(intent) = &item.task else {
                    return None;
                };
                let (users, devices) = match intent {
                    Intent::Remove { .. } if self.takes_last_keys(intent) => return None,
                    _ if is_held_removal(pipeline, item.id, intent) => return None,
                    Intent::Remove { users, .. } => (&users[..], &[][..]),
                    Intent::Add { users, .. } => {
                        added.extend(users);
                        return None;
                    }
                    _ if pipeline.no_revocations_until().is_some() => return None,
                    _ => intent.revocation()?,
                };
                let is_other_user = |user: &UserId| {
                    let is_ours =
                        Some(*user) == self.database.progress().user || added.contains(user);
                    !is_ours && rosters.store().user(*user).is_some()
                };
                let is_other_device = |device: &DeviceId| {
                    *device != self.identity.id() && rosters.store().principal(*device).is_some()
                };
                (users.iter().all(is_other_user)
                    && devices.iter().all(is_other_device)
                    && !self.finds_all_out(intent)
                    && self.is_unambiguous(item))
                .then_some((item.id, intent))
            })
    }

    /// A write that waits for the store must not hold up the reset, or the naming of a keeper, that
    /// can end the wait. Nor must it hold up the revocation of a witness whose word stops that reset.
    fn waiting_remedy(&self, pipeline: &Pipeline) -> Option<(WriteId, SendPlan)> {
        let rosters = &self.sync_state.rosters;
        let missing = self.database.progress().missing;
        let missing = missing.and_then(|it| rosters.epochs(Audience::Store)?.get(it));
        if missing.is_some_and(|it| it.span.from < rosters.store().latest_migration())
            && let Some((id, removal)) = self.waiting_removal(pipeline)
        {
            return Some((id, SendPlan::Change(removal.clone())));
        }
        let mut unsaved = self
            .database
            .outbox()
            .items()
            .iter()
            .filter(|item| item.saved.is_none());
        unsaved.find_map(|item| match &item.task {
            Task::Change(Intent::Open {
                audience: Audience::Store,
                void,
            }) => Some((
                item.id,
                self.plan_reset(Audience::Store, void, pipeline.must_spare(item.id)),
            )),
            Task::Change(keeper @ Intent::Keeper { .. })
                if matches!(overtaken::has(self.database, item), Ok(false))
                    && !self.trusts_old_keys(item, keeper)
                    && self.is_unambiguous(item) =>
            {
                Some((item.id, SendPlan::Change(keeper.clone())))
            }
            _ => None,
        })
    }

    /// Giving up an epoch spoils every checkpoint made since it began, and what was trimmed has no
    /// other copy. So a reset leaves alone the epochs that nobody is waiting for, and those that
    /// this device could not replay around.
    fn plan_reset(&self, audience: Audience, lacking: &[Epoch], must_spare: Position) -> SendPlan {
        let held = audience
            .circle()
            .and_then(|circle| self.sync_state.held.get(&circle));
        let trimmed = held
            .map_or(self.database.progress().checkpoint_state.trimmed, |held| {
                held.checkpoint_state.trimmed
            })
            .max(must_spare)
            .max(match audience {
                Audience::Store => self.sync_state.rosters.store().latest_migration(),
                Audience::Circle(_) => Position::START,
            });
        let epochs = self.sync_state.rosters.epochs(audience);
        let awaited = self
            .sync_state
            .missing_keys()
            .find(|(of, _)| *of == audience)
            .map(|(_, epoch)| epoch);
        let is_member = |device| {
            self.sync_state
                .rosters
                .access(device, audience, Rosters::NOW)
                .is_some()
        };
        let asked = epochs.and_then(|it| it.asks().iter().find(|(_, device)| is_member(*device)));
        // A device that keeps getting bad wraps has no ask in the roster while it pauses.
        let is_asked_in_vain = |epoch: &Epoch| {
            let asked = epochs.and_then(|it| it.get(*epoch)?.asked);
            asked.is_some_and(|(times, device)| {
                times >= PROMPT_ASKS && device != self.identity.id() && is_member(device)
            })
        };
        let first = [
            awaited,
            lacking.iter().copied().filter(is_asked_in_vain).min(),
            asked.map(|(epoch, _)| *epoch),
            epochs.and_then(|it| it.newest()),
        ];
        // The store's first key seals the schema, and cannot be given up.
        let first = first
            .into_iter()
            .flatten()
            .min()
            .max((audience == Audience::Store).then_some(Epoch(1)));
        let is_untrimmed = |epoch| {
            epochs
                .and_then(|it| it.get(epoch))
                .is_some_and(|it| it.span.from > trimmed)
        };
        let void = lacking
            .iter()
            .copied()
            .filter(|epoch| Some(*epoch) >= first && is_untrimmed(*epoch))
            // The key may have arrived since the reset was queued.
            .filter(|epoch| self.sync_state.keyring.get(audience, *epoch).is_none())
            .collect();
        SendPlan::Change(Intent::Open { audience, void })
    }

    /// `first` says that all of the device's earlier writes are decided, or that their verdicts cannot matter.
    fn plan_item(&self, item: &Item, first: bool, pipeline: &Pipeline) -> Result<Option<SendPlan>> {
        let mut plan = self.plan_task(item, first, pipeline)?;
        let Some(SendPlan::Write {
            write_sequence,
            withdrawn,
            parts,
        }) = &mut plan
        else {
            return Ok(plan);
        };
        let (rosters, me) = (&self.sync_state.rosters, self.identity.id());
        let Some(others) = OtherCopies::of(rosters, me, *write_sequence, Rosters::NOW) else {
            return Ok(plan);
        };
        let audiences: Vec<_> = parts.iter().map(|part| part.audience).collect();
        let in_doubt = Vec::from_iter(audiences.iter().map(|it| (*it, Loss::DeviceCopied)));
        if *withdrawn && parts.iter().all(|it| it.other_copies.is_none()) {
            // It may fail here only because it has applied already.
            return match shared_writes::may_be_in_the_rows(
                self.database,
                &others,
                item,
                &audiences,
            )? {
                true => self.withdrawn(item, &in_doubt).map(Some),
                false => Ok(plan),
            };
        }
        if !self.is_level_with(&audiences) {
            return Ok(None);
        }
        let scope = (
            &audiences[..],
            hidden_circles::needed(rosters, me, pipeline),
        );
        match shared_writes::may_be_logged(self.database, self.sync_state, &others, item, scope)? {
            None => return Ok(None),
            Some(false) => {
                shared_writes::name_their_writes(self.database, self.sync_state, &others, parts)?;
                return Ok(plan);
            }
            Some(true) => {}
        }
        // A migration cannot be withdrawn.
        if matches!(item.task, Task::Migrate(_)) {
            return Ok(self.reject(Rejection::Superseded));
        }
        (first || *withdrawn)
            .then(|| self.withdrawn(item, &in_doubt))
            .transpose()
    }

    fn plan_task(&self, item: &Item, first: bool, pipeline: &Pipeline) -> Result<Option<SendPlan>> {
        Ok(match &item.task {
            _ if self.is_ambiguous(item)? => self.reject(Rejection::AmbiguousName),
            Task::Change(Intent::Open { audience, void }) => {
                Some(self.plan_reset(*audience, void, pipeline.must_spare(item.id)))
            }
            Task::Change(intent) if self.trusts_old_keys(item, intent) => {
                self.reject(Rejection::KeysChanged)
            }
            // The writes to the circle were rejected with it.
            Task::Change(Intent::Create { .. }) if self.was_kept_from_creating(item) => {
                self.reject(Rejection::NotPermitted)
            }
            Task::Change(intent) if self.takes_last_keys(intent) => {
                self.reject(Rejection::WouldDestroy)
            }
            Task::Change(intent) => self.plan_change(item, intent)?,
            Task::Code(_) if overtaken::has(self.database, item)? => {
                self.reject(Rejection::Superseded)
            }
            Task::Code(code) => Some(SendPlan::Code(code.clone())),
            Task::Migrate(migration)
                if migration.terms.destroys()
                    && self.has_stayed_admin(item)
                    && self.has_needed_consent(item)? =>
            {
                self.reject(Rejection::NeedsConsent)
            }
            Task::Migrate(_)
                if outbox::is_passed(self.database, item) || !self.has_stayed_admin(item) =>
            {
                self.reject(Rejection::NotPermitted)
            }
            // Once it is anchored, no reset can give up an earlier epoch. So its author must have had their keys.
            Task::Migrate(_) if !self.is_current() => None,
            Task::Migrate(queued) => {
                let migration = queued.sign(&self.sync_state.rosters, self.identity);
                let parts = vec![self.plain(Audience::Store, PartBody::of_migration(&migration))];
                Some(SendPlan::as_it_is(item, parts))
            }
            Task::Write(write) => self.plan_write(item, write, first, pipeline)?,
        })
    }

    fn plan_change(&self, item: &Item, intent: &Intent) -> Result<Option<SendPlan>> {
        let is_superseded = overtaken::has(self.database, item)?;
        Ok(match is_superseded {
            true => self.reject(Rejection::Superseded),
            false => Some(SendPlan::Change(intent.clone())),
        })
    }

    /// It reads the write's rows from the disk only once the rest says that it may go.
    fn plan_write(
        &self,
        item: &Item,
        write: &QueuedWrite,
        first: bool,
        pipeline: &Pipeline,
    ) -> Result<Option<SendPlan>> {
        let audiences = write.audiences();
        if let Some(rejection) = self.cause_to_reject(item, audiences) {
            return Ok(self.reject(rejection));
        }
        if self.database.progress().data.position < pipeline.unread_migration() {
            return Ok(None);
        }
        if write.is_doomed() {
            return self.withdrawn(item, &[]).map(Some);
        }
        if self.needs_verdicts_on_dependencies(item, write, first) {
            let losses: Vec<_> = (self.database.outbox().dependencies_of(write))
                .map(|(audience, _)| (audience, Loss::DependsOnLostWrite))
                .collect();
            return (first && self.is_level_with(audiences))
                .then(|| self.withdrawn(item, &losses))
                .transpose();
        }
        if audiences.len() == 1 {
            let draft = outbox::draft_of(self.database, item)?;
            return match draft.parts.iter().find(|(_, part)| part.brings_back()) {
                Some((&audience, part)) => self.plan_undo(item, (audience, part), first),
                None => Ok(Some(SendPlan::as_it_is(item, self.parts(&draft)))),
            };
        }
        self.plan_spanning(item, audiences, first, pipeline)
    }

    /// Readers cannot tell that another undo has brought a row back before, if it has since been moved or
    /// deleted. So the writer looks for one in all that it has read, and a guard covers the rest of the log.
    fn plan_undo(
        &self,
        item: &Item,
        (audience, part): (Audience, &OpenedPart),
        first: bool,
    ) -> Result<Option<SendPlan>> {
        if !(first && self.is_level_with(&[audience])) {
            return Ok(None);
        }
        // The circle cannot be loaded for now, so there is no telling.
        if self.is_reloading(audience) {
            return self.withdrawn(item, &[]).map(Some);
        }
        let planner = self.database.rows().undo_planner();
        let delete = undos::delete_undone_by(self.database.connection(), item.seq)?;
        let delete = delete
            .map(|it| planner.position_of(it))
            .transpose()?
            .flatten();

        if planner.is_overtaken((audience, part), item.made_at, delete)? {
            let losses = [item.showing.losses(), &[(audience, Loss::AlreadyResolved)]].concat();
            return self.withdrawn(item, &losses).map(Some);
        }
        let guarded = UnsealedPart {
            guard: Some(Guard::against_undos(audience, self.last_folded(audience))),
            ..self.summarised(audience, part)
        };
        Ok(Some(SendPlan::as_it_is(item, vec![guarded])))
    }

    /// The first item that is not saved, if it is a write that can be rejected now, with no notice.
    pub fn next_rejected_write(&self, pipeline: &Pipeline) -> Option<(WriteId, Rejection)> {
        let mut items = self.database.outbox().items().iter();
        let item = items.find(|item| item.saved.is_none())?;
        let Task::Write(write) = &item.task else {
            return None;
        };
        let is_settled =
            pipeline.is_empty() && self.is_current() && !self.sync_state.is_changing_identity;
        let rejection = self.cause_to_reject(item, write.audiences());
        let is_plain = |it: &Rejection| !rejections::needs_notice(self.sync_state, item, *it);
        (rejection.filter(|it| is_settled && is_plain(it))).map(|it| (item.id, it))
    }

    /// Why a write can never be sent, if so.
    ///
    /// A cause counts if it has held at any time since the write was made, even if it has ended. Another
    /// copy of the device may have told its user `rejected` meanwhile, and that leaves no trace in the log.
    fn cause_to_reject(&self, item: &Item, audiences: &[Audience]) -> Option<Rejection> {
        let rosters = &self.sync_state.rosters;
        let user = self.database.progress().user.unwrap_or_default();
        let since = item.rights_needed_after();
        let circles =
            || (audiences.iter()).filter_map(|it| Some((rosters.circle(it.circle()?)?, since)));
        let is_read_only = |it: &Audience| rosters.is_read_only(self.identity.id(), *it);
        if audiences.iter().any(|it| self.has_lost_access(*it, item)) {
            Some(Rejection::AccessLost)
        } else if circles().any(|(circle, since)| circle.closed_since(since)) {
            Some(Rejection::CircleClosed)
        } else if audiences.iter().any(is_read_only)
            || circles().any(|(circle, since)| circle.demoted_since(user, since))
        {
            Some(Rejection::NotPermitted)
        } else {
            // A later write has passed it, so it was rejected for a cause that the rosters no longer show.
            outbox::is_passed(self.database, item).then_some(Rejection::AccessLost)
        }
    }

    /// Whether a change would give something to a user who has used a replacement code since it was
    /// asked for, or whom its author has yet to confirm. The author meant the holder
    /// of the old keys, and the new ones may be an admin's.
    fn trusts_old_keys(&self, item: &Item, intent: &Intent) -> bool {
        let has_new_keys = |user: &UserId| {
            let user = self.sync_state.rosters.store().user(*user);
            user.and_then(|user| user.keys_changed()) > Some(item.made_at)
        };
        if let Intent::Add { circle, users, .. } = intent {
            let rosters = &self.sync_state.rosters;
            // The admin who made the code could also have removed her, so that no circle waits.
            let is_unconfirmed = |user: UserId| {
                let circle = rosters.circle(*circle);
                self.has_yet_to_confirm(user)
                    || circle.is_some_and(|it| it.misses_confirmation(rosters.store(), user))
            };
            users
                .iter()
                .any(|user| has_new_keys(user) || is_unconfirmed(*user))
        } else {
            matches!(
                intent,
                Intent::Grant { user, granted: true, .. } | Intent::Keeper { user, trusted: true }
                    if has_new_keys(user)
            )
        }
    }

    /// Whether a removal, without its author's leave, would leave only members who are waiting for a key or have a
    /// replacement code out. The roster itself refuses one that leaves nobody.
    fn takes_last_keys(&self, intent: &Intent) -> bool {
        let Intent::Remove {
            circle,
            users,
            destroy: false,
            ..
        } = intent
        else {
            return false;
        };
        let (rosters, store) = (&self.sync_state.rosters, self.sync_state.rosters.store());
        rosters.circle(*circle).is_some_and(|roster| {
            roster.relies_on(store, users)
                && (roster.members(store, Rosters::NOW)).any(|it| !users.contains(&it))
        })
    }

    /// Whether a destructive migration needs consent, or has at any time since it was made.
    fn has_needed_consent(&self, item: &Item) -> Result<bool> {
        Ok(self.sync_state.is_bound_to_consent(self.identity.id())
            || overtaken::has(self.database, item)?
            // If another copy of the device has passed it, that one rejected it for this cause.
            || outbox::is_passed(self.database, item))
    }

    /// Whether a circle that this device's user manages is waiting for her word on a user's keys.
    fn has_yet_to_confirm(&self, user: UserId) -> bool {
        let (rosters, me) = (
            &self.sync_state.rosters,
            self.database.progress().user.unwrap_or_default(),
        );
        rosters.circles_listing(user).any(|circle| {
            let waiting = rosters
                .circle(circle)
                .and_then(|it| it.waiting_for(rosters.store(), user, Rosters::NOW));
            waiting == Some(Waiting::KeysChanged)
                && rosters.role(me, circle.into(), Rosters::NOW) == Some(Role::Manager)
        })
    }

    fn was_kept_from_creating(&self, item: &Item) -> bool {
        let user = self.database.progress().user.unwrap_or_default();
        let store = self.sync_state.rosters.store();
        store.has_stopped_creating_since(user, item.rights_needed_after())
    }

    /// As with [a write](Self::cause_to_reject), a migration does not outlast the loss of its right.
    fn has_stayed_admin(&self, item: &Item) -> bool {
        let store = self.sync_state.rosters.store();
        let user = self.sync_state.user_of(self.identity.id());
        user.and_then(|user| store.user(user)).is_some_and(|user| {
            user.has(Right::Admin, Rosters::NOW)
                && !user.has_lost_since(Right::Admin, item.rights_needed_after())
        })
    }

    /// A copy sent earlier may have been saved while it still could be. Only a device that is
    /// current knows.
    fn reject(&self, rejection: Rejection) -> Option<SendPlan> {
        self.is_current().then_some(SendPlan::Reject(rejection))
    }

    /// Whether a write is not left for readers to judge by the writes that it names. It then waits
    /// for their verdicts. Each that applies is struck out, and if one is left it goes out
    /// withdrawn.
    fn needs_verdicts_on_dependencies(
        &self,
        item: &Item,
        write: &QueuedWrite,
        first: bool,
    ) -> bool {
        // Readers make a write lose if it is so old that they may have forgotten such a loss, and
        // waiting spares it that. Positions will do for a guess at its age: there are at least as
        // many as writes, and skipping some only makes it wait.
        let age = self
            .database
            .progress()
            .roster
            .position
            .0
            .saturating_sub(item.made_at.0);
        let is_old = self
            .database
            .rows()
            .schema()
            .is_none_or(|schema| age > schema.loss_window() / 2);
        // A guard would not keep the store from forgetting a loss, which could make a circle's part
        // lose alone.
        let could_apply_in_part =
            first && write.audiences().len() > 1 && self.is_known_to_hold(item);
        (is_old || could_apply_in_part)
            && self
                .database
                .outbox()
                .dependencies_of(write)
                .next()
                .is_some()
    }

    /// Whether every part of a write has been tried on the rows in view, and holds.
    fn is_known_to_hold(&self, item: &Item) -> bool {
        item.showing.is_shown() && !(item.task.written().iter()).any(|it| self.is_reloading(*it))
    }

    fn is_reloading(&self, audience: Audience) -> bool {
        let held = (audience.circle()).and_then(|it| self.sync_state.held.get(&it));
        held.is_some_and(|held| held.load.is_some())
    }

    /// Whether the device is current, and so is each of the write's circles that can be loaded.
    fn is_level_with(&self, audiences: &[Audience]) -> bool {
        let will_appear = |circle| {
            self.sync_state.loads().any(|(it, _, load)| {
                it == circle && load.missing.is_none() && !self.sync_state.is_stuck(it.into())
            })
        };
        self.is_current()
            && !audiences
                .iter()
                .filter_map(|audience| audience.circle())
                .any(will_appear)
    }

    /// Outsiders cannot learn that a circle's part lost, so the writer makes sure that it cannot.
    fn plan_spanning(
        &self,
        item: &Item,
        audiences: &[Audience],
        first: bool,
        pipeline: &Pipeline,
    ) -> Result<Option<SendPlan>> {
        let is_level = self.is_level_with(audiences);
        if !self.is_known_to_hold(item) {
            return (is_level && first)
                .then(|| self.withdrawn(item, item.showing.losses()))
                .transpose();
        }
        let draft = outbox::draft_of(self.database, item)?;
        if is_level {
            let rules = self.database.rows().guard_rules();
            let guard = |&audience: &Audience| {
                let guard = rules.guard(&draft, audience.circle()?, self.last_folded(audience))?;
                Some((audience, guard))
            };
            let mut guards: Guards = audiences.iter().filter_map(guard).collect();
            rules.guard_move(&draft, &mut guards, self.last_folded(Audience::Store));
            if first || guards.is_empty() {
                return Ok(Some(self.guarded(item, &draft, guards)));
            }
        }
        Ok(self.plan_early(item, draft, pipeline))
    }

    /// A device that is behind, or has earlier writes without a verdict, cannot tell whether a spanning
    /// write still holds. It sends one only if nothing that it has missed could make it apply in part,
    /// or with guards by which the relay refuses it in that case.
    fn plan_early(&self, item: &Item, mut draft: Draft, pipeline: &Pipeline) -> Option<SendPlan> {
        let rules = self.database.rows().guard_rules();
        let guards = rules.adapt_to_go_early(&mut draft, |it| self.last_folded(it))?;
        let folded = self.database.progress().data.position;
        let is_enough = |(audience, guard): (&Audience, &Guard<Subject>)| {
            !self.sync_state.is_voided(*audience, folded)
                && (guard.tags.is_some() || !self.may_have_lost_a_right(*audience))
        };
        // The write may hold only because an earlier delete has freed a value, and that may yet lose.
        let follows_a_delete = || {
            let items = self.database.outbox().items().iter();
            let mut earlier = items.take_while(|it| it.seq < item.seq);
            earlier.any(|it| it.task.may_delete_in_store())
        };
        let may_go = folded >= pipeline.guard_failed_at()
            && (guards.is_empty() || guards.iter().all(is_enough) && !follows_a_delete());
        may_go.then(|| self.guarded(item, &draft, guards))
    }

    /// Whether roles have changed since the rows in view were judged by the write rules.
    fn may_have_lost_a_right(&self, audience: Audience) -> bool {
        let folded = self.database.progress().data.position;
        let has_changed =
            |it| (self.sync_state.rosters.chain(it)).is_none_or(|chain| chain.last() > folded);
        let schema = self.database.rows().schema();
        schema.is_none_or(Schema::has_write_rules)
            && (has_changed(audience) || has_changed(Audience::Store))
    }

    /// The device's own cursor is only a relay's word, and a guard that far ahead might never fail.
    fn last_folded(&self, audience: Audience) -> Position {
        let last = self.chain(audience).map_or(Position::START, Chain::last);
        last.min(self.database.progress().data.position)
    }

    fn guarded(&self, item: &Item, draft: &Draft, mut guards: Guards) -> SendPlan {
        let rules = self.database.rows().guard_rules();
        rules.guard_against_migrations(draft, &mut guards, |it| self.last_folded(it));
        let mut parts = self.parts(draft);
        for part in &mut parts {
            part.guard = guards.remove(&part.audience);
        }
        SendPlan::as_it_is(item, parts)
    }

    fn withdrawn(&self, item: &Item, losses: &[(Audience, Loss)]) -> Result<SendPlan> {
        let draft = outbox::draft_of(self.database, item)?;
        let part = |(audience, part): (&Audience, &OpenedPart)| {
            let withdrawn_for = losses
                .iter()
                .find(|(lost, _)| lost == audience)
                .map(|(_, loss)| *loss)
                .or(part.withdrawn_for);
            (*audience, part.withdrawn(withdrawn_for))
        };
        let parts = Vec::from_iter(draft.parts.iter().map(part));
        // A write that is shown as lost must not apply under another id, before or after.
        let is_final = self.sync_state.rosters.store().format() >= StoreFormat::SIX
            && (parts.iter()).all(|(_, it)| it.withdrawn_for != Some(Loss::DeviceCopied));
        let unsealed = |(audience, part): &(Audience, OpenedPart)| UnsealedPart {
            other_copies: is_final.then(Default::default),
            ..self.summarised(*audience, part)
        };
        Ok(SendPlan::Write {
            write_sequence: item.write_sequence.unwrap_or(0),
            withdrawn: true,
            parts: parts.iter().map(unsealed).collect(),
        })
    }

    fn parts(&self, draft: &Draft) -> Vec<UnsealedPart> {
        draft
            .parts
            .iter()
            .map(|(audience, part)| self.summarised(*audience, part))
            .collect()
    }

    fn summarised(&self, audience: Audience, part: &OpenedPart) -> UnsealedPart {
        let schema = self.database.rows().schema();
        let body = PartBody::of_logged_changes((audience, part), schema, &self.sync_state.rosters);
        let mut summary = schema.and_then(|schema| schema.summarise(audience, part));
        if let Some(summary) = &mut summary
            && may_be_tagged_as_an_undo((audience, part), self.sync_state.rosters.store().format())
        {
            summary.tags.push(Subject::Undo);
        }
        UnsealedPart {
            summary,
            ..self.plain(audience, body)
        }
    }

    pub fn plain(&self, audience: Audience, body: Vec<u8>) -> UnsealedPart {
        let seen = self.chain(audience).map_or(Head::default(), Chain::head);
        UnsealedPart {
            seen,
            ..UnsealedPart::new(audience, body)
        }
    }

    fn chain(&self, audience: Audience) -> Option<&Chain> {
        match audience {
            Audience::Store => Some(&self.database.progress().chain),
            Audience::Circle(circle) => self.sync_state.held.get(&circle).map(|held| &held.chain),
        }
    }

    /// A write made before a removal is not sent after it, even if the user has been added again.
    fn has_lost_access(&self, audience: Audience, item: &Item) -> bool {
        let rosters = &self.sync_state.rosters;
        let since = item.made_at;
        let left = |circle| {
            Some(
                rosters
                    .circle(circle)?
                    .left_since(self.database.progress().user?, since),
            )
        };
        rosters
            .access(self.identity.id(), audience, Rosters::NOW)
            .is_none()
            || audience.circle().and_then(left) == Some(true)
    }

    fn is_current(&self) -> bool {
        self.database.progress().data.position == self.database.progress().roster.position
    }
}
