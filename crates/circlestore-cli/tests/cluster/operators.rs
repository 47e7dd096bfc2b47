//! An operator's commands and mistakes that must cost a cluster no data.

use std::{fs, os::unix::fs::symlink};

use crate::{
    SCHEMA,
    cluster::Cluster,
    rig::{Device, Process, Ran, Relay, Site, circlestore, eventually},
};

fn command(cluster: &Cluster, words: &[&str]) -> std::process::Command {
    let mut command = circlestore(&["--json"]);
    for word in words {
        match *word {
            "CLUSTER" => command.args(cluster.nodes.flags(&cluster.nodes.each("etcd", "url"))),
            word => command.arg(word),
        };
    }
    command.current_dir(cluster.site.path(""));
    command
}

fn run(cluster: &Cluster, words: &[&str]) -> Ran {
    Ran::of(&mut command(cluster, words))
}

fn sql(cluster: &Cluster, sql: &str) -> String {
    cluster.nodes.sql(&cluster.nodes.leader("postgres"), sql)
}

fn put_a_photo(site: &Site, device: &Device) -> String {
    let file = device.field(&["file", "put", &site.file("photo", [7; 50_000])], "file");
    device.write(&format!("INSERT INTO item VALUES ('{file}', 1)"));
    file
}

fn delete(cluster: &Cluster, id: &str, logs: &str) {
    run(cluster, &["stores", "suspend", id, logs]).ok();
    run(cluster, &["stores", "delete", id, "--yes", logs]).ok();
    eventually("it is erased", || {
        !run(cluster, &["stores", "list", logs])
            .ok()
            .to_string()
            .contains(id)
    });
}

#[test]
fn a_move_leaves_alone_a_store_that_the_cluster_has_taken_over() {
    let cluster = Cluster::start(&[]);
    let mut old = cluster.site.relay();
    let ada = cluster.site.store(&old.url, SCHEMA);
    let id = &ada.field(&["status"], "store");
    run(&cluster, &["stores", "suspend", id, "--data=relay"]).ok();
    run(
        &cluster,
        &["backup", "export", "--store", id, "--data=relay"],
    )
    .ok();
    run(
        &cluster,
        &["restore", "export", "--nothing-lost", "CLUSTER"],
    )
    .ok();
    delete(&cluster, id, "--data=relay");
    old.stop();
    let before = run(&cluster, &["stores", "list", "CLUSTER"]).ok();
    run(&cluster, &["move", "relay", "CLUSTER"]).ok();
    assert_eq!(run(&cluster, &["stores", "list", "CLUSTER"]).ok(), before);
    ada.ok(&["relays", &cluster.urls()[0]]);
    ada.write("INSERT INTO item VALUES ('in the cluster', 1)");
    ada.sync();
}

/// What `stores list` would say of the same stores in an embedded relay's folder.
fn without_whereabouts(mut list: serde_json::Value) -> serde_json::Value {
    list.as_object_mut().unwrap().remove("silent_relays");
    for store in list["stores"].as_array_mut().unwrap() {
        let store = store.as_object_mut().unwrap();
        store.retain(|key, _| !["relays", "devices", "devices_by_relay"].contains(&key.as_str()));
    }
    list
}

#[test]
fn chunks_and_stores_that_no_mirroring_relay_took_reach_the_mirror() {
    let mut cluster = Cluster::start(&[]);
    let mirroring = &mut cluster.members[0].relay;
    mirroring.stop();
    mirroring.flags.push(format!(
        "--mirror={}",
        cluster.site.path("mirror").display()
    ));
    mirroring.start();
    eventually("its first round has ended", || {
        cluster.site.path("mirror/catalogue").exists()
    });
    let await_the_mirror = || {
        eventually("the mirror has all that the cluster has", || {
            let _ = fs::remove_dir_all(cluster.site.path("restored"));
            run(
                &cluster,
                &["restore", "--from-mirror=mirror", "--data=restored"],
            );
            let list = |logs| run(&cluster, &["stores", "list", logs]).json();
            list("--data=restored") == without_whereabouts(list("CLUSTER"))
        })
    };
    let mut old = cluster.site.relay();
    let ada = cluster.site.store(&old.url, SCHEMA);
    old.stop();
    run(&cluster, &["move", "relay", "CLUSTER"]).ok();
    await_the_mirror();

    ada.ok(&["relays", &cluster.urls()[1]]);
    for _ in 0..2 {
        put_a_photo(&cluster.site, &ada);
        ada.sync();
        await_the_mirror();
    }
    run(
        &cluster,
        &[
            "stores",
            "suspend",
            &ada.field(&["status"], "store"),
            "CLUSTER",
        ],
    )
    .ok();
    await_the_mirror();
}

#[test]
fn a_relay_that_starts_without_its_mounts_founds_neither_a_mirror_nor_a_home_for_files() {
    let site = Site::new();
    let mount = |disk: &str| {
        fs::create_dir_all(site.path(disk)).unwrap();
        let _ = fs::remove_file(site.path("mount"));
        symlink(site.path(disk), site.path("mount")).unwrap();
    };
    mount("share");
    let [mirror, files] =
        ["mirror", "files"].map(|it| format!("--{it}={}/{it}", site.path("mount").display()));
    let mut cluster = Cluster::start(&[&mirror, &files]);
    let ada = site.store(&cluster.urls()[0], SCHEMA);
    put_a_photo(&site, &ada);
    ada.sync();
    eventually("it is mirrored", || {
        site.path("share/mirror/catalogue").exists()
    });

    let member = &mut cluster.members[0];
    member.relay.stop();
    mount("beneath");
    member.relay.start();
    eventually("the mirror counts as down", || {
        member.metric("cluster_mirror_down") == 1
    });
    let photo = put_a_photo(&site, &ada);
    assert!(!ada.run(&["sync", "--timeout", "5"]).status.success());
    assert!(
        !site.path("beneath/mirror/cluster").exists() && !site.path("beneath/files/files").exists()
    );

    member.relay.stop();
    mount("share");
    member.relay.start();
    ada.ok(&["sync", "--timeout", "100"]);
    ada.invite("ben").ok(&[
        "file",
        "get",
        &photo,
        "--out",
        site.path("seen").to_str().unwrap(),
    ]);
}

#[test]
fn a_copy_ends_when_its_log_is_erased() {
    let (cluster, elsewhere) = (Cluster::start(&[]), Site::new());
    let mut admins = [&cluster.site, &elsewhere].map(|it| it.store(&cluster.urls()[0], SCHEMA));
    admins.sort_by_key(|it| it.field(&["status"], "store"));
    let [first, second] = admins.each_ref().map(|it| it.field(&["status"], "store"));
    for _ in 0..30 {
        admins[0].write("REPLACE INTO item VALUES ('large', randomblob(1000000))");
    }
    admins[0].sync();
    let backup = Process::spawn(&mut command(&cluster, &["backup", "backup", "CLUSTER"]));
    let log = cluster.site.path("backup/log.sqlite-wal");
    eventually("the copy has begun", || {
        fs::metadata(&log).is_ok_and(|it| it.len() > 1_000_000)
    });
    backup.suspend();
    delete(&cluster, &first, "CLUSTER");
    backup.signal(rustix::process::Signal::CONT);
    backup.wait().ok();
    let restored = run(&cluster, &["restore", "backup", "--data=restored"]).ok();
    assert!(restored.to_string().contains(&second));
}

#[test]
fn a_restore_that_was_cut_short_between_the_archive_and_etcd_raises_no_alarm() {
    let cluster = Cluster::start(&[]);
    let mut old = cluster.site.relay();
    let ada = cluster.site.store(&old.url, SCHEMA);
    old.stop();
    run(&cluster, &["backup", "backup", "--data=relay"]).ok();
    eventually("the archive has its tables", || {
        cluster.members[0].metric("cluster_archive_writable") == 1
    });
    // The first import commits, and is not answered until the command has been killed.
    sql(&cluster, "CREATE TABLE killed ();
        CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            WHILE NOT EXISTS (TABLE killed) LOOP PERFORM pg_sleep(0.05); END LOOP; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER linger AFTER INSERT ON records INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION linger();
        GRANT SELECT ON killed TO PUBLIC");
    let words = ["restore", "backup", "--nothing-lost", "CLUSTER"];
    let restore = Process::spawn(&mut command(&cluster, &words));
    eventually("it is committing", || {
        sql(
            &cluster,
            "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'",
        ) != "0"
    });
    restore.kill();
    sql(&cluster, "INSERT INTO killed DEFAULT VALUES");
    for node in cluster.nodes.each("postgres", "name") {
        eventually("the archive is ahead", || {
            cluster.nodes.sql(&node, "SELECT count(*) FROM records") != "0"
        });
    }
    ada.ok(&["relays", &cluster.urls()[0]]);
    assert!(!ada.run(&["sync", "--timeout", "5"]).status.success());
    assert_eq!(cluster.members[0].metric("stopped_stores"), 0);
    run(&cluster, &words).ok();
    ada.sync();
}

#[test]
fn a_store_that_a_restore_from_the_archive_has_not_stopped_is_not_served() {
    let mut cluster = Cluster::start(&[]);
    let ada = cluster.site.store(&cluster.urls()[0], SCHEMA);
    // It fails before any store has been stopped, and then for this store alone.
    for table in ["editions", "trim_points"] {
        (cluster.members.iter_mut()).for_each(|member| member.relay.stop());
        sql(
            &cluster,
            &format!("ALTER TABLE {table} ADD CONSTRAINT fails CHECK (false) NOT VALID"),
        );
        assert_eq!(
            run(&cluster, &["restore", "--from-archive", "CLUSTER"]).error(),
            "CopyFailed"
        );
        sql(
            &cluster,
            &format!("ALTER TABLE {table} DROP CONSTRAINT fails"),
        );
        cluster.heal();
        let write = ada.write("INSERT INTO item VALUES (random(), 1)");
        eventually("the relay raises the alarm", || {
            assert!(!ada.run(&["sync", "--timeout", "2"]).status.success());
            cluster.members[0].metric("stopped_stores") == 1
        });
        assert_eq!(ada.outcome(&write), "pending");
    }
    (cluster.members.iter_mut()).for_each(|member| member.relay.stop());
    run(
        &cluster,
        &["restore", "--from-archive", "--nothing-lost", "CLUSTER"],
    )
    .ok();
    cluster.heal();
    ada.sync();
}

#[test]
fn a_restore_from_the_archive_names_a_lost_checkpoint_whose_rows_are_nowhere_else() {
    let mut cluster = Cluster::start(&[]);
    let (ada, app) = (cluster.site.device("ada"), cluster.site.path("app.db"));
    let rows = format!("{SCHEMA} INSERT INTO item VALUES ('imported', 1)");
    rusqlite::Connection::open(&app)
        .unwrap()
        .execute_batch(&rows)
        .unwrap();
    ada.ok(&[
        "init",
        "--relay",
        &cluster.urls()[0],
        "--from",
        app.to_str().unwrap(),
        "--user",
        "ada",
    ]);
    ada.sync();
    (cluster.members.iter_mut()).for_each(|member| member.relay.stop());
    sql(&cluster, "TRUNCATE chunks");
    assert_eq!(
        run(&cluster, &["restore", "--from-archive", "CLUSTER"]).error(),
        "ChunkLost"
    );
}

#[test]
fn a_relay_that_alone_cannot_reach_postgres_sends_its_devices_to_the_others() {
    let mut cluster = Cluster::start(&[]);
    let ada = cluster.site.store(&cluster.urls().join(","), SCHEMA);
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let member = &mut cluster.members[0];
    member.relay.stop();
    let url = (member.relay.flags.iter_mut())
        .find(|it| it.contains("postgresql://"))
        .unwrap();
    url.truncate(url.find("://").unwrap());
    *url += &format!("://relay@{}/archive", silent.local_addr().unwrap());
    member.relay.start();
    eventually("it has settled, and is not ready", || {
        member.metric("cluster_settled_relays") == 3 && !member.is_ready()
    });
    for _ in 0..6 {
        put_a_photo(&cluster.site, &ada);
        ada.ok(&["sync", "--timeout", "100"]);
    }
}

#[test]
fn a_store_that_was_deleted_and_restored_is_trimmed_again() {
    let cluster = Cluster::start(&["--retention", "1s"]);
    let ada = cluster.site.store(&cluster.urls()[0], SCHEMA);
    let id = &ada.field(&["status"], "store");
    let trimmed = || {
        (cluster.members.iter())
            .map(|it| it.metric("trimmed_entries_total"))
            .sum::<u64>()
    };
    let work_until_trimmed = || {
        let (_keeper, before) = (ada.spawn(&["keeper"]), trimmed());
        eventually("the store is trimmed", || {
            ada.write("REPLACE INTO item VALUES ('changing', randomblob(100000))");
            trimmed() > before
        });
    };
    work_until_trimmed();
    ada.sync();
    let export = ["backup", "export", "--store", id, "CLUSTER"];
    let restore = ["restore", "export", "--nothing-lost", "CLUSTER"];
    run(&cluster, &export).ok();
    assert_eq!(run(&cluster, &restore).error(), "BackupMayBeOld");
    run(&cluster, &["stores", "suspend", id, "CLUSTER"]).ok();
    run(&cluster, &export).ok();
    delete(&cluster, id, "CLUSTER");
    run(&cluster, &["stores", "reinstate", id, "CLUSTER"]).ok();
    run(&cluster, &restore).ok();
    eventually("it is served", || ada.run(&["sync"]).status.success());
    work_until_trimmed();
}

#[test]
fn moving_a_backup_stops_its_stores_and_a_retired_folder_is_not_backed_up() {
    let cluster = Cluster::start(&[]);
    let old = cluster.site.relay();
    let ada = cluster.site.store(&old.url, SCHEMA);
    run(&cluster, &["backup", "backup", "--data=relay"]).ok();
    run(&cluster, &["move", "backup", "CLUSTER"]).ok();
    ada.ok(&["relays", &cluster.urls()[0]]);
    ada.write("INSERT INTO item VALUES ('on an old log', 1)");
    assert_eq!(ada.error(&["sync"]), "RelayRestored");
    assert_eq!(
        run(&cluster, &["backup", "later", "--data=backup"]).error(),
        "FolderRetired"
    );
}

#[test]
fn a_moved_store_that_its_early_copy_has_filled_is_swept_and_takes_writes() {
    let cluster = Cluster::start(&["--retention=1s", "--upload-grace=1s"]);
    let mut old = cluster.site.relay();
    let ada = cluster.site.store(&old.url, SCHEMA);
    let blurred = ada.field(
        &[
            "file",
            "put",
            &cluster.site.file("blurred", vec![7; 900_000]),
        ],
        "file",
    );
    ada.sync();
    ada.ok(&["file", "discard", &blurred]);
    run(
        &cluster,
        &[
            "stores",
            "quota",
            &ada.field(&["status"], "store"),
            "500kB",
            "--data=relay",
        ],
    )
    .ok();
    run(&cluster, &["backup", "early", "--data=relay"]).ok();
    run(&cluster, &["restore", "early", "CLUSTER"]).ok();
    old.stop();
    old = Relay::new(old.data.clone())
        .with(&["--retention=1s", "--upload-grace=1s"])
        .started();
    let has_room =
        |logs| run(&cluster, &["stores", "list", logs]).ok()["stores"][0]["full"] == false;
    eventually("the old relay has room", || has_room("--data=relay"));
    old.stop();
    run(&cluster, &["move", "relay", "CLUSTER"]).ok();
    eventually("the cluster has room", || has_room("CLUSTER"));
    ada.ok(&["relays", &cluster.urls()[0]]);
    ada.write("INSERT INTO item VALUES ('in the cluster', 1)");
    eventually("the write is saved", || ada.run(&["sync"]).status.success());
}

#[test]
fn a_store_that_is_restored_at_once_after_its_deletion_is_served_by_every_relay() {
    let cluster = Cluster::start(&[]);
    let ada = cluster.site.store(&cluster.urls()[0], SCHEMA);
    let id = &ada.field(&["status"], "store");
    let write_through_each_relay = || {
        for member in &cluster.members {
            ada.ok(&["relays", &member.relay.url]);
            ada.write("INSERT INTO item VALUES (random(), 1)");
            eventually("it is saved", || {
                assert_eq!(member.metric("stopped_stores"), 0);
                ada.run(&["sync"]).status.success()
            });
        }
    };
    write_through_each_relay();
    run(&cluster, &["backup", "backup", "CLUSTER"]).ok();
    write_through_each_relay();
    delete(&cluster, id, "CLUSTER");
    run(&cluster, &["stores", "reinstate", id, "CLUSTER"]).ok();
    run(&cluster, &["restore", "backup", "CLUSTER"]).ok();
    eventually("each relay has let go of the deleted log", || {
        cluster.members.iter().all(|member| {
            ada.ok(&["relays", &member.relay.url]);
            assert_eq!(member.metric("stopped_stores"), 0);
            ada.run(&["sync"]).json()["error"] != "RelayUnreachable"
                && member.metric("open_stores") <= 1
        })
    });
    ada.ok(&["restart"]);
    write_through_each_relay();
}

#[test]
fn a_move_that_fails_for_one_store_leaves_every_store_to_the_old_relay() {
    let (cluster, elsewhere) = (Cluster::start(&[]), Site::new());
    let mut old = cluster.site.relay();
    let [ada, zed] = [&cluster.site, &elsewhere].map(|it| it.store(&old.url, SCHEMA));
    let refused = &zed.field(&["status"], "store");
    old.stop();
    let copy_to_the_cluster = ["restore", "relay", "--store", refused, "CLUSTER"];
    run(&cluster, &copy_to_the_cluster).ok();
    delete(&cluster, refused, "CLUSTER");
    let moved = run(&cluster, &["move", "relay", "CLUSTER"]);
    assert_eq!(moved.error(), "StoreDeleted");

    ada.ok(&["relays", &cluster.urls()[0]]);
    let write = ada.write("INSERT INTO item VALUES ('bed', 1)");
    assert!(!ada.run(&["sync", "--timeout=5"]).status.success());
    assert_eq!(ada.outcome(&write), "pending");
    old.start();
    ada.ok(&["relays", &old.url]);
    ada.sync();
    old.stop();

    run(&cluster, &["stores", "reinstate", refused, "CLUSTER"]).ok();
    run(&cluster, &["move", "relay", "CLUSTER"]).ok();
    // As if it had been killed before its last step.
    fs::remove_file(cluster.site.path("relay/retired")).unwrap();
    assert_eq!(old.try_start(), Err("FolderRetired".into()));
    ada.ok(&["relays", &cluster.urls()[0]]);
    ada.write("INSERT INTO item VALUES ('in the cluster', 1)");
    eventually("it is saved", || ada.run(&["sync"]).status.success());
    run(&cluster, &["move", "relay", "CLUSTER"]).ok();
    assert_eq!(ada.invite("ben").count("item"), 2);
}

/// A cluster that keeps files in `share/files`, and a stopped relay with a store that has a photo.
fn with_a_photo_to_move(site: &Site) -> (Cluster, Device, String) {
    let cluster = Cluster::start(&[&files_in(site, "share/files")]);
    let mut old = cluster.site.relay();
    let ada = site.store(&old.url, SCHEMA);
    let ben = ada.invite("ben");
    let photo = put_a_photo(site, &ada);
    ada.sync();
    old.stop();
    ben.ok(&["relays", &cluster.urls()[0]]);
    (cluster, ben, photo)
}

fn files_in(site: &Site, place: &str) -> String {
    format!("--files={}", site.path(place).display())
}

fn fetch(device: &Device, photo: &str) {
    device.sync();
    let out = device.folder.with_extension("out");
    device.ok(&["file", "get", photo, "--out", out.to_str().unwrap()]);
}

#[test]
fn a_move_stores_files_only_where_the_clusters_relays_keep_them() {
    let site = Site::new();
    let (cluster, ben, photo) = with_a_photo_to_move(&site);
    eventually("the relays have marked their storage", || {
        site.path("share/files/identity").exists()
    });
    let move_to = |place| {
        run(
            &cluster,
            &["move", "relay", "CLUSTER", &files_in(&site, place)],
        )
    };
    fs::create_dir(site.path("unmounted")).unwrap();
    assert_eq!(move_to("unmounted/files").error(), "BadCluster");
    assert_eq!(move_to("share/flies").error(), "CopyFailed");
    move_to("share/files").ok();
    fetch(&ben, &photo);
}

#[test]
fn a_move_mends_a_photo_that_was_damaged_in_its_early_copy() {
    let site = Site::new();
    let (cluster, ben, photo) = with_a_photo_to_move(&site);
    let files = &files_in(&site, "share/files");
    run(&cluster, &["backup", "early", "--data=relay"]).ok();
    run(&cluster, &["restore", "early", "CLUSTER", files]).ok();
    let mut object = site.path("share/files/files");
    while object.is_dir() {
        object = object.read_dir().unwrap().next().unwrap().unwrap().path();
    }
    fs::write(object, "damaged").unwrap();
    run(&cluster, &["move", "relay", "CLUSTER", files]).ok();
    fetch(&ben, &photo);
}
