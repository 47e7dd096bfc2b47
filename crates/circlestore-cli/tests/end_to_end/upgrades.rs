//! What earlier versions wrote, in the hands of this version.

use std::{fs, path::Path, process::Command};

use circlestore_relay::engine::Embedded;
use rusqlite::Connection;
use serde_json::Value;

use crate::{
    NOTES,
    fixtures::{databases, digests},
    item,
    rig::{Process, Relay, Site, assert_agree, circlestore, copy_folder, eventually},
};

fn unpack_folders_of(version: &str) -> Site {
    unpack_archive(&format!("{version}/folders"))
}

fn unpack_archive(name: &str) -> Site {
    let site = Site::new();
    let archive =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../compatibility/{name}.tar.gz"));
    let mut tar = Command::new("tar");
    assert!(
        tar.arg("-xzf")
            .arg(archive)
            .current_dir(site.path(""))
            .status()
            .unwrap()
            .success()
    );
    site
}

const EARLIER_VERSIONS: [u32; 4] = [5, 6, 7, 8];

fn unpack(version: u32) -> (Site, Value) {
    let site = unpack_folders_of(&format!("version-{version}"));
    let facts = serde_json::from_slice(&fs::read(site.path("facts.json")).unwrap());
    (site, facts.unwrap())
}

fn ask(database: &Path, sql: &str) -> String {
    let connection = Connection::open(database).unwrap();
    connection.query_one(sql, [], |row| row.get(0)).unwrap()
}

/// Every pending write applies, the loads end, and all goes on in the newest format.
fn carry_on(site: &Site, facts: &Value, relay: &Relay) {
    let names = ["ada", "ben", "cleo"];
    let [ada, ben, cleo] = &names.map(|name| site.device(name));
    assert_eq!([ada, ben, cleo].map(databases), [1, 2, 2]);
    for (name, device) in names.into_iter().zip([ada, ben, cleo]) {
        assert_eq!(digests(device), facts["digests"][name]);
        device.ok(&["relays", &relay.url]);
    }
    // The pending writes go out in the newest format. Ben is no admin, and raises the store all the same.
    assert_eq!(ben.ok(&["upgrade"])["done"], false);
    ben.sync();
    assert_eq!(ben.ok(&["upgrade"])["done"], true);
    assert_agree(&[ada, ben, cleo]);
    assert_eq!(ada.ok(&["upgrade"])["done"], true);
    for (name, device) in names.into_iter().zip([ada, ben, cleo]) {
        for id in facts["pending"][name].as_array().unwrap() {
            assert_eq!(device.outcome(id.as_str().unwrap()), "applied");
        }
        assert_eq!(
            device.count("item") as u64,
            facts["items"].as_u64().unwrap() + 6
        );
        assert_eq!(
            device.rows("SELECT value FROM circlestore_settings WHERE name = 'format'"),
            [circlestore_protocol::StoreFormat::NEWEST.to_string()]
        );
        assert_eq!(databases(device), 1);
        device.ok(&["doctor"]);
    }
    let spare = site.device("spare");
    spare.ok(&[
        "join",
        "--expect",
        "paper",
        facts["paper_key"].as_str().unwrap(),
        "--relay",
        &relay.url,
    ]);
    assert_agree(&[ada, &spare]);
}

#[test]
fn old_devices_carry_on_with_an_old_relays_folder() {
    for version in EARLIER_VERSIONS {
        let (site, facts) = unpack(version);
        // From version 7, a relay notices that its folder is a copy.
        let flags = Vec::from_iter((version >= 7).then_some("--nothing-lost"));
        let relay = Relay::new(site.path("relay")).with(&flags);
        carry_on(&site, &facts, &relay.started());
    }
}

#[test]
fn a_load_that_was_under_way_loses_nothing_that_the_app_stores_after_the_upgrade() {
    for version in EARLIER_VERSIONS {
        let (site, _) = unpack(version);
        let flags = Vec::from_iter((version >= 7).then_some("--nothing-lost"));
        let relay = Relay::new(site.path("relay")).with(&flags).started();
        let devices = ["ada", "ben", "cleo"].map(|name| site.device(name));
        (devices.iter()).for_each(|it| drop(it.ok(&["relays", &relay.url])));
        // Only the old format's tables would be carried over to the old staging copy.
        let copies = "SELECT '' || count(*) FROM circlestore__meta WHERE name = 'staging copy'";
        assert_eq!(ask(&site.path("ben/circlestore.db"), copies), "0");
        for (name, device) in ["ben", "cleo"].into_iter().zip(&devices[1..]) {
            let put = device.ok(&["file", "put", &site.file("photo", name)]);
            let reference = put["file"].as_str().unwrap();
            device.write(&format!(
                "INSERT INTO item (id, body) VALUES ('photo of {name}', '{reference}')"
            ));
            device.sync();
            devices[0].sync();
            let copy = site.path(&format!("{name}'s photo"));
            devices[0].ok(&["file", "get", reference, "--out", copy.to_str().unwrap()]);
            assert_eq!(fs::read_to_string(copy).unwrap(), name);
        }
    }
}

#[test]
fn old_devices_carry_on_with_an_old_backup() {
    for version in EARLIER_VERSIONS {
        let (site, facts) = unpack(version);
        let mut restore = circlestore(&["restore", "--json", "--nothing-lost"]);
        restore
            .arg(site.path("backup"))
            .arg("--data")
            .arg(site.path("restored"));
        Process::spawn(&mut restore).wait().ok();
        carry_on(&site, &facts, &Relay::new(site.path("restored")).started());
    }
}

#[test]
fn a_clusters_mirror_of_version_7_restores_whole() {
    let site = unpack_archive("version-7/cluster-mirror");
    let facts: Value = serde_json::from_slice(&fs::read(site.path("facts.json")).unwrap()).unwrap();
    let fact = |name: &str| facts[name].as_str().unwrap();
    let mut restore = circlestore(&["restore", "--json", "--from-mirror"]);
    restore
        .arg(site.path("mirror"))
        .arg("--data")
        .arg(site.path("relay"));
    Process::spawn(&mut restore).wait().ok();
    let (relay, spare) = (site.relay(), site.device("spare"));
    assert_eq!(
        spare.error(&[
            "join",
            "--expect",
            "paper",
            fact("paper_key"),
            "--relay",
            &relay.url,
        ]),
        "RelayRolledBack"
    );
    spare.ok(&["restart"]);
    spare.sync();
    assert_eq!(digests(&spare)["store"], facts["digest"]);
    let photo = site.path("photo");
    spare.ok(&[
        "file",
        "get",
        fact("photo"),
        "--out",
        photo.to_str().unwrap(),
    ]);
    assert!(fs::read(photo).unwrap() == b"photo".repeat(20_000));
}

/// `compatibility/README.md` says what it compares.
#[test]
fn the_stores_of_version_6_open_whole_and_replay_to_the_same_rows() {
    run_check("check.py", 6);
}

#[test]
fn the_stores_of_version_7_open_whole_and_replay_to_the_same_rows() {
    run_check("check.py", 7);
}

#[test]
fn the_stores_of_version_8_open_whole_and_replay_to_the_same_rows() {
    run_check("check.py", 8);
}

#[test]
fn a_store_of_version_6_recovers_from_any_stage_of_a_restart() {
    run_check("check_restarts.py", 6);
}

#[test]
fn a_store_of_version_7_recovers_from_any_stage_of_a_restart() {
    run_check("check_restarts.py", 7);
}

#[test]
fn a_store_of_version_8_recovers_from_any_stage_of_a_restart() {
    run_check("check_restarts.py", 8);
}

#[test]
fn devices_that_missed_a_restart_of_version_6_lose_no_write() {
    run_check("check_latecomers.py", 6);
}

fn run_check(name: &str, version: u32) {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../compatibility/stores");
    let check = fixtures.join(name);
    let mut python = Command::new("python3");
    python
        .arg("-B")
        .arg(check)
        .arg(version.to_string())
        .env("CIRCLESTORE", env!("CARGO_BIN_EXE_circlestore"));
    let output = python.output().unwrap();
    let said = [output.stdout, output.stderr].concat();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&said)
    );
}

#[test]
fn a_converted_folder_has_the_tables_of_a_new_one() {
    for version in EARLIER_VERSIONS {
        let (site, _) = unpack(version);
        site.device("ada").status();
        let fresh = Site::new();
        let relay = fresh.relay();
        let sql = "SELECT group_concat(sql, ';' ORDER BY name) FROM sqlite_schema WHERE tbl_name LIKE 'circlestore%'";
        let [converted, new] = [site.device("ada"), fresh.store(&relay.url, NOTES)]
            .map(|it| ask(&it.folder.join("circlestore.db"), sql));
        assert_eq!(converted, new);
    }
}

/// The conversion only appends to SQLite's write-ahead log, so a crash leaves some start of that.
#[test]
fn a_log_is_wholly_old_or_wholly_new_wherever_its_conversion_is_cut_short() {
    let (site, _) = unpack(5);
    let (converting, crashed) = (site.path("converting"), site.path("crashed"));
    copy_folder(&site.path("backup"), &converting);
    let _open = Embedded::open_existing(&converting).unwrap();
    let written = fs::read(converting.join("log.sqlite-wal")).unwrap();
    let records = "SELECT count(*) || ' ' || sum(length(record)) FROM records";
    let expected = ask(&site.path("backup/log.sqlite"), records);
    let (runtime, mut formats) = (tokio::runtime::Runtime::new().unwrap(), Vec::new());
    for length in (0..written.len()).step_by(512).chain([written.len()]) {
        copy_folder(&site.path("backup"), &crashed);
        fs::write(crashed.join("log.sqlite-wal"), &written[..length]).unwrap();
        let log = crashed.join("log.sqlite");
        formats.push(ask(&log, "SELECT user_version || ' ' || count(name) FROM pragma_user_version LEFT JOIN sqlite_schema ON name = 'sizes'"));
        runtime.block_on(Embedded::open_existing(&crashed).unwrap().close());
        assert_eq!(ask(&log, records), expected);
        assert_eq!(
            ask(&log, "SELECT records || ' ' || bytes FROM sizes"),
            expected
        );
    }
    formats.dedup();
    let converted = format!("{} 1", circlestore_relay::engine::MARK);
    assert_eq!(formats, ["5 0", &converted]);
}

#[test]
fn a_process_stops_by_name_when_a_newer_one_converts_its_folder_and_changes_nothing() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (ben, mut following) = (ada.invite("ben"), ada.follow());
    let database = circlestore::connect_to_plain_file(&ada.folder.join("circlestore.db")).unwrap();
    database.pragma_update(None, "user_version", 99).unwrap();
    ben.write(&item("later"));
    ben.sync();
    eventually("it gives up the folder", || following.has_ended());
    assert_eq!(ada.error(&["status"]), "NewerFormat");
    let items = database.query_one("SELECT count(*) FROM item", [], |row| row.get(0));
    assert_eq!(items, Ok(0));
}

#[test]
fn a_paper_key_works_as_a_person_might_type_it_and_a_later_version_is_named() {
    let site = Site::new();
    let relay = site.relay();
    let code = site.store(&relay.url, NOTES).field(&["paper-key"], "code");
    let spare = site.device("spare");
    assert_eq!(
        spare.error(&["join", &code.replacen("cs2", "cs3", 1)]),
        "UpdateNeeded"
    );
    let typed = code
        .to_lowercase()
        .replace('-', " ")
        .replace('0', "O")
        .replace('1', "l");
    spare.ok(&["join", "--expect", "paper", &typed]);
}

/// The files that hold data, and their bytes. SQLite and the locks make the others as they need them.
fn contents(folder: &Path) -> Vec<(std::path::PathBuf, Vec<u8>)> {
    let files = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let is_made = |name: &str| name.ends_with("-shm") || name.ends_with(".lock");
    let files = files.filter(|it| it.is_file() && !is_made(it.to_str().unwrap()));
    let mut contents = Vec::from_iter(files.map(|it| (it.clone(), fs::read(it).unwrap())));
    contents.retain(|(_, bytes)| !bytes.is_empty());
    contents.sort();
    contents
}

#[test]
fn a_devices_folder_from_before_version_5_was_stable_is_refused_and_left_as_it_was() {
    let site = unpack_folders_of("before-version-5");
    for device in ["ada", "ben"].map(|name| site.device(name)) {
        let before = contents(&device.folder);
        for command in ["status", "sync", "doctor"] {
            assert_eq!(device.error(&[command]), "OlderFormat");
        }
        assert!(contents(&device.folder) == before);
    }
}

#[test]
fn a_log_from_before_version_5_was_stable_is_refused_and_left_as_it_was() {
    let site = unpack_folders_of("before-version-5");
    let folders = ["backup", "relay"].map(|name| site.path(name));
    let before = folders.each_ref().map(|it| contents(it));
    let mut restore = circlestore(&["restore", "--json"]);
    restore.arg(&folders[0]).arg("--data").arg(site.path("new"));
    for mut command in [restore, Relay::new(folders[1].clone()).command()] {
        assert_eq!(Process::spawn(&mut command).wait().error(), "UnknownFormat");
    }
    assert!(folders.each_ref().map(|it| contents(it)) == before);
}

#[test]
fn an_old_backup_that_is_used_as_a_relays_folder_takes_no_write() {
    // Nothing in a backup of version 5 tells it from a relay's own folder.
    for version in [6, 7, 8] {
        let (site, _) = unpack(version);
        let (relay, ada) = (
            Relay::new(site.path("backup")).started(),
            site.device("ada"),
        );
        ada.ok(&["relays", &relay.url]);
        assert_eq!(ada.error(&["sync"]), "RelayRestored");
    }
}

#[test]
fn a_relay_for_real_users_serves_a_folder_that_may_be_an_old_copy_only_on_its_operators_word() {
    for version in [5, 6] {
        let (site, facts) = unpack(version);
        let mut relay =
            Relay::new(site.path("relay")).with(&["--allow-create=nobody", "--no-mirror"]);
        // The first try has converted the log, which must not make it pass for an original.
        for _ in 0..2 {
            assert_eq!(relay.try_start(), Err("BackupMayBeOld".into()));
        }
        relay.flags.push("--nothing-lost".into());
        relay.start();
        relay.stop();
        relay.flags.pop();
        carry_on(&site, &facts, &relay.started());
    }
}

/// Earlier versions kept no record of the mirrors that a folder has left.
#[test]
fn an_old_relay_that_still_has_the_flag_with_which_it_left_a_mirror_starts() {
    for has_a_new_mirror in [false, true] {
        let (site, _) = unpack(7);
        let mut relay = Relay::new(site.path("relay"))
            .with(&["--nothing-lost", "--leave-mirror=0123456789abcdef"]);
        let mirror = format!("--mirror={}", site.path("mirror").display());
        relay.flags.extend(has_a_new_mirror.then_some(mirror));
        for _ in 0..2 {
            relay.start();
            relay.stop();
        }
    }
}

/// Changes the last letter of a text wherever the database has it.
fn damage(database: &Path, text: &str) {
    let mut bytes = fs::read(database).unwrap();
    while let Some(start) = (bytes.windows(text.len())).position(|it| it == text.as_bytes()) {
        bytes[start + text.len() - 1] ^= 1;
    }
    fs::write(database, bytes).unwrap();
}

#[test]
fn an_old_plain_folder_gets_checksums_and_keeps_its_rowids() {
    for version in EARLIER_VERSIONS {
        let (site, _) = unpack(version);
        let (ada, file) = (site.device("ada"), site.path("ada/circlestore.db"));
        // While another program has it open, it cannot be replaced.
        let other = Connection::open(&file).unwrap();
        other.execute_batch("SELECT * FROM item").unwrap();
        ada.ok(&["local", "CREATE TABLE local__dose (text)"]);
        // The second row does not fit in SQLite's cache.
        let insert =
            "INSERT INTO local__dose (rowid, text) VALUES (7, 'dose 10'), (9, zeroblob(20000000))";
        ada.ok(&["sql", insert]);
        let select = "SELECT rowid || substr(text || 0, 1, 7) FROM local__dose UNION ALL SELECT rowid || id FROM item";
        let before = ada.rows(select);
        drop(other);

        assert_eq!(ada.rows(select), before);
        damage(&file, "dose 10");
        assert_eq!(ada.error(&["sql", select]), "DatabaseDamaged");
    }
}

#[test]
fn rows_that_were_damaged_before_the_upgrade_are_hidden_and_loaded_again() {
    let (site, facts) = unpack(8);
    let (ada, file) = (site.device("ada"), site.path("ada/circlestore.db"));
    damage(
        &file,
        &ask(
            &file,
            "SELECT id FROM item WHERE body = 7 ORDER BY rowid LIMIT 1",
        ),
    );
    assert_eq!(ada.error(&["sql", "SELECT * FROM item"]), "StoreReloading");
    let relay = Relay::new(site.path("relay"))
        .with(&["--nothing-lost"])
        .started();
    let ben = site.device("ben");
    for device in [&ada, &ben] {
        device.ok(&["relays", &relay.url]);
    }
    assert_agree(&[&ada, &ben]);
    assert_eq!(ada.ok(&["doctor"])["intact"], true);
    for id in facts["pending"]["ada"].as_array().unwrap() {
        assert_eq!(ada.outcome(id.as_str().unwrap()), "applied");
    }
}
