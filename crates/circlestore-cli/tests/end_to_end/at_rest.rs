//! What someone with a copy of a device's folder can read.

use std::collections::BTreeMap;

use circlestore_pages::recover_pages;
use rustix::process::Signal;

use crate::{
    NOTES, item, many_items,
    rig::{Device, LARKSPUR, Site, eventually},
};

fn files(device: &Device) -> BTreeMap<String, Vec<u8>> {
    let entries = std::fs::read_dir(&device.folder)
        .unwrap()
        .map(Result::unwrap);
    let files = entries.filter(|entry| entry.file_type().unwrap().is_file());
    files
        .map(|file| {
            (
                file.file_name().into_string().unwrap(),
                std::fs::read(file.path()).unwrap(),
            )
        })
        .collect()
}

fn traces(device: &Device, text: &str) -> usize {
    let count = |bytes: &Vec<u8>| {
        bytes
            .windows(text.len())
            .filter(|window| *window == text.as_bytes())
            .count()
    };
    // With the key, every old version of a page counts too.
    let recovered = |bytes: &Vec<u8>| {
        let pages = recover_pages(bytes.clone(), &Device::KEY.into());
        let pages = pages.into_iter().flatten();
        pages.map(|page| count(&page.bytes.into())).sum::<usize>()
    };
    let has_key = device.key_file().exists();
    let in_file = |bytes| count(bytes) + if has_key { recovered(bytes) } else { 0 };
    files(device).values().map(in_file).sum()
}

fn keys(site: &Site) -> [String; 2] {
    [
        site.file("raw.key", [0xa7; 32]),
        site.file("hex.key", "5c".repeat(32) + "\n"),
    ]
}

#[test]
fn an_encrypted_folder_shows_no_row_outbox_item_or_schema_even_while_it_is_open() {
    let site = Site::new();
    let (relay, [key, _], ada) = (site.relay(), keys(&site), site.device("ada"));
    let schema = site.file("schema.sql", NOTES);
    ada.ok(&[
        "init",
        "--relay",
        &relay.url,
        "--schema",
        &schema,
        "--user",
        "Ada Lovelace",
        "--key-file",
        &key,
    ]);
    let mut open = ada.spawn(&[
        "watch",
        "--offline",
        "SELECT id FROM item",
        "--key-file",
        &key,
    ]);
    open.await_text("[]");
    ada.ok(&["sql", &item("a private matter"), "--key-file", &key]);
    open.await_text("a private matter");

    assert!(!files(&ada)["circlestore.db.pages"].is_empty());
    for text in [
        "a private matter",
        "Ada Lovelace",
        "CREATE TABLE",
        "SQLite format",
    ] {
        assert_eq!(traces(&ada, text), 0, "{text}");
    }
}

#[test]
fn a_wrong_or_missing_key_is_named_and_loses_nothing_that_a_crash_left() {
    let site = Site::new();
    let (relay, [key, other]) = (site.relay(), keys(&site));
    let ada = site.store(&relay.url, NOTES);
    assert_eq!(ada.error(&["status", "--key-file", &key]), "WrongKey");
    ada.ok(&["rekey", "--new-key-file", &key]);
    let mut open = ada.spawn(&[
        "watch",
        "--offline",
        "SELECT id FROM item",
        "--key-file",
        &key,
    ]);
    open.await_text("[]");
    ada.ok(&["sql", &item("in the wal"), "--key-file", &key]);
    assert_eq!(
        ada.error(&["rekey", "--decrypt", "--key-file", &key]),
        "Busy"
    );
    open.kill();

    let (password, schema) = (
        site.file("password", "correct horse battery staple 123"),
        site.file("s", NOTES),
    );
    let init = [
        "init", "--relay", &relay.url, "--schema", &schema, "--user", "eve",
    ];
    for command in [
        &["status"][..],
        &["sql", "DELETE FROM item"],
        &["rekey", "--decrypt"],
        &init,
    ] {
        for flags in [&[][..], &["--key-file", &other], &["--key-file", &password]] {
            let ran = ada.run(&[command, flags].concat());
            assert_eq!(
                (ran.error().as_str(), ran.stderr.as_str()),
                ("WrongKey", "")
            );
        }
    }
    assert_eq!(
        ada.ok(&["sql", "SELECT id FROM item", "--key-file", &key])["rows"][0]["id"],
        "in the wal"
    );
}

#[test]
fn a_folder_that_sqlcipher_encrypted_is_named_as_older_and_left_alone() {
    let site = Site::new();
    let ([key, _], ada) = (keys(&site), site.device("ada"));
    let ciphertext: Vec<u8> = (0..8192).map(|_| fastrand::u8(..)).collect();
    std::fs::create_dir(&ada.folder).unwrap();
    std::fs::write(ada.folder.join("circlestore.db"), &ciphertext).unwrap();
    assert_eq!(ada.error(&["status", "--key-file", &key]), "OlderFormat");
    assert!(files(&ada)["circlestore.db"] == ciphertext);
}

#[test]
fn changing_the_key_keeps_rows_outbox_and_identity() {
    let site = Site::new();
    let (relay, [first, second]) = (site.relay(), keys(&site));
    let generated = "CREATE TABLE g (id TEXT PRIMARY KEY, a, b AS (a + 1), c AS (a * 2) STORED UNIQUE);
                     CREATE TRIGGER t AFTER INSERT ON g BEGIN INSERT INTO supply (name) VALUES (new.id); END;";
    let ada = site.store(&relay.url, &[LARKSPUR, generated].concat());
    ada.ok(&[
        "sql",
        "--wait",
        "verdict",
        "INSERT INTO g (id, a) VALUES ('gloves', 1)",
    ]);
    ada.write("INSERT INTO patient (mrn, name) VALUES ('1', 'Mrs Pending')");
    let state = |flags: &[&str]| {
        let commands = [
            &["status"][..],
            &["outbox", "--all"],
            &["sql", "SELECT * FROM g, supply, patient"],
        ];
        commands.map(|command| ada.ok(&[command, flags].concat()))
    };
    let before = state(&[]);

    ada.ok(&["rekey", "--new-key-file", &first]);
    assert_eq!(
        (state(&["--key-file", &first]), traces(&ada, "Mrs Pending")),
        (before.clone(), 0)
    );
    ada.ok(&["rekey", "--key-file", &first, "--new-key-file", &second]);
    assert_eq!(ada.error(&["status", "--key-file", &first]), "WrongKey");
    assert_eq!(state(&["--key-file", &second]), before);
    ada.ok(&["rekey", "--key-file", &second, "--decrypt"]);
    assert_eq!(state(&[]), before);
    ada.ok(&[
        "sql",
        "--wait",
        "verdict",
        "INSERT INTO g (id, a) VALUES ('masks', 2)",
    ]);
    assert_eq!(ada.rows("SELECT name FROM supply").len(), 2);
}

/// Rewrites rows of many sizes in no order, so that pages are split and merged.
fn churn(circle: &str, text: &str) -> String {
    format!(
        "WITH RECURSIVE n(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM n WHERE n < 400)
         REPLACE INTO note SELECT '{circle}', abs(random() % 2000),
           abs(random() % 1000000) || '{text}' || hex(zeroblob(abs(random() % 100))) FROM n"
    )
}

#[test]
fn a_purge_leaves_no_trace_in_the_file_or_its_wal() {
    purge_and_search(|_| ());
}

#[test]
fn a_purge_leaves_no_trace_in_an_encrypted_folder_even_for_whoever_has_its_key() {
    purge_and_search(Device::encrypt);
}

#[test]
fn each_of_several_purges_in_one_day_leaves_no_trace_in_an_encrypted_folder() {
    purge_several_beside(&["watch", "--offline", "SELECT 'open'"]);
}

#[test]
fn nor_do_they_once_sync_has_returned_if_another_process_follows() {
    purge_several_beside(&["watch", "SELECT 'open'"]);
}

fn purge_several_beside(command: &[&str]) {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.encrypt();
    let words = ["FIRST", "SECOND", "THIRD"];
    let circles = words.map(|_| ada.field(&["circle", "create", "Team"], "id"));
    for (circle, word) in circles.iter().zip(words) {
        ada.write(&churn(circle, word));
    }
    let mut open = ada.spawn(command);
    open.await_text("open");
    // A process that syncs can replace a file between the listing of the folder and the reading of that file.
    let traces = |device, word| {
        open.suspend();
        let found = traces(device, word);
        open.signal(Signal::CONT);
        found
    };
    ada.sync();
    for (circle, word) in circles.iter().zip(words) {
        assert!(traces(&ada, word) > 0);
        ada.ok(&["circle", "leave", circle, "--destroy"]);
        ada.sync();
        assert_eq!(traces(&ada, word), 0, "{word}");
    }
}

fn purge_and_search(prepare: fn(&Device)) {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(
        &relay.url,
        &format!("{NOTES} CREATE INDEX by_body ON note (body);"),
    );
    let ben = ada.invite("ben");
    prepare(&ben);
    let lost = ben.field(&["circle", "create", "SECRET team"], "id");
    let kept = ben.field(&["circle", "create", "Other team"], "id");
    ben.ok(&["local", "CREATE VIRTUAL TABLE search__note USING fts5(body, content = note, tokenize = 'trigram case_sensitive 1');
                      CREATE VIRTUAL TABLE search__words USING fts5(body, content = note);
                      CREATE TABLE local__draft (circle REFERENCES circlestore_circles, body)"]);
    ben.ok(&[
        "sql",
        &format!("INSERT INTO local__draft VALUES ('{lost}', 'SECRET draft'), ('{kept}', 'KEPT')"),
    ]);
    for _ in 0..12 {
        ben.write(&[churn(&lost, "SECRET"), churn(&kept, "KEPT")].join(";"));
        ben.sync();
    }
    ben.ok(&["sql", "--wait", "verdict", &item("KEPT too")]);
    let rows = ben.rows(&format!(
        "SELECT * FROM note WHERE circle = '{kept}' ORDER BY id"
    ));
    // With another process in the folder, no close empties the WAL.
    let mut open = ben.spawn(&["watch", "--offline", "SELECT 'open'"]);
    open.await_text("open");
    assert!(traces(&ben, "SECRET") > 0);

    ben.ok(&["circle", "leave", &lost, "--destroy"]);
    ben.sync();
    assert_eq!(traces(&ben, "SECRET") + traces(&ben, "secret"), 0);
    assert_eq!(
        (ben.count("search__note('KEPT')"), ben.count("local__draft")),
        (rows.len(), 1)
    );
    assert_eq!(ben.rows("SELECT * FROM note ORDER BY id"), rows);

    ada.sync();
    ada.ok(&["revoke", "ben", "--destroy"]);
    ada.sync();
    ben.run(&["sync"]);
    assert_eq!(traces(&ben, "KEPT") + traces(&ben, "Other team"), 0);
}

#[test]
fn a_change_of_key_that_is_killed_leaves_one_key_that_works_and_no_plain_copy() {
    let site = Site::new();
    let (relay, [first, second]) = (site.relay(), keys(&site));
    let ada = site.store(&relay.url, NOTES);
    ada.write(&many_items("a private matter", 1000, 2000));
    let flags: [&[&str]; 3] = [&[], &["--key-file", &first], &["--key-file", &second]];
    let changes: [&[&str]; 3] = [
        &["--decrypt"],
        &["--new-key-file", &first],
        &["--new-key-file", &second],
    ];
    let mut current = 0;
    for round in 0..40 {
        let next = (current + 1 + round % 2) % 3;
        let rekey = ada.spawn(&[&["rekey"], flags[current], changes[next]].concat());
        std::thread::sleep(std::time::Duration::from_millis(fastrand::u64(..150)));
        rekey.kill();
        let opens = |key: &usize| ada.run(&[&["sync"], flags[*key]].concat()).status.success();
        let working: Vec<_> = (0..3).filter(opens).collect();
        assert!(working == [current] || working == [next], "{working:?}");
        current = working[0];
        let count = ada.ok(&[&["sql", "SELECT count(*) AS n FROM item"], flags[current]].concat());
        assert_eq!(count["rows"][0]["n"], 1000);
        assert_eq!(traces(&ada, "a private matter") > 0, current == 0);
    }
}

#[test]
fn an_encrypted_folder_gives_room_back_whether_it_follows_or_only_ever_syncs_once() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.encrypt();
    ada.ok(&["local", "CREATE TABLE local__draft (id PRIMARY KEY, body)"]);
    let megabytes = || ada.page_file().metadata().unwrap().len() >> 20;
    let grow_to = |size| {
        while megabytes() < size {
            ada.ok(&[
                "sql",
                "REPLACE INTO local__draft VALUES (1, randomblob(1000000))",
            ]);
        }
    };
    grow_to(4);
    ada.sync();
    assert!(megabytes() < 3);

    grow_to(24);
    let _following = ada.follow();
    eventually("the follower merges", || {
        ada.ok(&["sql", "REPLACE INTO local__draft VALUES (2, random())"]);
        megabytes() < 3
    });
    assert_eq!(ada.count("local__draft"), 2);
}

#[test]
fn what_a_crash_left_beside_the_database_goes_at_the_next_sync() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, crate::NOTES);
    let leftovers =
        ["circlestore.db.rekeyed", "circlestore.db.7-wal"].map(|name| ada.folder.join(name));
    for file in &leftovers {
        std::fs::write(file, "rows and keys").unwrap();
    }
    ada.sync();
    assert!(!leftovers.iter().any(|file| file.exists()));
}
