//! A claim shares the fate of its write: the readers of a row get its files, and nobody else does.

use serde_json::Value;

use crate::{
    NOTES,
    files::{assert_fails, assert_reads, content, get, listed, name_in, put},
    resuming::{restore, restore_and_restart, transfer},
    rig::{Device, Relay, Site, eventually},
};

pub const WOUNDS: &str = "CREATE TABLE wound (
    audience TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT NOT NULL, photo, PRIMARY KEY (audience, id));";

pub fn sync_in_turn(devices: &[&Device]) {
    devices.iter().for_each(|it| drop(it.sync()));
}

pub fn record(device: &Device, audience: &str, photo: &str) -> String {
    device.write(&format!(
        "INSERT INTO wound VALUES ('{audience}', 'heel', '{photo}')"
    ))
}

pub fn move_wound(device: &Device, from: &str, to: &str) -> String {
    device.field(
        &["row", "move", "wound", "heel", "--from", from, "--to", to],
        "id",
    )
}

#[test]
fn a_move_that_is_rejected_or_lost_shares_no_file() {
    for outcome in ["rejected", "lost"] {
        let site = Site::new();
        let relay = site.relay();
        let ada = site.store(&relay.url, WOUNDS);
        let [ben, cleo] = ["ben", "cleo"].map(|it| ada.invite(it));
        let (team, file) = (ada.circle("team", &["ben"]), put(&site, &ada, b"photo"));
        record(&ada, &team, &file);
        sync_in_turn(&[&ada, &ben]);
        assert_reads(&ben, &file, b"photo");
        let moved = move_wound(&ben, &team, "store");
        match outcome {
            "rejected" => ada.change(&["circle", "remove", "team", "ben"]),
            _ => record(&ada, "store", "another"),
        };
        sync_in_turn(&[&ada, &ben]);
        assert!(ben.outcome(&moved).starts_with(outcome));
        assert_fails(&cleo, &file, "NotAMember");
        assert_eq!(ben.has_on_disk(&file), outcome == "lost");
    }
}

#[test]
fn leaving_a_circle_waits_for_the_claims_of_a_move_out_of_it() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    let [ben, cleo] = ["ben", "cleo"].map(|it| ada.invite(it));
    let (team, hospice) = (
        ada.circle("team", &["ben"]),
        ada.circle("hospice", &["ben", "cleo"]),
    );
    let files = {
        let device = circlestore::Device::open(&ada.folder, Default::default()).unwrap();
        Vec::from_iter((0..450).map(|_| device.put_file(&b"photo"[..]).unwrap()))
    };
    record(
        &ada,
        &team,
        &String::from_iter(files.iter().map(ToString::to_string)),
    );
    sync_in_turn(&[&ada, &ben]);
    move_wound(&ben, &team, &hospice);
    ben.ok(&["circle", "leave", "team"]);
    assert!(!ben.run(&["sync"]).stderr.contains("FileNotShared"));

    let reader = circlestore::Device::open(&cleo.folder, Default::default()).unwrap();
    let mut fetches = Vec::from_iter(files.iter().map(|it| reader.fetch_file(it, ..).unwrap()));
    reader.sync(None).unwrap();
    assert!(
        fetches
            .iter_mut()
            .all(|it| matches!(it.missing_bytes(), Ok(0)))
    );
}

#[test]
fn an_upload_that_is_over_budget_shows_in_the_status_and_holds_up_no_claim() {
    let site = Site::new();
    let relay = Relay::new(site.path("relay"))
        .with(&["--user-write-bytes-per-day", "4194304"])
        .started();
    let ada = site.store(&relay.url, WOUNDS);
    let [ben, cleo] = ["ben", "cleo"].map(|it| ada.invite(it));
    let (team, hospice) = (
        ada.circle("team", &["ben"]),
        ada.circle("hospice", &["ben", "cleo"]),
    );
    let file = put(&site, &ada, b"photo");
    record(&ada, &team, &file);
    sync_in_turn(&[&ada, &ben]);
    record(&ben, "store", &put(&site, &ben, &content(24 << 20)));
    let _follower = ben.spawn(&["sync", "--follow"]);
    eventually("the budget is spent", || {
        ben.status()["over_budget"] == true
    });
    move_wound(&ben, &team, &hospice);
    let left = ben.field(&["circle", "leave", "team"], "id");
    eventually("he has left", || ben.outcome(&left) == "applied");
    assert_reads(&cleo, &file, b"photo");
}

#[test]
fn signing_out_waits_for_the_files_that_rows_name() {
    let (site, photo) = (Site::new(), content(3_000_000));
    let relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    let ben = ada.invite("ben");
    let file = put(&site, &ben, &photo);
    record(&ben, "store", &file);
    ben.ok(&["revoke", "--device", &ben.field(&["status"], "device")]);
    assert_eq!(ben.sync()["revoked"], true);
    assert_reads(&ada, &file, &photo);
    assert_eq!(listed(&ben, &file), Value::Null);
}

#[test]
fn a_reference_in_a_blob_claims_its_file() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    let ben = ada.invite("ben");
    let file = put(&site, &ada, b"photo");
    ada.write(&format!(
        "INSERT INTO wound VALUES ('store', 'heel', jsonb_object('photo', '{file}'))"
    ));
    ada.sync();
    assert_reads(&ben, &file, b"photo");
}

#[test]
fn a_migration_may_name_a_new_file_or_one_of_the_stores_and_not_a_circles() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    let ben = ada.invite("ben");
    let [private, logo] = [&b"photo"[..], b"logo"].map(|it| put(&site, &ada, it));
    record(&ada, &ada.circle("team", &[]), &private);
    let migrate = |sql: String| ada.run(&["migrate", &site.file("m.sql", sql), "--destroy"]);
    let clear = |file| {
        migrate(format!(
            "UPDATE wound SET photo = NULL WHERE photo = '{file}'"
        ))
    };
    assert_eq!(clear(&private).error(), "FileNotShared");
    migrate(format!(
        "CREATE TABLE brand (logo TEXT PRIMARY KEY); INSERT INTO brand VALUES ('{logo}')"
    ))
    .ok();
    ada.sync();
    assert_reads(&ben, &logo, b"logo");
    assert_fails(&ben, &private, "NotAMember");
    clear(&logo).ok();
}

#[test]
fn a_migration_names_a_file_in_a_blob_too() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    let ben = ada.invite("ben");
    let [private, logo] = [&b"photo"[..], b"logo"].map(|it| put(&site, &ada, it));
    record(&ada, &ada.circle("team", &[]), &private);
    let brand = |file: &str| {
        let blob = data_encoding::HEXLOWER.encode(format!(r#"{{"logo": "{file}"}}"#).as_bytes());
        let sql = format!(
            "CREATE TABLE brand (logo BLOB PRIMARY KEY); INSERT INTO brand VALUES (x'{blob}')"
        );
        ada.run(&["migrate", &site.file("m.sql", sql)])
    };
    assert_eq!(brand(&private).error(), "FileNotShared");
    brand(&logo).ok();
    ada.sync();
    assert_reads(&ben, &logo, b"logo");
}

#[test]
fn a_source_claims_the_files_of_the_rows_that_it_brings_back_unless_they_were_unshared() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let [ben, cleo, dan] = ["ben", "cleo", "dan"].map(|it| ada.invite(it));
    let (team, other) = (
        ada.circle("team", &["ben", "cleo"]),
        ada.circle("other", &["dan"]),
    );
    ben.sync();
    let [file, leaked] = [(); 2].map(|()| put(&site, &ben, b"photo"));
    name_in(&ben, &team, &leaked);
    sync_in_turn(&[&ben, &dan]);
    name_in(&dan, &other, &leaked);
    dan.sync();
    transfer("backup", &site, &relay);
    name_in(&ben, &team, &file);
    name_in(&dan, &other, "nothing");
    sync_in_turn(&[&ben, &dan, &ada]);
    assert_eq!(forget_writers(&ada), 3);

    restore_and_restart(&site, &mut relay, &ada);
    ada.change(&["restart", "--end"]);
    assert_reads(&cleo, &file, b"photo");
    assert_fails(&dan, &leaked, "NotAMember");
}

#[test]
fn an_imported_reference_to_another_stores_file_is_reported() {
    let site = Site::new();
    let relay = site.relay();
    let file = put(&site, &site.store(&relay.url, WOUNDS), b"photo");
    let (from, ben) = (site.file("app.db", ""), site.device("ben"));
    let rows =
        format!("CREATE TABLE photo (file TEXT PRIMARY KEY); INSERT INTO photo VALUES ('{file}')");
    rusqlite::Connection::open(&from)
        .and_then(|it| it.execute_batch(&rows))
        .unwrap();
    ben.ok(&[
        "init", "--relay", &relay.url, "--user", "ben", "--from", &from,
    ]);
    ben.sync();
    assert_eq!(listed(&ben, &file)["state"], "unshared");
}

#[test]
fn a_restore_brings_a_claim_back_only_if_its_writer_could_share_the_file() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    ada.change(&["creators", "everyone"]);
    let [ben, cleo] = ["ben", "cleo"].map(|it| ada.invite(it));
    let (team, other) = (
        cleo.circle("team", &["ben"]),
        ada.circle("other", &["ben", "cleo"]),
    );
    let shared = put(&site, &cleo, b"photo");
    name_in(&cleo, &team, &shared);
    let unshared = put(&site, &cleo, b"photo");
    cleo.sync();
    transfer("backup", &site, &relay);
    name_in(&cleo, &team, &unshared);
    sync_in_turn(&[&cleo, &ben]);
    name_in(&ben, &other, &shared);
    ben.sync();
    cleo.change(&["circle", "remove", "team", "ben"]);
    name_in(&ben, &other, &unshared);
    sync_in_turn(&[&ben, &ada]);

    // Ada, who can fetch neither file, is the source of the other circle. Cleo returns the removal.
    restore(&site, &mut relay);
    for device in [&cleo, &ada] {
        assert_eq!(device.error(&["sync"]), "RelayRolledBack");
    }
    ada.change(&["restart"]);
    cleo.run(&["sync", "--timeout", "60"]);
    ada.change(&["restart", "--end"]);
    sync_in_turn(&[&cleo, &ada]);
    assert_reads(&ada, &shared, b"photo");
    assert_fails(&ada, &unshared, "NotAMember");
}

#[test]
fn a_refused_upload_holds_up_no_other_devices_revocation_and_its_only_copy_stays() {
    let site = Site::new();
    let flags = ["--user-write-bytes-per-day", "400000"];
    let relay = Relay::new(site.path("relay")).with(&flags).started();
    let ben = site.store(&relay.url, WOUNDS).invite("ben");
    let (tablet, video) = (ben.link("tablet"), put(&site, &ben, &content(4 << 20)));
    record(&ben, "store", &video);
    let [own, lost] = [&ben, &tablet].map(|it| it.field(&["status"], "device"));
    ben.change(&["revoke", "--device", &own, "--device", &lost]);
    assert_eq!(tablet.sync()["revoked"], true);
    assert_eq!(ben.ok(&["file", "discard", &video])["discarded"], false);
}

#[test]
fn a_lost_write_claims_a_new_file_that_only_a_rejected_one_has_named_before() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    let ben = ada.invite("ben");
    let (team, file) = (ada.circle("team", &["ben"]), put(&site, &ben, b"photo"));
    ben.sync();
    record(&ben, &team, &file);
    let lost = record(&ben, "store", &file);
    record(&ada, "store", "another");
    ada.change(&["circle", "remove", "team", "ben"]);
    ben.sync();
    assert!(ben.outcome(&lost).starts_with("lost"));
    assert_reads(&ada, &file, b"photo");
}

#[test]
fn a_source_makes_the_lost_claim_of_a_member_who_has_been_removed_since() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    let (ben, file) = (ada.invite("ben"), put(&site, &ada, b"photo"));
    let [team, other] = ["team", "other"].map(|it| ada.circle(it, &["ben"]));
    record(&ada, &team, &file);
    sync_in_turn(&[&ada, &ben]);
    transfer("backup", &site, &relay);
    record(&ben, &other, &file);
    ben.sync();
    ada.change(&["circle", "remove", "team", "ben"]);
    restore_and_restart(&site, &mut relay, &ada);
    ada.change(&["restart", "--end"]);
    assert!(!ben.run(&["sync"]).stderr.contains("FileNotShared"));
    assert_reads(&ben, &file, b"photo");
}

#[test]
fn a_paper_key_on_hold_gets_only_the_files_from_before_the_revocation() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    let team = ada.circle("team", &["ben"]);
    let paper = ben.field(&["paper-key"], "code");
    let [earlier, later] = [(); 2].map(|()| put(&site, &ada, b"photo"));
    name_in(&ada, &team, &earlier);
    ada.sync();
    // The log has its times in whole seconds.
    std::thread::sleep(std::time::Duration::from_secs(1));
    ada.change(&["revoke", "--device", &ben.field(&["status"], "device")]);
    name_in(&ada, &team, &later);
    ada.sync();
    let held = site.device("held");
    held.run(&["join", "--expect", "paper", &paper]);
    assert_reads(&held, &earlier, b"photo");
    assert_fails(&held, &later, "NotAMember");
}

#[test]
fn a_restore_keeps_the_files_of_deleted_rows_of_conflicts_and_of_voided_rows() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    let [ben, cleo] = ["ben", "cleo"].map(|it| ada.invite(it));
    let team = ada.circle("team", &["ben"]);
    let [private, files @ ..] = [(); 5].map(|()| put(&site, &ben, b"photo"));
    let [forgotten, deleted, lost, voided] = &files;
    ben.sync();
    record(&ben, &team, &private);
    ben.sync();
    transfer("backup", &site, &relay);
    let insert = |id: &str, file: &str| {
        ben.write(&format!(
            "INSERT INTO wound VALUES ('store', '{id}', jsonb_array('{file}'))"
        ))
    };
    insert("arm", forgotten);
    sync_in_turn(&[&ben, &ada]);
    forget_writers(&ada);
    record(&ada, "store", "first");
    ada.sync();
    insert("heel", &format!("{lost} {private}"));
    insert("knee", deleted);
    sync_in_turn(&[&ben, &ada]);
    let mistake = ada.write("DELETE FROM wound WHERE id <> 'heel'");
    ada.sync();
    insert("hip", voided);
    sync_in_turn(&[&ben, &cleo]);

    restore_and_restart(&site, &mut relay, &ada);
    ada.change(&["revoke", "ben"]);
    ada.ok(&["undo", &mistake]);
    sync_in_turn(&[&ada, &cleo]);
    files.iter().for_each(|it| assert_reads(&ada, it, b"photo"));
    assert_fails(&cleo, &private, "NotAMember");
}

/// A device knows no writers of the rows that it has from a checkpoint, or from before an upgrade.
fn forget_writers(device: &Device) -> usize {
    let database =
        circlestore::connect_to_plain_file(&device.folder.join("circlestore.db")).unwrap();
    (database.execute("DELETE FROM circlestore__file_writers", [])).unwrap()
}

#[test]
fn a_restore_that_is_too_large_to_spell_out_its_rows_shares_their_files() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    let (ben, file) = (ada.invite("ben"), put(&site, &ada, b"photo"));
    record(&ada, &ada.circle("team", &[]), &file);
    let lost = record(
        &ada,
        "store",
        &format!("{file}' || hex(randomblob(1030000)) || '"),
    );
    record(&ben, "store", "first");
    sync_in_turn(&[&ben, &ada]);
    assert_fails(&ben, &file, "NotAMember");
    ada.write("DELETE FROM wound WHERE audience = 'store'");
    ada.ok(&["conflicts", "restore", &lost]);
    ada.sync();
    assert_reads(&ben, &file, b"photo");
}

/// Ben moves a row after the backup and never returns. Its source has it as from a checkpoint.
fn file_of_a_row_that_was_moved_before_a_restore(has_a_witness: bool) -> Result<Vec<u8>, String> {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    let [ben, cleo, dan] = ["ben", "cleo", "dan"].map(|it| ada.invite(it));
    let (team, file) = (
        ada.circle("team", &["ben", "cleo"]),
        put(&site, &ben, b"photo"),
    );
    ben.sync();
    record(&ben, &team, &file);
    sync_in_turn(&[&ben, &ada, &cleo]);
    transfer("backup", &site, &relay);
    move_wound(&ben, &team, "store");
    sync_in_turn(&[&ben, &ada]);
    if has_a_witness {
        cleo.sync();
    }
    forget_writers(&ada);
    restore_and_restart(&site, &mut relay, &ada);
    ada.change(&["restart", "--end"]);
    sync_in_turn(&[&cleo, &dan]);
    get(&dan, &file, &[])
}

#[test]
fn a_moved_row_keeps_its_file_through_a_restore_if_a_member_of_both_audiences_saw_the_move() {
    assert_eq!(
        file_of_a_row_that_was_moved_before_a_restore(true),
        Ok(b"photo".into())
    );
}

/// See `journal/bugs/retest-4-a-restore-loses-a-moves-claims.md`.
#[test]
#[should_panic(expected = "NotAMember")]
fn a_moved_row_keeps_its_file_through_a_restore_although_nobody_knows_who_moved_it() {
    file_of_a_row_that_was_moved_before_a_restore(false).unwrap();
}

/// See `journal/bugs/K77-a-claim-never-ends.md`.
#[test]
#[should_panic(expected = "the circle still has the file")]
fn a_circle_loses_a_file_whose_only_row_has_moved_away() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    let (ben, file) = (ada.invite("ben"), put(&site, &ada, b"photo"));
    let team = ada.circle("team", &["ben"]);
    record(&ada, &team, &file);
    move_wound(&ada, &team, &ada.circle("hospice", &[]));
    ada.sync();
    let fetched = get(&ben, &file, &[]);
    assert!(fetched.is_err(), "the circle still has the file");
}

/// After the backup, Ben names a photo in his circle, and copies it into the store. Returns whether Ada, who is not in
/// that circle, can fetch it after a restore.
fn is_a_copied_file_shared(copy_loses: bool, ada_knows_its_writer: bool) -> bool {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    ada.change(&["creators", "everyone"]);
    let ben = ada.invite("ben");
    let (team, file) = (ben.circle("team", &[]), put(&site, &ben, b"photo"));
    ben.sync();
    transfer("backup", &site, &relay);
    record(&ben, &team, &file);
    ben.sync();
    if copy_loses {
        record(&ada, "store", "first");
    }
    let copy = record(&ben, "store", &file);
    sync_in_turn(&[&ada, &ben, &ada]);
    assert_eq!(ben.outcome(&copy).starts_with("lost"), copy_loses);
    if copy_loses {
        assert_fails(&ada, &file, "NotAMember");
    }
    if !ada_knows_its_writer {
        forget_writers(&ada);
    }

    restore_and_restart(&site, &mut relay, &ada);
    ada.sync();
    get(&ada, &file, &[]).is_ok()
}

#[test]
fn a_restore_shares_no_file_with_an_audience_in_which_its_uploaders_copy_had_lost() {
    assert!(!is_a_copied_file_shared(true, true));
    assert!(is_a_copied_file_shared(false, true));
}

#[test]
fn a_restore_shares_no_file_of_a_lost_copy_that_its_source_has_from_a_checkpoint() {
    let is_shared = is_a_copied_file_shared(true, false);
    assert!(!is_shared, "the restore has shared the file");
}

/// Ben's write names a new photo, and loses. The backup has the photo and no claim, and the source, Ada, has the
/// conflict as from a checkpoint. Returns what she gets for the photo.
fn new_file_of_a_conflict_after_a_restore(has_a_witness: bool) -> Result<Vec<u8>, String> {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, WOUNDS);
    let [ben, cleo] = ["ben", "cleo"].map(|it| ada.invite(it));
    let file = put(&site, &ben, b"photo");
    ben.sync();
    transfer("backup", &site, &relay);
    record(&ada, "store", "first");
    record(&ben, "store", &file);
    sync_in_turn(&[&ada, &ben, &ada, &cleo]);
    forget_writers(&ada);
    restore_and_restart(&site, &mut relay, &ada);
    ada.sync();
    if has_a_witness {
        cleo.sync();
    }
    get(&ada, &file, &[])
}

#[test]
fn a_conflicts_new_file_is_kept_through_a_restore_and_shared_once_a_reader_of_its_write_returns() {
    // A relay says this only of a file that it keeps for good.
    let kept = new_file_of_a_conflict_after_a_restore(false);
    assert!(kept.unwrap_err().contains("NotAMember"));
    assert_eq!(
        new_file_of_a_conflict_after_a_restore(true),
        Ok(b"photo".into())
    );
}
