//! Disks that fill up, files that are cut short, and folders that come back from a backup.

use std::{fs::File, path::Path};

use crate::{
    NOTES, item, many_items, note,
    rig::{Device, Site, assert_agree, copy_folder},
};

const ITEM_IDS: &str = "SELECT id FROM item ORDER BY id";

fn cut(file: &Path, keep: impl Fn(u64) -> u64) {
    let file = File::options().write(true).open(file).unwrap();
    file.set_len(keep(file.metadata().unwrap().len())).unwrap();
}

/// A limit on the size of files fails writes as a full disk does, and needs no privilege.
#[cfg(target_os = "linux")]
mod full {
    use std::process::Command;

    use rustix::process::{Resource, Rlimit, prlimit};

    use super::*;
    use crate::rig::{Process, Ran};

    const ROOM: u64 = 1 << 20;

    fn cramped(device: &Device, words: &[&str]) -> Ran {
        within(ROOM, device, words)
    }

    fn within(room: u64, device: &Device, words: &[&str]) -> Ran {
        let command = device.command(words);
        let limited = format!("ulimit -f {}; exec \"$@\"", room / 512);
        Ran::of(
            Command::new("sh")
                .args(["-c", &limited, "sh"])
                .arg(command.get_program())
                .args(command.get_args()),
        )
    }

    fn set_room(process: &Process, bytes: Option<u64>) {
        prlimit(
            Some(process.pid()),
            Resource::Fsize,
            Rlimit {
                current: bytes,
                maximum: None,
            },
        )
        .unwrap();
    }

    #[track_caller]
    fn assert_out_of_room(ran: &Ran) {
        assert!(
            ["DiskFull", "StorageFailed"].contains(&ran.error().as_str()),
            "{ran:#?}"
        );
    }

    #[test]
    fn a_device_keeps_every_write_that_it_took_and_none_that_it_refused() {
        write_until_full(|_| ());
    }

    #[test]
    fn so_does_an_encrypted_one() {
        write_until_full(Device::encrypt);
    }

    fn write_until_full(prepare: fn(&Device)) {
        let site = Site::new();
        let relay = site.relay();
        let ada = site.store(&relay.url, NOTES);
        prepare(&ada);
        let attempts = (0..200)
            .map(|number| cramped(&ada, &["sql", &many_items(&number.to_string(), 10, 2000)]));
        let (taken, refused) = attempts
            .enumerate()
            .find(|(_, ran)| !ran.status.success())
            .unwrap();
        assert_out_of_room(&refused);
        assert!(taken > 0);
        assert_eq!(
            (ada.count("item"), ada.count("circlestore_outbox")),
            (taken * 10, taken)
        );
        assert_eq!(ada.invite("ben").count("item"), taken * 10);
    }

    #[test]
    fn a_join_or_a_sync_that_runs_out_of_room_goes_on_once_there_is_some() {
        let site = Site::new();
        let relay = site.relay();
        let ada = site.store(&relay.url, NOTES);
        let (ben, cleo) = (ada.invite("ben"), site.device("cleo"));
        ben.write(&item("his own"));
        for number in 0..20 {
            ada.write(&many_items(&number.to_string(), 100, 2000));
        }
        let code = ada.field(&["invite", "cleo"], "code");
        assert_out_of_room(&cramped(&ben, &["sync"]));
        assert_out_of_room(&cramped(&cleo, &["join", &code]));
        cleo.ok(&["join", &code]);
        assert_agree(&[&ada, &ben, &cleo]);
        assert_eq!(
            (cleo.count("item"), cleo.count("circlestore_conflicts")),
            (2001, 0)
        );
    }

    #[test]
    fn a_load_that_does_not_fit_an_encrypted_folder_gives_its_room_back() {
        let site = Site::new();
        let eager = ["--least-saving-bytes", "1", "--write-cost-bytes", "100000"];
        let relay = crate::rig::Relay::new(site.path("relay"))
            .with(&eager)
            .started();
        let schema = "CREATE TABLE item (id INTEGER PRIMARY KEY, name TEXT UNIQUE, stock);
                      CREATE INDEX by_stock ON item (stock, name); CREATE INDEX by_name ON item (name, stock)";
        let ada = site.store(&relay.url, schema);
        let ben = ada.invite("ben");
        ben.encrypt();
        let rows = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 5000)
                    INSERT INTO item (name) SELECT hex(randomblob(20)) FROM n";
        (0..20).for_each(|_| drop(ada.write(rows)));
        ada.sync();
        ada.spawn(&["keeper"]).await_text("\"published\"");
        for _ in 0..2 {
            assert_out_of_room(&within(8 * ROOM, &ben, &["sync"]));
            // The downloads stay, and take under 3 MB.
            let length = std::fs::metadata(ben.page_file()).unwrap().len();
            assert!(length < 4 * ROOM, "{length}");
        }
        ben.sync();
        assert_eq!(ben.count("item"), 100_000);
    }

    #[test]
    fn a_sync_with_no_timeout_gives_up_on_a_relay_that_welcomes_it_and_saves_nothing() {
        let site = Site::new();
        let relay = site.relay();
        let ada = site.store(&relay.url, NOTES);
        set_room(relay.process.as_ref().unwrap(), Some(ROOM));
        let write = ada.write(&many_items("large", 15, 100_000));
        assert_eq!(ada.error(&["sync"]), "RelayUnreachable");
        let _following = ada.follow();
        assert_eq!(ada.error(&["invite", "ben"]), "RelayUnreachable");
        set_room(relay.process.as_ref().unwrap(), None);
        crate::rig::eventually("the follower gets through", || {
            ada.outcome(&write) == "applied"
        });
    }

    #[test]
    fn a_relay_acknowledges_only_what_it_could_keep_and_resumes_by_itself() {
        let site = Site::new();
        let mut relay = site.relay();
        let ada = site.store(&relay.url, NOTES);
        let ben = ada.invite("ben");
        set_room(relay.process.as_ref().unwrap(), Some(ROOM));
        let fill = |from: usize| {
            let tries = |number: &usize| {
                ada.write(&many_items(&number.to_string(), 100, 2000));
                let ran = ada.run(&["sync", "--timeout", "5"]);
                assert!(
                    ran.status.success()
                        || ["RelayUnreachable", "SyncTimeout"].contains(&&*ran.error()),
                    "{ran:#?}"
                );
                !ran.status.success()
            };
            (from..from + 50).find(tries).unwrap() + 1
        };
        let written = fill(0);
        let saved = ada.count("circlestore_outbox WHERE kind = 'write' AND state != 'pending'");
        assert!(saved < written);

        relay.kill();
        relay.start();
        ben.sync();
        assert!(ben.count("item") >= saved * 100);
        set_room(relay.process.as_ref().unwrap(), Some(ROOM));
        let written = fill(written);
        set_room(relay.process.as_ref().unwrap(), None);
        assert_agree(&[&ada, &ben]);
        assert_eq!(
            (ben.count("item"), ben.count("circlestore_conflicts")),
            (written * 100, 0)
        );
    }
}

#[test]
fn a_truncated_device_is_named_and_takes_nothing_from_others() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.write(&many_items("a", 500, 1000));
    let (ben, broken) = (ada.invite("ben"), site.device("broken"));
    let cuts: [fn(u64) -> u64; 5] = [|size| size - 4096, |size| size / 2, |_| 4096, |_| 50, |_| 0];
    for keep in cuts {
        copy_folder(&ben.folder, &broken.folder);
        cut(&broken.folder.join("circlestore.db"), keep);
        for words in [&["status"][..], &["sync"], &["sql", "DELETE FROM item"]] {
            let expected = if keep(1 << 20) == 0 {
                "NotJoined"
            } else {
                "DatabaseDamaged"
            };
            assert_eq!(broken.error(words), expected, "{words:?}");
        }
    }
    assert_agree(&[&ada, &ben]);
    assert_eq!(ada.count("item"), 500);
}

/// Changes a page, given where a text starts in it.
type Damage = fn(&mut [u8], usize);

fn damage_pages_with(device: &Device, text: &str, damage: Damage) {
    let file = device.folder.join("circlestore.db");
    let mut bytes = std::fs::read(&file).unwrap();
    for page in bytes.chunks_mut(4096) {
        while let Some(start) = page
            .windows(text.len())
            .position(|it| it == text.as_bytes())
        {
            damage(page, start);
        }
    }
    std::fs::write(&file, bytes).unwrap();
}

fn change_the_dose(page: &mut [u8], start: usize) {
    page[start + 5] = b'9';
}

#[test]
fn a_changed_value_in_a_plain_folder_is_not_shown_as_data_and_doctor_loads_the_true_one() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    ben.write(&item("dose 10"));
    ben.sync();
    ada.sync();
    ada.write(&item("pending"));
    damage_pages_with(&ada, "dose 10", change_the_dose);
    for sql in [ITEM_IDS, "UPDATE item SET id = id || '!'"] {
        assert_eq!(ada.error(&["sql", sql]), "DatabaseDamaged");
    }
    assert!(circlestore::Device::mend(&ada.folder).unwrap());
    assert_eq!(ada.error(&["sql", ITEM_IDS]), "StoreReloading");
    ada.sync();
    assert_eq!(ada.rows(ITEM_IDS), ["dose 10", "pending"]);

    damage_pages_with(&ada, "dose 10", change_the_dose);
    assert_eq!(
        ada.ok(&["doctor"])["findings"][0]["error"],
        "DatabaseDamaged"
    );
    assert_agree(&[&ada, &ben]);
    assert_eq!(ada.rows(ITEM_IDS), ["dose 10", "pending"]);
}

#[test]
fn damage_that_no_reload_can_mend_stays_named_and_is_not_encrypted() {
    let damages: [(bool, Damage); 2] = [(false, change_the_dose), (true, |page, _| page.fill(0))];
    for (is_synced, damage) in damages {
        let site = Site::new();
        let relay = site.relay();
        let ada = site.store(&relay.url, NOTES);
        ada.write(&item("dose 10"));
        if is_synced {
            ada.sync();
        }
        damage_pages_with(&ada, "dose 10", damage);
        let key = circlestore::FolderKey::from([1; 32]);
        let encrypted = circlestore::Device::change_key(&ada.folder, None, Some(&key));
        assert_eq!(encrypted.unwrap_err().name(), "DatabaseDamaged");
        ada.run(&["doctor"]);
        assert_eq!(ada.error(&["sql", ITEM_IDS]), "DatabaseDamaged");
    }
}

#[test]
fn damage_in_the_middle_of_a_long_value_or_to_a_pages_last_sector_is_named() {
    let lose_the_end: Damage = |page, start| {
        change_the_dose(page, start);
        page[4096 - 512..].fill(0);
    };
    let lose_the_checksum: Damage = |page, start| {
        change_the_dose(page, start);
        page[4096 - 20..].fill(0);
    };
    for (padding, damage) in [
        (9000, change_the_dose as Damage),
        (0, lose_the_end),
        (9000, lose_the_end),
        (0, lose_the_checksum),
    ] {
        let site = Site::new();
        let relay = site.relay();
        let ada = site.store(
            &relay.url,
            "CREATE TABLE log (id INTEGER PRIMARY KEY, body TEXT)",
        );
        let padding = "x".repeat(padding);
        ada.write(&format!(
            "INSERT INTO log (body) VALUES ('{padding}dose 10{padding}')"
        ));
        ada.sync();
        damage_pages_with(&ada, "dose 10", damage);
        assert_eq!(
            ada.error(&["sql", "SELECT body FROM log"]),
            "DatabaseDamaged"
        );
    }
}

#[test]
fn another_sqlite_that_reads_a_plain_folder_and_moves_its_log_damages_nothing() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let other = rusqlite::Connection::open(ada.folder.join("circlestore.db")).unwrap();
    other.execute_batch("SELECT * FROM item").unwrap();
    ada.write(&many_items("a", 50, 1000));
    ada.write("DELETE FROM item WHERE rowid % 3 <> 0");
    ada.ok(&["local", "CREATE TABLE local__padded (bytes BLOB)"]);
    ada.ok(&["sql", "INSERT INTO local__padded VALUES (zeroblob(1000))"]);
    let left = ada.count("item");
    drop(other);
    assert_eq!(
        ada.rows("SELECT length(bytes) FROM local__padded"),
        ["1000"]
    );
    assert_eq!(ada.count("item"), left);
    assert_eq!(ada.ok(&["doctor"])["intact"], true);
}

#[test]
fn a_folder_that_was_made_with_a_key_has_checksums_once_it_is_plain() {
    let site = Site::new();
    let relay = site.relay();
    let (ada, key) = (site.device("ada"), site.file("key", "17".repeat(32)));
    let schema = site.file("schema.sql", NOTES);
    let with_key = |words: &[&str]| ada.ok(&[words, &["--key-file", &key]].concat());
    with_key(&[
        "init", "--relay", &relay.url, "--schema", &schema, "--user", "Ada",
    ]);
    with_key(&["sql", &item("dose 10")]);
    let key = circlestore::FolderKey::from([0x17; 32]);
    circlestore::Device::change_key(&ada.folder, Some(&key), None).unwrap();
    damage_pages_with(&ada, "dose 10", change_the_dose);
    assert_eq!(ada.error(&["sql", ITEM_IDS]), "DatabaseDamaged");
}

#[test]
fn a_page_that_is_damaged_in_the_log_of_an_open_folder_is_not_shown_as_data() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let open = circlestore::Device::open(&ada.folder, Default::default()).unwrap();
    ada.write(&item("dose 10"));
    let log = ada.folder.join("circlestore.db-wal");
    let mut bytes = std::fs::read(&log).unwrap();
    while let Some(start) = bytes.windows(7).position(|it| it == b"dose 10") {
        change_the_dose(&mut bytes, start);
    }
    std::fs::write(&log, bytes).unwrap();
    assert_eq!(
        open.query(ITEM_IDS, &[]).unwrap_err().name(),
        "DatabaseDamaged"
    );
}

#[test]
fn damage_to_the_log_that_a_killed_process_has_left_takes_back_no_write_unnoticed() {
    let site = Site::new();
    let relay = site.relay();
    let (ada, killed) = (site.store(&relay.url, NOTES), site.device("killed"));
    let open = circlestore::Device::open(&ada.folder, Default::default()).unwrap();
    let log_of = |device: &Device| device.folder.join("circlestore.db-wal");
    open.execute(&item("first"), &[]).unwrap();
    let first_end = std::fs::read(log_of(&ada)).unwrap().len();
    open.execute(&item("second"), &[]).unwrap();
    let intact = std::fs::read(log_of(&ada)).unwrap();
    let leave_with = |log: &[u8]| {
        copy_folder(&ada.folder, &killed.folder);
        std::fs::write(log_of(&killed), log).unwrap();
    };
    let flipped = |at: usize| {
        let mut bytes = intact.clone();
        bytes[at] ^= 1;
        bytes
    };

    // What follows the last synced commit may have been torn.
    leave_with(&[&intact[..], &intact[32..3000]].concat());
    assert_eq!(killed.rows(ITEM_IDS), ["first", "second"]);
    let damaged = [0, 17, 33, 100, intact.len() - 1, first_end + 100].map(flipped);
    for log in [20, first_end]
        .map(|it| intact[..it].to_vec())
        .iter()
        .chain(&damaged)
    {
        leave_with(log);
        assert_eq!(killed.error(&["sql", ITEM_IDS]), "DatabaseDamaged");
        assert!(std::fs::read(log_of(&killed)).unwrap() == *log);
    }
    drop(open);
    assert_eq!(
        killed.ok(&["doctor"])["findings"][0]["error"],
        "DatabaseDamaged"
    );
    killed.sync();
    assert_eq!(killed.rows(ITEM_IDS), ["first"]);
}

#[test]
fn a_killed_processs_log_that_is_emptied_or_deleted_takes_back_no_commit_unnoticed() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.write(&item("first"));
    ada.ok(&["local", "CREATE TABLE local__draft (text)"]);
    let commits = [item("second"), "INSERT INTO local__draft VALUES (1)".into()];
    for (index, (sql, is_deleted)) in commits
        .iter()
        .flat_map(|it| [(it, true), (it, false)])
        .enumerate()
    {
        let [live, killed] = ["live", "killed"].map(|it| site.device(&format!("{it}{index}")));
        copy_folder(&ada.folder, &live.folder);
        let open = circlestore::Device::open(&live.folder, Default::default()).unwrap();
        open.execute(sql, &[]).unwrap();
        copy_folder(&live.folder, &killed.folder);
        let log = killed.folder.join("circlestore.db-wal");
        match is_deleted {
            true => std::fs::remove_file(log).unwrap(),
            false => std::fs::write(log, []).unwrap(),
        }

        // Looking does not use the evidence up.
        assert_eq!(killed.error(&["sql", ITEM_IDS]), "DatabaseDamaged");
        assert_eq!(killed.error(&["sql", &item("third")]), "DatabaseDamaged");
        assert_eq!(
            killed.ok(&["doctor"])["findings"][0]["error"],
            "DatabaseDamaged"
        );
        killed.sync();
        assert_eq!(killed.rows(ITEM_IDS), ["first"]);
    }
}

#[test]
fn a_log_that_another_sqlite_has_moved_or_a_backup_has_replaced_is_no_damage() {
    let site = Site::new();
    let relay = site.relay();
    let (ada, killed) = (site.store(&relay.url, NOTES), site.device("killed"));
    let (file, backup) = (killed.folder.join("circlestore.db"), site.path("backup.db"));
    std::fs::copy(ada.folder.join("circlestore.db"), &backup).unwrap();
    ada.write(&item("first"));
    let open = circlestore::Device::open(&ada.folder, Default::default()).unwrap();
    open.execute(&item("second"), &[]).unwrap();
    let mark = |device: &Device| device.folder.join("circlestore.db-synced");
    let old_mark = std::fs::read(mark(&ada)).unwrap();
    open.execute(&item("third"), &[]).unwrap();
    let leave_without_a_log = || {
        copy_folder(&ada.folder, &killed.folder);
        let other = rusqlite::Connection::open(&file).unwrap();
        other
            .execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")
            .unwrap();
        drop(other);
        assert!(mark(&killed).exists() && !killed.folder.join("circlestore.db-wal").exists());
    };

    leave_without_a_log();
    assert_eq!(killed.rows(ITEM_IDS), ["first", "second", "third"]);
    // A power cut can leave any earlier mark.
    leave_without_a_log();
    std::fs::write(mark(&killed), old_mark).unwrap();
    assert_eq!(killed.rows(ITEM_IDS), ["first", "second", "third"]);
    leave_without_a_log();
    std::fs::copy(&backup, &file).unwrap();
    assert_eq!(killed.count("item"), 0);
}

// Known issue K62.
#[test]
#[should_panic(expected = "the folder has the row in the clear")]
fn a_folder_that_is_given_no_key_has_no_row_in_the_clear() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.write(&item("dose 10"));
    let files = std::fs::read_dir(&ada.folder).unwrap();
    let mut contents = files.filter_map(|it| std::fs::read(it.unwrap().path()).ok());
    let is_clear = contents.any(|bytes| bytes.windows(7).any(|it| it == b"dose 10"));
    assert!(!is_clear, "the folder has the row in the clear");
}

/// Where a page file has the parity of its last blocks.
const TAIL_PARITY: usize = 8256;

#[test]
fn damage_to_an_encrypted_folder_is_named_even_in_its_last_commit() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.encrypt();
    ada.write(&many_items("a", 500, 1000));
    ada.write(&item("pending"));
    let intact = std::fs::read(ada.page_file()).unwrap();
    let damages: [fn(&mut Vec<u8>); 5] = [
        |file| file.truncate(file.len() - 1),
        |file| file.truncate(file.len() / 2),
        |file| file.truncate(50_000),
        |file| {
            *file.last_mut().unwrap() ^= 1;
            file[TAIL_PARITY] ^= 1;
        },
        |file| {
            file.iter_mut()
                .skip(100_000)
                .step_by(5000)
                .for_each(|it| *it ^= 1)
        },
    ];
    for damage in damages {
        let mut bytes = intact.clone();
        damage(&mut bytes);
        std::fs::write(ada.page_file(), &bytes).unwrap();
        assert_eq!(ada.error(&["sql", "SELECT * FROM item"]), "DatabaseDamaged");
        assert!(std::fs::read(ada.page_file()).unwrap() == bytes);
    }
}

#[test]
fn a_relay_refuses_to_serve_a_truncated_log() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    for number in 0..5 {
        ada.write(&many_items(&number.to_string(), 100, 1000));
        ada.sync();
    }
    relay.kill();
    copy_folder(&relay.data, &site.path("intact"));
    cut(&relay.data.join("log.sqlite-wal"), |size| size / 2);
    assert_eq!(relay.try_start().unwrap_err(), "LogTruncated");

    copy_folder(&site.path("intact"), &relay.data);
    relay.flags.push("--nothing-lost".into());
    relay.start();
    assert_eq!(ada.invite("ben").count("item"), 500);
    relay.stop();
    cut(&relay.data.join("log.sqlite"), |size| size / 2);
    assert_eq!(relay.try_start().unwrap_err(), "LogDamaged");
}

#[test]
fn a_device_restored_from_a_backup_applies_nothing_twice_and_goes_on() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    let circle = ben.circle("team", &["ada"]);
    let both = |id| format!("{}; {}", item(id), note(&circle, id));
    let in_backup = ben.write(&both("1 pending in the backup"));
    copy_folder(&ben.folder, &site.path("backup"));
    ben.write(&both("2 after the backup"));
    ben.sync();

    copy_folder(&site.path("backup"), &ben.folder);
    let after_restoring = ben.write(&both("3 after restoring"));
    assert_agree(&[&ben, &ada]);
    assert_eq!(
        [ben.outcome(&in_backup), ben.outcome(&after_restoring)],
        ["applied"; 2]
    );
    for device in [&ada, &ben] {
        assert_eq!(
            device.rows(ITEM_IDS),
            [
                "1 pending in the backup",
                "2 after the backup",
                "3 after restoring"
            ]
        );
        assert_eq!(
            (device.count("note"), device.count("circlestore_conflicts")),
            (3, 0)
        );
    }
}

#[test]
fn a_relay_on_a_copied_folder_takes_no_write_that_a_revoked_user_could_read() {
    for how in ["replaced", "overwritten", "a backup"] {
        let site = Site::new();
        let mut relay = site.relay();
        let ada = site.store(&relay.url, NOTES);
        let ([ben, eve], old) = (["ben", "eve"].map(|it| ada.invite(it)), site.path("old"));
        assert_agree(&[&ada, &ben, &eve]);
        relay.stop();
        match how {
            "a backup" => {
                _ = ada.ok(&[
                    "backup",
                    old.to_str().unwrap(),
                    "--data",
                    relay.data.to_str().unwrap(),
                ])
            }
            _ => copy_folder(&relay.data, &old),
        }
        relay.start();
        ada.ok(&["revoke", "eve"]);
        ada.sync();
        relay.stop();
        if how == "overwritten" {
            let files = std::fs::read_dir(&old).unwrap().map(|it| it.unwrap());
            for file in files.filter(|it| it.path().is_file()) {
                std::fs::copy(file.path(), relay.data.join(file.file_name())).unwrap();
            }
        } else {
            copy_folder(&old, &relay.data);
        }

        let secret = ben.write(&item("secret"));
        relay.start();
        assert_eq!(ben.error(&["sync"]), "RelayRestored", "{how}");
        relay.kill();
        relay.start();
        assert_eq!(ben.error(&["sync"]), "RelayRestored", "{how}");
        ada.ok(&["restart"]);
        ada.sync();
        ben.sync();
        assert_eq!(ben.outcome(&secret), "applied");
        assert_eq!(
            ben.rows("SELECT name FROM circlestore_former_users"),
            ["eve"]
        );
    }
}

#[test]
fn a_relay_restored_from_an_old_backup_is_caught_even_once_its_log_has_grown_again() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    relay.stop();
    copy_folder(&relay.data, &site.path("old"));
    relay.start();
    ada.write(&item("saved"));
    ada.sync();
    relay.stop();
    copy_folder(&relay.data, &site.path("newest"));
    copy_folder(&site.path("old"), &relay.data);
    relay.start();

    let pending = ada.write(&item("pending"));
    assert_eq!(ada.error(&["sync"]), "RelayRolledBack");
    for id in ["x", "y", "z"] {
        ben.write(&item(id));
    }
    assert_eq!(ben.error(&["sync"]), "RelayRestored");
    // A relay that is told to trust its folder, and has not heard from her, lets him take its log past her position.
    relay.stop();
    relay.flags.push("--nothing-lost".into());
    copy_folder(&site.path("old"), &relay.data);
    relay.start();
    ben.sync();
    assert_eq!(ada.error(&["sync"]), "RelayRolledBack");
    assert_eq!(ada.rows(ITEM_IDS), ["pending", "saved"]);

    relay.stop();
    copy_folder(&site.path("newest"), &relay.data);
    relay.start();
    ada.sync();
    assert_eq!(ada.outcome(&pending), "applied");
}

#[test]
fn doctor_salvages_the_whole_commits_of_a_damaged_encrypted_folder() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    ben.encrypt();
    for id in ["a", "b", "c"] {
        ben.write(&item(id));
    }
    let last_commit = std::fs::read(ben.page_file()).unwrap().len();
    ben.write(&item("damaged"));
    let mut bytes = std::fs::read(ben.page_file()).unwrap();
    bytes[last_commit] ^= 1;
    std::fs::write(ben.page_file(), &bytes).unwrap();
    assert_eq!(ben.count("item"), 4);
    bytes[TAIL_PARITY] ^= 1;
    std::fs::write(ben.page_file(), &bytes).unwrap();
    assert_eq!(ben.error(&["sync"]), "DatabaseDamaged");

    assert_eq!(
        ben.ok(&["doctor"])["findings"][0]["error"],
        "DatabaseDamaged"
    );
    ben.write(&item("d"));
    assert_agree(&[&ben, &ada]);
    assert_eq!(ada.rows(ITEM_IDS), ["a", "b", "c", "d"]);
}

#[test]
fn a_backup_that_is_made_of_hard_links_outlasts_a_change_of_key() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.write(&item("pending"));
    ada.encrypt();
    let new = site.file("new.key", "07".repeat(32));
    for words in [&["--new-key-file", &new][..], &["--decrypt"]] {
        let [live, backup] = ["live", "backup"].map(|name| site.device(name));
        for device in [&live, &backup] {
            copy_folder(&ada.folder, &device.folder);
            std::fs::copy(ada.key_file(), device.key_file()).unwrap();
        }
        std::fs::remove_file(backup.page_file()).unwrap();
        std::fs::hard_link(live.page_file(), backup.page_file()).unwrap();
        live.ok(&[&["rekey"], words].concat());
        assert_eq!(backup.rows(ITEM_IDS), ["pending"]);
    }
}
