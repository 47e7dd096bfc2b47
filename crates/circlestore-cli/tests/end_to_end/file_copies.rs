//! When a device keeps its copy of a file, when it erases it, and what it says of it.

use serde_json::Value;

use crate::{
    file_claims::{WOUNDS, move_wound, record, sync_in_turn},
    files::{CHUNK, DAMAGES, assert_fails, assert_reads, content, damage, listed, put},
    resuming::{restore_and_restart, transfer},
    rig::{Device, Ran, Relay, Site, circlestore, eventually, metric},
};

fn evicts(device: &Device, file: &str) -> bool {
    device.ok(&["file", "evict", file])["evicted"] == true
}

#[test]
fn a_file_is_saved_only_on_a_relays_word() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    let tablet = ada.link("tablet");
    let file = put(&site, &ada, b"photo");
    tablet.ok(&["file", "pin", &file]);
    tablet.sync();
    let early = listed(&tablet, &file);
    assert!(early["state"] == "pending" && early["saved_bytes"] == 0);
    sync_in_turn(&[&ada, &tablet]);
    assert_eq!(listed(&tablet, &file)["state"], "saved");
}

#[test]
fn a_file_that_no_row_names_yet_goes_only_if_it_is_discarded() {
    let site = Site::new();
    let flags = ["--retention", "1s", "--upload-grace", "1h"];
    let mut relay = Relay::new(site.path("relay")).with(&flags).started();
    let ada = site.store(&relay.url, WOUNDS);
    let [file, blurred] = [(); 2].map(|()| put(&site, &ada, b"photo"));
    ada.sync();
    eventually("relays may delete it", || {
        listed(&ada, &file)["state"] == "pending"
    });
    transfer("backup", &site, &relay);
    ada.circle("team", &[]);
    restore_and_restart(&site, &mut relay, &ada);
    assert!(!evicts(&ada, &file));
    record(&ada, "store", &file);
    let discards =
        [&file, &blurred].map(|it| ada.ok(&["file", "discard", it])["discarded"] == true);
    assert_eq!(discards, [false, true]);
    assert_eq!(listed(&ada, &blurred), Value::Null);
}

#[test]
fn a_copy_stays_until_the_write_that_names_it_has_shared_it() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    let ben = ada.invite("ben");
    let file = put(&site, &ada, b"photo");
    record(&ada, &ada.circle("team", &["ben"]), &file);
    sync_in_turn(&[&ada, &ben]);
    assert_reads(&ben, &file, b"photo");
    record(&ben, "store", &file);
    assert!(!evicts(&ben, &file));
    ben.sync();
    assert!(evicts(&ben, &file));
}

#[test]
fn an_author_gives_up_her_copy_only_once_the_relay_has_read_its_own_back() {
    let (site, photo) = (Site::new(), content(2 * CHUNK));
    let mut relay = Relay::new(site.path("relay"))
        .with(&["--retention", "2s"])
        .started();
    let ada = site.store(&relay.url, WOUNDS);
    let file = put(&site, &ada, &photo);
    record(&ada, "store", &file);
    ada.sync();
    damage(&mut relay, DAMAGES[0]);
    eventually("she need keep it no longer", || {
        ada.sync();
        evicts(&ada, &file)
    });
    assert_reads(&ada, &file, &photo);
}

#[test]
fn a_reader_who_loses_access_after_a_restore_does_not_erase_the_last_copy() {
    for change in [
        &["circle", "remove", "team", "cleo"][..],
        &["revoke", "cleo"],
    ] {
        let (site, photo) = (Site::new(), content(2 * CHUNK));
        let mut relay = site.relay();
        let ada = site.store(&relay.url, WOUNDS);
        let [ben, cleo] = ["ben", "cleo"].map(|it| ada.invite(it));
        let team = ada.circle("team", &["ben", "cleo"]);
        // The backup has the row and lacks the bytes, so Cleo has read nothing that the log loses.
        let tablet = ben.link("tablet");
        let file = put(&site, &ben, &photo);
        record(&tablet, &team, &file);
        sync_in_turn(&[&tablet, &ada, &cleo]);
        transfer("backup", &site, &relay);
        ben.sync();
        assert_reads(&cleo, &file, &photo);
        record(&ada, "store", "nothing");
        ada.sync();

        restore_and_restart(&site, &mut relay, &ada);
        ada.change(&["restart", "--end"]);
        ada.change(change);
        cleo.sync();
        assert!(listed(&cleo, &file).is_null() && !cleo.has_on_disk(&file));
        if change[0] == "revoke" {
            assert_reads(&cleo, &file, &photo);
        } else {
            assert_reads(&ada, &file, &photo);
            assert_fails(&cleo, &file, "NotAMember");
        }
    }
}

#[test]
fn a_pin_lasts_as_long_as_a_row_in_view_names_its_file() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    let ben = ada.invite("ben");
    let [team, hospice] = ["team", "hospice"].map(|it| ada.circle(it, &["ben"]));
    let [tablet, laptop] = ["tablet", "laptop"].map(|it| ben.link(it));
    let file = put(&site, &ben, b"photo");
    record(&ben, &team, &file);
    tablet.ok(&["file", "pin", &file]);
    sync_in_turn(&[&ben, &ada, &tablet, &laptop]);
    // This one has fetched nothing, and so knows no audience.
    laptop.ok(&["file", "pin", &file]);
    move_wound(&ada, &team, &hospice);
    ada.sync();
    ada.change(&["circle", "remove", "team", "ben"]);
    tablet.sync();
    let kept = listed(&tablet, &file);
    assert!(kept["pinned"] == true && kept["local_bytes"] == 5);

    ada.change(&["circle", "remove", "hospice", "ben"]);
    for device in [&tablet, &laptop] {
        device.sync();
        assert!(listed(device, &file).is_null() && !device.has_on_disk(&file));
    }
}

#[test]
fn a_read_ends_with_its_process() {
    for is_removed in [false, true] {
        let site = Site::new();
        let mut relay = site.relay();
        let ada = site.store(&relay.url, WOUNDS);
        let ben = ada.invite("ben");
        let file = put(&site, &ada, b"photo");
        record(&ada, &ada.circle("team", &["ben"]), &file);
        sync_in_turn(&[&ada, &ben]);
        relay.kill();
        let reader = ben.spawn(&[
            "file",
            "get",
            &file,
            "--timeout",
            "100",
            "--out",
            &site.file("out", ""),
        ]);
        eventually("it waits", || !listed(&ben, &file).is_null());
        reader.kill();
        relay.start();
        if is_removed {
            ada.change(&["circle", "remove", "team", "ben"]);
        }
        ben.sync();
        assert_eq!(
            (listed(&ben, &file), ben.has_on_disk(&file)),
            (Value::Null, !is_removed)
        );
    }
}

#[test]
fn a_dropped_columns_files_go_with_it_and_others_stay() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    let ben = ada.invite("ben");
    let [dropped, other] = [(); 2].map(|()| put(&site, &ada, b"photo"));
    ada.write(&format!(
        "INSERT INTO wound VALUES ('store', '{other}', '{dropped}')"
    ));
    ada.sync();
    for file in [&dropped, &other] {
        assert_reads(&ben, file, b"photo");
    }
    ada.change(&[
        "migrate",
        &site.file("m.sql", "ALTER TABLE wound DROP COLUMN photo"),
        "--destroy",
    ]);
    for device in [&ada, &ben] {
        device.sync();
        assert!(!device.has_on_disk(&dropped));
        assert_eq!(listed(device, &other)["local_bytes"], 5);
    }
}

#[test]
fn a_file_that_goes_to_standard_output_is_all_that_does() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    let file = put(&site, &ada, b"photo");
    assert_eq!(
        ada.run(&["file", "get", &file, "--out", "/dev/stdout"])
            .stdout,
        "photo"
    );
}

#[test]
fn a_write_that_a_full_store_holds_up_fails_no_read() {
    let (site, photo) = (Site::new(), content(8 * CHUNK));
    let relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    let ben = ada.invite("ben");
    let file = put(&site, &ada, &photo);
    record(&ada, "store", &file);
    ada.sync();
    let mut quota = circlestore(&[
        "stores",
        "quota",
        &ada.field(&["status"], "store"),
        "1kB",
        "--json",
        "--data",
    ]);
    Ran::of(quota.arg(&relay.data)).ok();
    let _follower = ben.follow();
    eventually("the store is full", || {
        ben.write("INSERT INTO wound VALUES ('store', uuid7(), NULL)");
        ben.run(&["sync"]).json()["error"] == "StoreFull"
    });
    assert_reads(&ben, &file, &photo);
}

#[test]
fn a_chunk_whose_pages_are_broken_on_the_relay_is_mended() {
    use std::os::unix::fs::FileExt;

    let (site, photo) = (Site::new(), content(2 * CHUNK));
    let mut relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    let ben = ada.invite("ben");
    let file = put(&site, &ada, &photo);
    record(&ada, "store", &file);
    ada.sync();
    relay.stop();
    // Most of the file is the chunks' pages, and each starts with the number of the next.
    let chunk_store = std::fs::File::options()
        .write(true)
        .open(relay.data.join("chunk_store.sqlite"))
        .unwrap();
    let middle = (chunk_store.metadata().unwrap().len() / 2).next_multiple_of(16 << 10);
    chunk_store.write_all_at(&[0; 4096], middle).unwrap();
    relay.start();
    assert_fails(&ben, &file, "FileNotUploaded");
    ada.ok(&["sync", "--timeout", "60"]);
    assert_reads(&ben, &file, &photo);
}

#[test]
fn a_relay_finds_damage_in_a_file_that_no_device_asks_about() {
    for sql in DAMAGES {
        let site = Site::new();
        let mut relay = Relay::new(site.path("relay"))
            .with(&["--retention", "2s"])
            .started();
        let ada = site.store(&relay.url, WOUNDS);
        record(&ada, "store", &put(&site, &ada, &content(2 * CHUNK)));
        ada.sync();
        damage(&mut relay, sql);
        eventually("both chunks are found damaged", || {
            metric(relay.address, "bad_chunks_total") == 2
        });
    }
}
