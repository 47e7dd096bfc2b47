//! What a relay does for each store that it is a home of, and that has lately been written to: archive it, and be
//! ready to take it over.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use circlestore_protocol::{Position, StoreId};
use circlestore_relay::Hub;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep, timeout_at},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    engine::{Archiver, OpenLogs},
    fault::Fault,
    placement::{HOMES, Placement},
    sequencing::LeaseHolder,
    shard::{Shard, Shards},
    tail::Interest,
};

const SWEEP_EVERY: Duration = Duration::from_millis(200);
/// The watch tells of appends. Only etcd's list of the stores that have a tail shows which no longer do.
const LIST_EVERY: Duration = Duration::from_secs(5);
/// A relay that has had no lease for so long cannot tell which stores are its own.
const UNPLACED_AFTER: Duration = Duration::from_secs(3);
/// Each of its homes archives a store this often, in case the one whose job it is cannot reach
/// PostgreSQL.
const STAND_IN_EVERY: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_secs(1);
const STORES_IN_A_ROUND: usize = 60;
const ARCHIVING_AT_ONCE: usize = 4;
const OPENING_AT_ONCE: usize = 8;

/// Where the logs that have a tail end.
pub(crate) type Heads = BTreeMap<StoreId, Position>;

pub(crate) struct Upkeep {
    logs: Arc<OpenLogs>,
    holder: Arc<LeaseHolder>,
    hub: Arc<Hub>,
    /// Where each store's archive ended after its last round that succeeded.
    archived: Mutex<Heads>,
    duties: Mutex<Arc<Duties>>,
    archiving: Semaphore,
    opening: Semaphore,
    /// Stores kept open only in case of a takeover must not crowd out those that devices ask for.
    spare_stores: Semaphore,
}

#[derive(Default, Clone)]
struct Duties {
    followed: Shards,
    /// Those that it is the first home of.
    archived: Shards,
    /// An etcd that is over its quota renews no lease until the tail has been archived. So a relay without one stands in
    /// for all.
    is_unplaced: bool,
}

/// A store's archiver, and how its last round went.
struct Tended {
    archiver: Archiver,
    last_round: Instant,
    last_outcome: Outcome,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Level,
    FarBehind,
    Failed,
    /// It failed, and may only have been too slow.
    Unsent,
}

impl Upkeep {
    pub fn new(
        logs: Arc<OpenLogs>,
        holder: Arc<LeaseHolder>,
        hub: Arc<Hub>,
        open_stores: usize,
    ) -> Arc<Self> {
        let (archiving, opening) = (
            Semaphore::new(ARCHIVING_AT_ONCE),
            Semaphore::new(OPENING_AT_ONCE),
        );
        let spare_stores = Semaphore::new(open_stores.div_ceil(2).min(Semaphore::MAX_PERMITS));
        logs.tail.watch.want(Interest::Upkeep, Shards::new());
        Arc::new(Self {
            duties: Mutex::default(),
            logs,
            holder,
            hub,
            archived: Mutex::default(),
            archiving,
            opening,
            spare_stores,
        })
    }

    pub async fn run(self: Arc<Self>, heads: watch::Sender<Heads>) {
        let swept = heads.subscribe();
        tokio::join!(self.clone().sweep(heads), self.archive(swept));
    }

    /// Keeps the heads up to date, and their stores open.
    async fn sweep(self: Arc<Self>, heads: watch::Sender<Heads>) {
        let (tail, mut kept_open) = (&self.logs.tail, BTreeMap::new());
        let (mut is_level, mut list_at) = (tail.watch.is_level(), Instant::now());
        let (mut placements, mut placed_at) = (self.holder.placement(), Instant::now());
        let mut listed_at = list_at;
        placements.mark_changed();
        loop {
            sleep(SWEEP_EVERY).await;
            let has_moved = placements.has_changed().unwrap_or_default();
            let placement = placements.borrow_and_update().clone();
            if placement.has(&self.holder.address) && self.holder.is_in_touch() {
                placed_at = Instant::now();
            }
            let duties = self.review_duties(has_moved.then_some(&placement), placed_at);
            let appended = tail.watch.take_appended();
            if appended.has_gaps || !*is_level.borrow_and_update() {
                // Every relay doubts its watch when etcd is slow, so they share the lists that three would ask for.
                let pause = self.logs.etcd.tempo.stretched(SWEEP_EVERY) - SWEEP_EVERY;
                list_at = list_at.min(listed_at + pause);
            }
            let mut news = Vec::new();
            if Instant::now() >= list_at {
                (list_at, listed_at) = (Instant::now(), Instant::now());
                let listed = match duties.is_unplaced {
                    true => tail.recent().await,
                    false => tail.recent_of_interest().await,
                };
                if let Ok(listed) = listed {
                    list_at += match duties.is_unplaced {
                        true => LIST_EVERY,
                        false => self.logs.etcd.tempo.stretched(LIST_EVERY),
                    };
                    let listed = Heads::from_iter(listed.iter().map(|it| (it.0, it.1.position)));
                    kept_open
                        .retain(|store, _| listed.contains_key(store) && duties.follows(*store));
                    news.extend(listed.keys().copied());
                    heads.send_replace(listed);
                }
            }
            news.extend(appended.heads.keys());
            for store in news.into_iter().filter(|it| duties.follows(*it)) {
                let open = || AbortOnDropHandle::new(tokio::spawn(self.clone().keep_open(store)));
                kept_open.entry(store).or_insert_with(open);
            }
            heads.send_modify(|heads| {
                // The list may be the later.
                for (store, end) in appended.heads {
                    let head = heads.entry(store).or_default();
                    *head = end.max(*head);
                }
            });
            self.count_backlog(&heads.borrow(), &duties);
            if heads.borrow().is_empty() && *is_level.borrow() {
                let look_at = list_at.min(Instant::now() + UNPLACED_AFTER / 3);
                let _ = timeout_at(look_at, tail.watch.has_news()).await;
            }
        }
    }

    /// Takes up a new placement, if there is one that has this relay.
    fn review_duties(&self, placement: Option<&Placement>, placed_at: Instant) -> Arc<Duties> {
        let (own, mut duties) = (&self.holder.address, self.duties.lock());
        let is_unplaced = placed_at.elapsed() >= UNPLACED_AFTER;
        if let Some(placement) = placement.filter(|it| it.has(own)) {
            let followed = placement.shards_ranking(own, HOMES);
            if followed != duties.followed {
                self.logs
                    .tail
                    .watch
                    .want(Interest::Upkeep, followed.clone());
            }
            *duties = Arc::new(Duties {
                followed,
                archived: placement.shards_ranking(own, 1),
                is_unplaced,
            });
        } else if duties.is_unplaced != is_unplaced {
            Arc::make_mut(&mut duties).is_unplaced = is_unplaced;
        }
        duties.clone()
    }

    fn count_backlog(&self, heads: &Heads, duties: &Duties) {
        let mut unarchived = 0;
        self.archived.lock().retain(|store, archived| {
            let head = heads.get(store);
            if let Some(head) = head.filter(|head| *head > archived && duties.archives(*store)) {
                unarchived += head.0 - archived.0;
            }
            head.is_some()
        });
        self.logs.metrics.unarchived.set(unarchived as i64);
    }

    async fn archive(&self, mut heads: watch::Receiver<Heads>) {
        let mut tended = BTreeMap::<StoreId, Tended>::new();
        while heads.changed().await.is_ok() {
            let due = self.take_due(&mut tended, &heads.borrow_and_update());
            // Alone, a store that is far behind gets a larger page.
            let (mut behind, mut others): (Vec<_>, Vec<_>) =
                (due.into_iter()).partition(|it| it.last_outcome == Outcome::FarBehind);
            let groups = behind
                .chunks_mut(1)
                .chain(others.chunks_mut(STORES_IN_A_ROUND));
            let rounds = Vec::from_iter(groups.map(|group| self.archive_group(group)));
            let (began, has_rounds) = (Instant::now(), !rounds.is_empty());
            if join_all(rounds).await.contains(&true) {
                heads.mark_changed();
            } else if has_rounds {
                // Each round costs PostgreSQL two transactions, however few stores are in it.
                let pause = self.logs.etcd.tempo.stretched(SWEEP_EVERY / 2) - SWEEP_EVERY / 2;
                tokio::time::sleep_until(began + pause).await;
            }
        }
    }

    /// The stores that need a round.
    fn take_due<'a>(
        &self,
        tended: &'a mut BTreeMap<StoreId, Tended>,
        heads: &Heads,
    ) -> Vec<&'a mut Tended> {
        if !tended.keys().eq(heads.keys()) {
            tended.retain(|store, _| heads.contains_key(store));
            for store in heads.keys() {
                tended.entry(*store).or_insert_with(|| Tended::new(*store));
            }
        }
        let (duties, now) = (self.duties.lock().clone(), Instant::now());
        let mut due = Vec::new();
        for ((store, one), head) in tended.iter_mut().zip(heads.values()) {
            if !(duties.is_unplaced || duties.follows(*store))
                || !one.archiver.has_work(&self.logs, *head, now)
            {
                continue;
            }
            let is_own = duties.archives(*store);
            let pause = match one.last_outcome {
                Outcome::Failed | Outcome::Unsent => RETRY_AFTER,
                Outcome::Level if !is_own => STAND_IN_EVERY,
                Outcome::Level | Outcome::FarBehind => Duration::ZERO,
            };
            if now >= one.last_round + pause {
                due.push(one);
            }
        }
        due
    }

    /// Returns whether any of the stores is still far behind.
    async fn archive_group(&self, group: &mut [&mut Tended]) -> bool {
        // Rounds that share a slow link can all run out of time, so one that is repeated has the link to itself.
        let is_repeated = group.iter().any(|it| it.last_outcome == Outcome::Unsent);
        let places = if is_repeated { ARCHIVING_AT_ONCE } else { 1 };
        let _places = self.archiving.acquire_many(places as u32).await;
        let mut archivers = Vec::from_iter(group.iter_mut().map(|it| &mut it.archiver));
        match Archiver::round_together(&mut archivers, &self.logs).await {
            Ok(outcomes) => {
                for (one, outcome) in group.iter_mut().zip(outcomes) {
                    one.note(outcome.as_ref(), &self.logs);
                }
            }
            // What PostgreSQL refuses of one store must not keep the others out.
            Err(Fault::Postgres(error)) if error.as_db_error().is_some() && group.len() > 1 => {
                for one in group.iter_mut() {
                    let outcome = one.archiver.round(&self.logs).await;
                    one.note(outcome.as_ref(), &self.logs);
                }
            }
            Err(fault) => group
                .iter_mut()
                .for_each(|one| one.note(Err(&fault), &self.logs)),
        }
        let end = |it: &&mut Tended| Some((it.archiver.store(), it.archiver.archived()?.position));
        self.archived.lock().extend(group.iter().filter_map(end));
        group.iter().any(|it| it.last_outcome == Outcome::FarBehind)
    }

    /// A relay with a store open takes over without reading anything, and takes in a device without
    /// the archive.
    async fn keep_open(self: Arc<Self>, store: StoreId) {
        let opening = async {
            let spare = self.spare_stores.acquire().await;
            loop {
                let place = self.opening.acquire().await;
                match self.hub.local_sequencer(store).await {
                    Ok(open) => break (spare, open),
                    Err(error) => {
                        tracing::debug!(%store, %error, "cannot open a store ahead of need")
                    }
                }
                drop(place);
                sleep(RETRY_AFTER).await;
            }
        };
        let _open = self
            .holder
            .readiness
            .attempt(store, Box::pin(opening))
            .await;
        std::future::pending().await
    }
}

impl Duties {
    fn follows(&self, store: StoreId) -> bool {
        self.followed.contains(&Shard::of(store))
    }

    fn archives(&self, store: StoreId) -> bool {
        self.archived.contains(&Shard::of(store))
    }
}

impl Tended {
    fn new(store: StoreId) -> Self {
        Self {
            archiver: Archiver::new(store),
            last_round: Instant::now(),
            last_outcome: Outcome::Level,
        }
    }

    fn note(&mut self, is_far_behind: Result<&bool, &Fault>, logs: &OpenLogs) {
        self.last_round = Instant::now();
        self.last_outcome = match is_far_behind {
            Ok(true) => Outcome::FarBehind,
            Ok(false) => Outcome::Level,
            Err(fault) => {
                if matches!(self.last_outcome, Outcome::Level | Outcome::FarBehind) {
                    let store = self.archiver.store();
                    tracing::warn!(%store, %fault, "cannot archive, so the tail grows");
                }
                logs.metrics.failed_archivings.inc();
                match fault {
                    Fault::Silent | Fault::NotPrimary | Fault::Postgres(_) => Outcome::Unsent,
                    _ => Outcome::Failed,
                }
            }
        };
    }
}
