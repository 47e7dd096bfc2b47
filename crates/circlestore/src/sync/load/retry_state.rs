//! Giving up a route to an audience for another, and what to wait for when none is left.

use circlestore_protocol::{Audience, Chain, Epoch, OfferTerms, Position, limits};

use super::{shortcuts, transfer};
use crate::{
    Error, Event, Result,
    sync::{
        connection::phase::EndReason,
        receive::{batch::ReceiveBatch, circles},
    },
};

const MOST_RESTS_BETWEEN_TRIES: u32 = 8;

/// What has gone wrong with an audience's checkpoints, in this run of the syncer.
#[derive(Default)]
pub(in crate::sync) struct RetryState {
    refused: Vec<Position>,
    /// As in [`OfferTerms`].
    only_trim_point: bool,
    /// One of `refused` may be true: this device lacked a key or a chunk of it.
    has_refused_in_doubt: bool,
    /// A publisher's checkpoint has failed, or none is late enough for this device's reference history,
    /// and it has yet to ask for a new full checkpoint.
    needs_full_checkpoint: bool,
    /// A refused manifest needs this key, which is waited for if no other route does without it.
    needs_key: Option<Epoch>,
    /// The relay has no other route, and has trimmed what a replay would need.
    is_stuck: bool,
    /// That is only because a source has yet to publish, after a resume.
    awaits_a_source: bool,
    /// How often it has been stuck.
    rests: u32,
}

impl RetryState {
    /// After each rest the device asks for a new route. A chunk may have been missing for a moment
    /// only, so it also tries the refused ones again, but ever more seldom: each try is a download.
    fn rest(&mut self) {
        (self.is_stuck, self.rests) = (true, self.rests.wrapping_add(1));
        let has_key_now = self.needs_key.take().is_some();
        if has_key_now
            || self.rests.is_power_of_two()
            || self.rests.is_multiple_of(MOST_RESTS_BETWEEN_TRIES)
        {
            self.refused.clear();
            self.only_trim_point = false;
            self.has_refused_in_doubt = false;
        }
    }

    /// As [`OfferTerms::last_resort`]. A member chooses who lacks a key, so that must not lead one
    /// reader to other rows than the rest.
    pub fn takes_last_resort(&self) -> bool {
        !self.refused.is_empty() && !self.has_refused_in_doubt && !self.only_trim_point
    }

    fn refuse(&mut self, manifests: &[Position], are_false: bool) {
        self.has_refused_in_doubt |= !are_false;
        self.refused.extend(manifests);
        // One that fell off the list would be offered again, and a member can publish bad ones
        // without end. But she cannot spoil both full checkpoints of a trim point, nor the log
        // after it.
        if self.refused.len() > limits::REFUSED && !self.only_trim_point {
            self.only_trim_point = true;
            self.refused.clear();
        }
        self.refused
            .drain(..self.refused.len().saturating_sub(limits::REFUSED));
    }

    pub fn terms(&self, chain: &Chain, reference_history_after: Position) -> OfferTerms {
        OfferTerms {
            length: chain.head().length,
            reference_history_after,
            refused: self.refused.clone(),
            only_trim_point: self.only_trim_point,
            last_resort: self.takes_last_resort(),
        }
    }

    pub fn needs_full_checkpoint(&self) -> bool {
        self.needs_full_checkpoint
    }

    pub fn ask_for_a_full_checkpoint(&mut self) {
        self.needs_full_checkpoint = true;
    }

    pub fn note_full_checkpoint_asked(&mut self) {
        self.needs_full_checkpoint = false;
    }

    pub fn is_stuck(&self) -> bool {
        self.is_stuck
    }

    pub fn awaits_a_source(&self) -> bool {
        self.awaits_a_source
    }

    /// Follows an offer with no route. `lacks_resumed_writes` says that only a resume keeps the log from being replayed.
    pub fn note_empty_offer(&mut self, lacks_resumed_writes: bool) {
        self.awaits_a_source =
            lacks_resumed_writes && self.refused.is_empty() && !self.only_trim_point;
    }

    /// The relay has a route after all.
    pub fn note_route(&mut self) {
        self.is_stuck = false;
        self.awaits_a_source = false;
    }
}

/// Looks for another route, without these manifests. If a publisher is at fault, it asks for a
/// new full checkpoint.
pub(in crate::sync) fn give_up_transfer(
    batch: &mut ReceiveBatch<'_>,
    audience: Audience,
    manifests: &[Position],
    by_publisher: bool,
) -> Result<()> {
    batch
        .events
        .push(Event::Trouble(Error::BadCheckpoint(audience).into()));
    batch
        .sync_state
        .retry_states
        .entry(audience)
        .or_default()
        .needs_full_checkpoint |= by_publisher;
    refuse_manifests(batch, audience, manifests, by_publisher)
}

pub(in crate::sync) fn seek_another_route(
    batch: &mut ReceiveBatch<'_>,
    audience: Audience,
    manifests: &[Position],
) -> Result<()> {
    refuse_manifests(batch, audience, manifests, false)
}

fn refuse_manifests(
    batch: &mut ReceiveBatch<'_>,
    audience: Audience,
    manifests: &[Position],
    are_false: bool,
) -> Result<()> {
    batch
        .sync_state
        .retry_states
        .entry(audience)
        .or_default()
        .refuse(manifests, are_false);
    match audience {
        Audience::Circle(circle) => match shortcuts::of(batch.sync_state, audience) {
            Some(_) => shortcuts::fall_back(batch, circle),
            None => circles::reload(batch, circle, None),
        },
        Audience::Store => {
            batch.session.end(EndReason::NewOfferNeeded);
            transfer::drop_transfer(batch, audience)
        }
    }
}

/// Passes over a manifest that is sealed with a missing key.
pub(in crate::sync) fn seek_route_without_key(
    batch: &mut ReceiveBatch<'_>,
    audience: Audience,
    manifest: Position,
    epoch: Epoch,
) -> Result<()> {
    let retry_state = batch.sync_state.retry_states.entry(audience).or_default();
    if retry_state.refused.len() >= limits::REFUSED {
        await_key(batch, audience, epoch);
        return Ok(());
    }
    retry_state.needs_key = Some(epoch);
    seek_another_route(batch, audience, &[manifest])
}

/// The relay has a route, but not for a session that has been sent less than `position`.
pub(in crate::sync) fn ask_again_at(
    batch: &mut ReceiveBatch<'_>,
    audience: Audience,
    position: Position,
) {
    batch
        .sync_state
        .retry_states
        .entry(audience)
        .or_default()
        .note_route();
    match audience {
        // The store's offer comes only with a greeting.
        Audience::Store => batch.session.downloads.rest(audience),
        Audience::Circle(_) => batch.session.downloads.ask_again_at(audience, position),
    }
}

pub(in crate::sync) fn wait_for_a_route(batch: &mut ReceiveBatch<'_>, audience: Audience) {
    let needs_key = batch
        .sync_state
        .retry_states
        .get(&audience)
        .and_then(|retry_state| retry_state.needs_key);
    match needs_key.filter(|epoch| !batch.sync_state.can_decide(audience, *epoch)) {
        Some(epoch) => await_key(batch, audience, epoch),
        None => {
            batch
                .sync_state
                .retry_states
                .entry(audience)
                .or_default()
                .rest();
            batch.session.downloads.rest(audience);
        }
    }
}

/// Starts again with an audience that is waiting for a key, since a later checkpoint may do
/// without that one.
pub(in crate::sync) fn look_past_missing_key(
    batch: &mut ReceiveBatch<'_>,
    audience: Audience,
) -> Result<()> {
    let Some(circle) = audience.circle() else {
        greet_again_if_keyless(batch);
        return Ok(());
    };
    let load = batch.sync_state.load_of(circle);
    if load.is_some_and(|load| load.missing.is_some()) {
        circles::reload(batch, circle, None)
    } else {
        Ok(())
    }
}

/// The store's offer comes only with a greeting. Any member can cause this, so a waiting change
/// gets time to go out.
fn greet_again_if_keyless(batch: &mut ReceiveBatch<'_>) {
    if batch.database.progress().missing.is_none() {
        return;
    }
    if batch
        .database
        .outbox()
        .items()
        .iter()
        .any(|item| item.task.is_roster_change())
    {
        batch.session.downloads.rest(Audience::Store);
    } else {
        batch.session.end(EndReason::NewOfferNeeded);
    }
}

pub(in crate::sync) fn await_key(batch: &mut ReceiveBatch<'_>, audience: Audience, epoch: Epoch) {
    batch.sync_state.retry_states.remove(&audience);
    batch.session.sender.review_keys();
    match audience {
        Audience::Store => batch.database.progress_mut().missing = Some(epoch),
        Audience::Circle(circle) => {
            circles::edit_load(batch, circle, |load| load.missing = Some(epoch))
        }
    }
}
