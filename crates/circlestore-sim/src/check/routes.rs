//! Which checkpoints each device was offered, and what it made of them.
//!
//! The rows that a device reaches through one are judged like any others, in `readers`. What is
//! judged here is blame: nobody reports trouble with a checkpoint that is true and was delivered
//! whole.

use std::collections::{BTreeMap, BTreeSet};

use circlestore::{Audience, AudienceState, DeviceId, Error, Event};
use circlestore_protocol::{
    Chunk, Hash, Offer,
    message::{ToDevice, ToRelay},
};

use super::{
    Checker,
    checkpoints::{PublishedCheckpoint, kind_of},
};
use crate::violation::{Checked, ensure, violation};

/// One device's dealings with checkpoints.
#[derive(Clone, Default)]
pub struct Routes {
    /// The positions of the manifests that it was ever offered.
    offered: BTreeSet<u64>,
    latest_load_plan: BTreeMap<Audience, Vec<u64>>,
    /// The circles that were offered a shortcut for its load of the store, and whether it has fetched a chunk of each.
    shortcuts: BTreeMap<Audience, bool>,
    /// The number of its database.
    database: u64,
    /// It had a staging copy after its latest step.
    pub is_staging: bool,
    /// One of its staging copies has been damaged.
    had_damaged_copy: bool,
    /// The audiences of which a chunk did not reach it, or not whole.
    let_down: BTreeSet<Audience>,
    /// The manifests that name those chunks.
    let_down_by: BTreeSet<u64>,
    /// The circles of which a relay said that it had trimmed what was asked for.
    told_trimmed: BTreeSet<Audience>,
    /// The audiences of which it has some chunks, and not yet the rows.
    pub loading: BTreeSet<Audience>,
    /// It has uploaded a chunk that no manifest names yet.
    pub is_publishing: bool,
    /// The pin of a checkpoint of the store in its latest offer, if that lacked a vouch which it could have had.
    offered_unvouched: Option<u64>,
    /// The same, once it has loaded that.
    loaded_unvouched: Option<u64>,
}

impl Checker {
    pub fn routes(&self, phone: usize) -> &Routes {
        &self.watched[phone].routes
    }

    pub fn note_damaged_copy(&mut self, phone: usize) {
        self.watched[phone].routes.had_damaged_copy = true;
    }

    /// Takes in which databases a device has after a step.
    pub fn follow_files(&mut self, phone: usize, numbers: &[u64]) {
        let routes = &mut self.watched[phone].routes;
        if let [only] = *numbers
            && routes.is_staging
        {
            self.diary.count(match only > routes.database {
                true => "staging copy: switched in",
                false => "staging copy: given up",
            });
        }
        routes.is_staging = numbers.len() > 1;
        routes.database = numbers.first().copied().unwrap_or(0);
    }

    pub fn device_said(&mut self, phone: usize, message: &ToRelay) {
        match message {
            ToRelay::Hello(hello) => {
                let routes = &mut self.watched[phone].routes;
                routes.is_publishing = false;
                // A crash, a restore or a reset has taken the load back.
                routes
                    .loaded_unvouched
                    .take_if(|pin| hello.data.position.0 < *pin);
                if hello.woke_to_send {
                    self.diary.count("pocket: woke only to send");
                }
            }
            ToRelay::PutChunk(bytes) => {
                self.watched[phone].routes.is_publishing = true;
                self.published
                    .chunks
                    .insert(Chunk::of(bytes).hash, bytes.clone());
            }
            _ => {}
        }
    }

    /// Takes in a message as its device will get it, on a connection that it opened as `device`. A
    /// restore may since have given the phone another id.
    pub fn follow_route(&mut self, phone: usize, device: DeviceId, message: &ToDevice) -> Checked {
        match message {
            _ if !self.is_watching => {}
            ToDevice::Offer(offer) => self.follow_offer(phone, device, offer)?,
            ToDevice::Shortcut(Some(offer)) => {
                self.follow_offer(phone, device, offer)?;
                let routes = &mut self.watched[phone].routes;
                routes.shortcuts.insert(offer.audience, false);
            }
            ToDevice::Trimmed(circle) => self.watched[phone]
                .routes
                .told_trimmed
                .extend([Audience::from(*circle)]),
            ToDevice::Chunk { hash, bytes } => {
                self.follow_chunk(phone, device, *hash, bytes.as_deref())?
            }
            _ => {}
        }
        Ok(())
    }

    fn follow_offer(&mut self, phone: usize, device: DeviceId, offer: &Offer) -> Checked {
        let Offer {
            audience,
            load_plan,
            ..
        } = offer;
        let load_plan: Vec<_> = load_plan
            .iter()
            .map(|positioned| positioned.position.0)
            .collect();
        load_plan
            .iter()
            .try_for_each(|manifest| self.check_may_have(phone, device, *manifest))?;
        load_plan
            .last()
            .map_or(Ok(()), |last| self.check_is_confirmed(phone, offer, *last))?;
        if offer.ask_again_at.is_some() {
            self.diary.count("offer: ask again");
        }
        let user = self.members.devices.get(&device);
        let last = load_plan.last().map(|it| &self.published.manifests[it]);
        let unvouched = last
            .filter(|it| {
                offer.vouch.is_none() && !it.witnesses.is_empty() && Some(&it.publisher) != user
            })
            .map(|it| it.manifest.through.0);
        let routes = &mut self.watched[phone].routes;
        if *audience == Audience::Store {
            routes.offered_unvouched = unvouched.filter(|pin| *pin > offer.trimmed.0);
        }
        routes.offered.extend(&load_plan);
        routes.latest_load_plan.insert(*audience, load_plan);
        Ok(())
    }

    /// A load plan ends on one user's word only where there was nobody else, and for a newcomer
    /// only if it cannot replay.
    fn check_is_confirmed(&self, phone: usize, offer: &Offer, manifest: u64) -> Checked {
        let listed = &self.published.manifests[&manifest];
        let user = self.members.devices.get(&self.watched[phone].id);
        let is_newcomer =
            offer.audience != Audience::Store && user.is_some_and(|it| *it != listed.publisher);
        let (grounds, holds) = match offer.vouch {
            Some(_) => ("a vouch", listed.is_vouched),
            None if listed.had_a_second && self.is_last_resort(offer, manifest) => {
                ("the last resort", true)
            }
            None if is_newcomer => (
                "the word of a former only member",
                !listed.had_a_second && offer.trimmed.0 > 0,
            ),
            None if user.is_some_and(|it| listed.witnesses.contains(it)) => (
                "one user's word, although it may vouch",
                !listed.had_a_second && offer.trimmed.0 > 0,
            ),
            None => ("one user's word", !listed.had_a_second),
        };
        self.diary.count(format!("offer: on {grounds}"));
        ensure!(
            holds,
            Soundness,
            "d{phone} is offered the checkpoint at {manifest} on {grounds}, which is not enough"
        );
        Ok(())
    }

    /// Whether the circle is trimmed, an old checkpoint of it is false, and since the trim point
    /// there has been a time when only the publisher's devices read it.
    fn is_last_resort(&self, offer: &Offer, manifest: u64) -> bool {
        let (audience, listed) = (offer.audience, &self.published.manifests[&manifest]);
        let mut earlier = self.published.manifests.range(..manifest);
        let follows_a_false_one =
            earlier.any(|(at, it)| it.audience == audience && it.is_false && self.is_old(*at));
        let was_alone_at = |at: u64| {
            let readers = self.members.periods.iter().filter(|((_, of), periods)| {
                *of == audience && periods.iter().any(|period| period.contains(&at))
            });
            let mut users = readers.filter_map(|((device, _), _)| self.members.devices.get(device));
            users.all(|user| *user == listed.publisher || Some(*user) == self.members.custodian)
        };
        audience != Audience::Store
            && offer.trimmed.0 > 0
            && follows_a_false_one
            && (offer.trimmed.0..=listed.manifest.through.0).any(was_alone_at)
    }

    fn follow_chunk(
        &mut self,
        phone: usize,
        device: DeviceId,
        hash: Hash,
        bytes: Option<&[u8]>,
    ) -> Checked {
        let names = |(_, it): &(&u64, &PublishedCheckpoint)| {
            it.manifest.chunks().any(|chunk| chunk.hash == hash)
        };
        let (&position, listed) =
            (self.published.manifests.iter().rfind(names)).ok_or_else(|| {
                violation!(
                    Soundness,
                    "d{phone} asks for a chunk that no manifest names"
                )
            })?;
        let is_spoiled = bytes.is_none_or(|bytes| Chunk::of(bytes).hash != hash);
        let shortcut = self.watched[phone].routes.shortcuts.entry(listed.audience);
        shortcut.and_modify(|it| *it = !is_spoiled);
        if is_spoiled {
            self.diary.count(if bytes.is_some() {
                "chunk: altered on its way"
            } else {
                "chunk: missing"
            });
            self.watched[phone].routes.let_down.insert(listed.audience);
            self.watched[phone].routes.let_down_by.insert(position);
        }
        bytes.map_or(Ok(()), |_| self.check_may_have(phone, device, position))
    }

    /// A manifest and its chunks go only to a device that has been a reader at some time since.
    fn check_may_have(&self, phone: usize, device: DeviceId, manifest: u64) -> Checked {
        let listed = self.published.manifests.get(&manifest);
        let audience = listed
            .ok_or_else(|| violation!(Saved, "{manifest} is offered, and no manifest"))?
            .audience;
        let periods = self.members.periods_of(device, audience);
        let has_read = periods.iter().any(|period| period.end > manifest);
        ensure!(
            has_read,
            Secrecy,
            "d{phone} is given the checkpoint at {manifest}, and is out of {audience}"
        );
        Ok(())
    }

    /// Takes in what a device tells its app about checkpoints.
    pub(super) fn follow_load(&mut self, phone: usize, event: &Event) -> Checked {
        match *event {
            Event::Loading { audience, .. } => {
                self.watched[phone].routes.loading.extend([audience])
            }
            Event::Loaded { from, to } => self.count_store_load(phone, from.0, to.0),
            Event::Circle {
                id,
                state: AudienceState::Ready,
            } => self.count_route(phone, id.into(), "load"),
            Event::AccessLost(audience) => {
                if self.routes(phone).is_staging {
                    self.diary
                        .count(format!("in a staging copy: loss of {}", kind_of(audience)));
                }
                let loading = &mut self.watched[phone].routes.loading;
                if loading.remove(&audience) {
                    self.diary
                        .count(format!("in mid-load: loss of {}", kind_of(audience)));
                }
            }
            Event::Trouble(ref error) => self.check_trouble(phone, error)?,
            _ => {}
        }
        Ok(())
    }

    /// A device that has taken one user's word for the store's rows vouches only once another has, for those
    /// or for later ones.
    pub(super) fn check_is_own_word(
        &self,
        position: u64,
        author: DeviceId,
        manifest: u64,
    ) -> Checked {
        let of_store = |it: &&PublishedCheckpoint| it.audience == Audience::Store;
        let Some(listed) = self.published.manifests.get(&manifest).filter(of_store) else {
            return Ok(());
        };
        let manifests = self.published.manifests.values().filter(of_store);
        let vouched = manifests
            .filter(|it| it.is_vouched)
            .map(|it| it.manifest.through.0)
            .max();
        let has_own_word = |phone: usize| {
            let loaded = self.routes(phone).loaded_unvouched;
            loaded.is_none_or(|pin| listed.manifest.through.0 < pin || Some(pin) <= vouched)
        };
        ensure!(
            self.phones_of(author)
                .map(has_own_word)
                .max()
                .unwrap_or(true),
            Detection,
            "the vouch at {position} is by a device that has loaded rows with no vouch"
        );
        Ok(())
    }

    fn count_store_load(&mut self, phone: usize, from: u64, to: u64) {
        let routes = &mut self.watched[phone].routes;
        if std::mem::take(&mut routes.shortcuts)
            .into_values()
            .any(|it| it)
        {
            self.diary.count("route: shortcut");
        }
        routes.loaded_unvouched = routes.offered_unvouched.filter(|pin| *pin == to);
        self.diary
            .note(|| format!("d{phone} loads from {from} to {to}"));
        self.count_route(
            phone,
            Audience::Store,
            if from == 0 { "load" } else { "later load" },
        );
        let items = self.watched[phone]
            .items
            .iter()
            .filter(|(_, item)| item.is_write());
        for position in items.filter_map(|(id, _)| self.position_of(phone, *id)) {
            if from < position && position <= to {
                let has_applied = self.verdicts.contains(&(position, true));
                self.diary.count(format!(
                    "load over an own write that {}",
                    if has_applied { "applied" } else { "lost" }
                ));
            }
        }
        if from > 0 && self.trimmed.latest(Audience::Store) > from {
            self.diary.count("return from beyond the retention");
        }
    }

    fn count_route(&mut self, phone: usize, audience: Audience, verb: &str) {
        let routes = &mut self.watched[phone].routes;
        let load_plan = routes
            .latest_load_plan
            .remove(&audience)
            .filter(|_| routes.loading.remove(&audience));
        let load_plan = load_plan.unwrap_or_default();
        let has_full_checkpoint = load_plan
            .first()
            .is_some_and(|first| self.published.manifests[first].manifest.from.is_none());
        let means = match (has_full_checkpoint, load_plan.len()) {
            (_, 0) => "replay",
            (true, 1) => "a full checkpoint",
            (true, _) => "a full checkpoint and delta checkpoints",
            (false, _) => "delta checkpoints",
        };
        self.diary
            .count(format!("route: {verb} of {} by {means}", kind_of(audience)));
    }

    fn check_trouble(&mut self, phone: usize, error: &Error) -> Checked {
        self.diary
            .note(|| format!("d{phone} reports {}: {error}", error.name()));
        self.diary.count(format!("trouble: {}", error.name()));
        let has_cause = match *error {
            Error::BadCheckpoint(audience) => {
                self.watched[phone].routes.loading.remove(&audience);
                self.watched[phone].routes.shortcuts.remove(&audience);
                let is_spoiled = |it: &PublishedCheckpoint| it.audience == audience && it.is_false;
                self.routes(phone).let_down.contains(&audience)
                    || self.offered_to(phone).any(is_spoiled)
            }
            Error::Diverged {
                audience, position, ..
            } => (self.published.manifests.values()).any(|it| {
                (it.audience, it.manifest.through) == (audience, position) && it.is_false
            }),
            Error::StagingCopyDamaged => self.routes(phone).had_damaged_copy,
            _ => false,
        };
        ensure!(
            has_cause,
            Detection,
            "d{phone} reports {} with no cause: {error}",
            error.name()
        );
        Ok(())
    }

    pub(super) fn offered_to(&self, phone: usize) -> impl Iterator<Item = &PublishedCheckpoint> {
        self.routes(phone)
            .offered
            .iter()
            .map(|position| &self.published.manifests[position])
    }

    /// Why an audience that was ready at `before` may have left the view by `now`, to come back
    /// from a checkpoint.
    pub(super) fn reason_to_reload(
        &self,
        phone: usize,
        audience: Audience,
        before: u64,
        now: u64,
    ) -> Option<&'static str> {
        audience.circle()?;
        let covers_gap = |(position, it): (&u64, &PublishedCheckpoint)| {
            it.audience == audience && it.manifest.through.0 > before && self.is_old(*position)
        };
        if self.routes(phone).told_trimmed.contains(&audience)
            && self.published.manifests.iter().any(covers_gap)
        {
            return Some("its gap was trimmed");
        }
        // It may have those writes on its disk, but can no longer check them.
        let (_, horizon) = self.latest_snapshot(audience);
        let mut gap = self
            .entries()
            .filter(|(at, _)| (before + 1..=horizon).contains(at));
        if gap.any(|(_, entry)| entry.write().is_some_and(|it| it.part(audience).is_some())) {
            return Some("a snapshot has forgotten its gap");
        }
        let lacks_reference_history =
            |PublishedCheckpoint {
                 audience, manifest, ..
             }: &PublishedCheckpoint| {
                let was_loaded = *audience == Audience::Store
                    && manifest.from.is_none()
                    && manifest.through.0 <= now;
                was_loaded && manifest.reference_history_after.0 > before
            };
        self.offered_to(phone)
            .any(lacks_reference_history)
            .then_some("the store's full checkpoint lacks its reference history")
    }

    /// Whether a device can be without a route: a checkpoint failed it, and the log before that is
    /// past the retention, or lacks the rows that the store started with.
    pub fn may_be_stuck(&self, phone: usize, audience: Audience) -> bool {
        let was_let_down = self.routes(phone).let_down.contains(&audience);
        let mut manifests = self
            .published
            .manifests
            .iter()
            .filter(|(_, it)| it.audience == audience);
        // An imported store can be replayed from its first checkpoint, so only that one matters.
        let first = self.published.manifests.first_key_value();
        let lacks_first_rows = first.is_some_and(|(position, it)| {
            audience == Audience::Store
                && self.first_rows_pin() > 0
                && (it.is_false || self.routes(phone).let_down_by.contains(position))
        });
        lacks_first_rows
            || manifests
                .any(|(position, it)| self.is_old(*position) && (it.is_false || was_let_down))
    }

    pub(super) fn count_in_mid_load(&self, what: &str, audience: Audience) {
        let is_hit = |loading: &Audience| audience == Audience::Store || *loading == audience;
        if self
            .watched
            .iter()
            .any(|watched| watched.routes.loading.iter().any(is_hit))
        {
            self.diary.count(format!("in mid-load: {what}"));
        }
    }
}
