//! The recoveries that need an operator, by the commands of their page, with devices that then go on.

use std::{path::Path, process::Command};

use circlestore_cluster::Clustered;

use crate::{
    SCHEMA,
    cluster::Cluster,
    rig::{Device, Guide, Ran, assert_agree, circlestore, eventually},
};

const PAGE: &str = include_str!("../../../../docs/operating/cluster.md");

/// A store whose first write every PostgreSQL node has.
struct Agency {
    cluster: Cluster,
    ada: Device,
    bo: Device,
}

impl Agency {
    fn new() -> Self {
        Self::in_cluster(Cluster::start(&[]))
    }

    fn in_cluster(cluster: Cluster) -> Self {
        let ada = cluster.site.store(&cluster.urls().join(","), SCHEMA);
        let bo = ada.invite("bo");
        bo.write("INSERT INTO item VALUES ('early', 1)");
        assert_agree(&[&ada, &bo]);
        let store = ada.status()["store"].as_str().unwrap().parse().unwrap();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let storage = cluster.nodes.storage();
        let engine = runtime.block_on(Clustered::connect(&storage)).unwrap();
        runtime.block_on(engine.archive(store)).unwrap();
        let sizes = |node: &str| cluster.nodes.sql(node, "TABLE sizes");
        eventually("every node has the archive", || {
            let primary = sizes(&cluster.nodes.leader("postgres"));
            (cluster.nodes.each("postgres", "name").iter()).all(|node| sizes(node) == primary)
        });
        Self { cluster, ada, bo }
    }

    fn names(&self, kind: &str) -> Vec<String> {
        self.cluster.nodes.each(kind, "name")
    }

    fn tell(&self, verb: &str, nodes: &[impl AsRef<str>]) {
        self.cluster.nodes.tell(verb, nodes);
    }

    fn cut_the_power(&mut self) {
        (self.cluster.members.iter_mut()).for_each(|member| member.relay.kill());
        let engines = [self.names("etcd"), self.names("postgres")].concat();
        self.tell("kill", &engines);
    }

    fn lose_disks(&self, kind: &str, machines: &[usize]) {
        let folders = self.cluster.nodes.each(kind, "data");
        for machine in machines {
            std::fs::remove_dir_all(&folders[machine - 1]).unwrap();
        }
    }

    /// Runs the commands under a heading. A node refuses an order until it has started, so an override
    /// waits for its nodes, and any other order is repeated until it is accepted.
    fn follow(&self, heading: &str) {
        let (_, section) = PAGE.split_once(&format!("### {heading}\n")).unwrap();
        for line in Guide(section).blocks("sh").next().unwrap().lines() {
            let command = line.split('#').next().unwrap();
            let words: Vec<_> = command.split_whitespace().collect();
            match words[..] {
                ["circlestore-node", "override", operator, ref nodes @ ..] => {
                    eventually("they wait", || {
                        let status = self.ask(&["status", operator]).stdout;
                        let words: Vec<_> = status.split_whitespace().collect();
                        (nodes.iter())
                            .all(|node| words.windows(2).any(|it| it == [*node, "waiting"]))
                    });
                    assert!(self.operate(&words[1..]), "{line}");
                }
                ["circlestore-node", ..] => eventually(line, || self.operate(&words[1..])),
                ["circlestore", ref arguments @ .., "CLUSTER"] => drop(self.copy_logs(arguments)),
                [] if line.starts_with("# restart the three PostgreSQL nodes") => {
                    self.tell("stop", &self.names("postgres"));
                    self.tell("start", &self.names("postgres"));
                }
                _ => panic!("the page has a step that this test lacks: {line}"),
            }
        }
    }

    fn operate(&self, arguments: &[&str]) -> bool {
        self.ask(arguments).status.success()
    }

    fn ask(&self, arguments: &[&str]) -> Ran {
        let checkout = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        let mut command = Command::new(checkout.join(".tools/bin/circlestore-node"));
        let command = command.current_dir(self.cluster.nodes.folder());
        Ran::of(command.args(arguments))
    }

    fn copy_logs(&self, arguments: &[&str]) -> serde_json::Value {
        let nodes = &self.cluster.nodes;
        let cluster = nodes.flags(&nodes.each("etcd", "url"));
        Ran::of(circlestore(arguments).arg("--json").args(cluster)).ok()
    }

    fn restart_the_store(&mut self) {
        self.cluster.heal();
        self.ada.ok(&["restart"]);
        self.ada.sync();
    }

    fn goes_on_with(&self, items: usize) {
        self.bo.write("INSERT INTO item VALUES ('afterwards', 1)");
        let cy = self.ada.invite("cy");
        assert_agree(&[&self.ada, &self.bo, &cy]);
        assert_eq!(cy.count("item"), items + 1);
    }
}

#[test]
fn a_store_goes_on_when_one_machine_is_gone_and_the_others_have_restarted() {
    let mut agency = Agency::new();
    agency.ada.write("INSERT INTO item VALUES ('last', 1)");
    agency.ada.sync();
    agency.cut_the_power();
    agency.tell("start", &["etcd-1", "etcd-2", "postgres-1", "postgres-2"]);
    agency.follow("One machine is gone, and another has restarted");
    let relays = &mut agency.cluster.members[..2];
    relays.iter_mut().for_each(|member| member.relay.start());
    eventually("the archive has a primary", || {
        relays[0].is_ready() && relays[0].metric("cluster_archive_writable") == 1
    });
    agency.goes_on_with(2);
}

#[test]
fn a_device_brings_back_what_was_lost_with_two_disks() {
    let mut agency = Agency::new();
    agency.tell("kill", &["etcd-1", "postgres-1"]);
    agency.ada.write("INSERT INTO item VALUES ('lost', 1)");
    agency.ada.sync();
    agency.cut_the_power();
    for kind in ["etcd", "postgres"] {
        agency.lose_disks(kind, &[2, 3]);
        agency.tell("start", &agency.names(kind));
    }
    agency.follow("Two disks are lost");
    agency.restart_the_store();
    agency.goes_on_with(2);
}

#[test]
fn a_device_brings_back_what_was_lost_with_all_of_etcds_disks() {
    let mut agency = Agency::new();
    agency.tell("kill", &agency.names("postgres"));
    agency.ada.write("INSERT INTO item VALUES ('lost', 1)");
    agency.ada.sync();
    (agency.cluster.members.iter_mut()).for_each(|member| member.relay.kill());
    agency.cluster.nodes.up();
    agency.tell("kill", &agency.names("etcd"));
    agency.lose_disks("etcd", &[1, 2, 3]);
    agency.tell("start", &agency.names("etcd"));
    agency.follow("All three etcd disks are lost");
    agency.restart_the_store();
    agency.goes_on_with(2);
}

#[test]
fn the_mirror_brings_back_a_write_and_a_photo_that_were_lost_with_two_disks() {
    crate::mirror::in_a_folder(|site, mirror| {
        let mut agency = Agency::in_cluster(Cluster::start(&["--mirror", &mirror.place]));
        let dee = agency.ada.invite("dee");
        agency.tell("kill", &["etcd-1", "postgres-1"]);
        let photo = dee.field(&["file", "put", &site.file("photo", [7; 50_000])], "file");
        dee.write(&format!("INSERT INTO item VALUES ('{photo}', 1)"));
        eventually("it is saved", || dee.run(&["sync"]).status.success());
        eventually("the mirror has it", || {
            let verified = Ran::of(&mut circlestore(&[
                "verify-mirror",
                "--json",
                &mirror.place,
            ]));
            verified.json()["stores"][0]["position"].as_u64() >= dee.status()["position"].as_u64()
        });
        agency.cut_the_power();
        for kind in ["etcd", "postgres"] {
            agency.lose_disks(kind, &[2, 3]);
            agency.tell("start", &agency.names(kind));
        }
        agency.follow("Two disks are lost");
        agency.restart_the_store();
        agency.goes_on_with(2);
        agency.bo.ok(&[
            "file",
            "get",
            &photo,
            "--out",
            site.path("out").to_str().unwrap(),
        ]);
    });
}

#[test]
fn suspensions_and_quotas_outlast_all_of_etcds_disks() {
    let mut agency = Agency::new();
    let id = &agency.ada.field(&["status"], "store");
    agency.copy_logs(&["stores", "suspend", id]);
    agency.copy_logs(&["stores", "quota", id, "1GB"]);
    let mut before = agency.copy_logs(&["stores", "list"]);
    (agency.cluster.members.iter_mut()).for_each(|member| member.relay.stop());
    before["stores"][0]["relays"] = serde_json::json!([]);
    agency.tell("kill", &agency.names("etcd"));
    agency.lose_disks("etcd", &[1, 2, 3]);
    agency.tell("start", &agency.names("etcd"));
    agency.follow("All three etcd disks are lost");
    assert_eq!(agency.copy_logs(&["stores", "list"]), before);
}

#[test]
fn a_deletion_whose_end_was_lost_with_two_disks_erases_nothing() {
    let mut agency = Agency::new();
    let id = &agency.ada.field(&["status"], "store");
    let export = &agency.cluster.site.path("export").display().to_string();
    agency.copy_logs(&["stores", "suspend", id]);
    agency.copy_logs(&["backup", export, "--store", id]);
    agency.copy_logs(&["stores", "delete", id, "--yes"]);
    eventually("it is erased", || {
        !agency
            .copy_logs(&["stores", "list"])
            .to_string()
            .contains(id)
    });
    agency.tell("kill", &["etcd-1"]);
    agency.copy_logs(&["stores", "reinstate", id]);
    agency.copy_logs(&["restore", export, "--nothing-lost"]);
    let sizes = |node: &str| agency.cluster.nodes.sql(node, "TABLE editions");
    eventually("the survivor has the archive", || {
        sizes("postgres-1") == sizes(&agency.cluster.nodes.leader("postgres"))
    });
    agency.cut_the_power();
    for kind in ["etcd", "postgres"] {
        agency.lose_disks(kind, &[2, 3]);
        agency.tell("start", &agency.names(kind));
    }
    agency.follow("Two disks are lost");
    assert_eq!(
        agency.copy_logs(&["stores", "list"])["stores"][0]["deleted"],
        false
    );
    agency.copy_logs(&["stores", "reinstate", id]);
    agency.restart_the_store();
    agency.goes_on_with(1);
}

#[test]
fn a_relay_that_runs_during_a_loss_carries_out_no_deletion() {
    let mut agency = Agency::new();
    let id = &agency.ada.field(&["status"], "store");
    agency.copy_logs(&["stores", "suspend", id]);
    (agency.cluster.members.iter_mut()).for_each(|member| member.relay.stop());
    // This is what the surviving etcd holds, if it has missed the store's reinstatement.
    agency.copy_logs(&["stores", "delete", id, "--yes"]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let storage = agency.cluster.nodes.storage();
    let engine = runtime.block_on(Clustered::connect(&storage)).unwrap();
    runtime.block_on(engine.announce_loss()).unwrap();

    let early = &mut agency.cluster.members[0].relay;
    early.start();
    // A relay erases a store 2 to 4 s after it has heard of the deletion.
    std::thread::sleep(std::time::Duration::from_secs(10));
    early.stop();
    let restored = agency.copy_logs(&["restore", "--from-archive"]);
    assert_eq!(restored["stores"][0]["store"], *id);
    agency.copy_logs(&["stores", "reinstate", id]);
    agency.restart_the_store();
    agency.goes_on_with(1);
}
