//! A relay's start: it checks that its folder and its mirror belong together, reads the mirror to the
//! end, and claims it. Another relay may be using the mirror all the while.

use std::time::Duration;

use circlestore_protocol::StoreId;
use tokio::time::{Instant, sleep};

use super::{
    MirrorError, Place, Settings,
    applier::apply,
    batch::{Content, Cursor, Link, MirrorBatch, Promise},
    catching_up::{CatchingUp, Reading, reach_of},
    copies::FullCopy,
    layout::{self, Floor, LEFT, Landmark, Survey},
};
use crate::engine::{Batch, Embedded, Engine};

const TRIES: usize = 100;
/// After so many surveys that led to no claim, a relay that is using the mirror is stopped first.
const POLITE_ROUNDS: u32 = 3;
/// What looks like damage may be a running relay's deleting, unless it is seen this often with no progress.
const SIGHTINGS: usize = 5;
const PAUSE: Duration = Duration::from_millis(50);
/// Each start leaves some batches out of every pack. With more objects than this, healing would be slow.
const MOST_OBJECTS: usize = 8192;

/// A mirror that is now this relay's.
pub(super) struct Claimed {
    pub cursor: Cursor,
    pub claim: Landmark,
    /// A time before the claim was stored.
    pub at: Instant,
    pub may_have_a_rival: bool,
    pub unsent: Vec<(StoreId, Batch)>,
    pub floor: u64,
    pub copy: FullCopy,
    /// The bytes of the batches after the copy, or none if a new copy is needed now.
    pub growth: Option<u64>,
}

pub(super) async fn claim(
    local: &mut Embedded,
    place: &Place,
    settings: &Settings,
) -> Result<Claimed, MirrorError> {
    place.check().await?;
    if place.get(layout::CLUSTER).await?.is_some() {
        return Err(MirrorError::Foreign(place.name()));
    }
    check_is_not_left(place).await?;
    local
        .delete_image()
        .await
        .map_err(|error| local.unusable(error))?;
    let (mut sightings, mut seen_at, mut rounds_lost) = (0, None, 0_u32);
    for _ in 0..TRIES {
        let survey = Survey::take(place).await?;
        if let Some(tries) = rounds_lost.checked_sub(POLITE_ROUNDS)
            && let Some((mirror, _)) = Floor::read(place).await?
        {
            head_off(place, &survey, mirror, tries).await?;
        }
        let (cursor, copy, floor) = match catch_up(local, place, &survey, settings).await {
            Ok(Some(level)) => level,
            // A busy relay may replace its copy faster than this one fetches it.
            Ok(None) => {
                rounds_lost += 1;
                continue;
            }
            Err(error @ (MirrorError::Damaged(..) | MirrorError::NotItsMirror { .. })) => {
                // A folder that does not belong here must not stop the relay that does.
                let is_damaged = matches!(error, MirrorError::Damaged(..));
                let progress = is_damaged.then(|| (survey.covered(), survey.latest_copy()));
                let at = Some((progress, cursor_of(local)?.map(|it| it.link.number)));
                sightings = if at == seen_at { sightings + 1 } else { 1 };
                if sightings == SIGHTINGS {
                    return Err(error);
                }
                rounds_lost += u32::from(is_damaged && sightings == 1);
                seen_at = at;
                sleep(PAUSE).await;
                continue;
            }
            Err(error) => return Err(error),
        };
        let (at, previous) = (Instant::now(), cursor.link);
        let claim = claim_at(
            previous.mirror,
            previous.number + 1,
            previous.tenure,
            previous.number,
        );
        let (bytes, hash) = layout::pack_up(&claim);
        let is_own = place.occupy(&claim.name(), &bytes).await? == Some(true);
        let Some(link) = previous.then(&claim, hash).filter(|_| is_own) else {
            rounds_lost += 1;
            continue;
        };
        // If this process stalled since it read the mirror, the name may have been used and freed again.
        let survey = Survey::take(place).await?;
        if survey.covered() >= link.number {
            rounds_lost += 1;
            continue;
        }
        check_is_not_left(place).await?;
        let may_have_a_rival = cursor.link.promise != Promise::Released;
        let cursor = Cursor {
            link,
            own_tenure: link.tenure,
            ..cursor
        };
        let unusable = |error| local.unusable(error);
        apply(local, &[], cursor, &|_| false)
            .await
            .map_err(unusable)?;
        if cursor.has_healed {
            (local.adopt_mirrored_restrictions().await).map_err(unusable)?;
        }
        if let Some(address) = place.address.clone() {
            local.note_mirror_address(address).await.map_err(unusable)?;
        }
        if floor.is_none() {
            Floor::write(place, link.mirror, survey.covered()).await?;
        }
        tracing::info!(
            mirror = link.id(),
            batch = link.number,
            "the mirror is claimed"
        );
        return Ok(Claimed {
            cursor,
            claim: Landmark {
                number: link.number,
                name: claim.name(),
                hash,
            },
            at,
            may_have_a_rival,
            unsent: local.unsent().await.map_err(unusable)?,
            floor: floor.unwrap_or(survey.covered()),
            growth: growth(place, &survey, &copy, link).await?,
            copy,
        });
    }
    Err(MirrorError::Taken(place.name()))
}

async fn check_is_not_left(place: &Place) -> Result<(), MirrorError> {
    match place.get(LEFT).await? {
        Some(_) => Err(MirrorError::Left(place.name())),
        None => Ok(()),
    }
}

pub(super) fn cursor_of(local: &Embedded) -> Result<Option<Cursor>, MirrorError> {
    let cursor = local.mirror_row()?.map(|row| Cursor::of(&row));
    Ok(cursor.transpose().map_err(|error| local.unusable(error))?)
}

/// Brings the folder level with a survey, and returns its cursor, the mirror's copy and its floor. It
/// returns nothing after a step that needs another survey.
async fn catch_up(
    local: &mut Embedded,
    place: &Place,
    survey: &Survey,
    settings: &Settings,
) -> Result<Option<(Cursor, FullCopy, Option<u64>)>, MirrorError> {
    let (cursor, folder) = (cursor_of(local)?, local.path().to_owned());
    let not_its_mirror = |cursor: Cursor, problem| MirrorError::NotItsMirror {
        place: place.name(),
        folder: folder.clone(),
        id: cursor.link.id(),
        problem,
    };
    let bound = cursor.filter(Cursor::binds);
    let Some(copy) = FullCopy::latest(place, survey).await? else {
        return match bound {
            _ if !survey.batches.is_empty() || !survey.packs.is_empty() => {
                Err(place.damaged("it has no full copy"))
            }
            // It may be a mistyped place, and the folder an old one.
            Some(cursor) => Err(not_its_mirror(cursor, "it is empty")),
            None => create(local, place, settings).await.map(|()| None),
        };
    };
    let Some(mut cursor) = cursor.filter(|cursor| cursor.link.mirror == copy.link.mirror) else {
        let stores = local
            .stores()
            .await
            .map_err(|error| local.unusable(error))?;
        return match bound {
            // Any mirror that it has may have been founded by mistake, after its disk was lost.
            _ if stores.is_empty() => copy.adopt(local, place).await.map(|()| None),
            Some(cursor) => Err(not_its_mirror(cursor, "it is another relay's")),
            None => Err(MirrorError::NotItsFolder(place.name(), folder)),
        };
    };
    if cursor.link.number < copy.link.number {
        return copy.adopt(local, place).await.map(|()| None);
    }
    let lacks_chunks =
        (local.has_a_short_chunk_store().await).map_err(|error| local.unusable(error))?;
    let is_related = cursor.link == copy.link;
    let spans = survey.spans_from(cursor.link.number + u64::from(is_related));
    let reading = CatchingUp::read(local, place, &mut cursor, spans, is_related).await?;
    let floor = Floor::read(place).await?.map(|(_, height)| height);
    match reading {
        Reading::Level if floor <= Some(cursor.link.number) => {
            if !lacks_chunks {
                return Ok(Some((cursor, copy, floor)));
            }
            tracing::warn!(
                "the chunk store has lost its end, so the folder is made anew from the mirror"
            );
            // The folder's log must not be given up for a mirror that cannot bring it back.
            let later = survey.spans_from(copy.link.number + 1);
            if reach_of(place, copy.link, later).await?.number < cursor.link.number {
                return Err(place.damaged("a batch after its full copy is missing"));
            }
            copy.adopt(local, place).await.map(|()| None)
        }
        Reading::Level | Reading::Broken => {
            Err(place.damaged(format!("batch {} is missing", cursor.link.number + 1)))
        }
        Reading::Unrelated => Err(not_its_mirror(
            cursor,
            "it lacks what the folder last sent to it",
        )),
        Reading::Overtaken => {
            tracing::warn!("another relay has gone on without this folder's last writes");
            copy.adopt(local, place).await.map(|()| None)
        }
    }
}

/// Makes an empty place the folder's mirror. If another relay is quicker, the next survey shows that.
async fn create(local: &Embedded, place: &Place, settings: &Settings) -> Result<(), MirrorError> {
    let cursor = Cursor {
        link: Link::first(),
        own_tenure: 0,
        has_healed: false,
    };
    tracing::info!(mirror = cursor.link.id(), "making a new mirror");
    let marked = apply(local, &[], cursor, &|_| false).await;
    marked.map_err(|error| local.unusable(error))?;
    let copy = FullCopy::upload(local, place, settings, u64::MAX).await?;
    copy.publish(place).await.map(drop)
}

fn claim_at(mirror: u64, number: u64, tenure: u64, confirmed: u64) -> MirrorBatch {
    MirrorBatch {
        number,
        tenure,
        confirmed,
        content: Content::Claim {
            mirror,
            nonce: rand::random(),
        },
    }
}

/// A busy relay takes each name, and may delete it again, before a reader gets there. So this stores a
/// claim further on, where that relay stops. To readers it is the claim of a relay that died at once.
async fn head_off(
    place: &Place,
    survey: &Survey,
    mirror: u64,
    tries: u32,
) -> Result<(), MirrorError> {
    // Earlier tries have left claims far ahead, so the listing's last batch is not the relay's.
    let last = survey.reach_from(survey.covered());
    let batches = survey
        .batches
        .iter()
        .filter(|batch| batch.numbers[0] <= last);
    if let Some(tenure) = batches.map(|batch| batch.numbers[1]).max() {
        let claim = claim_at(mirror, last + (16 << (tries % 5)), tenure, 0);
        place
            .occupy(&claim.name(), &layout::pack_up(&claim).0)
            .await?;
    }
    Ok(())
}

/// The bytes of the batches after the copy. There is none if an empty relay could not heal from the mirror
/// as it is, or only slowly. This folder is whole, so a new copy mends that.
async fn growth(
    place: &Place,
    survey: &Survey,
    copy: &FullCopy,
    end: Link,
) -> Result<Option<u64>, MirrorError> {
    let spans = survey.spans_from(copy.link.number + 1);
    if survey.reach_from(copy.link.number) < end.number || !copy.is_complete(place).await? {
        tracing::warn!("the mirror has lost objects, so it gets a new full copy");
        return Ok(None);
    }
    Ok((spans.len() <= MOST_OBJECTS).then(|| spans.iter().map(|span| span.bytes).sum()))
}
