//! From `Hello` to `Welcome`: who the device is, whether it followed this log, and the keys that it
//! lacks.

use std::{collections::BTreeSet, sync::Arc};

use circlestore_protocol::{
    Audience, Position, Resumption, Rosters, UserId, WriteId, limits,
    message::{CloseReason, Hello, Mark, ToDevice},
};

use super::{
    End, Outlet, Reader, due_changes,
    feed::{Feed, Stream},
    offers,
    parted::{PartedDevice, check_mark, lacks},
    receipts::{send_other_ids_writes, send_own},
    replies::Replies,
    requests::Requests,
    revoked,
    rosters::{require_readable, send_list, send_rosters},
};
use crate::{
    Unserved,
    limits::{ReadLane, StoreStep},
    log::StoreLog,
    open_stores::OpenStores,
    routing::MarkCheck,
    store::Store,
};

/// How a session begins.
pub(super) enum Opening {
    /// The relay asks its engine where the log ends, and checks that the device followed this log.
    Checked,
    /// A device that rested on this connection has woken to send. Its cursors came from this relay,
    /// and the sequencer refuses an entry that is built on an old roster. So nothing that it needs
    /// is worth keeping its write waiting for the engine.
    ToSend(Arc<Store>),
}

impl Opening {
    pub fn after_rest(store: Arc<Store>, hello: &Hello) -> Self {
        let progress = store.log.progress();
        let is_within = hello.roster.position.max(hello.data.position) <= progress.head;
        if hello.woke_to_send && progress.is_serving && is_within {
            Self::ToSend(store)
        } else {
            Self::Checked
        }
    }
}

/// What follows a greeting.
pub(super) enum Greeted {
    /// The halves of a live session.
    Live(Box<(Feed, Requests, Replies)>),
    Parted(PartedDevice),
    /// A code's session ends with its greeting.
    Done,
}

/// The greeting's signature has been checked. `encoded` is the greeting as it
/// arrived, and is let go once the sender is known to be a live device.
pub(super) async fn greet(
    stores: &OpenStores,
    mut hello: Box<Hello>,
    encoded: &mut bytes::Bytes,
    opening: Opening,
    outlet: &mut Outlet<'_>,
) -> Result<Greeted, End> {
    if hello
        .terms
        .as_ref()
        .is_some_and(|terms| terms.refused.len() > limits::REFUSED)
    {
        return Err(CloseReason::BadMessage.into());
    }
    let (store, is_to_send) = match opening {
        Opening::Checked => {
            let step = match stores.opened(hello.store) {
                Some(_) => StoreStep::CatchingUp,
                None => StoreStep::Opening,
            };
            let found = outlet.await_store(step, stores.find(hello.store));
            (Box::pin(found).await?, false)
        }
        Opening::ToSend(store) => (Some(store), true),
    };
    let Some(store) = store else {
        return Err(stores
            .reason_for_absence(hello.store, hello.roster.position)
            .await
            .into());
    };
    let log = &store.log;
    outlet.set_urgent(is_to_send);
    let identified = identify(log, &hello);
    if (identified.as_ref()).is_ok_and(|it| it.is_device && !it.is_revoked) {
        cut_down(&mut hello, log);
        *encoded = bytes::Bytes::new();
    }
    // An old backup may not know the device at all, and that it is old is what the device must hear.
    let known = identified.as_ref().ok();
    if !Box::pin(follows_this_log(log, &hello, known, is_to_send, outlet)).await? {
        let user = known.filter(|it| !it.is_revoked).map(|it| it.reader.user);
        let keys = hello.keys;
        return Ok(Greeted::Parted(PartedDevice { store, keys, user }));
    }
    let Identified {
        reader,
        is_device,
        is_revoked,
        head,
        kept,
    } = identified?;
    require_readable(log, reader, head)?;
    let lane = outlet.lane(ReadLane::Greeting);
    let head = outlet.await_read(mark_or_position(log, head, lane)).await?;
    // Another relay may have trimmed the changes that a device this far behind would be sent.
    let horizon = log.view().state.highest_horizon();
    if hello.roster.position.min(hello.data.position) < horizon {
        outlet.await_read(log.refresh_trim_points()).await?;
    }
    outlet.charge_reads_to(
        log.id(),
        log.rates().of((!is_revoked).then_some(reader.user)),
    );
    if let Some(kept) = kept.filter(|_| is_device) {
        outlet.send(&ToDevice::KeepKeys(kept)).await?;
    }
    if is_revoked {
        revoked::serve(log, reader, &hello, head, outlet).await?;
        return Err(CloseReason::Revoked.into());
    }

    let cursor = hello.roster.position;
    if is_device && hello.circles.is_none() && (Position(1)..horizon).contains(&cursor) {
        return Err(CloseReason::NameCircles.into());
    }
    if !is_device && cursor == Position::START {
        send_list(log, reader, outlet).await?;
    }
    let claims = hello.circles.as_deref().unwrap_or_default();
    send_rosters(log, reader, claims, cursor, head.position, outlet).await?;
    send_own(
        log,
        reader,
        hello.own_after.unwrap_or(hello.data.position),
        head.position,
        outlet,
    )
    .await?;
    send_other_ids_writes(log, reader, hello.data.position, head.position, outlet).await?;
    // An offer takes up to a second on a slow link, and a write would wait for it. A device that is in
    // reach of the tail is advised to load afterwards instead.
    let is_in_reach = log.view().tail.reaches_back_to(hello.data.position);
    let can_wait = is_to_send && is_in_reach && offers::can_replay(log, hello.data.position);
    if is_device && !can_wait && !is_to_send && !is_in_reach {
        outlet.await_read(log.refresh_trim_points()).await?;
    }
    // In a crowd a device is advised to load once its turn has come. Meanwhile it can send its writes.
    let is_put_off = outlet.would_load_late() && offers::can_replay(log, hello.data.position);
    let offer = if is_device && !can_wait && !is_put_off {
        let least_saving = outlet.take_least_saving();
        outlet
            .await_read(offers::at_hello(
                log,
                reader,
                &hello,
                head.position,
                least_saving,
            ))
            .await?
    } else {
        None
    };
    let stream = if hello.rosters_only {
        Stream::Heartbeats
    } else if offer.is_some() {
        Stream::RostersOnly
    } else {
        Stream::Writes
    };
    if let Some(url) = log.context().chunk_cache_url().get().filter(|_| is_device) {
        outlet.send(&ToDevice::ChunkCache(url.clone())).await?;
    }
    if let Some(due) = due_changes::changes_due(log, reader, true).filter(|_| !hello.rosters_only) {
        outlet.send(&due).await?;
    }
    if let Some(offer) = offer {
        outlet.downlink().note_load();
        outlet.send(&ToDevice::Offer(offer.into())).await?;
    }
    outlet.set_urgent(false);
    let mut feed = Feed::new(&store, reader, &hello, stream, head.position);
    if is_put_off {
        feed.weigh_checkpoints_again();
    }
    if is_to_send {
        feed.answer_first();
        outlet.downlink().start_small();
    }
    // Everyone who has fallen behind is waiting for a keeper to catch up and publish.
    if may_keep(log, reader) {
        outlet.skip_turns();
    }
    outlet
        .send(&ToDevice::Welcome {
            head,
            heartbeat_ms: feed.longest_silence_ms(),
            retention_s: log.context().limits().retention_s(),
        })
        .await?;
    outlet.flush().await?;
    tracing::debug!(store = %log.id(), device = %reader.id, behind = head.position.0.saturating_sub(hello.data.position.0), "welcomed");
    let (requests, replies) = Requests::new(store, &hello, outlet.downlink().clone());
    Ok(match is_device {
        true => Greeted::Live((feed, requests, replies).into()),
        false => Greeted::Done,
    })
}

/// Drops what a sender could make as large as she likes. A greeting lasts for as long as she takes to
/// read the answer, and has no place among the large messages by then.
fn cut_down(hello: &mut Hello, log: &StoreLog) {
    hello.relay = String::new();
    if let Some(claims) = &mut hello.circles {
        let (view, mut named) = (log.view(), BTreeSet::new());
        let rosters = view.state.rosters();
        claims.retain(|it| rosters.claim_on(it.circle) == Some(*it) && named.insert(it.circle));
        claims.shrink_to_fit();
    }
}

fn may_keep(log: &StoreLog, reader: Reader) -> bool {
    let view = log.view();
    let user = view.state.rosters().store().user(reader.user);
    user.is_some_and(|user| user.may_keep(Rosters::NOW))
}

struct Identified {
    reader: Reader,
    is_device: bool,
    /// Or suspended.
    is_revoked: bool,
    /// As far as it may read.
    head: Position,
    /// The audiences whose keys it must keep, as of `head`. A later look could miss a reinstatement in between.
    /// A revoked device is told even if there are none, since it would otherwise take itself for reinstated.
    kept: Option<Vec<Audience>>,
}

fn identify(log: &StoreLog, hello: &Hello) -> Result<Identified, CloseReason> {
    let view = log.view();
    let (roster, id) = (view.state.rosters().store(), hello.keys.id());
    if view.state.archive().is_forgotten(id) && roster.principal(id).is_none() {
        let user = UserId::default();
        return Ok(Identified {
            reader: Reader {
                id,
                user,
                format: hello.versions.store,
            },
            is_device: true,
            is_revoked: true,
            head: view.state.rosters().horizon(Audience::Store),
            kept: Some(Vec::new()),
        });
    }
    let principal = roster
        .principal(id)
        .filter(|principal| principal.keys == hello.keys)
        .ok_or(CloseReason::UnknownDevice)?;
    let end = principal.span.until.or(roster.suspended_at(id));
    if !principal.is_device()
        && (end.is_some() || principal.has_expired(log.context().host().unix_ms()))
    {
        return Err(CloseReason::InviteEnded);
    }
    let reader = Reader {
        id,
        user: principal.user,
        format: hello.versions.store,
    };
    let kept = (view.state.rosters()).keys_to_keep(id, view.trim_points.calendar.old);
    let head = end.unwrap_or(view.state.tip().position);
    Ok(Identified {
        reader,
        is_device: principal.is_device(),
        is_revoked: end.is_some(),
        head,
        kept: (!kept.is_empty() || principal.span.until.is_some()).then_some(kept),
    })
}

/// Whether the store is served, and the device's marks are of its log.
async fn follows_this_log(
    log: &StoreLog,
    hello: &Hello,
    known: Option<&Identified>,
    is_to_send: bool,
    outlet: &mut Outlet<'_>,
) -> Result<bool, End> {
    let (roster, data) = (hello.roster, hello.data);
    let is_revoked = known.is_some_and(|it| it.is_revoked);
    if log.is_stopped() {
        // A `move` may have ended the stop, which leaves no record in the log.
        outlet.await_read(log.refresh_trim_points()).await?;
    }
    let is_stopped = log.is_stopped();
    if (is_stopped && !may_be_an_admin_who_joins(log, hello))
        || roster.position.max(data.position) > log.head().position
    {
        return Ok(false);
    }
    if lacks(log, roster.position) {
        // An admin who joins may have read the returned changes.
        return Ok(is_stopped);
    }
    // What a revoked device is sent depends on its marks having been checked.
    if is_to_send && !is_revoked {
        return Ok(true);
    }
    if outlet.await_read(check_mark(log, roster)).await? != MarkCheck::OnTheLog {
        return Ok(false);
    }
    // A device that has followed a resume has worked out how much of its data stays.
    let is_between =
        |it: &Resumption| data.position < it.position && it.position <= roster.position;
    let has_kept_its_data =
        (log.view().state.rosters().resumes(Audience::Store).iter()).any(is_between);
    let is_trimmed = data.position < log.trim_points().trimmed(Audience::Store);
    if data != roster
        && !has_kept_its_data
        && !is_trimmed
        && outlet.await_read(check_mark(log, data)).await? != MarkCheck::OnTheLog
    {
        return Err(CloseReason::RolledBack.into());
    }
    if let Some(restart) = earlier_restart(log, hello, known.is_some() && !is_revoked) {
        outlet.send(&ToDevice::EarlierRestart(restart)).await?;
    }
    if let Some(kept) = (known.filter(|_| is_revoked))
        .and_then(|it| super::parted::kept_writes(log, it.reader.user, it.head))
    {
        outlet.send(&kept).await?;
    }
    Ok(true)
}

/// A revocation may have been trimmed. A mark without a link passes as any of a trimmed record does.
async fn mark_or_position(
    log: &StoreLog,
    position: Position,
    lane: ReadLane,
) -> Result<Mark, Unserved> {
    match log.mark_at(position, lane).await {
        Err(Unserved::Trimmed) => Ok(Mark {
            position,
            ..Mark::default()
        }),
        found => found,
    }
}

/// A stopped store still serves each step of joining with an admin's paper key: a new device hears that it is
/// unknown, greets as the key, and then reads its own join.
fn may_be_an_admin_who_joins(log: &StoreLog, hello: &Hello) -> bool {
    let (view, id) = (log.view(), hello.keys.id());
    let rosters = view.state.rosters();
    if rosters.store().principal(id).is_none() {
        return hello.roster == Mark::default();
    }
    let has_yet_to_read_its_join =
        !hello.rosters_only && hello.roster.position < rosters.enrolment(id);
    rosters.is_admins_paper_key(id)
        || (has_yet_to_read_its_join && rosters.may_countersign(id, Audience::Store, Rosters::NOW))
}

/// The latest restart from before format 7 for which a device may have to leave its log, if its mark has
/// been trimmed and so could not be checked. A revoked one is told only of one that it must have read.
fn earlier_restart(log: &StoreLog, hello: &Hello, is_live: bool) -> Option<WriteId> {
    let (view, cursor) = (log.view(), hello.roster.position);
    let is_unchecked = cursor < view.trim_points.trimmed(Audience::Store)
        && view.state.history().issued(hello.roster).is_none();
    let mut restarts = view.state.rosters().restarts().all().iter();
    let restart =
        restarts.rfind(|it| it.position <= cursor || (is_live && cursor > Position::START));
    restart.filter(|_| is_unchecked).map(|it| it.id)
}
