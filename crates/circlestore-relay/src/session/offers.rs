//! When a device is offered checkpoints.

use circlestore_protocol::{
    Audience, CircleGap, DeviceId, Offer, OfferTerms, Position, UserId, message::Hello,
};

use crate::{
    Unserved,
    checkpoints::{
        OfferPurpose, OfferRequest, bare_offer, has_load_plan, latest_checkpoint_entry, make_offer,
        replays_from,
    },
    fanout::{Cursor, Reader, revocation},
    log::{LogView, StoreLog},
};

/// A load is worth two greetings if it saves this many pieces of data, which is about two seconds of
/// the link's time.
const PIECES_WORTH_A_LOAD: u64 = 32;

/// A circle's shortcut costs no greeting, so it need save only this share of what a load of the store must.
const SHORTCUTS_WORTH_A_LOAD: u64 = 16;

/// Whether a device is now in an audience. A revoked or suspended one is in none.
pub(super) fn reads(view: &LogView, device: DeviceId, audience: Audience) -> bool {
    view.state.rosters().may_fetch(device, audience)
}

/// Whether the store's writes after this position are all still in the log.
pub(super) fn can_replay(log: &StoreLog, data: Position) -> bool {
    data >= replays_from(&log.view(), Audience::Store)
}

/// The offer that goes before `Welcome`, if the device should not or cannot replay up to `head`.
pub(super) async fn at_hello(
    log: &StoreLog,
    reader: Reader,
    hello: &Hello,
    head: Position,
    least_saving: u64,
) -> Result<Option<Offer>, Unserved> {
    let (audience, data) = (Audience::Store, hello.data.position);
    if data >= head {
        return Ok(None);
    }
    let is_trimmed = !can_replay(log, data);
    // It has been revoked in the middle of its greeting, and loads nothing.
    if revocation(log.view().state.rosters(), reader).is_some() {
        return Ok(is_trimmed.then(|| bare_offer(&log.view(), audience, None)));
    }
    if !is_trimmed && hello.terms.is_none() {
        return Ok(None);
    }
    let terms = hello.terms.clone().unwrap_or_default();
    let offer = make_offer(
        log,
        OfferRequest {
            reader: reader.user,
            audience,
            purpose: OfferPurpose::Follow {
                from: data,
                least_saving,
            },
            terms,
            roster: head,
        },
    )
    .await?;
    let is_offered = !offer.load_plan.is_empty() || data < offer.trimmed;
    log.context().metrics().offers.inc_by(is_offered.into());
    Ok(is_offered.then_some(offer))
}

/// Notices when a device that is following the log would do better to load checkpoints.
pub(super) struct LoadAdvice {
    /// From its `Hello`.
    terms: OfferTerms,
    /// The head of its `Welcome`.
    welcomed_at: Position,
    /// The latest manifest or vouch that has been weighed, and whether the session had by then
    /// reached its `Welcome`. Following the log only makes a checkpoint worth less, so none is
    /// weighed twice by one measure.
    weighed: (Position, bool),
}

impl LoadAdvice {
    pub fn new(terms: OfferTerms, welcomed_at: Position) -> Self {
        Self {
            terms,
            welcomed_at,
            weighed: (welcomed_at, false),
        }
    }

    /// For a session whose greeting may have made no offer.
    pub fn weigh_all_again(&mut self) {
        self.weighed.0 = Position::START;
    }

    /// If checkpoints are now the better way on from this cursor, the least that they save. `credit`
    /// says how fast the device's link is, and `usual` what they must save on a fast one.
    pub fn should_load(
        &mut self,
        log: &StoreLog,
        reader: UserId,
        cursor: Cursor,
        credit: usize,
        usual: u64,
    ) -> Option<u64> {
        let view = log.view();
        let latest = latest_checkpoint_entry(&view, Audience::Store, cursor.sent());
        let has_arrived = cursor.sent() >= self.welcomed_at;
        if latest <= self.weighed.0 && has_arrived == self.weighed.1 {
            return None;
        }
        self.weighed = (latest.max(self.weighed.0), has_arrived);
        // On a slow link even a small saving is seconds. But some writes go out only once their
        // device has reached its `Welcome`, which it never would if it took every checkpoint.
        let least_saving = match has_arrived {
            true => usual.min((credit as u64).saturating_mul(PIECES_WORTH_A_LOAD)),
            false => usual,
        };
        let asker = OfferRequest {
            reader,
            audience: Audience::Store,
            purpose: OfferPurpose::Follow {
                from: cursor.sent(),
                least_saving,
            },
            terms: OfferTerms {
                length: self.terms.length.saturating_add(cursor.store_writes()),
                ..self.terms.clone()
            },
            roster: view.state.tip().position,
        };
        has_load_plan(&view, &asker, log.context().limits()).then_some(least_saving)
    }
}

/// Answers `Survey`. An outsider learns nothing.
pub(super) async fn survey(
    log: &StoreLog,
    reader: Reader,
    asker: OfferRequest,
) -> Result<Offer, Unserved> {
    if !reads(&log.view(), reader.id, asker.audience) {
        let (load_plan, through, chain, numbers, tail_bytes, trimmed, horizon) = Default::default();
        return Ok(Offer {
            audience: asker.audience,
            load_plan,
            vouch: None,
            ask_again_at: None,
            through,
            chain,
            numbers,
            tail_bytes,
            trimmed,
            horizon,
        });
    }
    log.refresh_trim_points().await?;
    make_offer(log, asker).await
}

/// The next answer to `SurveyGaps`. It takes the gaps that it has dealt with out of the list.
pub(super) async fn next_shortcut(
    log: &StoreLog,
    (reader, roster): (Reader, Position),
    gaps: &mut Vec<CircleGap>,
    through: Position,
) -> Result<Option<Offer>, Unserved> {
    let limits = log.context().limits();
    while let Some(gap) = gaps.pop() {
        let audience = gap.circle.into();
        let asker = OfferRequest {
            reader: reader.user,
            audience,
            purpose: OfferPurpose::Shortcut {
                from: gap.after,
                latest: Position(through.0.saturating_sub(1)),
                least_saving: limits.least_saving_bytes / SHORTCUTS_WORTH_A_LOAD,
            },
            terms: OfferTerms {
                length: gap.length,
                ..OfferTerms::default()
            },
            roster,
        };
        let has_one = {
            let view = log.view();
            // A migration changes the tables that the circle's rows are in, which only a replay follows.
            let earliest = replays_from(&view, audience).max(view.state.latest_migration());
            reads(&view, reader.id, audience)
                && earliest <= gap.after
                && has_load_plan(&view, &asker, limits)
        };
        if has_one {
            return make_offer(log, asker).await.map(Some);
        }
    }
    Ok(None)
}
