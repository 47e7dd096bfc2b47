//! One relay's backups and its mirror, when the relay's folder or the copy is damaged, incomplete or absent.

use std::{fs, path::Path};

use crate::{
    NOTES,
    rig::{
        Device, Ran, Relay, Site, circlestore, copy_folder, eventually, metric, steps::at_each_step,
    },
};

/// A relay with two stores, the first of which has a file.
struct Host {
    site: Site,
    relay: Relay,
    admins: [Device; 2],
    stores: [String; 2],
    _other_site: Site,
}

impl Host {
    fn new(has_mirror: bool) -> Self {
        let (site, _other_site) = (Site::new(), Site::new());
        let mut relay = Relay::new(site.path("relay"));
        relay
            .flags
            .extend(has_mirror.then(|| format!("--mirror={}", site.path("disk/mirror").display())));
        relay.start();
        let admins = [&site, &_other_site].map(|it| it.store(&relay.url, NOTES));
        let file = admins[0].field(&["file", "put", &site.file("photo", [7; 50_000])], "file");
        admins[0].write(&format!("INSERT INTO item (id) VALUES ('{file}')"));
        admins[0].sync();
        let stores = admins.each_ref().map(|it| it.field(&["status"], "store"));
        Self {
            site,
            relay,
            admins,
            stores,
            _other_site,
        }
    }

    fn run(&self, words: &[&str]) -> Ran {
        Ran::of(
            circlestore(words)
                .arg("--json")
                .current_dir(self.site.path("")),
        )
    }

    fn back_up(&self) -> Ran {
        self.run(&["backup", "backup", "--data=relay"])
    }

    fn restore(&self, backup: &str) -> Ran {
        let _ = fs::remove_dir_all(self.site.path("restored"));
        self.run(&["restore", backup, "--data=restored"])
    }

    fn list(&self, folder: &str) -> Vec<serde_json::Value> {
        let listed = self.run(&["stores", "list", "--data", folder]).ok();
        listed["stores"].as_array().unwrap().clone()
    }

    fn restrict_the_first(&self) {
        self.run(&["stores", "suspend", &self.stores[0], "--data=relay"])
            .ok();
        self.run(&["stores", "quota", &self.stores[0], "20GB", "--data=relay"])
            .ok();
    }

    fn lose_the_disk(&mut self) {
        self.relay.kill();
        fs::remove_dir_all(&self.relay.data).unwrap();
    }
}

fn spoil(file: &Path, sql: &str) {
    assert!(
        rusqlite::Connection::open(file)
            .unwrap()
            .execute(sql, [])
            .unwrap()
            > 0,
        "{sql}"
    );
}

const SPOIL_A_RECORD: &str = "UPDATE records SET record = x'ffff' WHERE key = (1 << 40) + 1";

#[test]
fn a_damaged_store_leaves_the_other_its_backup_and_can_be_deleted_and_restored() {
    for damaged in 0..2 {
        let mut host = Host::new(false);
        let (id, other) = (&host.stores[damaged], &host.stores[1 - damaged]);
        host.run(&["backup", "earlier", "--data=relay"]).ok();
        let whole = host.list("relay");
        host.relay.stop();
        let sql = SPOIL_A_RECORD.replace("(1 <<", &format!("({} <<", damaged + 1));
        spoil(&host.site.path("relay/log.sqlite"), &sql);
        assert!(
            host.back_up().json()["message"]
                .as_str()
                .unwrap()
                .contains(id)
        );
        assert_eq!(host.restore("backup").error(), "CopyIncomplete");
        assert_eq!(host.list("restored")[0]["store"], **other);

        host.relay.start();
        host.run(&["stores", "suspend", id, "--data=relay"]).ok();
        host.run(&["stores", "delete", id, "--yes", "--data=relay"])
            .ok();
        eventually("it is erased", || host.list("relay").len() == 1);
        host.relay.stop();
        host.run(&["stores", "reinstate", id, "--data=relay"]).ok();
        host.run(&["restore", "earlier", "--store", id, "--data=relay"])
            .ok();
        assert_eq!(host.list("relay"), whole);
    }
}

#[test]
fn a_backup_that_failed_passes_neither_for_a_relays_folder_nor_for_a_finished_one() {
    let mut host = Host::new(false);
    host.admins[1].invite("ben");
    host.relay.stop();
    spoil(&host.site.path("relay/log.sqlite"), SPOIL_A_RECORD);
    assert!(!host.back_up().status.success());
    copy_folder(&host.site.path("backup"), &host.site.path("copied-back"));
    host.run(&[
        "backup",
        "backup",
        "--store",
        &host.stores[1],
        "--data=relay",
    ])
    .ok();
    assert!(host.site.path("backup/unfinished").exists());

    host.relay.data = host.site.path("copied-back");
    host.relay.start();
    host.admins[1].write("INSERT INTO item (id) VALUES ('on a short log')");
    assert_eq!(host.admins[1].error(&["sync"]), "RelayRestored");
}

#[test]
fn updating_a_backup_mends_its_chunks_and_fails_for_its_records() {
    let host = Host::new(false);
    host.back_up().ok();
    spoil(
        &host.site.path("backup/chunk_store.sqlite"),
        "UPDATE chunks SET bytes = zeroblob(length(bytes))",
    );
    host.back_up().ok();
    host.restore("backup").ok();
    assert_eq!(host.list("restored"), host.list("relay"));

    spoil(
        &host.site.path("backup/log.sqlite"),
        "UPDATE wraps SET wrap = x'ffff'",
    );
    assert_eq!(host.back_up().error(), "LogDamaged");
}

#[test]
fn a_backup_that_has_lost_any_part_is_restored_whole_or_fails_by_name() {
    let host = Host::new(false);
    host.restrict_the_first();
    host.back_up().ok();
    let (backup, spoilt) = (host.site.path("backup"), host.site.path("spoilt"));
    let check = |what: &str, harm: &dyn Fn()| {
        copy_folder(&backup, &spoilt);
        harm();
        let restored = host.restore("spoilt");
        assert!(
            restored.json()["error"].is_string() || host.list("restored") == host.list("relay"),
            "{what}"
        );
    };
    for entry in fs::read_dir(&backup).unwrap().map(Result::unwrap) {
        let (name, file) = (entry.file_name(), spoilt.join(entry.file_name()));
        if entry.path().is_file() {
            check(&format!("no {name:?}"), &|| fs::remove_file(&file).unwrap());
            check(&format!("bad {name:?}"), &|| {
                fs::write(&file, "damage").unwrap()
            });
        }
    }
    for (file, sql) in [
        ("log.sqlite", "DELETE FROM stores WHERE number = 2"),
        (
            "log.sqlite",
            "DELETE FROM records WHERE key % (1 << 40) = 2",
        ),
        ("chunk_store.sqlite", "DELETE FROM uploads WHERE id = 1"),
    ] {
        check(sql, &|| spoil(&spoilt.join(file), sql));
    }
    host.restore("backup").ok();
    assert_eq!(host.list("restored"), host.list("relay"));
}

#[test]
fn a_relay_that_heals_keeps_its_suspensions_and_quotas() {
    let mut host = Host::new(true);
    host.restrict_the_first();
    host.relay.stop();
    host.relay.start();
    host.admins[0].write("INSERT INTO item (id) VALUES ('refused')");
    assert_eq!(host.admins[0].error(&["sync"]), "StoreSuspended");
    let before = host.list("relay");
    host.lose_the_disk();
    host.relay.start();
    assert_eq!(host.admins[0].error(&["sync"]), "StoreSuspended");
    assert_eq!(host.list("relay"), before);
}

/// A hard link keeps its time of creation, as a file in a disk's snapshot does. So the folder is not taken for a copy.
fn take_a_snapshot(folder: &Path, snapshot: &Path) {
    copy_folder(folder, snapshot);
    for name in fs::read_dir(folder)
        .unwrap()
        .map(|it| it.unwrap().file_name())
    {
        if name.to_string_lossy().starts_with("origin-") {
            fs::remove_file(snapshot.join(&name)).unwrap();
            fs::hard_link(folder.join(&name), snapshot.join(&name)).unwrap();
        }
    }
}

#[test]
fn a_relay_whose_disk_is_rolled_back_keeps_its_suspensions_and_quotas() {
    let mut host = Host::new(true);
    let (relay, snapshot) = (
        host.relay.process.as_ref().unwrap(),
        host.site.path("snapshot"),
    );
    relay.suspend();
    take_a_snapshot(&host.relay.data, &snapshot);
    relay.signal(rustix::process::Signal::CONT);
    host.run(&["stores", "quota", &host.stores[0], "20GB", "--data=relay"])
        .ok();
    host.restrict_the_first();
    eventually("a write is refused", || {
        host.admins[0].write("INSERT INTO item (id) VALUES (random())");
        host.admins[0].run(&["sync"]).json()["error"] == "StoreSuspended"
    });
    let before = host.list("relay");
    host.lose_the_disk();
    fs::rename(snapshot, &host.relay.data).unwrap();
    host.relay.start();
    assert_eq!(host.list("relay"), before);
    assert_eq!(host.admins[0].error(&["sync"]), "StoreSuspended");
}

fn command_in(site: &Site, words: &[&str]) -> std::process::Command {
    let mut command = circlestore(words);
    command.arg("--json").current_dir(site.path(""));
    command
}

/// What a new backup of a folder holds. Making it checks every record and chunk.
fn checked_contents(site: &Site, folder: &str) -> serde_json::Value {
    let _ = fs::remove_dir_all(site.path("check"));
    Ran::of(&mut command_in(
        site,
        &["backup", "check", "--data", folder],
    ))
    .ok();
    Ran::of(&mut command_in(site, &["stores", "list", "--data=check"])).ok()
}

#[test]
fn a_backup_that_is_killed_at_any_step_passes_for_no_more_than_it_has_and_can_be_repeated() {
    let mut host = Host::new(false);
    let earlier = host.back_up().ok();
    host.admins[0].ok(&["file", "put", &host.site.file("photo", [8; 50_000])]);
    host.admins[0].write("INSERT INTO item (id) VALUES ('later')");
    host.admins[0].sync();
    host.restrict_the_first();
    host.relay.stop();
    let whole = checked_contents(&host.site, "relay");
    let latest = host.run(&["backup", "latest", "--data=relay"]).ok();
    for is_an_update in [false, true] {
        let kills = at_each_step(|step| {
            let (site, back_up) = (Site::new(), ["backup", "backup", "--data=relay"]);
            let run = |words: &[&str]| Ran::of(&mut command_in(&site, words));
            for folder in ["relay"]
                .into_iter()
                .chain(is_an_update.then_some("backup"))
            {
                copy_folder(&host.site.path(folder), &site.path(folder));
            }
            let was_killed = step
                .spawn(&mut command_in(&site, &back_up))
                .wait()
                .was_killed();
            let restored = run(&["restore", "backup", "--data=early"]);
            if is_an_update {
                assert!(
                    [&earlier, &latest].contains(&&restored.ok()),
                    "{}",
                    step.number
                );
            } else if restored.status.success() {
                assert_eq!(checked_contents(&site, "early"), whole, "{}", step.number);
            }
            run(&back_up).ok();
            run(&["restore", "backup", "--data=restored"]).ok();
            assert_eq!(
                checked_contents(&site, "restored"),
                whole,
                "{}",
                step.number
            );
            was_killed
        });
        assert!(kills > 10);
    }
}

#[test]
fn a_restore_that_is_killed_at_any_step_can_be_repeated_and_leaves_its_stores_stopped() {
    let mut host = Host::new(false);
    host.restrict_the_first();
    host.back_up().ok();
    host.relay.stop();
    host.admins[1].write("INSERT INTO item (id) VALUES ('later')");
    let whole = checked_contents(&host.site, "relay");
    let kills = at_each_step(|step| {
        let (site, restore) = (Site::new(), ["restore", "backup", "--data=relay"]);
        copy_folder(&host.site.path("backup"), &site.path("backup"));
        let was_killed = step
            .spawn(&mut command_in(&site, &restore))
            .wait()
            .was_killed();
        Ran::of(&mut command_in(&site, &restore)).ok();
        assert_eq!(checked_contents(&site, "relay"), whole, "{}", step.number);
        let (relay, admin) = (site.relay(), site.device("admin"));
        take_a_snapshot(&host.admins[1].folder, &admin.folder);
        admin.ok(&["relays", &relay.url]);
        assert_eq!(admin.error(&["sync"]), "RelayRestored", "{}", step.number);
        was_killed
    });
    assert!(kills > 10);
}

/// How many rows each table has that holds part of a store.
fn rows_of_stores(site: &Site) -> Vec<(&'static str, i64)> {
    let files = [
        ("relay/log.sqlite", &["records", "streams", "wraps"][..]),
        (
            "relay/chunk_store.sqlite",
            &["uploads", "chunks", "anchors", "receipts"],
        ),
    ];
    let mut rows = Vec::new();
    for (file, tables) in files {
        let file = rusqlite::Connection::open(site.path(file)).unwrap();
        for table in tables {
            let count =
                file.query_one(&format!("SELECT count(*) FROM {table}"), [], |it| it.get(0));
            rows.push((*table, count.unwrap()));
        }
    }
    rows
}

#[test]
fn a_deletion_that_is_killed_at_any_step_leaves_nothing_of_its_store_and_all_of_the_other() {
    let mut host = Host::new(false);
    let [deleted, kept] = &host.stores;
    host.run(&["stores", "suspend", deleted, "--data=relay"])
        .ok();
    host.relay.stop();
    let (alone, delete) = (
        Site::new(),
        ["stores", "delete", deleted, "--yes", "--data=relay"],
    );
    host.run(&[
        "backup",
        alone.path("relay").to_str().unwrap(),
        "--store",
        kept,
        "--data=relay",
    ])
    .ok();
    let (contents, rows) = (checked_contents(&alone, "relay"), rows_of_stores(&alone));
    for kills_the_relay in [false, true] {
        let kills = at_each_step(|step| {
            let site = Site::new();
            copy_folder(&host.site.path("relay"), &site.path("relay"));
            let run = |words: &[&str]| Ran::of(&mut command_in(&site, words)).ok();
            let is_erased = || {
                !run(&["stores", "list", "--data=relay"])
                    .to_string()
                    .contains(deleted)
            };
            let was_killed = if kills_the_relay {
                run(&delete);
                let mut relay = step.spawn(&mut Relay::new(site.path("relay")).command());
                eventually("it is killed or done", || relay.has_ended() || is_erased());
                relay.has_ended()
            } else {
                step.spawn(&mut command_in(&site, &delete))
                    .wait()
                    .was_killed()
            };
            run(&delete);
            let mut relay = site.relay();
            eventually("it is erased", is_erased);
            relay.stop();
            assert_eq!(rows_of_stores(&site), rows, "{}", step.number);
            assert_eq!(
                checked_contents(&site, "relay"),
                contents,
                "{}",
                step.number
            );
            was_killed
        });
        assert!(kills > 1);
    }
}

#[test]
fn an_empty_folder_neither_leaves_a_mirror_nor_founds_one_beneath_a_mount_point() {
    let mut host = Host::new(true);
    host.lose_the_disk();
    let mut leaving =
        Relay::new(host.site.path("new-relay")).with(&["--leave-mirror=0123456789abcdef"]);
    assert_eq!(leaving.try_start(), Err("MirrorMismatch".into()));
    leaving.flags.push(format!(
        "--mirror={}",
        host.site.path("new-mirror").display()
    ));
    assert_eq!(leaving.try_start(), Err("MirrorMismatch".into()));

    let (mounted, away) = (host.site.path("disk/mirror"), host.site.path("away"));
    fs::rename(&mounted, &away).unwrap();
    assert_eq!(host.relay.try_start(), Err("MirrorUnavailable".into()));
    fs::rename(&away, &mounted).unwrap();
    host.relay.start();
    assert_eq!(host.list("relay").len(), 2);
}

#[test]
fn no_damage_that_would_stop_a_store_is_copied_over_its_mirror() {
    for (file, sql) in [
        (
            "chunk_store.sqlite",
            "REPLACE INTO trim_points VALUES (x'STORE', 1, x'00')",
        ),
        (
            "log.sqlite",
            "UPDATE stores SET link = zeroblob(16) WHERE number = 1",
        ),
        (
            "log.sqlite",
            "DELETE FROM records WHERE key = (1 << 40) + 2",
        ),
        (
            "log.sqlite",
            "DELETE FROM streams WHERE key = (1 << 40) + 1",
        ),
    ] {
        let mut host = Host::new(true);
        host.relay.stop();
        spoil(
            &host.relay.data.join(file),
            &sql.replace("STORE", &host.stores[0]),
        );
        host.relay.start();
        for _ in 0..5 {
            host.admins[1]
                .write("INSERT INTO item (id, body) VALUES (random(), randomblob(1000000))");
        }
        host.admins[1].sync();
        let count = |name| metric(host.relay.address, name);
        eventually("a full copy is tried", || {
            count("mirror_copies_total") + count("mirror_failed_compactions_total") > 0
        });
        assert_eq!(count("mirror_copies_total"), 0, "{sql}");
        host.lose_the_disk();
        host.relay.start();
        assert_eq!(host.admins[0].invite("ben").count("item"), 1, "{sql}");
    }
}

#[test]
fn files_alone_fill_a_store() {
    let host = Host::new(false);
    let ada = &host.admins[1];
    host.run(&["stores", "quota", &host.stores[1], "3MB", "--data=relay"])
        .ok();
    let photo = host.site.file("photo", [7; 100_000]);
    eventually("a file is refused", || {
        ada.ok(&["file", "put", &photo]);
        ada.run(&["sync"]).json()["error"] == "StoreFull"
    });
}

#[test]
fn a_chunk_store_that_has_lost_its_end_is_filled_from_the_mirror() {
    let mut host = Host::new(true);
    host.relay.stop();
    let whole = host.list("relay");
    let chunk_store = host.relay.data.join("chunk_store.sqlite");
    spoil(&chunk_store, "DELETE FROM uploads");
    spoil(&chunk_store, "UPDATE commits SET count = 0");
    fs::remove_file(host.relay.data.join("witness")).unwrap();
    host.relay.start();
    assert_eq!(host.list("relay"), whole);
}

#[test]
fn an_update_that_stops_among_the_chunks_leaves_no_record_that_names_them() {
    let host = Host::new(false);
    let (ada, before) = (&host.admins[0], host.back_up().ok());
    let file = ada.field(
        &["file", "put", &host.site.file("photo", [8; 50_000])],
        "file",
    );
    ada.write(&format!("INSERT INTO item (id) VALUES ('{file}')"));
    ada.sync();
    let refuse =
        "CREATE TRIGGER refuse BEFORE INSERT ON uploads BEGIN SELECT raise(ABORT, 'no'); END";
    let chunk_store = rusqlite::Connection::open(host.site.path("backup/chunk_store.sqlite"));
    chunk_store.unwrap().execute_batch(refuse).unwrap();
    assert_eq!(host.back_up().error(), "CopyFailed");
    assert_eq!(host.restore("backup").ok(), before);
}

#[test]
fn a_refused_write_holds_up_neither_invites_nor_the_checkpoints_that_free_a_full_store() {
    let site = Site::new();
    let relay = Relay::new(site.path("relay"))
        .with(&["--retention", "1s"])
        .started();
    let ada = site.store(&relay.url, NOTES);
    for _ in 0..60 {
        ada.write("REPLACE INTO item (id, body) VALUES ('changing', randomblob(100000))");
    }
    ada.sync();
    let suspend = [
        "stores",
        "--json",
        "suspend",
        &ada.field(&["status"], "store"),
        "--data",
    ];
    Ran::of(circlestore(&suspend).arg(&relay.data)).ok();
    eventually("a write is refused", || {
        ada.write("INSERT INTO item (id) VALUES (random())");
        ada.run(&["sync"]).json()["error"] == "StoreSuspended"
    });
    site.device("ben")
        .ok(&["join", &ada.field(&["invite", "ben"], "code")]);
    let mut keeper = ada.spawn(&["keeper"]);
    eventually("a checkpoint is published", || {
        assert!(!keeper.has_ended());
        let listed = Ran::of(circlestore(&["stores", "--json", "list", "--data"]).arg(&relay.data));
        listed.ok()["stores"][0]["checkpoint_bytes"] != 0
    });
}

impl Host {
    /// Starts the relay on a new disk, with this in place of its mirror.
    fn start_anew_with(&mut self, mirror: &str) -> Result<(), String> {
        let wrong = format!("--mirror={}", self.site.path(mirror).display());
        let right = std::mem::replace(&mut self.relay.flags, vec![wrong]);
        self.lose_the_disk();
        let outcome = self.relay.try_start();
        self.relay.flags = right;
        outcome
    }
}

#[test]
fn an_empty_relay_founds_no_mirror_under_a_misspelling_of_one() {
    let mut host = Host::new(true);
    for mistyped in ["disk/miror", "disk/mirrro", "disc/mirror"] {
        assert_eq!(host.start_anew_with(mistyped), Err("BadMirror".into()));
        host.relay.start();
        assert_eq!(host.list("relay").len(), 2);
    }
    for name in ["mirror-2", "mirror-3", "mirror-a", "mirror-b"] {
        let place = format!("--mirror={}/{name}", host.site.path("disk").display());
        Relay::new(host.site.path(name)).with(&[&place]).start();
    }
}

#[test]
fn an_empty_relay_that_was_given_the_wrong_place_heals_once_it_is_given_the_right_one() {
    let mut host = Host::new(true);
    host.start_anew_with("disk/elsewhere").unwrap();
    host.relay.stop();
    host.relay.start();
    assert_eq!(host.admins[0].invite("ben").count("item"), 1);
}

#[test]
fn an_empty_relay_for_real_users_founds_a_mirror_only_where_its_operator_has_created_one() {
    let mut host = Host::new(true);
    host.lose_the_disk();
    let relay = |folder: &str, place: &str| {
        let mirror = format!("--mirror={}", host.site.path(place).display());
        Relay::new(host.site.path(folder)).with(&[&mirror, "--name=relay.example"])
    };
    for _ in 0..2 {
        assert_eq!(
            relay("relay", "elsewhere").try_start(),
            Err("BadMirror".into())
        );
    }
    relay("relay", "disk/mirror").start();
    assert_eq!(host.list("relay").len(), 2);
    for (folder, place) in [("second", "elsewhere"), ("third", "disk/mirrors")] {
        host.run(&["create-mirror", place]).ok();
        relay(folder, place).start();
    }
}

#[test]
fn an_empty_relay_calls_no_store_unknown_on_a_mirror_that_it_has_founded_unasked() {
    let mut host = Host::new(true);
    let write = host.admins[0].write("INSERT INTO item (id) VALUES ('later')");
    // The second start finds the mirror that the first has founded.
    for _ in 0..2 {
        host.start_anew_with("disk/elsewhere").unwrap();
        assert_ne!(
            host.admins[0].error(&["sync", "--timeout=5"]),
            "UnknownStore"
        );
        let ended = host.relay.process.take().unwrap().wait();
        assert!(!ended.status.success() && ended.stdout.contains("BadMirror"));
        host.relay.start();
    }
    host.admins[0].sync();
    assert_eq!(host.admins[0].outcome(&write), "applied");

    let ben = host.admins[0].invite("ben");
    host.run(&["create-mirror", "disk/elsewhere"]).ok();
    host.start_anew_with("disk/elsewhere").unwrap();
    assert_eq!(ben.error(&["sync"]), "UnknownStore");
}

#[test]
fn a_new_store_does_not_make_a_relay_sure_of_a_mirror_that_it_has_founded_unasked() {
    let (mut host, newer) = (Host::new(true), Site::new());
    host.start_anew_with("disk/elsewhere").unwrap();
    let dan = newer.store(&host.relay.url, NOTES);
    // The second start has a new disk again, and heals from that mirror.
    for _ in 0..2 {
        let error = host.admins[0].error(&["sync", "--timeout=5"]);
        assert_ne!(error, "UnknownStore");
        dan.sync();
        host.start_anew_with("disk/elsewhere").unwrap();
    }
    host.run(&["create-mirror", "disk/elsewhere"]).ok();
    host.start_anew_with("disk/elsewhere").unwrap();
    assert_eq!(host.admins[0].error(&["sync"]), "UnknownStore");
}

/// On loopback, such a start is the same as a relay's first. See `journal/bugs/known-28-an-unmounted-mirror-is-founded-anew.md`.
#[test]
#[should_panic(expected = "it has founded a new mirror")]
fn an_empty_relay_founds_no_mirror_in_a_place_that_is_unlike_its_own() {
    let started = Host::new(true).start_anew_with("disk/elsewhere");
    assert!(started.is_err(), "it has founded a new mirror");
}

#[test]
fn a_copy_of_a_folder_whose_mirror_lagged_takes_no_write() {
    let mut host = Host::new(true);
    host.relay.stop();
    host.relay.flags.push("--mirror-lag=1000".into());
    host.relay.start();
    // Both the copy and the mirror lack the write, as if the disk was lost before that was sent.
    let copy = |from: [&str; 2], to: [&str; 2]| {
        for (from, to) in from.into_iter().zip(to) {
            copy_folder(&host.site.path(from), &host.site.path(to));
        }
    };
    let (folders, copies) = (["relay", "disk/mirror"], ["old-relay", "old-mirror"]);
    let process = host.relay.process.as_ref().unwrap();
    process.suspend();
    copy(folders, copies);
    process.signal(rustix::process::Signal::CONT);
    host.admins[0].write("INSERT INTO item (id) VALUES ('lost')");
    host.admins[0].sync();
    host.relay.kill();
    copy(copies, folders);
    host.relay.start();
    host.admins[1].write("INSERT INTO item (id) VALUES ('on a short log')");
    assert_eq!(host.admins[1].error(&["sync"]), "RelayRestored");
}

#[test]
fn a_backup_that_was_made_while_its_stores_took_writes_does_not_pass_for_whole() {
    let mut host = Host::new(false);
    let trust = |host: &Host, backup: &str, more: &[&str]| {
        let _ = fs::remove_dir_all(host.site.path("restored"));
        let words = ["restore", backup, "--data=restored", "--nothing-lost"];
        host.run(&[&words, more].concat())
    };
    host.restrict_the_first();
    host.back_up().ok();
    host.admins[1].write("INSERT INTO item (id) VALUES ('later')");
    host.admins[1].sync();
    host.run(&["backup", "second", "--data=backup"]).ok();
    for backup in ["backup", "second"] {
        assert_eq!(trust(&host, backup, &[]).error(), "BackupMayBeOld");
        assert!(!host.site.path("restored").exists());
        let mut relay = Relay::new(host.site.path(backup)).with(&["--nothing-lost"]);
        assert_eq!(relay.try_start(), Err("BackupMayBeOld".into()));
        trust(&host, backup, &["--store", &host.stores[0]]).ok();
        host.restore(backup).ok();
    }

    host.relay.kill();
    host.back_up().ok();
    trust(&host, "backup", &[]).ok();
    host.relay.data = host.site.path("restored");
    host.relay.start();
    assert_eq!(
        host.admins[1].invite("ben").rows("SELECT id FROM item"),
        ["later"]
    );
}
