//! Backups, restores and the move from an embedded relay to a cluster.

use std::path::Path;

use circlestore_cluster::Clustered;
use serde_json::Value;

use crate::{
    SCHEMA,
    cluster::Cluster,
    rig::{Device, Guide, Ran, Relay, Site, assert_agree, circlestore, eventually},
};

const NOTES: &str = "CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, PRIMARY KEY (circle, id));";

/// A store with a circle, a device that is behind, and a code that is not used yet.
struct Agency {
    ada: Device,
    bo: Device,
    code: String,
}

impl Agency {
    fn new(site: &Site, urls: &str) -> Self {
        let ada = site.store(urls, &[SCHEMA, NOTES].concat());
        let bo = ada.invite("bo");
        let circle = ada.circle("ward", &["bo"]);
        let code = ada.field(&["invite", "cy"], "code");
        ada.write(&format!(
            "INSERT INTO note VALUES ('{circle}', 'slept well')"
        ));
        ada.write("INSERT INTO item VALUES ('early', randomblob(1500000))");
        ada.sync();
        bo.write("INSERT INTO item VALUES ('offline', 1)");
        Self { ada, bo, code }
    }

    fn goes_on_at(&self, site: &Site, urls: &str, items: usize, is_restored: bool) {
        for device in [&self.ada, &self.bo] {
            device.ok(&["relays", urls]);
        }
        if is_restored {
            assert_eq!(self.ada.change(&["restart"]), "applied");
            assert_eq!(self.ada.change(&["restart", "--end"]), "applied");
        }
        self.bo.sync();
        let cy = site.device("cy");
        cy.ok(&["join", &self.code, "--relay", urls]);
        cy.write("INSERT INTO item VALUES ('late', 1)");
        assert_agree(&[&self.ada, &self.bo, &cy]);
        assert_eq!(
            (cy.count("item"), self.bo.count("note"), cy.count("note")),
            (items, 1, 0)
        );
    }
}

fn run(command: &str, folder: &Path, flags: &[String]) -> Ran {
    Ran::of(circlestore(&[command, "--json"]).arg(folder).args(flags))
}

fn in_cluster(cluster: &Cluster) -> Vec<String> {
    cluster.nodes.flags(&cluster.nodes.each("etcd", "url"))
}

fn in_folder(folder: &Path) -> Vec<String> {
    vec![format!("--data={}", folder.display())]
}

fn position(copied: Value) -> Value {
    copied["stores"][0]["position"].clone()
}

#[test]
fn a_store_moves_from_an_embedded_relay_to_a_cluster_and_its_devices_go_on() {
    let cluster = Cluster::start(&[]);
    let mut embedded = cluster.site.relay();
    let agency = Agency::new(&cluster.site, &embedded.url);
    assert_eq!(
        run("move", &embedded.data, &in_cluster(&cluster)).error(),
        "FolderInUse"
    );
    embedded.stop();
    let moved = run("move", &embedded.data, &in_cluster(&cluster)).ok();
    assert_eq!(position(moved), agency.ada.status()["position"]);
    assert_eq!(embedded.try_start(), Err("FolderRetired".into()));
    agency.goes_on_at(&cluster.site, &cluster.urls().join(","), 3, false);
}

#[test]
fn a_running_embedded_relay_is_backed_up_twice_and_restored() {
    let site = Site::new();
    let (mut relay, backup) = (site.relay(), site.path("backup"));
    let agency = Agency::new(&site, &relay.url);
    run("backup", &backup, &in_folder(&relay.data)).ok();
    agency.ada.write("INSERT INTO item VALUES ('between', 1)");
    agency.ada.sync();
    assert_eq!(
        position(run("backup", &backup, &in_folder(&relay.data)).ok()),
        agency.ada.status()["position"]
    );
    relay.kill();

    assert_eq!(
        run("restore", &site.path("typo"), &in_folder(&site.path("new"))).error(),
        "NoLog"
    );
    run("restore", &backup, &in_folder(&site.path("new"))).ok();
    let restored = Relay::new(site.path("new")).started();
    agency.goes_on_at(&site, &restored.url, 4, true);
}

#[test]
fn a_running_cluster_is_backed_up_and_restored_to_a_new_one() {
    let (site, cluster) = (Site::new(), Cluster::start(&["--etcd-retention-ms=0"]));
    let agency = Agency::new(&site, &cluster.urls().join(","));
    run("backup", &site.path("backup"), &in_cluster(&cluster)).ok();
    drop(cluster);

    let cluster = Cluster::start(&[]);
    for _again in 0..2 {
        let restored = run("restore", &site.path("backup"), &in_cluster(&cluster)).ok();
        assert_eq!(position(restored), agency.ada.status()["position"]);
    }
    agency.goes_on_at(&site, &cluster.urls().join(","), 3, true);
}

#[test]
fn the_guide_to_a_restore_from_an_old_backup_is_true_on_a_cluster() {
    let guide = Guide(include_str!("../../../../docs/operating/restoring.md"));
    let (site, cluster) = (Site::new(), Cluster::start(&[]));
    let ada = site.store(&cluster.urls().join(","), &guide.schema());
    let (logs, mut running) = (in_cluster(&cluster).join(" "), Some(cluster));
    guide.follow_around(&ada, &logs, |folder| {
        running = None;
        let cluster = running.insert(Cluster::start(&[]));
        run("restore", &folder.join("monday"), &in_cluster(cluster)).ok();
        for name in ["ada", "ben", "cleo", "dan"] {
            site.device(name).ok(&["relays", &cluster.urls().join(",")]);
        }
    });
}

#[test]
fn the_loss_of_all_of_etcd_stops_the_store_until_it_is_resumed_from_the_archive() {
    let mut cluster = Cluster::start(&[]);
    let urls = cluster.urls().join(",");
    let agency = Agency::new(&cluster.site, &urls);
    let store = agency.ada.status()["store"]
        .as_str()
        .unwrap()
        .parse()
        .unwrap();
    let archive = async {
        Clustered::connect(&cluster.nodes.storage())
            .await
            .unwrap()
            .archive(store)
            .await
    };
    tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(archive)
        .unwrap();
    cluster.members[0].relay.kill();
    cluster
        .nodes
        .tell("kill", &cluster.nodes.each("postgres", "name"));
    cluster.nodes.wipe("etcd");
    cluster.heal();
    let backup = run("backup", &cluster.site.path("b"), &in_cluster(&cluster));
    assert_eq!(backup.error(), "CopyFailed");

    // One relay has no memory of the store, and learns of the loss from the archive.
    agency.bo.ok(&["relays", &cluster.urls()[0]]);
    assert_eq!(
        agency.bo.error(&["sync", "--timeout", "2"]),
        "RelayUnreachable"
    );
    eventually("every relay raises the alarm", || {
        cluster
            .members
            .iter()
            .all(|it| it.metric("stopped_stores") == 1)
    });

    cluster
        .members
        .iter_mut()
        .for_each(|member| member.relay.stop());
    let resumed =
        Ran::of(circlestore(&["restore", "--json", "--from-archive"]).args(in_cluster(&cluster)))
            .ok();
    assert_eq!(position(resumed), agency.ada.status()["position"]);
    cluster.heal();
    agency.goes_on_at(&cluster.site, &urls, 3, true);
}

#[test]
fn a_relay_and_a_backup_refuse_an_archive_of_another_format_by_name() {
    let mut cluster = Cluster::start(&[]);
    eventually("the archive has its tables", || {
        cluster.members[0].metric("cluster_archive_writable") == 1
    });
    cluster.nodes.sql(
        &cluster.nodes.leader("postgres"),
        &format!(
            "UPDATE format SET format = {}",
            circlestore_relay::engine::MARK + 1
        ),
    );
    let changed = cluster
        .nodes
        .sql(&cluster.nodes.leader("postgres"), "TABLE format");
    for node in cluster.nodes.each("postgres", "name") {
        eventually("the change is on every node", || {
            cluster.nodes.sql(&node, "SELECT to_regclass('format')") == "format"
                && cluster.nodes.sql(&node, "TABLE format") == changed
        });
    }
    assert_eq!(
        run(
            "backup",
            &cluster.site.path("backup"),
            &in_cluster(&cluster)
        )
        .error(),
        "UnknownFormat"
    );
    let relay = &mut cluster.members[0].relay;
    relay.stop();
    let mut refused = Ran::of(&mut relay.command());
    // It says that it listens before the archive has answered.
    refused.stdout = refused.stdout.lines().last().unwrap().into();
    assert_eq!(refused.error(), "UnknownFormat");
}
