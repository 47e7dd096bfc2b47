//! Where each store lives and its devices are, for an operator.

use std::{collections::BTreeMap, time::Duration};

use circlestore_protocol::StoreId;
use circlestore_relay::engine::EngineError;
use futures_util::future::join_all;
use tokio::time::timeout;

use crate::{
    Clustered,
    placement::Placement,
    sequencing::{ask_for_census, read_roll},
};

const ANSWER_WITHIN: Duration = Duration::from_secs(2);

/// The relays that hold a lease, each known by the address that the others dial.
pub struct Whereabouts {
    placement: Placement,
    /// Each relay that has answered, with how many devices of each store are connected to it.
    censuses: BTreeMap<String, BTreeMap<StoreId, usize>>,
}

impl Clustered {
    /// Reads the leases, and asks each relay for its devices.
    pub async fn whereabouts(&self) -> Result<Whereabouts, EngineError> {
        let placement = Placement::of(&read_roll(&self.logs.etcd).await?);
        let ask = async |relay: &String| {
            let census = timeout(ANSWER_WITHIN, ask_for_census(&self.logs.tls, relay)).await;
            Some((relay.clone(), census.ok()?.ok()?))
        };
        let answers = join_all(placement.seats().iter().map(|it| ask(&it.address))).await;
        Ok(Whereabouts {
            censuses: answers.into_iter().flatten().collect(),
            placement,
        })
    }
}

impl Whereabouts {
    /// The relays that a store's devices are sent to.
    pub fn homes(&self, store: StoreId) -> Vec<&str> {
        let (homes, _) = self.placement.homes(store);
        homes.into_iter().map(|it| &*it.address).collect()
    }

    /// How many of its devices each relay has, if any.
    pub fn devices(&self, store: StoreId) -> BTreeMap<&str, usize> {
        let censuses = self.censuses.iter();
        (censuses.filter_map(|(relay, census)| Some((&**relay, *census.get(&store)?)))).collect()
    }

    /// The relays that did not answer, and whose devices are therefore not counted.
    pub fn silent_relays(&self) -> Vec<&str> {
        let all = self.placement.seats().iter().map(|it| &*it.address);
        all.filter(|it| !self.censuses.contains_key(*it)).collect()
    }
}
