//! What every relay does for each store that has lately been written to: archive it, and be ready
//! to take it over.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use circlestore_protocol::{Position, StoreId};
use circlestore_relay::Hub;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    engine::{Archiver, OpenLogs},
    fault::Fault,
    sequencing::LeaseHolder,
};

const SWEEP_EVERY: Duration = Duration::from_millis(200);
/// The watch tells of appends. Only etcd's list of the stores that have a tail shows which no longer do.
const LIST_EVERY: Duration = Duration::from_secs(5);
/// Every relay archives every store this often, in case the one whose job it is cannot reach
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
    archiving: Semaphore,
    opening: Semaphore,
    /// Stores kept open only in case of a takeover must not crowd out those that devices ask for.
    spare_stores: Semaphore,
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
        Arc::new(Self {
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
        loop {
            sleep(SWEEP_EVERY).await;
            let may_have_missed = is_level.has_changed().unwrap_or(true) || !*is_level.borrow();
            is_level.mark_unchanged();
            let mut news = Vec::new();
            if may_have_missed || Instant::now() >= list_at {
                list_at = Instant::now();
                if let Ok(listed) = tail.recent().await {
                    list_at += LIST_EVERY;
                    let listed = Heads::from_iter(listed.iter().map(|it| (it.0, it.1.position)));
                    kept_open.retain(|store, _| listed.contains_key(store));
                    news.extend(listed.keys().copied());
                    heads.send_replace(listed);
                }
            }
            let appended = tail.watch.take_appended();
            for store in news.into_iter().chain(appended.keys().copied()) {
                let open = || AbortOnDropHandle::new(tokio::spawn(self.clone().keep_open(store)));
                kept_open.entry(store).or_insert_with(open);
            }
            heads.send_modify(|heads| heads.extend(appended));
            self.count_backlog(&heads.borrow());
        }
    }

    fn count_backlog(&self, heads: &Heads) {
        let (roll, mut unarchived) = (self.holder.roll().borrow().clone(), 0);
        self.archived.lock().retain(|store, archived| {
            let head = heads.get(store);
            if let Some(head) = head.filter(|head| *head > archived)
                && roll.archiver(*store) == Some(&self.holder.address)
            {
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
            if join_all(rounds).await.contains(&true) {
                heads.mark_changed();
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
        let (roll, now) = (self.holder.roll().borrow().clone(), Instant::now());
        let mut due = Vec::new();
        for ((store, one), head) in tended.iter_mut().zip(heads.values()) {
            if !one.archiver.has_work(&self.logs, *head, now) {
                continue;
            }
            let is_own = roll.archiver(*store) == Some(&self.holder.address);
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
