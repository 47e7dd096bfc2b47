//! Three relays, each with a cable to every etcd member and one from the other relays.

use std::net::TcpListener;

use rustix::process::Signal;

use crate::{
    cable::{Cable, Cut},
    nodes::Nodes,
    rig::{Relay, Site, eventually, get, metric},
};

pub struct Member {
    pub relay: Relay,
    pub to_etcd: Vec<Cable>,
    pub from_relays: Cable,
}

pub struct Cluster {
    pub members: Vec<Member>,
    pub nodes: Nodes,
    pub site: Site,
}

impl Cluster {
    pub fn start(flags: &[&str]) -> Self {
        Self::start_with(flags, &[])
    }

    pub fn start_with(flags: &[&str], environment: &[(&'static str, String)]) -> Self {
        let (nodes, site) = (Nodes::start(), Site::new());
        let members = (0..3)
            .map(|_| Member::start(&nodes, &site, flags, environment))
            .collect();
        let cluster = Self {
            members,
            nodes,
            site,
        };
        cluster.heal_network();
        cluster
    }

    pub fn urls(&self) -> Vec<String> {
        self.members
            .iter()
            .map(|member| member.relay.url.clone())
            .collect()
    }

    /// The relay that sequences the only store.
    pub fn sequencer(&self) -> usize {
        let mut claims = Vec::new();
        eventually("one relay is the sequencer", || {
            claims = (0..3)
                .filter(|&index| self.members[index].metric("cluster_sequencing_stores") == 1)
                .collect();
            claims.len() == 1
        });
        claims[0]
    }

    /// The number of the machine that holds etcd's leader, from 0.
    pub fn etcd_leader(&self) -> usize {
        self.nodes
            .each("etcd", "name")
            .iter()
            .position(|name| *name == self.nodes.leader("etcd"))
            .unwrap()
    }

    /// Undoes every fault, and waits until every relay has held its lease for long enough to take
    /// its stores back.
    pub fn heal(&mut self) {
        self.nodes.tell(
            "resume",
            &[
                self.nodes.each("etcd", "name"),
                self.nodes.each("postgres", "name"),
            ]
            .concat(),
        );
        self.nodes.up();
        for Member { relay, .. } in &mut self.members {
            match &relay.process {
                Some(process) => process.signal(Signal::CONT),
                None => relay.start(),
            }
        }
        self.heal_network();
    }

    fn heal_network(&self) {
        for member in &self.members {
            member
                .to_etcd
                .iter()
                .chain([&member.from_relays])
                .for_each(|cable| cable.cut(Cut::Nothing));
        }
        let is_whole =
            |member: &Member| member.metric("cluster_settled_relays") == 3 && member.is_ready();
        eventually("every relay has settled", || {
            self.members.iter().all(is_whole)
        });
    }
}

impl Member {
    fn start(
        nodes: &Nodes,
        site: &Site,
        flags: &[&str],
        environment: &[(&'static str, String)],
    ) -> Self {
        let cable = |url: &String| Cable::to(url.trim_start_matches("https://"));
        let to_etcd: Vec<_> = nodes.each("etcd", "url").iter().map(cable).collect();
        let etcd: Vec<_> = to_etcd
            .iter()
            .map(|cable| format!("https://{}", cable.address))
            .collect();
        let mut relay = Relay::new(site.path("unused")).with(flags);
        relay.environment = environment.into();
        let peers = TcpListener::bind(relay.address)
            .unwrap()
            .local_addr()
            .unwrap()
            .to_string();
        let from_relays = Cable::to(&peers);
        relay.flags.extend(nodes.flags(&etcd));
        // The relays borrow the operator's certificate, which has this name and no address.
        let advertised = from_relays.address.replace("127.0.0.1", "localhost");
        let relay = relay
            .with(&["--peer-listen", &peers, "--peer-advertise", &advertised])
            .started();
        Self {
            relay,
            to_etcd,
            from_relays,
        }
    }

    pub fn pause(&self) {
        self.relay.process.as_ref().unwrap().signal(Signal::STOP);
    }

    pub fn is_ready(&self) -> bool {
        get(self.relay.address, "/readyz").starts_with("HTTP/1.1 200")
    }

    /// 0 if it does not answer.
    pub fn metric(&self, name: &str) -> u64 {
        metric(self.relay.address, name)
    }
}
