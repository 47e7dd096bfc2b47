//! More relays than a store has homes.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::{
    SCHEMA,
    cable::Cable,
    nodes::Nodes,
    rig::{Device, Relay, Site, assert_agree, eventually, metric},
};

struct Many {
    relays: Vec<Relay>,
    nodes: Nodes,
    site: Site,
}

impl Many {
    fn start(relays: usize) -> Self {
        let mut many = Self {
            relays: Vec::new(),
            nodes: Nodes::start(),
            site: Site::new(),
        };
        (0..relays).for_each(|_| many.add(&[]));
        many.await_settled();
        many
    }

    fn logs(&self) -> Vec<String> {
        self.nodes.flags(&self.nodes.each("etcd", "url"))
    }

    fn add(&mut self, flags: &[&str]) {
        let mut relay = Relay::new(self.site.path("unused")).with(flags);
        let peers = std::net::TcpListener::bind("127.0.0.1:0")
            .unwrap()
            .local_addr()
            .unwrap()
            .to_string();
        relay.flags.extend(self.logs());
        // The relays borrow the operator's certificate, which has this name and no address.
        let advertised = peers.replace("127.0.0.1", "localhost");
        (self.relays).push(
            relay
                .with(&["--peer-listen", &peers, "--peer-advertise", &advertised])
                .started(),
        );
    }

    fn running(&self) -> impl Iterator<Item = &Relay> {
        self.relays.iter().filter(|it| it.process.is_some())
    }

    fn await_settled(&self) {
        let count = self.running().count() as u64;
        eventually("every relay has settled", || {
            (self.running()).all(|it| metric(it.address, "cluster_settled_relays") == count)
        });
    }

    /// What `stores list` says of the only store.
    fn listed(&self) -> Value {
        let logs = self.logs();
        let arguments = ["stores", "list"]
            .into_iter()
            .chain(logs.iter().map(String::as_str));
        self.site.device("operator").ok(&Vec::from_iter(arguments))["stores"][0].clone()
    }

    fn index_of(&self, peer: &str) -> usize {
        let has_it = |relay: &Relay| relay.flags.iter().any(|it| it == peer);
        self.relays.iter().position(has_it).unwrap()
    }

    fn homes(&self) -> Vec<usize> {
        let homes = self.listed()["relays"].as_array().unwrap().clone();
        homes
            .iter()
            .map(|it| self.index_of(it.as_str().unwrap()))
            .collect()
    }

    /// The founder of the only store. Its list names a home, so a device that is given a stranger instead has a new
    /// list, and forgets what it had learned.
    fn found(&self) -> Device {
        let founder = self.site.store(&self.relays[0].url, SCHEMA);
        founder.ok(&["relays", &self.relays[self.homes()[1]].url]);
        founder
    }

    fn stranger(&self) -> usize {
        let homes = self.homes();
        (0..self.relays.len())
            .find(|it| !homes.contains(it))
            .unwrap()
    }

    /// The relays that some device of the store is connected to.
    fn serving(&self) -> BTreeSet<usize> {
        let devices = self.listed()["devices_by_relay"]
            .as_object()
            .unwrap()
            .clone();
        devices.keys().map(|it| self.index_of(it)).collect()
    }

    fn with_store_open(&self) -> BTreeSet<usize> {
        let is_open = |it: &usize| metric(self.relays[*it].address, "open_stores") > 0;
        (0..self.relays.len()).filter(is_open).collect()
    }
}

fn save(device: &Device, id: &str) {
    let write = device.write(&format!("INSERT INTO item VALUES ('{id}', 1)"));
    eventually("the write has applied", || {
        device.run(&["sync"]).status.success()
    });
    assert_eq!(device.outcome(&write), "applied");
}

#[test]
fn a_device_is_sent_to_its_stores_homes_and_outlives_them_and_the_only_relay_that_it_was_given() {
    let mut many = Many::start(7);
    let ada = many.found();
    let (homes, stranger) = (many.homes(), many.stranger());
    assert_eq!(homes.len(), 3);
    ada.ok(&["relays", &many.relays[stranger].url]);
    let bo = ada.invite("bo");
    save(&bo, "first");
    eventually("only its homes follow the store", || {
        many.with_store_open() == BTreeSet::from_iter(homes.clone())
    });
    let redirected = metric(many.relays[stranger].address, "redirected_total");
    save(&ada, "second");
    assert!(redirected > 0);
    assert_eq!(
        metric(many.relays[stranger].address, "redirected_total"),
        redirected
    );

    for index in homes.into_iter().chain([stranger]) {
        many.relays[index].kill();
        save(&bo, &format!("without {index}"));
    }
    assert_agree(&[&ada, &bo]);
    assert_eq!(ada.count("item"), 6);
    eventually("the archive has every record", || {
        many.listed()["records"].as_u64() >= ada.status()["position"].as_u64()
    });
}

#[test]
fn a_device_behind_a_load_balancer_or_that_cannot_reach_a_home_is_served_where_it_is() {
    let mut many = Many::start(5);
    let ada = many.found();
    let (bo, stranger) = (ada.invite("bo"), many.stranger());
    let balancer = Cable::to(&many.relays[stranger].address.to_string());
    ada.ok(&["relays", &format!("ws://{}", balancer.address)]);
    let redirected = metric(many.relays[stranger].address, "redirected_total");
    save(&ada, "balanced");
    assert_eq!(
        metric(many.relays[stranger].address, "redirected_total"),
        redirected
    );
    assert!(many.with_store_open().contains(&stranger));

    // These say that devices can reach them at a port on which nothing listens.
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
    for index in many.homes() {
        let relay = &mut many.relays[index];
        relay.stop();
        (relay.flags).extend([
            "--url".into(),
            format!("ws://{}/{index}", closed.local_addr().unwrap()),
        ]);
        relay.start();
    }
    many.await_settled();
    bo.ok(&["relays", &many.relays[stranger].url]);
    save(&bo, "misdirected");
    assert!(metric(many.relays[stranger].address, "redirected_total") > redirected);
    assert_agree(&[&ada, &bo]);
    assert_eq!(ada.count("item"), 2);
}

#[test]
fn a_connected_device_moves_when_its_relay_stops_being_a_home_and_misses_no_write() {
    let mut many = Many::start(4);
    let ada = many.found();
    let (bo, homes, stranger) = (ada.invite("bo"), many.homes(), many.stranger());
    many.relays[homes[0]].stop();
    many.await_settled();
    bo.ok(&["relays", &many.relays[stranger].url]);
    let _following = bo.follow();
    eventually("the stand-in has the device", || {
        many.serving() == [stranger].into()
    });

    many.relays[homes[0]].start();
    let mut written = 0;
    eventually("the device has moved to the first home", || {
        written += 1;
        save(&ada, &written.to_string());
        many.serving() == [homes[0]].into()
    });
    assert_eq!(metric(many.relays[stranger].address, "moved_total"), 1);
    save(&ada, "afterwards");
    eventually("it has every write", || bo.count("item") == written + 1);
}
