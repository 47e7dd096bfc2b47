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
use etcd_client::{Compare, CompareOp, GetOptions, KeyValue, Txn, TxnOp, TxnOpResponse};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep_until, timeout_at},
};

use super::Readiness;
use crate::{
    etcd::{Etcd, FORMAT_KEY, TransactionOutcome, pack, unpack},
    fault::Fault,
    metrics::ClusterMetrics,
    placement::{Address, Lease, Placement, Profile, Roll, SequencerRank},
    tempo::RENEW_EVERY,
};

const LEASES: &str = "/circlestore/relay/";
const PROFILES: &str = "/circlestore/profile/";
/// A relay renews at the pace of a busy one until it has had no request for so long.
const IDLE_AFTER: Duration = Duration::from_secs(10);
const SETTLING: Duration = Duration::from_secs(3);
/// Longer than an election in etcd, so that one of those sends no device away.
const OUT_OF_TOUCH: Duration = Duration::from_secs(2);
/// A stock etcd takes 128 operations in a transaction.
const ENDED_AT_ONCE: usize = 100;
/// How long a relay goes on saying that it could not reach another.
const COMPLAINT: Duration = Duration::from_secs(30);

pub(crate) struct LeaseHolder {
    pub address: Address,
    pub metrics: ClusterMetrics,
    pub readiness: Arc<Readiness>,
    etcd: Arc<Etcd>,
    roll: watch::Sender<Arc<Roll>>,
    placement: watch::Sender<Arc<Placement>>,
    profile: Mutex<Profile>,
    /// The zone of each of etcd's members, if the operator has said.
    etcd_zones: Vec<String>,
    /// Whether a request has come since the last renewal.
    has_had_a_request: AtomicBool,
    complaints: Mutex<BTreeMap<Address, Instant>>,
    renewed_at: Mutex<Instant>,
    is_draining: AtomicBool,
    has_news: Notify,
}

/// What the renewing task remembers.
#[derive(Default)]
struct Watchman {
    witnessed: Duration,
    held_since: Duration,
    /// The revision of each lease's last renewal, and when that was first seen.
    seen: BTreeMap<Address, (i64, Duration)>,
    profiles: BTreeMap<Address, Arc<Profile>>,
    /// The revision up to which it has read those.
    revision: i64,
    busy_at: Option<Instant>,
}

impl LeaseHolder {
    pub fn new(
        address: Address,
        etcd: Arc<Etcd>,
        metrics: ClusterMetrics,
        etcd_zones: Vec<String>,
    ) -> Self {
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
            placement: watch::Sender::default(),
            profile: Mutex::default(),
            etcd_zones,
            has_had_a_request: false.into(),
            has_news,
        }
    }

    /// It changes with every renewal.
    pub fn roll(&self) -> watch::Receiver<Arc<Roll>> {
        self.roll.subscribe()
    }

    pub fn roll_now(&self) -> Arc<Roll> {
        self.roll.borrow().clone()
    }

    /// It changes only when some store's relays may have.
    pub fn placement(&self) -> watch::Receiver<Arc<Placement>> {
        self.placement.subscribe()
    }

    pub fn placement_now(&self) -> Arc<Placement> {
        self.placement.borrow().clone()
    }

    /// Changes what the next renewal says of this relay.
    pub fn describe(&self, change: impl FnOnce(&mut Profile)) {
        change(&mut self.profile.lock());
    }

    pub fn renews_every(&self) -> Duration {
        self.etcd.tempo.renews_every()
    }

    /// Notes that writes depend on this relay, or on what it knows of the others.
    pub fn note_request(&self) {
        if !self.has_had_a_request.swap(true, Ordering::Relaxed)
            && self.renews_every() > self.etcd.tempo.due_pause(true)
        {
            self.renew_now();
        }
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Ordering::Relaxed)
    }

    /// The log format that the cluster is using.
    pub fn log_format(&self) -> i64 {
        self.etcd.format.in_use()
    }

    pub fn is_in_touch(&self) -> bool {
        self.renewed_at.lock().elapsed() < OUT_OF_TOUCH + self.renews_every() - RENEW_EVERY
    }

    /// Whether other relays can reach PostgreSQL, and this one cannot.
    pub fn is_cut_off_from_archive(&self) -> bool {
        self.profile.lock().is_cut_off_from_archive
    }

    pub fn set_is_cut_off_from_archive(&self, is_cut_off: bool) {
        self.describe(|it| it.is_cut_off_from_archive = is_cut_off);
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
            .run(Txn::new().and_then(deletes(&self.address)), 0, |_| Ok(()))
            .await
    }

    /// Renews for ever, declining the stores that are `stopped` or do not open.
    pub async fn hold(&self, stopped: impl Fn() -> BTreeSet<StoreId>) {
        let mut watchman = Watchman::default();
        loop {
            let began = Instant::now();
            let pause = match self.renew(&mut watchman, &stopped()).await {
                Ok(()) => self.renews_every(),
                Err(fault) => {
                    tracing::warn!(%fault, "cannot renew this relay's lease");
                    RENEW_EVERY
                }
            };
            let earliest = Instant::now() + RENEW_EVERY / 10;
            if timeout_at(earliest.max(began + pause), self.has_news.notified())
                .await
                .is_ok()
            {
                sleep_until(earliest).await;
            }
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
        let news = TxnOp::get(
            PROFILES,
            Some((GetOptions::new().with_prefix()).with_min_mod_revision(watchman.revision + 1)),
        );
        let mut puts = vec![TxnOp::put(own.clone(), pack(&lease), None)];
        let profile = self.profile(watchman);
        if watchman.profiles.get(&self.address).map(Arc::as_ref) != Some(&profile) {
            puts.push(TxnOp::put(
                format!("{PROFILES}{}", self.address),
                pack(&profile),
                None,
            ));
        }
        let reads = vec![all, mark, news];
        let txn = Txn::new()
            .when([Compare::mod_revision(own, CompareOp::Equal, last)])
            .and_then([puts, reads.clone()].concat())
            .or_else(reads);
        let read = |found: TransactionOutcome| {
            if let Some(mark) = found.read(1).first() {
                self.etcd.format.note(unpack(mark)?);
            }
            let renewals: Result<Vec<_>, _> = found.read(0).iter().map(renewal).collect();
            Ok((renewals?, profiles_in(found.read(2)), found.revision))
        };
        let asked_at = Instant::now();
        let (renewals, profiles, revision) = self.etcd.run(txn, 0, read).await?;

        let since_last = std::mem::replace(&mut *self.renewed_at.lock(), Instant::now()).elapsed();
        // If this one was held up, then so may the others' have been, for all of the pause.
        let was_prompt =
            asked_at.elapsed() < RENEW_EVERY && since_last < self.renews_every() + 2 * RENEW_EVERY;
        watchman.witnessed += since_last.min(if was_prompt {
            self.renews_every()
        } else {
            RENEW_EVERY
        });
        // An etcd that has lost data counts from the start again.
        watchman.revision = if revision < watchman.revision {
            0
        } else {
            revision
        };
        watchman.profiles.extend(profiles);
        let (roll, lapsed) = watchman.sort(renewals);
        if !roll.leases.contains_key(&self.address) {
            tracing::warn!(
                relay = self.address,
                "this relay's lease was ended, so it takes a new one"
            );
            watchman.held_since = watchman.witnessed;
            self.renew_now();
        }
        self.publish(roll);
        for lapsed in lapsed.chunks(ENDED_AT_ONCE) {
            self.end(lapsed).await?;
        }
        Ok(())
    }

    fn profile(&self, watchman: &mut Watchman) -> Profile {
        let roll = self.roll_now();
        let has_a_complaint = roll.leases.values().any(|it| !it.unreachable.is_empty());
        if self.has_had_a_request.swap(false, Ordering::Relaxed) || has_a_complaint {
            watchman.busy_at = Some(Instant::now());
        }
        let is_busy = watchman.busy_at.is_some_and(|it| it.elapsed() < IDLE_AFTER);
        // Relays of another version know only the fastest pace.
        let is_mixed =
            self.log_format() != MARK || roll.leases.values().any(|it| it.log_format != MARK);
        self.etcd
            .tempo
            .share_among(if is_mixed { 1 } else { roll.leases.len() });
        let leaders_zone = self
            .etcd
            .leader
            .lock()
            .and_then(|it| self.etcd_zones.get(it));
        let profile = self.profile.lock();
        Profile {
            renews_every: self.etcd.tempo.due_pause(is_busy || self.is_draining()),
            is_beside_leader: leaders_zone.is_some() && leaders_zone == profile.zone.as_ref(),
            ..profile.clone()
        }
    }

    fn lease(&self, held_for: Duration, stopped: &BTreeSet<StoreId>) -> Lease {
        let standing = match self.is_draining() {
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
        self.etcd
            .tempo
            .set_renews_every(roll.renews_every(&self.address));
        let placement = Placement::of(&roll);
        if **self.placement.borrow() != placement {
            self.placement.send_replace(placement.into());
        }
        self.roll.send_replace(roll.into());
    }

    /// Ends other relays' leases, but for any that has been renewed after all. Those of a whole zone lapse together, and to end
    /// them one by one would take so long that this relay's own lapsed.
    async fn end(&self, lapsed: &[(Address, i64)]) -> Result<(), Fault> {
        let end = |(relay, revision): &(Address, i64)| {
            let is_unrenewed = Compare::mod_revision(key(relay), CompareOp::Equal, *revision);
            TxnOp::txn(Txn::new().when([is_unrenewed]).and_then(deletes(relay)))
        };
        let txn = Txn::new().and_then(Vec::from_iter(lapsed.iter().map(end)));
        let outcomes = self.etcd.ask(txn, 0, Ok).await?.op_responses();
        for ((relay, _), outcome) in lapsed.iter().zip(outcomes) {
            if matches!(outcome, TxnOpResponse::Txn(it) if it.succeeded()) {
                tracing::warn!(relay, "ended the lease of a silent relay");
            }
        }
        Ok(())
    }
}

impl Watchman {
    /// The leases that hold, and those that have lapsed.
    fn sort(&mut self, renewals: Vec<(Address, i64, Lease)>) -> (Roll, Vec<(Address, i64)>) {
        (self.profiles).retain(|relay, _| renewals.iter().any(|it| it.0 == *relay));
        let (before, mut lapsed) = (std::mem::take(&mut self.seen), Vec::new());
        let mut roll = Roll {
            leases: BTreeMap::new(),
            profiles: self.profiles.clone(),
            witnessed: self.witnessed,
        };
        for (relay, revision, lease) in renewals {
            let since = before
                .get(&relay)
                .filter(|seen| seen.0 == revision)
                .map_or(self.witnessed, |seen| seen.1);
            self.seen.insert(relay.clone(), (revision, since));
            if self.witnessed - since >= roll.lapse(&relay) {
                lapsed.push((relay, revision));
            } else {
                roll.leases.insert(relay, lease);
            }
        }
        (roll, lapsed)
    }
}

/// The roll as etcd has it, for someone who holds no lease.
pub(crate) async fn read_roll(etcd: &Etcd) -> Result<Roll, Fault> {
    let reads = [LEASES, PROFILES].map(|it| TxnOp::get(it, Some(GetOptions::new().with_prefix())));
    let read = |found: TransactionOutcome| {
        let leases = found
            .read(0)
            .iter()
            .map(|it| renewal(it).map(|(relay, _, lease)| (relay, lease)));
        Ok(Roll {
            leases: leases.collect::<Result<_, _>>()?,
            profiles: profiles_in(found.read(1)),
            witnessed: Duration::ZERO,
        })
    };
    etcd.run(Txn::new().and_then(reads), 0, read).await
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

fn deletes(relay: &Address) -> [TxnOp; 2] {
    [LEASES, PROFILES].map(|prefix| TxnOp::delete(format!("{prefix}{relay}"), None))
}

/// One that cannot be read may be of a later version.
fn profiles_in(found: &[KeyValue]) -> BTreeMap<Address, Arc<Profile>> {
    let profile = |kept: &KeyValue| {
        let relay = kept.key_str().ok()?.strip_prefix(PROFILES)?;
        Some((relay.into(), Arc::new(unpack(kept).ok()?)))
    };
    found.iter().filter_map(profile).collect()
}

fn renewal(kept: &KeyValue) -> Result<(Address, i64, Lease), Fault> {
    let relay = kept
        .key_str()
        .ok()
        .and_then(|key| key.strip_prefix(LEASES))
        .ok_or(Fault::DamagedCopy)?;
    Ok((relay.into(), kept.mod_revision(), unpack(kept)?))
}
