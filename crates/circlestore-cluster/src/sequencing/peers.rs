//! One link to each other relay, and one judgement of whether it can be reached.
//!
//! The leases are renewed many times a second. [`Peers`] changes only when that brings news, so a store's
//! route can sleep on it.
//!
//! A relay is pinged only while a request waits for it, or some relay complains of it. So idle links cost nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use circlestore_protocol::StoreId;
use circlestore_relay::engine::MARK;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::{lease::LeaseHolder, link::Link};
use crate::{
    placement::{Address, Placement, Roll},
    tempo::RENEW_EVERY,
    tls::ClusterTls,
};

/// A relay that is silent for so much longer than its lease would last, if it were dead, is alive and out of reach.
const UNREACHABLE: Duration = Duration::from_millis(375);
/// How much longer the other relays have to agree that it is, and so depose it, before this one sends its
/// devices to them.
const CUT_OFF: Duration = Duration::from_millis(375);
const COUNT_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Peers {
    placement: Arc<Placement>,
    /// Only of the relays that decline any store.
    declined: BTreeMap<Address, BTreeSet<StoreId>>,
    pub links: BTreeMap<Address, Arc<Link>>,
    cut_off: BTreeSet<Address>,
    has_lost_etcd: bool,
    has_lost_archive: bool,
}

struct Peer {
    link: Arc<Link>,
    /// In witnessed time.
    heard_at: Duration,
    error: Option<String>,
    is_cut_off: bool,
}

impl Peers {
    pub fn sequencer(&self, store: StoreId) -> Option<&Address> {
        let is_willing = |relay: &Address| {
            self.declined
                .get(relay)
                .is_none_or(|it| !it.contains(&store))
        };
        self.placement.sequencer(store, is_willing)
    }

    /// The relay that would be the sequencer if none declined the store. Once it has the store open, that does
    /// not move when another opens it.
    pub fn lasting_sequencer(&self, store: StoreId) -> Option<&Address> {
        self.placement.sequencer(store, |_| true)
    }

    /// Whether it is no use to wait for this sequencer.
    pub fn is_hopeless(&self, sequencer: Option<&Address>) -> bool {
        self.has_lost_etcd || sequencer.is_some_and(|it| self.cut_off.contains(it))
    }

    /// Whether the store's sequencer is alive and out of this relay's reach.
    pub fn is_cut_off(&self, store: StoreId) -> bool {
        let is_out_of_reach = |sequencer| self.cut_off.contains(sequencer);
        !self.cut_off.is_empty() && self.sequencer(store).is_some_and(is_out_of_reach)
    }

    fn differs_from(&self, other: &Self) -> bool {
        !Arc::ptr_eq(&self.placement, &other.placement)
            || self.declined != other.declined
            || self.cut_off != other.cut_off
            || self.has_lost_etcd != other.has_lost_etcd
            || self.has_lost_archive != other.has_lost_archive
    }

    fn has_trouble(&self) -> bool {
        self.has_lost_etcd
            || self.has_lost_archive
            || !self.cut_off.is_empty()
            || self.placement.seats().is_empty()
    }
}

/// Keeps `peers` up to date for ever.
pub(super) async fn follow_peers(
    holder: &LeaseHolder,
    tls: ClusterTls,
    peers: &watch::Sender<Peers>,
    trouble: &watch::Sender<()>,
) {
    let (mut rolls, mut others) = (holder.roll(), BTreeMap::<Address, Peer>::new());
    let (nobody, mut is_overdue) = (Arc::<Placement>::default(), false);
    let (mut counted, mut count_at) = (None, Instant::now());
    loop {
        let pause = if is_overdue {
            Duration::ZERO
        } else {
            holder.renews_every()
        };
        is_overdue = timeout(pause + RENEW_EVERY, rolls.changed()).await.is_err();
        let roll = rolls.borrow_and_update().clone();
        // Until the cluster is converted this version sequences nothing, and after that no earlier one does.
        let placement = match holder.log_format() == MARK {
            true => holder.placement_now(),
            false => nobody.clone(),
        };
        others.retain(|relay, _| placement.has(relay));
        let relays = placement.seats().iter().map(|it| &it.address);
        for relay in relays.filter(|it| **it != holder.address) {
            let peer = others.entry(relay.clone()).or_insert_with(|| Peer {
                link: Link::to(relay.clone(), tls.clone()).into(),
                heard_at: roll.witnessed,
                error: None,
                is_cut_off: false,
            });
            peer.judge(relay, &roll, holder);
        }
        let declining = roll.leases.iter().filter(|it| !it.1.declined.is_empty());
        let links = others
            .iter()
            .map(|(relay, it)| (relay.clone(), it.link.clone()));
        let cut_off = others.iter().filter(|(_, it)| it.is_cut_off);
        let next = Peers {
            placement,
            declined: declining
                .map(|(relay, it)| (relay.clone(), it.declined.clone()))
                .collect(),
            links: links.collect(),
            cut_off: cut_off.map(|(relay, _)| relay.clone()).collect(),
            has_lost_etcd: !holder.is_in_touch(),
            has_lost_archive: holder.is_cut_off_from_archive(),
        };
        let has_trouble = next.has_trouble();
        if peers.send_if_modified(|known| std::mem::replace(known, next).differs_from(known)) {
            counted = None;
            trouble.send_if_modified(|()| has_trouble);
        }
        let changes = Some(holder.readiness.changes());
        if counted != changes && Instant::now() >= count_at {
            (counted, count_at) = (changes, Instant::now() + COUNT_EVERY);
            count_stores(holder, &peers.borrow());
        }
    }
}

impl Peer {
    fn judge(&mut self, relay: &Address, roll: &Roll, holder: &LeaseHolder) {
        let news = self.link.take_news();
        self.error = news.error.or(self.error.take());
        let is_in_doubt = news.is_awaited || roll.complaints_of(relay) > 0;
        if news.has_heard || !is_in_doubt {
            self.heard_at = roll.witnessed;
            self.error = None;
        }
        let (silence, unreachable) = (
            roll.witnessed - self.heard_at,
            roll.lapse(relay) + UNREACHABLE,
        );
        if is_in_doubt {
            self.link.ping();
        }
        if silence >= unreachable {
            holder.complain_of(relay);
        }
        let is_cut_off = silence >= unreachable + CUT_OFF;
        if is_cut_off && !self.is_cut_off {
            let error = &self.error;
            tracing::warn!(
                relay,
                error,
                "cannot reach a relay, so the devices of the stores that it sequences are sent away"
            );
        }
        self.is_cut_off = is_cut_off;
    }
}

fn count_stores(holder: &LeaseHolder, peers: &Peers) {
    let open = holder.readiness.open();
    let is_own = |store: &&StoreId| peers.sequencer(**store) == Some(&holder.address);
    let cut_off = open.iter().filter(|store| peers.is_cut_off(**store));
    (holder.metrics.sequencing).set(open.iter().filter(is_own).count() as i64);
    holder.metrics.cut_off.set(cut_off.count() as i64);
}
