//! A cluster's mirror, in a folder and in S3. The tests of S3 are ignored unless `MINIO` names a server's program.

use std::{fs, path::Path};

use serde_json::Value;

use crate::{
    SCHEMA,
    cluster::Cluster,
    load::{Load, enrol},
    rig::{
        Device, Ran, Relay, Site, assert_agree, circlestore, eventually, hosting,
        mirrors::{Mirror, bytes_under, with_a_server},
    },
};

pub fn in_a_folder(story: impl FnOnce(&Site, &Mirror)) {
    let site = Site::new();
    let mirror = Mirror {
        place: site.path("mirror").display().to_string(),
        environment: Vec::new(),
        files: site.path("mirror"),
    };
    story(&site, &mirror);
}

fn start(mirror: &Mirror, flags: &[&str]) -> Cluster {
    let flags = [flags, &["--mirror", &mirror.place]].concat();
    Cluster::start_with(&flags, &mirror.environment)
}

fn restore(mirror: &Mirror, flags: &[String]) -> Ran {
    let mut command = circlestore(&["restore", "--json", "--from-mirror", &mirror.place]);
    Ran::of(command.args(flags).envs(mirror.environment.clone()))
}

fn verify(mirror: &Mirror) -> Ran {
    let mut command = circlestore(&["verify-mirror", "--json", &mirror.place]);
    Ran::of(command.envs(mirror.environment.clone()))
}

/// Restores a device's store into a folder, as soon as the mirror has all that the device has read.
fn restore_when_level(mirror: &Mirror, device: &Device, folder: &Path) {
    let status = device.status();
    let flags = [
        format!("--store={}", status["store"].as_str().unwrap()),
        format!("--data={}", folder.display()),
    ];
    let is_level = |it: &Value| it["position"].as_u64() >= status["position"].as_u64();
    eventually("the mirror is level", || {
        let _ = fs::remove_dir_all(folder);
        let restored = restore(mirror, &flags).json();
        matches!(restored["stores"].as_array().map(Vec::as_slice), Some([one]) if is_level(one))
    });
}

/// Nobody but the relay can give a newcomer the rows.
fn assert_serves(urls: &str, ada: &Device, newcomer: &str) {
    ada.ok(&["relays", urls]);
    assert_eq!(ada.change(&["restart"]), "applied");
    let newcomer = ada.invite(newcomer);
    assert_agree(&[ada, &newcomer]);
    assert_eq!(newcomer.count("item"), ada.count("item"));
}

/// Since etcd keeps nothing that is archived, only filing can close the gaps.
fn kills_under_load_leave_no_gap(site: &Site, mirror: &Mirror) {
    let mut cluster = start(mirror, &["--etcd-retention-ms=0"]);
    let load = Load::start(&cluster, &enrol(&cluster));
    for victims in [&[0][..], &[1], &[2], &[0, 1, 2]] {
        (victims.iter()).for_each(|it| cluster.members[*it].relay.kill());
        if victims.len() == 1 {
            load.await_progress();
        }
        (victims.iter()).for_each(|it| cluster.members[*it].relay.start());
        load.await_progress();
    }
    load.finish("kills with a mirror");
    restore_when_level(mirror, &cluster.site.device("ada"), &site.path("restored"));
}

fn a_trimmed_store_has_a_small_mirror(site: &Site, mirror: &Mirror) {
    const WRITES: u64 = 100;
    let cluster = start(mirror, &["--retention", "1s"]);
    let ada = site.store(&cluster.urls().join(","), SCHEMA);
    ada.write("INSERT INTO item VALUES ('changing', 0), ('still', 0)");
    let keeper = ada.spawn(&["keeper"]);
    let trimmed = || (cluster.members.iter()).map(|it| it.metric("trimmed_entries_total"));
    eventually("10 MB have been written and trimmed", || {
        ada.write("UPDATE item SET body = randomblob(100000) WHERE id = 'changing'");
        trimmed().sum::<u64>() > WRITES
    });
    drop(keeper);
    ada.sync();
    let logs = cluster.nodes.flags(&cluster.nodes.each("etcd", "url"));
    eventually("the mirror is hardly larger than the store", || {
        let listed = Ran::of(circlestore(&["stores", "list", "--json"]).args(&logs)).ok();
        let bytes = |kind| listed["stores"][0][kind].as_u64().unwrap();
        bytes_under(&mirror.files) < bytes("log_bytes") + bytes("checkpoint_bytes") + 2_000_000
    });
    restore_when_level(mirror, &ada, &site.path("restored"));
    drop(cluster);
    let relay = Relay::new(site.path("restored")).started();
    assert_serves(&relay.url, &ada, "ben");
}

#[test]
fn kills_under_load_leave_no_gap_in_a_folder() {
    in_a_folder(kills_under_load_leave_no_gap);
}

#[test]
#[ignore = "needs an S3 server"]
fn kills_under_load_leave_no_gap_in_s3() {
    with_a_server(kills_under_load_leave_no_gap);
}

#[test]
fn a_trimmed_store_has_a_small_mirror_in_a_folder() {
    in_a_folder(a_trimmed_store_has_a_small_mirror);
}

#[test]
#[ignore = "needs an S3 server"]
fn a_trimmed_store_has_a_small_mirror_in_s3() {
    with_a_server(a_trimmed_store_has_a_small_mirror);
}

#[test]
fn a_lost_cluster_is_restored_and_a_device_brings_back_what_the_mirror_lacked() {
    in_a_folder(|site, mirror| {
        // The stores are older than the mirror, and only one relay is given it.
        let (mut cluster, elsewhere) = (Cluster::start(&[]), Site::new());
        let [ada, eve] = [site, &elsewhere].map(|it| it.store(&cluster.urls().join(","), SCHEMA));
        let mirroring = &mut cluster.members[0].relay;
        mirroring.stop();
        mirroring.flags.push(format!("--mirror={}", mirror.place));
        mirroring.start();
        for device in [&ada, &eve] {
            device.write("INSERT INTO item VALUES ('mirrored', 1)");
            device.sync();
            restore_when_level(mirror, device, &site.path("probe"));
        }
        mirroring.kill();
        ada.write("INSERT INTO item VALUES ('not mirrored', 1)");
        ada.sync();
        drop(cluster);

        let mut cluster = Cluster::start(&[]);
        let urls = cluster.urls().join(",");
        let logs = cluster.nodes.flags(&cluster.nodes.each("etcd", "url"));
        let restored = restore(mirror, &logs).ok();
        assert_eq!(restored["stores"].as_array().unwrap().len(), 2);
        assert_serves(&urls, &eve, "fay");
        ada.ok(&["relays", &urls]);
        assert_eq!(ada.error(&["sync"]), "RelayRolledBack");
        assert_serves(&urls, &ada, "ben");
        assert_eq!(ada.count("item"), 2);

        // The restored logs have gone on differently, so the old mirror is not theirs.
        let relay = &mut cluster.members[0].relay;
        relay.stop();
        let mut refused = Ran::of(relay.command().args(["--mirror", &mirror.place]));
        refused.stdout = refused.stdout.lines().last().unwrap().into();
        assert_eq!(refused.error(), "MirrorMismatch");
        let single = mirror.relay(site, "single").try_start();
        assert_eq!(single, Err("MirrorMismatch".into()));
    });
}

#[test]
fn writes_go_on_while_the_mirror_is_down_and_reach_it_afterwards() {
    in_a_folder(|site, mirror| {
        let to_folder = [format!("--data={}", site.path("restored").display())];
        assert_eq!(restore(mirror, &to_folder).error(), "BadMirror");
        let cluster = start(mirror, &["--etcd-retention-ms=0"]);
        let ada = site.store(&cluster.urls().join(","), SCHEMA);
        restore_when_level(mirror, &ada, &site.path("restored"));
        // To a relay this is an unmounted disk.
        let (identity, hidden) = (mirror.files.join("identity"), site.path("identity"));
        fs::rename(&identity, &hidden).unwrap();
        eventually("no relay mirrors", || {
            ada.write("INSERT INTO item VALUES (random(), 1)");
            ada.sync();
            (cluster.members.iter()).all(|it| it.metric("cluster_mirror_down") == 1)
        });
        fs::rename(&hidden, &identity).unwrap();
        restore_when_level(mirror, &ada, &site.path("restored"));
        let copies = || {
            let store = mirror
                .files
                .join("stores")
                .join(ada.field(&["status"], "store"));
            let objects = fs::read_dir(store).into_iter().flatten().flatten();
            Vec::from_iter(
                objects.filter(|it| it.file_name().to_string_lossy().starts_with("copy-")),
            )
        };
        // A put that is under way has a name with a suffix.
        let is_stored = |it: &fs::DirEntry| !it.file_name().to_string_lossy().contains('#');
        eventually("the store has been filed", || {
            copies().iter().any(is_stored)
        });
        drop(cluster);
        for copy in copies() {
            fs::write(copy.path(), "damage").unwrap();
        }
        let to_another = [format!("--data={}", site.path("another").display())];
        assert_eq!(restore(mirror, &to_another).error(), "MirrorDamaged");
        let relay = Relay::new(site.path("restored")).started();
        assert_serves(&relay.url, &ada, "ben");
    });
}

#[test]
fn verifying_passes_a_mirror_in_use_and_finds_one_flipped_bit() {
    in_a_folder(|_, mirror| {
        assert_eq!(verify(mirror).error(), "BadMirror");
        let mut cluster = start(mirror, &[]);
        let load = Load::start(&cluster, &enrol(&cluster));
        let store = cluster.site.device("ada").field(&["status"], "store");
        let copies = || {
            let objects = fs::read_dir(mirror.files.join("stores").join(&store));
            let is_copy = |name: &str| name.starts_with("copy-") && !name.contains('#');
            let objects = objects.into_iter().flatten().flatten();
            Vec::from_iter(objects.filter(|it| is_copy(&it.file_name().to_string_lossy())))
        };
        eventually("the store has been filed", || !copies().is_empty());
        for member in &mut cluster.members {
            member.relay.kill();
            assert_eq!(verify(mirror).ok()["stores"][0]["store"], store);
            member.relay.start();
            load.await_progress();
            verify(mirror).ok();
        }
        load.finish("kills while the mirror is verified");
        drop(cluster);

        verify(mirror).ok();
        for copy in copies() {
            let mut bytes = fs::read(copy.path()).unwrap();
            let middle = bytes.len() / 2;
            bytes[middle] ^= 1;
            fs::write(copy.path(), bytes).unwrap();
        }
        assert_eq!(verify(mirror).error(), "MirrorDamaged");
    });
}

#[test]
fn a_deleted_store_leaves_the_archive_and_the_mirror() {
    in_a_folder(|site, mirror| {
        let cluster = start(mirror, &["--retention", "2s"]);
        let logs = cluster.nodes.flags(&cluster.nodes.each("etcd", "url"));
        hosting::delete_a_store(&cluster.urls().join(","), &logs, |id, restore_it| {
            let rows = ["records", "streams", "wraps", "chunks", "pieces"]
                .map(|table| format!("(SELECT count(*) FROM {table} WHERE store = '\\x{id}')"));
            let primary = cluster.nodes.leader("postgres");
            assert_eq!(
                cluster
                    .nodes
                    .sql(&primary, &format!("SELECT {}", rows.join(" + "))),
                "0"
            );
            let flags = [
                format!("--store={id}"),
                format!("--data={}", site.path("restored").display()),
            ];
            eventually("the mirror lacks it", || {
                restore(mirror, &flags).json()["error"] == "UnknownStore"
                    && bytes_under(&mirror.files.join("stores").join(id)) == 0
            });
            eventually("every relay has let go of it, with no alarm", || {
                (cluster.members.iter())
                    .all(|it| it.metric("open_stores") <= 1 && it.metric("stopped_stores") == 0)
            });
            restore_it();
        });
    });
}

#[test]
fn records_that_a_cluster_goes_on_without_are_set_aside_in_its_mirror() {
    in_a_folder(|site, mirror| {
        let mut cluster = start(mirror, &[]);
        let ada = site.store(&cluster.urls().join(","), SCHEMA);
        let ben = ada.invite("ben");
        let each = |field| {
            [
                cluster.nodes.each("etcd", field),
                cluster.nodes.each("postgres", field),
            ]
            .concat()
        };
        let (nodes, disks) = (each("name"), each("data"));
        let cut_the_power = |cluster: &mut Cluster| {
            (cluster.members.iter_mut()).for_each(|member| member.relay.kill());
            cluster.nodes.tell("kill", &nodes);
        };
        cut_the_power(&mut cluster);
        for disk in &disks {
            let mut copy = std::process::Command::new("cp");
            assert!(
                Ran::of(copy.args(["-a", disk, &format!("{disk}.old")]))
                    .status
                    .success()
            );
        }
        cluster.heal();
        ben.write("INSERT INTO item VALUES ('lost', 1)");
        eventually("it is saved", || ben.run(&["sync"]).status.success());
        restore_when_level(mirror, &ben, &site.path("before"));
        cut_the_power(&mut cluster);
        for disk in &disks {
            fs::remove_dir_all(disk).unwrap();
            fs::rename(format!("{disk}.old"), disk).unwrap();
        }
        cluster.nodes.up();

        fs::rename(&mirror.files, site.path("unmounted")).unwrap();
        let logs = cluster.nodes.flags(&cluster.nodes.each("etcd", "url"));
        let restored = Ran::of(circlestore(&["restore", "--json", "--from-archive"]).args(logs));
        fs::rename(site.path("unmounted"), &mirror.files).unwrap();
        cluster.heal();
        ada.ok(&["restart"]);
        ada.sync();
        restore_when_level(mirror, &ada, &site.path("after"));

        let lost = ben.status();
        let aside = mirror.files.join(format!(
            "lost/{}/{}",
            lost["store"].as_str().unwrap(),
            lost["position"]
        ));
        eventually("it is set aside", || aside.join("cluster").exists());
        let verified = Ran::of(circlestore(&["verify-mirror", "--json"]).arg(aside)).ok();
        assert_eq!(verified["stores"][0]["position"], lost["position"]);
        assert_eq!(restored.error(), "BadMirror");
    });
}
