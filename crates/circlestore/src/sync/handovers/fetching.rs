//! Fetching and opening the parcels that are for this device, passing their keys on to new members, and telling relays which have been settled.

use std::collections::{BTreeMap, VecDeque};

use circlestore_protocol::{
    Audience, AudienceKey, DeviceId, Hash, Rosters, Wrap,
    codec::decode,
    handover::{self, HandoverReply, HandoverRequest, ListedParcel, Parcel},
};
use circlestore_rows::HandedWrite;

use crate::{
    Result, Tampering,
    storage::{Database, handovers, traces},
    sync::replica::Replica,
};

/// How often a device that stays connected asks, at most. It sets no timer for that, and goes by the relay's heartbeats.
const ASK_EVERY_MS: u64 = 10_000;

/// A request that is on its way.
pub(super) enum Fetch {
    List,
    Parcel(Hash),
    /// Its answer changes nothing.
    Errand,
}

#[derive(Default)]
pub(super) struct Fetching {
    /// When to ask next. `None` until the session's first look, and after the app has asked for a sync.
    ask_at_ms: Option<u64>,
    is_listing: bool,
    to_fetch: VecDeque<Hash>,
    to_drop: Vec<Hash>,
    /// The devices that lack the key of a parcel which has yet to be fetched.
    lacking: BTreeMap<Hash, Vec<DeviceId>>,
    to_forward: Vec<(Hash, Vec<Wrap>)>,
}

impl Fetching {
    pub fn is_due(&self) -> bool {
        self.ask_at_ms.is_none()
    }

    pub fn look_again(&mut self) {
        self.ask_at_ms = None;
    }

    pub fn next(&mut self, replica: &Replica, now_ms: u64) -> Option<(Fetch, HandoverRequest)> {
        if let Some(hash) = self.to_fetch.pop_front() {
            return Some((Fetch::Parcel(hash), HandoverRequest::Get(hash)));
        }
        if let Some((hash, wraps)) = self.to_forward.pop() {
            return Some((Fetch::Errand, HandoverRequest::Forward(hash, wraps)));
        }
        if !self.to_drop.is_empty() {
            let some = (self.to_drop).split_off(self.to_drop.len().saturating_sub(handover::NAMED));
            return Some((Fetch::Errand, HandoverRequest::Drop(some)));
        }
        if self.is_listing || self.ask_at_ms.is_some_and(|at| now_ms < at) {
            return None;
        }
        let (rosters, me) = (&replica.sync_state.rosters, replica.identity.id());
        let circles = (replica.sync_state.user_of(me).into_iter())
            .flat_map(|it| rosters.circles_of(it, Rosters::NOW));
        let mut audiences = circles.map(Audience::from).chain([Audience::Store]);
        let may_have_some = audiences
            .any(|it| rosters.may_have_handovers(it) && rosters.receives_handovers(me, it));
        // The removal may be among the roster changes that are yet to come.
        if !may_have_some && !replica.session.has_reached_head() {
            return None;
        }
        let must_be_fresh = self.is_due() && replica.session.is_awaited();
        (self.ask_at_ms, self.is_listing) = (Some(now_ms + ASK_EVERY_MS), may_have_some);
        may_have_some.then_some((Fetch::List, HandoverRequest::List { must_be_fresh }))
    }

    /// Takes a list in, unless that would change the database. Returns whether it has.
    pub fn takes_without_writing(
        &mut self,
        database: &Database,
        replica: &Replica,
        reply: &HandoverReply,
    ) -> Result<bool> {
        let HandoverReply::Listed(listed) = reply else {
            return Ok(false);
        };
        let differences = handovers::compare(database, listed)?;
        if !differences.to_forget.is_empty() {
            return Ok(false);
        }
        self.follow_list(database, replica, listed, differences.to_fetch)?;
        Ok(true)
    }

    pub fn take(
        &mut self,
        database: &mut Database,
        replica: &Replica,
        fetch: Fetch,
        reply: HandoverReply,
    ) -> Result<()> {
        match (fetch, reply) {
            (Fetch::List, HandoverReply::Listed(listed)) => {
                let differences = handovers::compare(database, &listed)?;
                if !differences.to_forget.is_empty() {
                    handovers::forget(database, &differences.to_forget)?;
                    traces::owe_scrubbing(database, Vec::new())?;
                }
                self.follow_list(database, replica, &listed, differences.to_fetch)
            }
            (Fetch::Parcel(hash), HandoverReply::Parcel(Some((bytes, wraps)))) => {
                let Ok(parcel) = decode::<Parcel>(&bytes) else {
                    return handovers::receive(database, hash, None);
                };
                let (rosters, audience) = (&replica.sync_state.rosters, parcel.envelope.audience);
                // The device may have lost the audience meanwhile, or have yet to read that it is in it.
                if !rosters.receives_handovers(replica.identity.id(), audience) {
                    return Ok(());
                }
                let key = parcel.key_for(&replica.identity, &wraps);
                let handed = key.as_ref().and_then(|key| open(replica, &parcel, key));
                let opened = handed.as_ref().zip(key.as_ref());
                handovers::receive(database, hash, opened.map(|it| (audience, it.0, it.1)))?;
                self.forward(database, replica, hash)
            }
            (Fetch::List, HandoverReply::Later) => {
                self.is_listing = false;
                Ok(())
            }
            (Fetch::Parcel(_), HandoverReply::Parcel(None) | HandoverReply::Later)
            | (Fetch::Errand, HandoverReply::Done | HandoverReply::Later) => Ok(()),
            _ => Err(Tampering::Nonsense.into()),
        }
    }

    fn follow_list(
        &mut self,
        database: &Database,
        replica: &Replica,
        listed: &[ListedParcel],
        new: Vec<Hash>,
    ) -> Result<()> {
        let (rosters, me) = (&replica.sync_state.rosters, replica.identity.id());
        let settled = handovers::settled(database)?.into_iter();
        let settled = settled.filter(|(_, audience)| rosters.settles_handovers(me, *audience));
        self.to_drop = settled.map(|it| it.0).collect();
        (self.to_fetch, self.is_listing) = (new.into(), false);
        let short = listed
            .iter()
            .filter(|it| !it.lacking.is_empty() && !it.is_forbidden);
        self.lacking = short
            .clone()
            .map(|it| (it.hash, it.lacking.clone()))
            .collect();
        short
            .into_iter()
            .try_for_each(|it| self.forward(database, replica, it.hash))
    }

    /// Passes a parcel's key on to the audience's new devices, as far as this device's own rosters have them.
    fn forward(&mut self, database: &Database, replica: &Replica, hash: Hash) -> Result<()> {
        let (Some(lacking), Some((audience, key))) =
            (self.lacking.get(&hash), handovers::key_of(database, hash)?)
        else {
            return Ok(());
        };
        let (rosters, mut random) = (&replica.sync_state.rosters, replica.device.random());
        let entitled = lacking
            .iter()
            .filter(|it| rosters.receives_handovers(**it, audience));
        let devices = entitled
            .filter_map(|it| rosters.store().principal(*it))
            .take(handover::NAMED);
        let wraps =
            Vec::from_iter(devices.map(|it| handover::wrap(&key, audience, &it.keys, &mut random)));
        self.to_forward
            .extend((!wraps.is_empty()).then_some((hash, wraps)));
        Ok(())
    }
}

/// The write in a parcel, if a device of its author's has signed it, and she has been in its audience.
fn open(replica: &Replica, parcel: &Parcel, key: &AudienceKey) -> Option<HandedWrite> {
    let (rosters, audience) = (&replica.sync_state.rosters, parcel.envelope.audience);
    let handed: HandedWrite = parcel.open(key)?;
    let author = handed.id.author;
    let has_been_in = |circle| {
        let roster = rosters.circle(circle)?;
        Some(!roster.periods(author).is_empty() || roster.forgotten_removal() > Default::default())
    };
    let is_sound = handed.is_for(audience)
        && audience.circle().map_or(Some(true), has_been_in)?
        && parcel.is_signed_by(rosters.id(), &handed.pedigree.keys()?)
        && rosters.is_device_of(author, &handed.pedigree, Rosters::NOW);
    if !is_sound {
        tracing::warn!(device = %parcel.envelope.device, "a hand-over is not what it claims to be");
    }
    is_sound.then_some(handed)
}
