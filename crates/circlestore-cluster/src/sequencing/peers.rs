//! One link to each other relay, and one judgement of whether it can be reached.
//!
//! The leases are renewed many times a second. [`Peers`] changes only when that brings news, so a store's
//! route can sleep on it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use circlestore_protocol::StoreId;
use circlestore_relay::engine::MARK;
use tokio::{sync::watch, time::timeout};

use super::{
    lease::{LAPSE, LeaseHolder, RENEW_EVERY},
    link::Link,
    roll::{Address, Roll},
};
use crate::tls::ClusterTls;

/// A relay that is silent for longer than its lease would last, if it were dead, is alive and out of reach.
const UNREACHABLE: Duration = LAPSE.saturating_add(Duration::from_millis(375));
/// How long the other relays have to agree that it is, and so depose it, before this one sends its
/// devices to them.
const CUT_OFF: Duration = UNREACHABLE.saturating_add(Duration::from_millis(375));

#[derive(Default)]
pub(super) struct Peers {
    pub roll: Roll,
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
    /// Whether it is no use to wait for this sequencer.
    pub fn is_hopeless(&self, sequencer: Option<&Address>) -> bool {
        self.has_lost_etcd || sequencer.is_some_and(|it| self.cut_off.contains(it))
    }

    /// Whether the store's sequencer is alive and out of this relay's reach.
    pub fn is_cut_off(&self, store: StoreId) -> bool {
        let is_out_of_reach = |sequencer| self.cut_off.contains(sequencer);
        !self.cut_off.is_empty() && self.roll.sequencer(store).is_some_and(is_out_of_reach)
    }

    fn differs_from(&self, other: &Self) -> bool {
        self.roll.leases != other.roll.leases
            || self.cut_off != other.cut_off
            || self.has_lost_etcd != other.has_lost_etcd
            || self.has_lost_archive != other.has_lost_archive
    }
}

/// Keeps `peers` up to date for ever.
pub(super) async fn follow_peers(
    holder: &LeaseHolder,
    tls: ClusterTls,
    peers: &watch::Sender<Peers>,
) {
    let (mut rolls, mut others) = (holder.roll(), BTreeMap::<Address, Peer>::new());
    let mut counted_at = 0;
    loop {
        let _ = timeout(RENEW_EVERY, rolls.changed()).await;
        let mut roll = rolls.borrow_and_update().clone();
        // Until the cluster is converted this version sequences nothing, and after that no earlier one does.
        (roll.leases).retain(|_, lease| holder.log_format() == MARK && lease.log_format >= MARK);
        others.retain(|relay, _| roll.leases.contains_key(relay));
        for relay in roll.leases.keys().filter(|it| **it != holder.address) {
            let peer = others.entry(relay.clone()).or_insert_with(|| Peer {
                link: Link::to(relay.clone(), tls.clone()).into(),
                heard_at: roll.witnessed,
                error: None,
                is_cut_off: false,
            });
            peer.judge(relay, roll.witnessed, holder);
        }
        let links = others
            .iter()
            .map(|(relay, it)| (relay.clone(), it.link.clone()));
        let cut_off = others.iter().filter(|(_, it)| it.is_cut_off);
        let next = Peers {
            roll,
            links: links.collect(),
            cut_off: cut_off.map(|(relay, _)| relay.clone()).collect(),
            has_lost_etcd: !holder.is_in_touch(),
            has_lost_archive: holder.is_cut_off_from_archive(),
        };
        let is_news =
            peers.send_if_modified(|known| std::mem::replace(known, next).differs_from(known));
        let changes = holder.readiness.changes();
        if std::mem::replace(&mut counted_at, changes) != changes || is_news {
            count_stores(holder, &peers.borrow());
        }
    }
}

impl Peer {
    fn judge(&mut self, relay: &Address, witnessed: Duration, holder: &LeaseHolder) {
        let news = self.link.take_news();
        self.error = news.error.or(self.error.take());
        if news.has_heard {
            self.heard_at = witnessed;
            self.error = None;
        }
        let silence = witnessed - self.heard_at;
        if silence >= UNREACHABLE {
            holder.complain_of(relay);
        }
        if silence >= CUT_OFF && !self.is_cut_off {
            let error = &self.error;
            tracing::warn!(
                relay,
                error,
                "cannot reach a relay, so the devices of the stores that it sequences are sent away"
            );
        }
        self.is_cut_off = silence >= CUT_OFF;
    }
}

fn count_stores(holder: &LeaseHolder, peers: &Peers) {
    let open = holder.readiness.open();
    let is_own = |store: &&StoreId| peers.roll.sequencer(**store) == Some(&holder.address);
    let cut_off = open.iter().filter(|store| peers.is_cut_off(**store));
    (holder.metrics.sequencing).set(open.iter().filter(is_own).count() as i64);
    holder.metrics.cut_off.set(cut_off.count() as i64);
}
