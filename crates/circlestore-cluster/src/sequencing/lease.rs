//! Holding this relay's lease, and ending those that are no longer renewed.
//!
//! A lease is a key that its relay keeps rewriting. etcd's own leases are too slow for this: they
//! last whole seconds, and a new etcd leader starts them all afresh. No relay ever reads another's
//! clock.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use circlestore_protocol::StoreId;
use circlestore_relay::engine::MARK;
use etcd_client::{Compare, CompareOp, GetOptions, KeyValue, Txn, TxnOp};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout_at},
};

use super::{
    Readiness,
    roll::{Address, Lease, Roll, SequencerRank},
};
use crate::{
    etcd::{Etcd, FORMAT_KEY, TransactionOutcome, pack, unpack},
    fault::Fault,
    metrics::ClusterMetrics,
};

const LEASES: &str = "/circlestore/relay/";
pub(crate) const RENEW_EVERY: Duration = Duration::from_millis(125);
/// A lease ends when it has not been renewed for this much of another relay's [`Roll::witnessed`]
/// time.
pub(super) const LAPSE: Duration = Duration::from_millis(750);
const SETTLING: Duration = Duration::from_secs(3);
/// Longer than an election in etcd, so that one of those sends no device away.
const OUT_OF_TOUCH: Duration = Duration::from_secs(2);
/// How long a relay goes on saying that it could not reach another.
const COMPLAINT: Duration = Duration::from_secs(30);

pub(crate) struct LeaseHolder {
    pub address: Address,
    pub metrics: ClusterMetrics,
    pub readiness: Arc<Readiness>,
    etcd: Arc<Etcd>,
    roll: watch::Sender<Roll>,
    complaints: Mutex<BTreeMap<Address, Instant>>,
    renewed_at: Mutex<Instant>,
    is_draining: AtomicBool,
    is_cut_off_from_archive: AtomicBool,
    has_news: Notify,
}

/// What the renewing task remembers.
#[derive(Default)]
struct Watchman {
    witnessed: Duration,
    held_since: Duration,
    /// The revision of each lease's last renewal, and when that was first seen.
    seen: BTreeMap<Address, (i64, Duration)>,
}

impl LeaseHolder {
    pub fn new(address: Address, etcd: Arc<Etcd>, metrics: ClusterMetrics) -> Self {
        let (roll, readiness, complaints, is_draining, has_news) = Default::default();
        let renewed_at = Mutex::new(Instant::now());
        Self {
            address,
            metrics,
            etcd,
            roll,
            readiness,
            complaints,
            renewed_at,
            is_draining,
            is_cut_off_from_archive: false.into(),
            has_news,
        }
    }

    /// It changes with every renewal.
    pub fn roll(&self) -> watch::Receiver<Roll> {
        self.roll.subscribe()
    }

    /// The log format that the cluster is using.
    pub fn log_format(&self) -> i64 {
        self.etcd.format.in_use()
    }

    pub fn is_in_touch(&self) -> bool {
        self.renewed_at.lock().elapsed() < OUT_OF_TOUCH
    }

    /// Whether other relays can reach PostgreSQL, and this one cannot.
    pub fn is_cut_off_from_archive(&self) -> bool {
        self.is_cut_off_from_archive.load(Ordering::Relaxed)
    }

    pub fn set_is_cut_off_from_archive(&self, is_cut_off: bool) {
        self.is_cut_off_from_archive
            .store(is_cut_off, Ordering::Relaxed);
    }

    pub fn complain_of(&self, sequencer: &Address) {
        if self
            .complaints
            .lock()
            .insert(sequencer.clone(), Instant::now())
            .is_none()
        {
            self.renew_now();
        }
    }

    /// Lets the other relays take over.
    pub fn drain(&self) {
        self.is_draining.store(true, Ordering::Relaxed);
        self.renew_now();
    }

    /// Renews, and so reads the roll, without waiting until that is due.
    pub fn renew_now(&self) {
        self.has_news.notify_one();
    }

    /// Gives the lease up. Renewals must have stopped.
    pub async fn leave(&self) -> Result<(), Fault> {
        self.etcd
            .run(
                Txn::new().and_then([TxnOp::delete(key(&self.address), None)]),
                0,
                |_| Ok(()),
            )
            .await
    }

    /// Renews for ever, declining the stores that are `stopped` or do not open.
    pub async fn hold(&self, stopped: impl Fn() -> BTreeSet<StoreId>) {
        let mut watchman = Watchman::default();
        loop {
            let due = Instant::now() + RENEW_EVERY;
            if let Err(fault) = self.renew(&mut watchman, &stopped()).await {
                tracing::warn!(%fault, "cannot renew this relay's lease");
            }
            sleep(RENEW_EVERY / 10).await;
            let _ = timeout_at(due, self.has_news.notified()).await;
        }
    }

    async fn renew(
        &self,
        watchman: &mut Watchman,
        stopped: &BTreeSet<StoreId>,
    ) -> Result<(), Fault> {
        let lease = self.lease(watchman.witnessed - watchman.held_since, stopped);
        let (own, all) = (
            key(&self.address),
            TxnOp::get(LEASES, Some(GetOptions::new().with_prefix())),
        );
        // Each renewal names the last, so a relay that can send but not hear does not keep its
        // lease.
        let last = watchman
            .seen
            .get(&self.address)
            .map_or(0, |(revision, _)| *revision);
        let mark = TxnOp::get(FORMAT_KEY, None);
        let txn = Txn::new()
            .when([Compare::mod_revision(own.clone(), CompareOp::Equal, last)])
            .and_then([
                TxnOp::put(own, pack(&lease), None),
                all.clone(),
                mark.clone(),
            ])
            .or_else([all, mark]);
        let read = |found: TransactionOutcome| {
            if let Some(mark) = found.read(1).first() {
                self.etcd.format.note(unpack(mark)?);
            }
            found.read(0).iter().map(renewal).collect()
        };
        let renewals = self.etcd.run(txn, 0, read).await?;

        let since_last = std::mem::replace(&mut *self.renewed_at.lock(), Instant::now()).elapsed();
        watchman.witnessed += since_last.min(RENEW_EVERY);
        let (leases, lapsed) = watchman.sort(renewals);
        if !leases.contains_key(&self.address) {
            tracing::warn!(
                relay = self.address,
                "this relay's lease was ended, so it takes a new one"
            );
            watchman.held_since = watchman.witnessed;
            self.renew_now();
        }
        self.publish(Roll {
            leases,
            witnessed: watchman.witnessed,
        });
        for (relay, revision) in lapsed {
            self.end(&relay, revision).await?;
        }
        Ok(())
    }

    fn lease(&self, held_for: Duration, stopped: &BTreeSet<StoreId>) -> Lease {
        let standing = match self.is_draining.load(Ordering::Relaxed) {
            true => SequencerRank::Draining,
            false if held_for < SETTLING => SequencerRank::Settling,
            false => SequencerRank::Settled,
        };
        let mut complaints = self.complaints.lock();
        complaints.retain(|_, at| at.elapsed() < COMPLAINT);
        let declined = match self.log_format() < MARK {
            true => BTreeSet::new(),
            false => &self.readiness.declined() | stopped,
        };
        Lease {
            log_format: MARK,
            standing,
            declined,
            unreachable: complaints.keys().cloned().collect(),
        }
    }

    fn publish(&self, roll: Roll) {
        self.metrics.log_format.set(self.log_format());
        self.metrics.relays.set(roll.leases.len() as i64);
        self.metrics
            .settled_relays
            .set(roll.settled().count() as i64);
        self.roll.send_replace(roll);
    }

    /// Ends another relay's lease, unless it has been renewed after all.
    async fn end(&self, relay: &Address, revision: i64) -> Result<(), Fault> {
        let txn = Txn::new()
            .when([Compare::mod_revision(
                key(relay),
                CompareOp::Equal,
                revision,
            )])
            .and_then([TxnOp::delete(key(relay), None)]);
        if self.etcd.run(txn, 0, |outcome| Ok(outcome.held)).await? {
            tracing::warn!(relay, "ended the lease of a silent relay");
        }
        Ok(())
    }
}

impl Watchman {
    /// The leases that hold, and those that have lapsed.
    fn sort(
        &mut self,
        renewals: Vec<(Address, i64, Lease)>,
    ) -> (BTreeMap<Address, Lease>, Vec<(Address, i64)>) {
        let (before, mut leases, mut lapsed) =
            (std::mem::take(&mut self.seen), BTreeMap::new(), Vec::new());
        for (relay, revision, lease) in renewals {
            let since = before
                .get(&relay)
                .filter(|seen| seen.0 == revision)
                .map_or(self.witnessed, |seen| seen.1);
            self.seen.insert(relay.clone(), (revision, since));
            if self.witnessed - since >= LAPSE {
                lapsed.push((relay, revision));
            } else {
                leases.insert(relay, lease);
            }
        }
        (leases, lapsed)
    }
}

/// Whether any relay has a lease. That of a killed relay stays until another relay ends it.
pub(crate) async fn has_leases(etcd: &Etcd) -> Result<bool, Fault> {
    let any = GetOptions::new().with_prefix().with_limit(1);
    let txn = Txn::new().and_then([TxnOp::get(LEASES, Some(any))]);
    etcd.run(txn, 0, |found| Ok(!found.read(0).is_empty()))
        .await
}

fn key(relay: &Address) -> String {
    format!("{LEASES}{relay}")
}

fn renewal(kept: &KeyValue) -> Result<(Address, i64, Lease), Fault> {
    let relay = kept
        .key_str()
        .ok()
        .and_then(|key| key.strip_prefix(LEASES))
        .ok_or(Fault::DamagedCopy)?;
    Ok((relay.into(), kept.mod_revision(), unpack(kept)?))
}
