//! A disk on which single system calls fail.

use std::{fs, path::PathBuf, process::Command};

use crate::{
    NOTES,
    folders::renumber,
    item,
    rig::{Device, Process, Ran, Relay, Site, assert_agree, copy_folder, eventually},
};

/// Runs commands with the library of `rig/failing_calls.c`, which explains the settings.
struct FailingDisk {
    library: PathBuf,
    flag: PathBuf,
    struck: PathBuf,
}

impl FailingDisk {
    fn new(site: &Site) -> Self {
        let source = site.file("faults.c", include_str!("../rig/failing_calls.c"));
        let library = site.path("faults.so");
        let mut compile = Command::new("cc");
        compile.args(["-w", "-shared", "-fPIC", &source, "-ldl", "-o"]);
        let compiled = Ran::of(compile.arg(&library));
        assert!(compiled.status.success(), "{compiled:#?}");
        Self {
            library,
            flag: site.path("failing"),
            struck: site.path("struck"),
        }
    }

    fn spawn(&self, device: &Device, words: &[&str], settings: &[(&str, &str)]) -> Process {
        let _ = fs::remove_file(&self.struck);
        let mut command = device.command(words);
        command
            .env("LD_PRELOAD", &self.library)
            .env("FAULT_FLAG", &self.flag)
            .env("FAULT_STRUCK", &self.struck);
        for (name, value) in settings {
            command.env(format!("FAULT_{name}"), value);
        }
        Process::spawn(&mut command)
    }

    fn set_failing(&self, is_failing: bool) {
        match is_failing {
            true => fs::write(&self.flag, "").unwrap(),
            false => fs::remove_file(&self.flag).unwrap(),
        }
    }

    fn has_struck(&self) -> bool {
        self.struck.exists()
    }
}

/// Runs `rekey` on copies of a folder, with each of its syncs and writes failing in turn. `which` is
/// `ONLY` or `FROM`. `check` gets the error's name, and whether the old key and the new one open the copy.
fn rekey_with_each_fault(which: &str, check: impl Fn(Option<&str>, bool, bool) -> bool) {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.write(&item("only here"));
    let (disk, copy) = (FailingDisk::new(&site), site.device("copy"));
    disk.set_failing(true);
    let opens_with = |key: Option<[u8; 32]>| {
        let options = circlestore::Options {
            key: key.map(Into::into),
            ..Default::default()
        };
        match circlestore::Device::open(&copy.folder, options) {
            Ok(device) => device.query("SELECT * FROM item", &[]).unwrap().rows.len() == 1,
            Err(error) => {
                assert_eq!(error.name(), "WrongKey");
                false
            }
        }
    };
    let new_key_file = site.file("new.key", "07".repeat(32));
    let (old_key, new_key) = (Some(Device::KEY), Some([7; 32]));
    for (old, new) in [(None, new_key), (old_key, new_key), (old_key, None)] {
        if old.is_some() && !ada.key_file().exists() {
            ada.encrypt();
            fs::copy(ada.key_file(), copy.key_file()).unwrap();
        }
        let words = match new {
            Some(_) => vec!["rekey", "--new-key-file", &new_key_file],
            None => vec!["rekey", "--decrypt"],
        };
        for call in ["sync", "write"] {
            for number in (1..).map(|it: u32| it.to_string()) {
                copy_folder(&ada.folder, &copy.folder);
                let settings = [("CALL", call), ("PATH", "/copy"), (which, &number)];
                let ran = disk.spawn(&copy, &words, &settings).wait();
                if !disk.has_struck() {
                    ran.ok();
                    break;
                }
                let error = (!ran.status.success()).then(|| ran.error());
                let is_in_the_clear = copy.has_on_disk("only here");
                assert!(error.is_some() || is_in_the_clear == new.is_none());
                let opens = (opens_with(old), opens_with(new));
                assert!(
                    check(error.as_deref(), opens.0, opens.1),
                    "{call} {number}: the old and the new key open it: {opens:?}, after {ran:#?}"
                );
            }
        }
    }
}

#[test]
fn after_one_failed_call_a_change_of_key_either_succeeds_or_leaves_the_old_key() {
    rekey_with_each_fault("ONLY", |error, old, new| {
        (old, new) == (error.is_some(), error.is_none())
    });
}

#[test]
fn a_change_of_key_on_a_disk_that_stays_broken_says_when_both_keys_must_be_kept() {
    rekey_with_each_fault("FROM", |error, old, new| {
        let has_changed = matches!(error, None | Some("KeyChangeUnfinished"));
        (old, new) == (!has_changed, has_changed)
    });
}

#[test]
fn a_failed_look_at_a_file_is_never_taken_for_its_absence() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    renumber(&ada, 0, 1);
    // A killed follower leaves the last commit only in the write-ahead log.
    let following = ada.follow();
    ada.ok(&["local", "CREATE TABLE local__draft (body)"]);
    ada.ok(&["sql", "INSERT INTO local__draft VALUES (1)"]);
    following.kill();
    fs::remove_file(ada.folder.join("sync.doorbell")).unwrap();
    let (disk, copy) = (FailingDisk::new(&site), site.device("copy"));
    disk.set_failing(true);
    for number in (1..).map(|it: u32| it.to_string()) {
        copy_folder(&ada.folder, &copy.folder);
        let settings = [("CALL", "stat"), ("PATH", "/copy"), ("ONLY", &number)];
        let ran = disk.spawn(&copy, &["sync"], &settings).wait();
        if !disk.has_struck() {
            break;
        }
        assert!(
            ran.status.success() || ran.error() == "StorageFailed",
            "{ran:#?}"
        );
        assert_eq!(copy.count("local__draft"), 1, "stat {number}");
    }
}

#[test]
fn a_follower_whose_disk_is_full_when_it_is_revoked_purges_once_there_is_room() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.write(&item("Marchetti"));
    let ben = ada.invite("ben");
    let disk = FailingDisk::new(&site);
    let settings = [("CALL", "write"), ("PATH", "-wal")];
    let mut following = disk.spawn(&ben, &["sync", "--follow"], &settings);
    following.await_text("\"connected\"");
    ben.sync();
    disk.set_failing(true);
    ada.change(&["revoke", "ben"]);
    following.await_text("DiskFull");
    disk.set_failing(false);
    following.wait();
    assert!(!ben.has_on_disk("Marchetti"));
}

#[test]
fn no_other_process_sees_a_commit_whose_sync_then_fails() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.encrypt();
    ada.write(&item("earlier"));
    let disk = FailingDisk::new(&site);
    disk.set_failing(true);
    let settings = [("CALL", "sync"), ("PATH", ".pages"), ("HANGS", "")];
    let writing = disk.spawn(&ada, &["sql", &item("failed")], &settings);
    eventually("the commit waits for its sync", || disk.has_struck());
    assert_eq!(ada.count("item"), 1);
    disk.set_failing(false);
    assert_eq!(writing.wait().error(), "StorageFailed");
    ada.write(&item("worked"));
    let ben = ada.invite("ben");
    assert_agree(&[&ada, &ben]);
    assert_eq!(
        ben.rows("SELECT id FROM item ORDER BY id"),
        ["earlier", "worked"]
    );
}

#[test]
fn a_relays_folder_never_takes_a_failed_look_at_a_file_for_its_absence() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let disk = FailingDisk::new(&site);
    disk.set_failing(true);
    let [data, backup, restored] =
        ["relay", "backup", "restored"].map(|it| site.path(it).to_str().unwrap().to_owned());
    let backing_up = ["backup", &backup, "--data", &data];
    ada.ok(&backing_up);
    let restoring = ["restore", &backup, "--data", &restored];
    for (words, file) in [
        (restoring, "/backup/retired"),
        (restoring, "/backup/log.sqlite"),
        (backing_up, "/relay/witness"),
    ] {
        let settings = [("CALL", "stat"), ("PATH", file), ("ONLY", "1")];
        let ran = disk.spawn(&ada, &words, &settings).wait();
        assert!(disk.has_struck());
        assert_eq!(ran.error(), "FolderUnusable", "{file}");
    }
}

#[test]
fn a_plain_folder_that_is_opened_on_a_full_disk_says_that_the_disk_is_full() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let disk = FailingDisk::new(&site);
    disk.set_failing(true);
    let settings = [("CALL", "write"), ("PATH", "-shm")];
    let writing = disk.spawn(&ada, &["sql", &item("refused")], &settings);
    assert_eq!(
        writing.wait().error(),
        "DiskFull",
        "a full disk is not named"
    );
}

#[test]
fn a_plain_folder_that_is_opened_on_a_full_disk_can_be_read() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    // A killed follower leaves the last commit only in the write-ahead log.
    let mut following = ada.follow();
    following.await_text("\"connected\"");
    ada.write(&item("Marchetti"));
    following.kill();
    let disk = FailingDisk::new(&site);
    disk.set_failing(true);
    let settings = [("CALL", "write"), ("PATH", "circlestore.db")];
    for words in [&["sql", "SELECT id FROM item"][..], &["status"]] {
        let ran = disk.spawn(&ada, words, &settings).wait();
        assert!(disk.has_struck() && ran.status.success(), "{ran:#?}");
        assert!(words == ["status"] || ran.stdout.contains("Marchetti"));
    }
}

#[test]
fn a_follower_that_starts_on_a_full_disk_goes_on_once_there_is_room() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    ada.write(&item("Marchetti"));
    ada.sync();
    let disk = FailingDisk::new(&site);
    disk.set_failing(true);
    let settings = [("CALL", "write"), ("PATH", "circlestore.db")];
    let mut following = disk.spawn(&ben, &["sync", "--follow"], &settings);
    following.await_text("DiskFull");
    disk.set_failing(false);
    eventually("the follower has the write", || ben.count("item") == 1);
}

#[test]
fn a_failed_look_at_a_remembered_setting_is_not_taken_for_its_absence() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let disk = FailingDisk::new(&site);
    disk.set_failing(true);
    for file in ["ca.pem", "allow-plain"] {
        let ran = disk
            .spawn(&ada, &["sync"], &[("CALL", "stat"), ("PATH", file)])
            .wait();
        assert_eq!(ran.error(), "StorageFailed", "{file}");
    }
}

#[test]
fn a_follower_stops_at_a_signal_that_comes_while_it_is_setting_up_its_handlers() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let disk = FailingDisk::new(&site);
    disk.set_failing(true);
    let settings = [("CALL", "sigaction"), ("PATH", ""), ("ONLY", "1")];
    let ran = disk.spawn(&ada, &["sync", "--follow"], &settings).wait();
    assert!(disk.has_struck() && ran.status.success(), "{ran:#?}");
}

/// Has each sync of a write to a plain folder fail in turn, and then kills the follower that kept the
/// write-ahead log open. `which` is `ONLY` or `FROM`. Returns the last error.
fn fail_each_sync_and_recover(which: &str) -> String {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (disk, mut error) = (FailingDisk::new(&site), String::new());
    disk.set_failing(true);
    for number in (1..).map(|it: u32| it.to_string()) {
        let mut following = ada.follow();
        following.await_text("\"connected\"");
        ada.write(&item(&format!("before {number}")));
        ada.sync();
        let rows = ada.count("item");
        let settings = [("CALL", "sync"), ("PATH", "-wal"), (which, &number)];
        let ran = disk.spawn(&ada, &["sql", &item(&number)], &settings).wait();
        following.kill();
        let worked = ran.status.success();
        assert_eq!(ada.count("item"), rows + usize::from(worked), "{ran:#?}");
        if !disk.has_struck() {
            break;
        }
        if !worked {
            error = ran.error();
        }
    }
    error
}

#[test]
fn a_commit_whose_sync_has_failed_is_not_recovered_from_the_write_ahead_log() {
    assert_eq!(fail_each_sync_and_recover("ONLY"), "StorageFailed");
}

/// Kills a write in each of its syncs, while this process has the folder open. What `count` then finds must
/// still be so once this process has been killed too, which leaves what a copy of the folder has.
fn kill_in_each_sync(is_encrypted: bool, count: impl Fn(&Device, &circlestore::Device) -> usize) {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (disk, copy) = (FailingDisk::new(&site), site.device("copy"));
    if is_encrypted {
        ada.encrypt();
        fs::copy(ada.key_file(), copy.key_file()).unwrap();
    }
    let options = circlestore::Options {
        key: is_encrypted.then(|| Device::KEY.into()),
        ..Default::default()
    };
    let bystander = circlestore::Device::open(&ada.folder, options).unwrap();
    disk.set_failing(true);
    for number in 1.. {
        ada.write(&item(&format!("before {number}")));
        count(&ada, &bystander);
        let only = number.to_string();
        let settings = [
            ("CALL", "sync"),
            ("PATH", "circlestore.db"),
            ("ONLY", &only),
            ("HANGS", ""),
        ];
        let mut writing = disk.spawn(&ada, &["sql", &item(&only)], &settings);
        eventually("the write hangs or ends", || {
            disk.has_struck() || writing.has_ended()
        });
        if !disk.has_struck() {
            assert!(writing.wait().status.success() && number > 1);
            break;
        }
        // A commit that is still under way holds up no reader.
        count(&ada, &bystander);
        writing.kill();
        let rows = count(&ada, &bystander);
        copy_folder(&ada.folder, &copy.folder);
        assert_eq!(copy.count("item"), rows, "sync {number}");
    }
}

#[test]
fn a_killed_commit_that_a_new_process_has_not_seen_never_takes_effect() {
    for is_encrypted in [false, true] {
        kill_in_each_sync(is_encrypted, |ada, _| ada.count("item"));
    }
}

#[test]
fn a_killed_commit_that_a_running_process_has_not_seen_never_takes_effect() {
    let select = "SELECT * FROM item";
    for is_encrypted in [false, true] {
        kill_in_each_sync(is_encrypted, |_, it| {
            it.query(select, &[]).unwrap().rows.len()
        });
    }
}

#[test]
fn nor_does_one_that_a_process_has_not_seen_which_the_disk_keeps_from_writing() {
    let site = Site::new();
    let disk = FailingDisk::new(&site);
    disk.set_failing(true);
    let settings = [("CALL", "write"), ("PATH", "-wal")];
    kill_in_each_sync(false, |ada, _| {
        let reading = disk.spawn(ada, &["sql", "SELECT * FROM item"], &settings);
        reading.wait().ok()["rows"].as_array().unwrap().len()
    });
}

#[test]
fn a_failed_commit_is_in_doubt_if_the_disk_does_not_confirm_that_it_is_gone() {
    assert_eq!(fail_each_sync_and_recover("FROM"), "CommitInDoubt");
}

#[test]
fn a_failed_commit_to_an_encrypted_folder_is_in_doubt_then_too() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.encrypt();
    let disk = FailingDisk::new(&site);
    disk.set_failing(true);
    let settings = [("CALL", "sync"), ("PATH", ".pages")];
    let writing = disk.spawn(&ada, &["sql", &item("failed")], &settings);
    assert_eq!(writing.wait().error(), "CommitInDoubt");
    assert_eq!(ada.count("item"), 0);
}

#[test]
fn a_commit_that_a_disk_stores_as_it_breaks_counts_only_if_it_is_said_to_be_in_doubt() {
    let mut wrong = Vec::new();
    for file in ["-wal", ".pages"] {
        let site = Site::new();
        let relay = site.relay();
        let ada = site.store(&relay.url, NOTES);
        if file == ".pages" {
            ada.encrypt();
        }
        let (disk, mut counted) = (FailingDisk::new(&site), 0);
        disk.set_failing(true);
        for number in (1..).map(|it: u32| it.to_string()) {
            // A reader that is killed leaves the write-ahead log to be recovered.
            let mut following = ada.follow();
            following.await_text("\"connected\"");
            let rows = ada.count("item");
            let settings = [
                ("CALL", "write"),
                ("PATH", file),
                ("ONLY", &number),
                ("STORES", ""),
            ];
            let ran = disk.spawn(&ada, &["sql", &item(&number)], &settings).wait();
            following.kill();
            if !disk.has_struck() || ran.status.success() {
                break;
            }
            if ada.count("item") > rows {
                counted += 1;
                wrong.extend((ran.error() != "CommitInDoubt").then_some((file, number)));
            }
        }
        assert!(counted > 0, "no failed commit was stored whole");
    }
    assert_eq!(wrong, []);
}

#[test]
fn a_first_backup_that_is_killed_at_any_moment_is_not_restored_as_if_it_were_whole() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let other_site = Site::new();
    other_site.store(&relay.url, NOTES);
    let disk = FailingDisk::new(&site);
    disk.set_failing(true);
    for call in 1.. {
        let [data, backup, restored] = ["relay", &format!("{call}/backup"), &format!("{call}/new")]
            .map(|it| site.path(it).to_str().unwrap().to_owned());
        let (backing_up, from) = (["backup", &backup, "--data", &data], call.to_string());
        let hanging = [
            ("CALL", "sync"),
            ("PATH", "/backup/chunk_store"),
            ("FROM", &from),
            ("HANGS", "1"),
        ];
        let mut process = disk.spawn(&ada, &backing_up, &hanging);
        eventually("the backup hangs or ends", || {
            disk.has_struck() || process.has_ended()
        });
        drop(process);
        let restores_both = || {
            let ran = ada.run(&["restore", &backup, "--data", &restored]);
            let stores = ran.status.success().then(|| ran.ok()["stores"].clone());
            stores.map(|it| it.as_array().unwrap().len() == 2)
        };
        assert_ne!(restores_both(), Some(false), "killed at sync {call}");

        ada.ok(&backing_up);
        assert_eq!(restores_both(), Some(true));
        let files = fs::read_dir(&backup).unwrap().map(|it| it.unwrap().path());
        let folders: Vec<_> = files.filter(|it| it.is_dir()).collect();
        assert_eq!(folders, [PathBuf::from(&backup).join("snapshots")]);
        if !disk.has_struck() {
            break;
        }
    }
}

#[test]
fn a_relay_that_is_killed_while_it_creates_its_log_starts_again() {
    let site = Site::new();
    let (disk, nobody) = (FailingDisk::new(&site), site.device("nobody"));
    disk.set_failing(true);
    for call in 1.. {
        let (data, from) = (site.path(&format!("relay{call}")), call.to_string());
        let words = [
            "relay",
            "--listen=127.0.0.1:0",
            "--data",
            data.to_str().unwrap(),
        ];
        let hanging = [
            ("CALL", "sync"),
            ("PATH", "/log.sqlite"),
            ("FROM", &from),
            ("HANGS", "1"),
        ];
        let process = disk.spawn(&nobody, &words, &hanging);
        eventually("the relay hangs or listens", || {
            disk.has_struck() || !process.stdout().is_empty()
        });
        drop(process);
        assert_eq!(
            Relay::new(data).try_start(),
            Ok(()),
            "killed at sync {call}"
        );
        if !disk.has_struck() {
            break;
        }
    }
}

#[test]
fn a_restore_and_a_deletion_that_are_killed_at_any_sync_end_when_they_are_repeated() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.write(&item("saved"));
    ada.sync();
    relay.stop();
    let [original, backup, data] =
        ["relay", "backup", "new"].map(|it| site.path(it).to_str().unwrap().to_owned());
    ada.ok(&["backup", &backup, "--data", &original]);
    let (disk, id) = (FailingDisk::new(&site), ada.field(&["status"], "store"));
    disk.set_failing(true);
    let stores = |words: &[&str]| ada.ok(&[&["stores"], words, &["--data", &data]].concat());
    let is_erased = || {
        let listed = ada.run(&["stores", "list", "--data", &data]).json();
        listed["stores"].as_array().is_some_and(Vec::is_empty)
    };
    for call in 1.. {
        let from = call.to_string();
        let hanging = [
            ("CALL", "sync"),
            ("PATH", ".sqlite-wal"),
            ("FROM", &from),
            ("HANGS", "1"),
        ];
        let was_killed = |words: &[&str], is_done: &dyn Fn() -> bool| {
            let mut process = disk.spawn(&ada, words, &hanging);
            eventually("it hangs or is done", || {
                disk.has_struck() || process.has_ended() || is_done()
            });
            disk.has_struck()
        };
        let restoring = ["restore", &backup, "--data", &data];
        let restore_was_killed = was_killed(&restoring, &|| false);
        ada.ok(&restoring);
        let whole = ada.ok(&["stores", "list", "--data", &original]);
        assert_eq!(stores(&["list"]), whole, "killed at sync {call}");

        stores(&["suspend", &id]);
        stores(&["delete", &id, "--yes"]);
        let serving = ["relay", "--listen", "127.0.0.1:0", "--data", &data];
        let relay_was_killed = was_killed(&serving, &is_erased);
        let mut erasing = Relay::new(data.clone().into()).started();
        eventually("it is erased", is_erased);
        erasing.stop();
        stores(&["reinstate", &id]);
        if !restore_was_killed && !relay_was_killed {
            assert!(call > 3);
            break;
        }
    }
}
