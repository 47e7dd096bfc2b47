//! Every write and change that an app made: it is kept, logged once and in order, and its outcome
//! is true.

use std::collections::BTreeSet;

use circlestore::{Audience, CircleId, Device, Event, OutboxItem, UserId, WriteId};
use circlestore_protocol::{
    Change, CircleChange, DeviceId, Entry, Identity, Rejection, StoreChange,
    message::{Budget, Refusal, ToDevice, ToRelay},
};

use super::{
    Checker, Restart, Watched,
    expected::{ExpectedVerdicts, Opened},
    goals::{self, Goal, careful_removal},
    lanes::Place,
    rejections::Request,
};
use crate::{
    catalog::select,
    kept_content::Manner,
    marker,
    violation::{Checked, ensure, violation},
};

/// What an app asked for.
#[derive(Debug, Clone)]
pub enum Made {
    Write {
        /// The audience of each row that it changes.
        changes: Vec<Audience>,
        /// The same device's writes that inserted rows which it updates.
        builds_on: Vec<WriteId>,
        manner: Manner,
    },
    /// A restore, a dismissal, a move, or any write whose commit was never answered.
    Repair { audiences: Vec<Audience> },
    Change {
        /// Whether it was within its author's rights, at the head of the log.
        is_entitled: bool,
    },
}

impl Made {
    /// What the outbox tells of an item whose app never learned whether its commit had worked.
    fn unanswered(item: Option<OutboxItem>) -> Self {
        let Some(write) = item.filter(|it| it.kind == "write") else {
            return Self::Change { is_entitled: false };
        };
        let changes: Vec<serde_json::Value> =
            serde_json::from_str(&write.content).unwrap_or_default();
        let audiences = changes.iter().filter_map(|it| goals::id(&it["audience"]));
        Self::Repair {
            audiences: audiences.collect(),
        }
    }
}

#[derive(Clone)]
pub struct ObservedItem {
    made: Made,
    /// Its kind and its content, as the outbox first listed them.
    kind: String,
    content: serde_json::Value,
    pub(super) order: usize,
    pub(super) place: Place,
    /// The device's position then.
    pub(super) made_at: u64,
    /// The latest change of anyone's keys that its app could see then.
    keys_seen: u64,
    was_rejected: bool,
    /// The errors that it has been rejected with, each for a cause that the log showed then.
    rejected_as: BTreeSet<String>,
    /// The id of its device that has logged a notice of its rejection.
    noticed_by: Option<DeviceId>,
    is_migration: bool,
    /// Whether it is a migration that may erase circles' data.
    destroys: bool,
    is_write: bool,
    goal: Option<Goal>,
    /// The roster that it changes or needs a right in, unless it makes a new one.
    roster: Option<Audience>,
    /// Whom it takes out of which circle, if it is a removal that may not destroy it.
    removes: Option<(CircleId, Vec<UserId>)>,
    /// At some time since it was made, and since the changes ahead of it were logged, the roster has
    /// been as it asks.
    was_goal_met: bool,
    /// It was shown as applied for that reason, and need not enter the log.
    was_needless: bool,
    /// A backup that was restored has it undecided, and so may try it again.
    pub(super) is_revived: bool,
    /// Its device was told of a refusal for a budget after it was made.
    was_held_by_a_budget: bool,
    /// A backup that was restored is older.
    pub(super) is_forgotten: bool,
    /// Its app has asked to have it taken out of the outbox.
    is_dismissed: bool,
    /// It was made after a restore that its device was sure to notice, and is in no backup that has
    /// been restored.
    is_brand_new: bool,
}

impl ObservedItem {
    pub fn is_write(&self) -> bool {
        self.is_write
    }

    /// Those whom a change names.
    pub(super) fn users(&self) -> Vec<UserId> {
        let one = goals::id(&self.content["user"]).map(|it| vec![it]);
        (goals::ids(&self.content["users"]).or(one)).unwrap_or_default()
    }

    /// Whether it has left the outbox of every copy that is in use, or need not enter the log.
    pub(super) fn has_ended_unsent(&self) -> bool {
        self.was_rejected || self.was_needless || self.is_forgotten
    }

    /// Its device is copied to another phone.
    pub(super) fn share(&mut self) {
        self.is_revived |= !self.was_rejected;
        self.is_brand_new = false;
    }
}

/// A row of `circlestore_outbox`.
struct Listed {
    id: WriteId,
    kind: String,
    state: String,
    error: String,
}

impl Listed {
    fn is_undecided(&self) -> bool {
        self.state == "pending" || self.state == "saved"
    }
}

fn list(device: &Device) -> Checked<Vec<Listed>> {
    let rows = select(
        device,
        "SELECT id, kind, state, error FROM circlestore_outbox",
        &[],
    )?
    .into_iter();
    Ok(rows
        .map(|[id, kind, state, error]| Listed {
            id: id.parse().unwrap_or_default(),
            kind,
            state,
            error,
        })
        .collect())
}

impl Checker {
    pub fn app_made(&mut self, phone: usize, device: &Device, id: WriteId, made: Made) -> Checked {
        let Watched {
            items,
            must_change_id,
            ids,
            ..
        } = &mut self.watched[phone];
        let (order, made_at) = (items.len(), device.status()?.position.0);
        let goal = Goal::of(device, id)?;
        let (kind, content) = (device.outbox_item(id)?.map(|it| (it.kind, it.content))).unzip();
        let content: serde_json::Value =
            (content.and_then(|it| serde_json::from_str(&it).ok())).unwrap_or_default();
        let mut place = Place::of(device, id, kind.as_deref().unwrap_or_default(), &content);
        place.note_creator(ids[0], id);
        let removes = careful_removal(&content).filter(|_| kind.as_deref() == Some("remove"));
        let named = content["circle"].as_str().or(content["audience"].as_str());
        let roster = (kind.as_deref() != Some("create"))
            .then(|| named.map_or(Some(Audience::Store), |it| it.parse().ok()))
            .flatten();
        let is_migration = kind.as_deref() == Some("migrate");
        let is_write = kind.as_deref() == Some("write");
        let sql = "SELECT '' || coalesce(max(keys_changed), 0) FROM circlestore_users";
        let shown = goal
            .as_ref()
            .map(|_| select(device, sql, &[]))
            .transpose()?;
        let keys_seen = shown
            .and_then(|mut rows| rows.pop())
            .and_then(|[position]| position.parse().ok())
            .unwrap_or(0)
            .max(made_at);
        let was_goal_met = goal.as_ref().is_some_and(|goal| goal.is_met(&self.members));
        items.insert(
            id,
            ObservedItem {
                made,
                order,
                made_at,
                keys_seen,
                was_rejected: false,
                rejected_as: BTreeSet::new(),
                noticed_by: None,
                is_migration,
                destroys: content["destroy"] == true,
                kind: kind.unwrap_or_default(),
                content,
                place,
                is_write,
                goal,
                roster,
                removes,
                was_goal_met,
                was_needless: false,
                is_revived: false,
                was_held_by_a_budget: false,
                is_forgotten: false,
                is_dismissed: false,
                is_brand_new: *must_change_id,
            },
        );
        self.diary.name(id, format!("d{phone}.{order}"));
        Ok(())
    }

    pub fn app_dismisses(&mut self, phone: usize, id: WriteId) {
        if let Some(item) = self.watched[phone].items.get_mut(&id) {
            item.is_dismissed = true;
        }
    }

    pub(super) fn review_goals(&mut self) {
        for item in self
            .watched
            .iter_mut()
            .flat_map(|watched| watched.items.values_mut())
        {
            item.was_goal_met |= item
                .goal
                .as_ref()
                .is_some_and(|goal| goal.is_met(&self.members));
        }
    }

    pub fn device_sent(&mut self, phone: usize, message: &ToRelay) {
        if let ToRelay::Enrol { submission, .. } = message {
            self.watched[phone].enrolling = Some(submission.entry.author);
        }
        if let ToRelay::Submit { submission, .. } = message {
            self.note_sent(phone, submission.entry.stamp.id);
        }
    }

    /// A device that has been erased under a new id must not go on under an old one.
    pub fn check_greeting(&self, phone: usize, message: &ToRelay) -> Checked {
        let (ToRelay::Hello(hello), watched) = (message, &self.watched[phone]) else {
            return Ok(());
        };
        let id = hello.keys.id();
        ensure!(
            id == watched.id || !watched.ids.contains(&id),
            Secrecy,
            "d{phone} greets as {id}, which is no longer its id"
        );
        Ok(())
    }

    pub fn device_heard(&mut self, phone: usize, message: &ToDevice) {
        if let ToDevice::Refused {
            refusal: Refusal::OverBudget(budget),
            ..
        } = message
            && *budget != Budget::AskBytes
        {
            let watched = &mut self.watched[phone];
            watched.was_short_of_closing_wraps |= *budget == Budget::ClosingWraps;
            for item in watched.items.values_mut() {
                item.was_held_by_a_budget = true;
            }
        }
    }

    pub fn app_heard(&mut self, phone: usize, event: &Event) -> Checked {
        match event {
            _ if !self.is_watching => {}
            Event::Outbox { id, state, error } => {
                self.diary.note(|| {
                    format!(
                        "d{phone} shows {id} {} {}",
                        state.name(),
                        error.unwrap_or_default()
                    )
                });
                error
                    .iter()
                    .for_each(|error| self.diary.count(format!("{}: {error}", state.name())));
                if state.name() == "rejected" {
                    self.check_never_logged(phone, *id)?;
                    self.forget_causes_unless_passed(phone, *id);
                }
                self.check_state(phone, *id, state.name(), error.unwrap_or_default())?;
            }
            Event::AccessLost(audience) => {
                self.diary.count("purge");
                // A copy can take an id that was revoked before its user came into the circle.
                let id = self.watched[phone].id;
                let is_copy = id != self.watched[phone].ids[0];
                let was_removed = self.members.lost_since(id, *audience, 0)
                    || (is_copy && self.is_revoked_since(phone, 0))
                    || self.members.may_have_been_refused(*audience);
                ensure!(
                    was_removed,
                    Secrecy,
                    "d{phone} purges {audience}, and was never removed from it"
                );
                let heir = self
                    .enrolled_successor(phone)
                    .filter(|_| *audience == Audience::Store);
                ensure!(
                    heir.is_none(),
                    Secrecy,
                    "d{phone} erases itself, and with it the keys of {heir:?}"
                );
                self.follow_load(phone, event)?;
            }
            Event::Connected => {
                self.watched[phone].is_unlisted = false;
                self.follow_load(phone, event)?;
            }
            Event::Copied { device, .. } => {
                self.diary.count("device: new id");
                ensure!(
                    self.watched[phone].ids.contains(device),
                    Saved,
                    "d{phone} takes an id that is not in the log"
                );
                self.note_id(phone, *device);
            }
            _ => self.follow_load(phone, event)?,
        }
        Ok(())
    }

    pub(super) fn recover_outbox(
        &mut self,
        phone: usize,
        device: &Device,
        restart: Restart,
    ) -> Checked {
        let listed = list(device)?;
        for Listed { id, .. } in &listed {
            if !self.watched[phone].items.contains_key(id) {
                self.app_made(
                    phone,
                    device,
                    *id,
                    Made::unanswered(device.outbox_item(*id)?),
                )?;
            }
        }
        for (id, item) in self.watched[phone]
            .items
            .iter_mut()
            .filter(|_| restart == Restart::FromBackup)
        {
            match listed.iter().find(|listed| listed.id == *id) {
                Some(listed) => item.is_revived |= listed.is_undecided(),
                None => item.is_forgotten = true,
            }
            item.is_brand_new = false;
        }
        if restart == Restart::FromBackup {
            let is_unknown = |entry: &Entry| {
                let is_write = entry.write().is_some_and(|write| write.has_changes());
                is_write
                    && entry.author == device.id()
                    && listed.iter().all(|it| it.id != entry.stamp.id)
                    // The backup may have known one that it has dismissed.
                    && !self.watched[phone].items.get(&entry.stamp.id).is_some_and(|it| it.is_dismissed)
            };
            let must_change_id = self.entries().any(|(_, entry)| is_unknown(entry));
            // A copy on another phone may go on writing, and the relay may then have only its latest write to show.
            self.watched[phone].must_change_id =
                must_change_id && !self.watched[phone].has_copy_in_use;
            self.watched[phone].was_restored = true;
            self.watched[phone].enrolling = None;
        }
        Ok(())
    }

    /// Returns whether the device may be showing undecided writes.
    pub(super) fn check_outbox(
        &mut self,
        phone: usize,
        device: &Device,
        position: u64,
    ) -> Checked<bool> {
        let listed = list(device)?;
        let ids: BTreeSet<_> = listed.iter().map(|listed| listed.id).collect();
        let watched = &self.watched[phone];
        let missing = watched
            .items
            .iter()
            .find(|(id, item)| !item.is_forgotten && !item.is_dismissed && !ids.contains(id));
        ensure!(
            missing.is_none(),
            Saved,
            "d{phone} has lost {:?} from its outbox",
            missing.map(|(id, _)| id)
        );
        for Listed {
            id, state, error, ..
        } in &listed
        {
            self.check_state(phone, *id, state, error)?;
            let is_passed = self
                .position_of(phone, *id)
                .is_some_and(|logged| logged <= position);
            let watched = &self.watched[phone];
            let is_by_another_copy = watched.is_unlisted
                && watched.items.get(id).is_some_and(|item| item.is_revived)
                && self.positions.contains_key(&(watched.id, *id));
            // A copy that has had no receipt for a write or a migration takes a new id, and only then gives it up.
            let is_in_doubt = (watched.items.get(id))
                .is_some_and(|item| item.is_revived && (item.is_write || item.is_migration))
                && self.may_be_behind_a_gap(phone, *id);
            ensure!(
                state != "pending" || !is_passed || is_by_another_copy || is_in_doubt,
                Outcome,
                "d{phone} has read past {id}, and shows it pending"
            );
        }
        Ok(listed
            .iter()
            .any(|listed| listed.kind == "write" && listed.is_undecided()))
    }

    /// While it hears of a reset a device may show either verdict, but it must end with the one that stands.
    pub(super) fn check_standing_verdicts(&self, phone: usize, device: &Device) -> Checked {
        let own = self.watched[phone].id;
        for Listed { id, state, .. } in list(device)? {
            let is_write = self.watched[phone]
                .items
                .get(&id)
                .is_some_and(|it| it.kind == "write");
            if !is_write || !matches!(&*state, "applied" | "lost") {
                continue;
            }
            // It learns nothing more of an audience once it has lost it.
            let is_read = |at: u64| {
                self.audiences_of(phone, id).all(|it| {
                    !self.members.lost_since(own, it, at)
                        && self.members.reads(own, it)
                        && !self.beyond_repair.contains(&it)
                })
            };
            let stands = |at| self.standing_verdicts.contains(&(at, state == "applied"));
            ensure!(
                !self.position_of(phone, id).is_some_and(is_read)
                    || self.positions_of(phone, id).any(stands),
                Outcome,
                "d{phone} ends with {id} {state}, which a reset has turned round"
            );
        }
        Ok(())
    }

    /// Only the outbox has what an item said that is in no log.
    pub(super) fn check_content_kept(&self, phone: usize, device: &Device) -> Checked {
        let watched = &self.watched[phone];
        let sql = "SELECT id, state, content FROM circlestore_outbox WHERE state IN ('rejected', 'unknown')";
        for [id, state, content] in select(device, sql, &[])? {
            let id: WriteId = id.parse().unwrap_or_default();
            // A repair only copies rows that are elsewhere, and must not keep them past a purge.
            let is_original = |it: &&ObservedItem| !matches!(it.made, Made::Repair { .. });
            let Some(item) = watched.items.get(&id).filter(is_original) else {
                continue;
            };
            let made = item.content.to_string();
            // What is unknown may be in the log, and so is purged with its audience.
            let is_purged = |(device, audience): &(DeviceId, Audience)| {
                watched.ids.contains(device)
                    && self.members.lost_since(*device, *audience, 0)
                    && (*audience == Audience::Store
                        || item.kind == "create"
                        || made.contains(&audience.to_string()))
            };
            if state == "unknown" && self.members.periods.keys().any(is_purged) {
                continue;
            }
            // A migration may have renamed a write's tables and columns since.
            let markers = |text: &str| BTreeSet::from_iter(marker::all_in(text.as_bytes()));
            let mut kept: serde_json::Value = serde_json::from_str(&content).unwrap_or_default();
            // An add also lists whom a removal has taken out of it.
            let cancelled = kept.as_object_mut().and_then(|it| it.remove("cancelled"));
            let cancelled: Vec<UserId> =
                cancelled.as_ref().and_then(goals::ids).unwrap_or_default();
            ensure!(
                (cancelled.iter()).all(|it| self.cancelled_in(phone, item).contains(it)),
                Outcome,
                "d{phone} has taken {cancelled:?} out of {id}, and has not removed them"
            );
            let is_kept = match (item.content.as_array(), kept.as_array()) {
                (Some(before), Some(now)) => {
                    let has_every_value = markers(&made) == markers(&content);
                    let manner = match &item.made {
                        Made::Write { manner, .. } => manner,
                        _ => &Manner::Plain,
                    };
                    has_every_value
                        && (before.len() == now.len() || manner.lacks_only_cascades(before, now))
                        || manner.is_its_key_update(now)
                }
                _ => kept == item.content,
            };
            ensure!(
                is_kept,
                Saved,
                "d{phone} shows {id} {state} with {content}, and made it with {made}"
            );
            self.diary.count(format!("content kept: {state}"));
        }
        Ok(())
    }

    pub(super) fn check_drained(&self, phone: usize, device: &Device) -> Checked {
        // A write may lack a verdict only if its device can load none of its audiences. If it has
        // lost them all, it says so.
        let is_excused = |listed: &Listed| {
            let mut read = self
                .audiences_of(phone, listed.id)
                .filter(|it| self.members.reads(self.watched[phone].id, *it))
                .peekable();
            let is_beyond_repair = (listed.error == OutboxItem::NO_VERDICT
                || read.peek().is_some())
                && read.all(|it| self.beyond_repair.contains(&it));
            is_beyond_repair
                || listed.error == OutboxItem::NO_VERDICT
                    && (self.may_be_forgotten(phone, listed.id)
                        || (self.position_of(phone, listed.id))
                            .is_some_and(|at| self.may_be_behind_a_snapshot(phone, at))
                        || self.was_left_with_a_revoked_id(phone, listed.id))
        };
        match list(device)?
            .into_iter()
            .find(|listed| listed.is_undecided() && !is_excused(listed))
        {
            Some(Listed { id, state, .. }) => Err(violation!(
                Liveness,
                "d{phone} ends with {id} still {state}"
            )),
            None => Ok(()),
        }
    }

    /// Whether an item was logged under an id that was revoked before the device had left it behind.
    /// A relay may not have sent that id all that the verdict needs.
    fn was_left_with_a_revoked_id(&self, phone: usize, id: WriteId) -> bool {
        let at = self.position_of(phone, id);
        let author = at.map(|at| self.log[at as usize - 1].record.entry.author);
        author.is_some_and(|it| self.watched[phone].cut_short.contains(&it))
    }

    /// Whether one of a write's audiences has forgotten a loss that came after the write was made.
    /// Its author cannot tell that from its own, unless it has folded the write itself.
    fn may_be_forgotten(&self, phone: usize, id: WriteId) -> bool {
        let Some((item, expected)) = self.watched[phone]
            .items
            .get(&id)
            .zip(self.expected.as_ref())
        else {
            return false;
        };
        // A copy may have read the write while it bore another id, and then looks its verdict up.
        let may_not_have_folded = self.was_restored(phone)
            || self
                .position_of(phone, id)
                .is_some_and(|at| self.offered_to(phone).any(|it| it.manifest.through.0 >= at));
        may_not_have_folded
            && self
                .audiences_of(phone, id)
                .any(|it| expected.losses.has_forgotten_after(it, item.made_at))
    }

    /// The audiences that a write in the log has parts for.
    fn audiences_of(&self, phone: usize, id: WriteId) -> impl Iterator<Item = Audience> {
        let write = self
            .position_of(phone, id)
            .and_then(|at| self.log[at as usize - 1].record.entry.write());
        write
            .into_iter()
            .flat_map(|write| write.parts())
            .map(|part| part.audience)
    }

    fn check_state(&mut self, phone: usize, id: WriteId, state: &str, error: &str) -> Checked {
        let position = self.position_of(phone, id);
        // A reset can turn a verdict round, and the position then has both.
        let has_applied =
            |at| self.verdicts.contains(&(at, true)) && !self.verdicts.contains(&(at, false));
        match (state, position) {
            ("pending", _) if error.is_empty() => {}
            ("pending", _) => {
                ensure!(
                    error == OutboxItem::OVER_BUDGET
                        && (self.watched[phone].items.get(&id))
                            .is_some_and(|item| item.was_held_by_a_budget),
                    Outcome,
                    "d{phone} shows {id} pending with {error}, and no relay has said so"
                );
            }
            ("rejected", None) => self.check_rejection(phone, id, error)?,
            // A copy on another phone, or an older backup, may send what this copy has rejected. That is
            // judged when the app is told.
            ("rejected", Some(_))
                if self.is_on_another_phone(phone, id)
                    || self.was_revived_after_rejection(phone, id) =>
            {
                self.check_rejection(phone, id, error)?
            }
            ("unknown", _)
                if error == "DeviceCopied"
                    && (self.may_end_in_doubt(phone, id)
                        || self.may_be_behind_a_gap(phone, id)) =>
            {
                self.diary.count("item that ends in doubt, unsent");
                self.note_rejected(phone, id);
                return Ok(());
            }
            ("lost", _) if self.positions_of(phone, id).any(has_applied) => {
                return Err(violation!(
                    Outcome,
                    "d{phone} shows {id} as lost, and it has applied"
                ));
            }
            // Another id of the device has logged it, and this copy has read that entry.
            ("applied" | "lost", _)
                if self.positions_of(phone, id).any(|at| {
                    Some(at) != position && self.verdicts.contains(&(at, state == "applied"))
                }) =>
            {
                self.diary.count("verdict of another copy's entry");
            }
            ("rejected", Some(at)) => {
                return Err(violation!(
                    Outcome,
                    "d{phone} shows {id} rejected, but it is at {at}"
                ));
            }
            (_, None) => {
                let is_rest_in = (self.watched[phone].items.get(&id))
                    .is_some_and(|item| state == "applied" && self.was_the_rest_in(phone, item));
                let item = self.watched[phone].items.get_mut(&id);
                let is_needless =
                    |item: &&mut ObservedItem| item.was_goal_met || item.was_needless || is_rest_in;
                let Some(item) = item.filter(|item| state == "applied" && is_needless(item)) else {
                    return Err(violation!(
                        Saved,
                        "d{phone} shows {id} {state}, but it is not in the log"
                    ));
                };
                if !std::mem::replace(&mut item.was_needless, true) {
                    self.diary.count("change: needless");
                }
            }
            ("saved", _) if error.is_empty() => {}
            ("saved", Some(at)) => {
                let lost = |audience| {
                    self.members
                        .lost_since(self.watched[phone].id, audience, at)
                };
                let has_left = self.audiences_of(phone, id).all(lost);
                let has_cause = error == OutboxItem::NO_VERDICT
                    && (has_left
                        || self.may_be_forgotten(phone, id)
                        || self.was_left_with_a_revoked_id(phone, id));
                if !has_left {
                    self.diary.count("verdict that may have been pruned");
                }
                ensure!(
                    has_cause,
                    Outcome,
                    "d{phone} shows {id} saved with {error}, and the log shows no cause"
                );
            }
            (_, Some(at)) => {
                let is_change = self.log[at as usize - 1].record.entry.write().is_none();
                let is_true = if is_change {
                    state == "applied"
                } else {
                    self.verdicts.contains(&(at, state == "applied"))
                };
                ensure!(
                    is_true,
                    Outcome,
                    "d{phone} shows {id}, at {at}, as {state} {error}, and the oracle disagrees"
                );
            }
        }
        if let Some(item) = self.watched[phone]
            .items
            .get(&id)
            .filter(|item| item.is_brand_new)
        {
            ensure!(
                error != "DeviceCopied",
                Outcome,
                "d{phone} gives up {id}, which no other copy had"
            );
            if state == "applied" && item.is_write() {
                self.diary
                    .count("write that applied under its device's new id");
            }
        }
        ensure!(
            (state == "unknown") == (error == "DeviceCopied"),
            Outcome,
            "d{phone} shows {id} as {state} {error}"
        );
        let is_named = matches!(state, "lost" | "rejected") <= !error.is_empty();
        ensure!(
            is_named,
            Outcome,
            "d{phone} shows {id} {state}, and gives no reason"
        );
        Ok(())
    }

    /// Whether an add has lost some of its users to a removal, and the others have been in without it.
    fn was_the_rest_in(&self, phone: usize, item: &ObservedItem) -> bool {
        let Some(goal @ Goal::Added { .. }) = item.goal.as_ref().filter(|_| !item.was_goal_met)
        else {
            return false;
        };
        // These may have been taken out. At least one user must have stayed.
        let cancelled = self.cancelled_in(phone, item);
        item.users().into_iter().any(|kept| {
            let mut rest = goal.clone();
            if let Goal::Added { users, .. } = &mut rest {
                users.retain(|it| *it == kept || !cancelled.contains(it));
            }
            rest.trusted_users().len() < item.users().len()
                && (self.states_since(item.made_at).iter()).any(|(_, it)| rest.is_met(it))
        })
    }

    /// What is rejected is in the log under no id of its device. Only another phone's entry can be so
    /// recent that the device has had no chance to learn of it.
    fn check_never_logged(&self, phone: usize, id: WriteId) -> Checked {
        let is_known = |at: &u64| {
            !self.is_on_another_phone(phone, id)
                || *at <= self.watched[phone].sight.position
                || self.is_revoked_since(phone, 0)
        };
        let logged = self.positions_of(phone, id).find(is_known);
        ensure!(
            logged.is_none(),
            Outcome,
            "d{phone} rejects {id}, which a copy of it has logged at {logged:?}"
        );
        Ok(())
    }

    fn is_on_another_phone(&self, phone: usize, id: WriteId) -> bool {
        self.holders_of(self.watched[phone].id, id).count() > 1
    }

    /// Whether a device cannot send an item, and cannot know whether a copy of it has.
    fn may_end_in_doubt(&self, phone: usize, id: WriteId) -> bool {
        let watched = &self.watched[phone];
        let Some(item) = watched.items.get(&id).filter(|_| watched.ids.len() > 1) else {
            return false;
        };
        let is_in_own_line = self.position_of(phone, id).is_some();
        let is_revoked = self.is_revoked_since(phone, 0);
        // A load can take a device past the enrolment of an id that it has yet to hear a relay list.
        let is_being_taken = |id| match id == watched.id {
            true => watched.is_unlisted,
            false => {
                let was_in_the_backup = watched.was_restored
                    && watched.enrolling_in_backup == Some(id)
                    && self.members.originals.get(&id) == Some(&watched.id);
                watched.enrolling == Some(id) || was_in_the_backup
            }
        };
        let has_later_copy = self.entries().any(|(at, entry)| {
            let change = entry.roster().map(|roster| &roster.change);
            matches!(change, Some(Change::Store(StoreChange::Copy { .. })))
                && watched.ids.contains(&entry.author)
                && (at > item.made_at || item.is_revived || is_being_taken(entry.author))
        });
        if is_revoked {
            let is_listed = self.positions.contains_key(&(watched.id, id)) && !watched.is_unlisted;
            return has_later_copy && !is_listed;
        }
        // Another id may yet send what this one rejects, or may have sent it behind a snapshot.
        let has_cause = |error: &str| {
            item.rejected_as.contains(error) || self.has_cause_to_reject(phone, item, error)
        };
        let may_be_sent_elsewhere = match item.is_write && !item.is_migration {
            true => has_cause("NotPermitted"),
            false => {
                Rejection::all().any(|it| has_cause(it.name()))
                    || self.entries().any(|(at, entry)| {
                        at > item.made_at
                            && entry.roster().is_some_and(|it| {
                                matches!(it.change, Change::Snapshot(_))
                                    && item.roster.is_none_or(|roster| roster == it.audience)
                            })
                    })
            }
        };
        if has_later_copy && may_be_sent_elsewhere {
            return true;
        }
        // A migration cannot be withdrawn, so it ends like this where a write would go out so.
        let is_migration = item.is_migration && !item.is_brand_new;
        let was_stood_down = |user| self.members.stood_down_since(user, item.made_at);
        let is_unsendable = match item.is_migration {
            true => {
                watched.user.is_some_and(was_stood_down)
                    || item.destroys && self.members.consent.required_since(item.made_at)
            }
            false => {
                item.is_write()
                    && ["AccessLost", "NotPermitted", "CircleClosed"]
                        .iter()
                        .any(|error| self.has_cause_to_reject(phone, item, error))
            }
        };
        has_later_copy
            && (!is_in_own_line || self.is_on_another_phone(phone, id))
            && (is_migration || is_unsendable)
    }

    /// Whether the relays may have forgotten the receipt of an entry that the device made after it had
    /// queued this item. That entry may have been the item's.
    fn may_be_behind_a_gap(&self, phone: usize, id: WriteId) -> bool {
        let watched = &self.watched[phone];
        let Some((item, kept)) = watched.items.get(&id).zip(self.receipts_kept) else {
            return false;
        };
        // A device that has no copy can lack only the receipt of an entry that it has made itself.
        let has_copy = watched.was_restored || self.is_on_another_phone(phone, id);
        let is_logged = self.position_of(phone, id).is_some();
        if !(has_copy || is_logged) || (item.is_brand_new && item.is_write) {
            return false;
        }
        let later = self.entries().filter(|(at, _)| *at > item.made_at);
        let own = later.filter(|(_, entry)| watched.ids.contains(&entry.author));
        own.count() as u64 > kept
    }

    fn note_rejected(&mut self, phone: usize, id: WriteId) {
        if let Some(item) = self.watched[phone].items.get_mut(&id) {
            item.was_rejected = true;
        }
    }

    fn check_rejection(&mut self, phone: usize, id: WriteId, error: &str) -> Checked {
        let item = self.watched[phone].items.get(&id);
        ensure!(
            item.is_none_or(|item| item.rejected_as.contains(error)
                || self.has_cause_to_reject(phone, item, error)),
            Outcome,
            "d{phone} rejects the {} {id} as {error}, and the log shows no cause",
            item.map_or("item", |it| &it.kind)
        );
        self.note_rejected(phone, id);
        if let Some(item) = self.watched[phone].items.get_mut(&id) {
            item.rejected_as.insert(error.to_owned());
        }
        Ok(())
    }

    /// A notice names an item that is in the log under no id that its author knows of, and has a cause.
    pub(super) fn follow_rejection_notice(&mut self, entry: &Entry) -> Checked {
        self.diary.count("notice of a rejection");
        let secrets = self.watched.iter().flat_map(|it| it.dice.secrets());
        let author = (secrets.map(Identity::from_seed)).find(|it| it.id() == entry.author);
        let author = author.ok_or_else(|| violation!(Secrecy, "{} has no seed", entry.author))?;
        let needless = author.item_of_notice(entry.stamp.id, None);
        let mut is_known = false;
        for phone in Vec::from_iter(self.holders_of(entry.author, needless)) {
            let item = &self.watched[phone].items[&needless];
            is_known |=
                (item.was_goal_met || item.was_needless || self.was_the_rest_in(phone, item))
                    && !self.positions.contains_key(&(entry.author, needless));
            if let Some(item) = self.watched[phone].items.get_mut(&needless) {
                item.noticed_by = Some(entry.author);
            }
        }
        for rejection in Rejection::all() {
            let (id, error) = (
                author.item_of_notice(entry.stamp.id, Some(rejection)),
                rejection.name(),
            );
            let holders = Vec::from_iter(self.holders_of(entry.author, id));
            let has_cause = |phone: &usize| {
                let item = &self.watched[*phone].items[&id];
                item.rejected_as.contains(error) || self.has_cause_to_reject(*phone, item, error)
            };
            is_known |=
                holders.iter().any(has_cause) && !self.positions.contains_key(&(entry.author, id));
            for phone in holders {
                if let Some(item) = self.watched[phone].items.get_mut(&id) {
                    item.noticed_by = Some(entry.author);
                    item.rejected_as.insert(error.to_owned());
                }
            }
        }
        ensure!(
            is_known,
            Outcome,
            "the notice {} is for no item that has cause to be rejected",
            entry.stamp.id
        );
        Ok(())
    }

    fn was_revived_after_rejection(&self, phone: usize, id: WriteId) -> bool {
        let item = self.watched[phone].items.get(&id);
        item.is_some_and(|item| item.was_rejected && item.is_revived)
    }

    /// An item stays rejected although its cause ends. But a backup that rejects it anew needs a cause
    /// anew, unless the log has a notice of it, or it is a write that a later one has passed.
    fn forget_causes_unless_passed(&mut self, phone: usize, id: WriteId) {
        let items = &self.watched[phone].items;
        let is_passed = items.get(&id).is_some_and(|item| {
            let is_later = |it: &ObservedItem| it.is_write && it.order > item.order;
            let mut later = items.iter().filter(|(_, it)| is_later(it));
            item.is_write && later.any(|(id, _)| self.position_of(phone, *id).is_some())
        });
        if let Some(item) = self.watched[phone]
            .items
            .get_mut(&id)
            .filter(|item| !is_passed && item.noticed_by.is_none())
        {
            item.rejected_as.clear();
        }
    }

    /// The errors with which an item could be rejected now.
    #[cfg(test)]
    pub fn causes_to_reject(&self, phone: usize, id: WriteId) -> Vec<&'static str> {
        let item = &self.watched[phone].items[&id];
        let errors = Rejection::all().map(|it| it.name());
        Vec::from_iter(errors.filter(|it| self.has_cause_to_reject(phone, item, it)))
    }

    fn has_cause_to_reject(&self, phone: usize, item: &ObservedItem, error: &str) -> bool {
        let (device, members) = (self.watched[phone].id, &self.members);
        let lost = |audience: &Audience| {
            members.lost_since(device, *audience, item.made_at)
                || members.may_have_been_refused(*audience)
        };
        match &item.made {
            _ if error == "AccessLost" && self.is_revoked_since(phone, item.made_at) => true,
            _ if error == "Unconfirmed" => self.was_on_hold_since(phone, None, item.made_at),
            Made::Write { changes, .. } | Made::Repair { audiences: changes } => {
                let demoted =
                    |audience: &Audience| members.demoted_since(device, *audience, item.made_at);
                let closed = |audience: &Audience| members.closed_since(*audience, item.made_at);
                (error == "AccessLost" && changes.iter().any(lost))
                    || (error == "CircleClosed" && changes.iter().any(closed))
                    || (error == "NotPermitted" && changes.iter().any(demoted))
            }
            Made::Change { .. } if error == "KeysChanged" => {
                item.goal.as_ref().is_some_and(|goal| {
                    self.unconfirmed_keys.explain(
                        members,
                        device,
                        goal,
                        item.made_at,
                        |circle, user, changed| {
                            self.has_vouched(device, (circle, user), (changed, item.made_at))
                        },
                    ) || self.may_pass_for_removed_from_outside(goal)
                })
            }
            Made::Change { .. }
                if error == "UnknownUser"
                    && (item.goal.as_ref()).is_some_and(|it| self.revokes_the_forgotten(it)) =>
            {
                true
            }
            // Those who would remain may all be waiting for a key.
            Made::Change { .. }
                if error == "WouldDestroy"
                    && item.removes.as_ref().is_some_and(|(circle, users)| {
                        self.key_holders.explain(*circle, users, item.made_at)
                    }) =>
            {
                true
            }
            Made::Change { .. }
                if error == "Superseded" && matches!(&*item.kind, "add" | "replacement") && {
                    let cancelled = self.cancelled_in(phone, item);
                    item.users().iter().any(|it| cancelled.contains(it))
                        && (item.users().iter().all(|it| cancelled.contains(it))
                            || self.was_restored(phone)
                            || self.watched[phone].has_copy_in_use)
                } =>
            {
                true
            }
            // A renewal, for someone who has had another invite or has joined since it was asked for.
            Made::Change { .. } if error == "Superseded" && item.kind == "invite" => {
                let user = item.content["user"].as_str().and_then(|it| it.parse().ok());
                let has_a_way_in = |it: &super::members::Members, user| {
                    it.is_invited(user) || it.has_ever_joined(user)
                };
                user.is_some_and(|user| {
                    (self.states_since(item.made_at).iter()).any(|(_, it)| has_a_way_in(it, user))
                })
            }
            Made::Change { .. } if error == "NeedsConsent" => {
                members.consent.required_since(item.made_at)
                    || members.has_had_a_rank_since(item.made_at)
                        && ["revoke", "grant", "replacement"].contains(&item.kind.as_str())
            }
            Made::Change { .. }
                if error == "Superseded"
                    && (item.goal.as_ref()).is_some_and(|it| {
                        self.follows_a_forgotten_confirmation(it, item.made_at)
                    }) =>
            {
                true
            }
            &Made::Change { is_entitled } => {
                let request = Request {
                    kind: &item.kind,
                    content: &item.content,
                    author: self.watched[phone].user.unwrap_or_default(),
                    made_at: item.made_at,
                };
                let may_have_lost_a_right = members.last_departure > item.made_at
                    || error == "NotPermitted" && self.follows_a_refilling(&request)
                    || error == "LastAdmin"
                        && members.admins.iter().any(|it| members.is_suspended(*it));
                (!is_entitled || may_have_lost_a_right)
                    && self.shows_cause(&request, is_entitled, error)
                    || error == "Superseded" && self.meets_another_pass(device, &request)
            }
        }
    }

    pub(super) fn check_logged(&mut self, entry: &Entry) -> Checked {
        let id = entry.stamp.id;
        let holders = Vec::from_iter(self.holders_of(entry.author, id));
        let checks = holders.iter().map(|it| self.check_turn(*it, entry));
        // Copies that hold the same item may differ in what they have rejected, and either can send it.
        match checks.reduce(Result::or) {
            Some(checked) => checked?,
            None => {
                ensure!(
                    !entry.write().is_some_and(|write| write.has_changes()),
                    Order,
                    "the log holds the write {id}, which no app made"
                );
            }
        }
        for &phone in &holders {
            let watched = &mut self.watched[phone];
            let ObservedItem {
                order, is_revived, ..
            } = watched.items[&id];
            // A change that was queued behind this one is needless only if its goal is met afterwards.
            if entry.roster().is_some() && !is_revived {
                let items = watched.items.values_mut();
                for later in items.filter(|it| it.order > order && !it.was_needless) {
                    later.was_goal_met = false;
                }
            }
        }
        Ok(())
    }

    /// Whether it is this item's turn in a device's outbox.
    pub fn check_turn(&self, phone: usize, entry: &Entry) -> Checked {
        let id = entry.stamp.id;
        let item = &self.watched[phone].items[&id];
        ensure!(
            !item.was_rejected || item.is_revived,
            Outcome,
            "{id} was shown as rejected, and then enters the log"
        );
        ensure!(
            item.noticed_by != Some(entry.author),
            Outcome,
            "{id} enters the log after the notice of its rejection"
        );
        // No copy sends a write that was rejected for a cause which the rosters still show.
        let mut parts = entry.write().into_iter().flat_map(|write| write.parts());
        let is_remembered = parts.all(|it| self.latest_snapshot(it.audience).1 <= item.made_at);
        let is_final = item.rejected_as.contains("CircleClosed")
            || (item.rejected_as.contains("NotPermitted") && is_remembered);
        ensure!(
            !(entry.write().is_some() && is_final),
            Outcome,
            "{id} was shown as rejected, and a copy of its device then sends it"
        );
        let trusted = item.goal.as_ref().map_or(&[][..], Goal::trusted_users);
        let added = match entry.roster().map(|it| &it.change) {
            Some(Change::Circle(CircleChange::Add { users, .. })) => users,
            _ => trusted,
        };
        let stranger = added
            .iter()
            .filter(|user| !self.members.is_kept_out_by(entry, **user))
            .find(|user| self.members.keys_changed.get(user) > Some(&item.keys_seen));
        ensure!(
            stranger.is_none(),
            Secrecy,
            "{id} trusts keys of {stranger:?} that its author had never seen"
        );
        self.check_lanes(phone, entry)
    }

    /// An honest write reaches the log whole, and never lands on a row that took the place of one
    /// of its own.
    pub(super) fn check_content(&self, write: &Opened, verdicts: &ExpectedVerdicts) -> Checked {
        let Some(phone) = self.holders_of(write.author, write.id).next() else {
            return Ok(());
        };
        let Some(Made::Write {
            changes, builds_on, ..
        }) = self.watched[phone].items.get(&write.id).map(|it| &it.made)
        else {
            return Ok(());
        };
        let sent = write.parts.iter().flat_map(|(audience, part)| {
            part.iter()
                .flat_map(|it| &it.changes)
                .map(move |_| audience)
        });
        // A part that builds on a move which has not applied goes out empty. A move is one of the repairs.
        let items = &self.watched[phone].items;
        let is_withheld = |audience: &Audience| {
            let may_be_its_move = |it: &ObservedItem| {
                it.order < items[&write.id].order && matches!(it.made, Made::Repair { .. })
            };
            let part = write.parts.get(audience).and_then(Option::as_ref);
            write.withdrawn
                && part.is_some_and(|it| it.changes.is_empty())
                && items.values().any(may_be_its_move)
        };
        if changes.iter().any(is_withheld) {
            self.diary.count("write that is withheld with a move");
        }
        ensure!(
            sent.eq(changes.iter().filter(|it| !is_withheld(it))),
            Order,
            "{} reaches the log with other changes than it was made with",
            write.id
        );
        let applied = |id: &WriteId| {
            self.positions_of(phone, *id)
                .any(|at| self.verdicts.contains(&(at, true)))
        };
        let fallen = builds_on
            .iter()
            .find(|id| !applied(id))
            .filter(|_| verdicts.values().any(|applied| *applied));
        ensure!(
            fallen.is_none(),
            Agreement,
            "{} applies, and edits a row of {fallen:?}, which did not",
            write.id
        );
        Ok(())
    }
}
