//! Files. The simulation has them among crashes, removals and a restore.

use std::{fs, io::Read};

use serde_json::Value;

use crate::{
    NOTES,
    resuming::{restore_and_restart, transfer},
    rig::{Device, Ran, Relay, Site, circlestore, eventually, metric},
};

pub const CHUNK: usize = 256 << 10;

/// No two of its chunks are alike.
pub fn content(size: usize) -> Vec<u8> {
    let words = (0_u32..).flat_map(u32::to_le_bytes);
    words.take(size).collect()
}

pub fn put(site: &Site, device: &Device, content: &[u8]) -> String {
    let stored = device.ok(&["file", "put", &site.file("in", content)]);
    assert_eq!(stored["size"], content.len());
    stored["file"].as_str().unwrap().into()
}

pub fn name_in(device: &Device, circle: &str, file: &str) -> String {
    let row = format!("'{circle}', uuid7(), json_object('photo', '{file}')");
    device.write(&format!("INSERT INTO note VALUES ({row})"))
}

pub fn get(device: &Device, file: &str, flags: &[&str]) -> Result<Vec<u8>, String> {
    let out = device.folder.with_extension("out");
    fs::write(&out, "as it was").unwrap();
    let ran = device.run(
        &[
            &["file", "get", file, "--out", out.to_str().unwrap()],
            flags,
        ]
        .concat(),
    );
    let written = fs::read(out).unwrap();
    if ran.status.success() {
        return Ok(written);
    }
    assert_eq!(written, b"as it was");
    Err(ran.error())
}

#[track_caller]
pub fn assert_reads(device: &Device, file: &str, content: &[u8]) {
    assert_eq!(get(device, file, &[]).map(|it| it == content), Ok(true));
}

#[track_caller]
pub fn assert_fails(device: &Device, file: &str, error: &str) {
    assert_eq!(get(device, file, &[]).err().as_deref(), Some(error));
}

pub fn listed(device: &Device, file: &str) -> Value {
    let all = device.ok(&["file", "list"])["files"].take();
    let found = all.as_array().unwrap().iter().find(|it| it["file"] == file);
    found.cloned().unwrap_or_default()
}

#[test]
fn a_photo_taken_offline_reaches_its_circle_and_leaves_a_removed_member() {
    let (site, photo) = (Site::new(), content(3_000_000));
    let mut relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (ben, cleo) = (ada.invite("ben"), ada.invite("cleo"));
    let team = ada.circle("team", &["ben"]);
    relay.kill();
    let file = put(&site, &ada, &photo);
    name_in(&ada, &team, &file);
    assert_eq!(ada.ok(&["file", "evict", &file])["evicted"], false);
    assert_eq!(listed(&ada, &file)["state"], "pending");
    assert_reads(&ada, &file, &photo);
    relay.start();
    assert_fails(&ben, &file, "FileNotUploaded");

    ada.sync();
    assert_eq!(listed(&ada, &file)["state"], "saved");
    assert_eq!(ada.ok(&["file", "evict", &file])["evicted"], false);
    ben.sync();
    assert_eq!(listed(&ben, &file), Value::Null);
    let part = get(&ben, &file, &["--offset", "524280", "--length", "20"]);
    assert_eq!(part.unwrap(), photo[524_280..524_300]);
    assert_eq!(listed(&ben, &file)["local_bytes"], 2 * CHUNK);
    assert_reads(&ben, &file, &photo);
    assert_fails(&cleo, &file, "NotAMember");

    ada.change(&["circle", "remove", "team", "ben"]);
    ben.sync();
    assert_eq!(listed(&ben, &file), Value::Null);
    assert!(!ben.has_on_disk(&file));
    assert_fails(&ben, &file, "NotAMember");
    ada.change(&["circle", "add", "team", "cleo"]);
    assert_reads(&cleo, &file, &photo);
}

#[test]
fn files_of_every_edge_size_pass_through_followers_and_an_encrypted_folder() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    let team = ada.circle("team", &["ben"]);
    ben.encrypt();
    let _followers = [&ada, &ben].map(|it| it.spawn(&["sync", "--follow", "--background"]));
    for size in [0, 1, CHUNK - 1, CHUNK, CHUNK + 1, 4 * CHUNK, 20 * CHUNK + 5] {
        let file = put(&site, &ada, &content(size));
        name_in(&ada, &team, &file);
        ada.ok(&["sync", "--timeout", "100"]);
        let read = get(&ben, &file, &["--timeout", "100"]);
        assert_eq!(read.map(|it| it == content(size)), Ok(true));
    }
}

#[test]
fn a_member_shares_a_file_by_copying_its_reference_and_an_outsider_cannot() {
    let (site, photo) = (Site::new(), content(1_000));
    let mut relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (ben, cleo) = (ada.invite("ben"), ada.invite("cleo"));
    let (team, other) = (
        ada.circle("team", &["ben"]),
        ada.circle("other", &["ben", "cleo"]),
    );
    let file = put(&site, &ada, &photo);
    name_in(&ada, &team, &file);
    for device in [&ada, &ben, &cleo] {
        device.sync();
    }
    name_in(&cleo, &other, &file);
    cleo.ok(&["file", "pin", &file]);
    cleo.sync();
    let refused = listed(&cleo, &file);
    assert!(
        refused["state"] == "unshared" && refused["local_bytes"] == 0 && refused["pinned"] == true
    );
    assert_fails(&cleo, &file, "NotAMember");

    name_in(&ben, &other, &file);
    cleo.ok(&["file", "pin", &file]);
    for device in [&ben, &cleo] {
        device.sync();
    }
    relay.kill();
    assert_reads(&cleo, &file, &photo);
    assert_eq!(cleo.ok(&["file", "evict", &file])["evicted"], true);
    let offline = get(&cleo, &file, &["--timeout", "0.5"]).unwrap_err();
    assert!(["RelayUnreachable", "SyncTimeout"].contains(&&*offline));
}

#[test]
fn a_relay_deletes_only_a_file_that_nothing_names_and_its_author_sends_that_again() {
    let (site, photo) = (Site::new(), content(CHUNK + 1));
    let flags = ["--retention", "1s", "--upload-grace", "1s"];
    let relay = Relay::new(site.path("relay")).with(&flags).started();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    let team = ada.circle("team", &["ben"]);
    let named = put(&site, &ada, &photo);
    name_in(&ada, &team, &named);
    ada.sync();
    let unnamed = put(&site, &ada, &photo);
    ada.sync();
    eventually("the relay deletes it", || {
        metric(relay.address, "dropped_chunks_total") >= 3
    });
    assert_fails(&ben, &unnamed, "FileGone");
    eventually("its author need keep the other no longer", || {
        ada.sync();
        ada.ok(&["file", "evict", &named])["evicted"] == true
    });
    assert_reads(&ben, &named, &photo);

    name_in(&ada, &team, &unnamed);
    ada.sync();
    assert_reads(&ben, &unnamed, &photo);
}

#[test]
fn a_saved_file_outlives_the_relays_disk_and_counts_against_the_quota() {
    let (site, photo) = (Site::new(), content(600_000));
    let mirror = site.path("mirror");
    let flags = ["--mirror", mirror.to_str().unwrap()];
    let mut relay = Relay::new(site.path("relay")).with(&flags).started();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    let team = ada.circle("team", &["ben"]);
    let first = put(&site, &ada, &photo);
    name_in(&ada, &team, &first);
    ada.sync();
    relay.kill();
    fs::remove_dir_all(&relay.data).unwrap();
    relay.start();
    let read = get(&ben, &first, &["--timeout", "100"]);
    assert_eq!(read.map(|it| it == photo), Ok(true));

    let (store, data) = (ada.field(&["status"], "store"), relay.data.clone());
    let set_quota = |quota| {
        Ran::of(circlestore(&["stores", "quota", &store, quota, "--json", "--data"]).arg(&data))
            .ok()
    };
    set_quota("500kB");
    let mut last = first;
    eventually("a file is refused", || {
        last = put(&site, &ada, b"small");
        let ran = ada.run(&["sync", "--timeout", "100"]);
        !ran.status.success() && ran.error() == "StoreFull"
    });
    assert_eq!(listed(&ada, &last)["state"], "pending");
    set_quota("none");
    eventually("uploads go on", || ada.run(&["sync"]).status.success());
    assert_eq!(listed(&ada, &last)["state"], "saved");
}

#[test]
fn an_upload_that_is_cut_short_goes_on_from_where_it_was() {
    const CHUNKS: usize = 60;
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let file = put(&site, &ada, &content(CHUNKS * CHUNK));
    {
        let device = circlestore::Device::open(&ada.folder, Default::default()).unwrap();
        let interrupt = circlestore::Interrupt::default();
        let raised = interrupt.clone();
        let _subscription = device.subscribe(move |event| {
            if matches!(event, circlestore::Event::UploadingFiles { bytes, .. } if *bytes >= 20 * CHUNK as u64) {
                raised.raise();
            }
        });
        assert!(device.sync_until(None, &interrupt).is_err());
    }
    let halfway = listed(&ada, &file);
    assert!(halfway["state"] == "pending" && halfway["saved_bytes"].as_u64() > Some(0));
    ada.sync();
    // At most 16 were on their way, and may have been sent twice.
    assert!(metric(relay.address, "kept_chunks_total") <= CHUNKS as u64 + 1 + 16);
    assert_reads(&ada.link("tablet"), &file, &content(CHUNKS * CHUNK));
}

#[test]
fn bad_input_is_refused_by_name_and_leaves_nothing_behind() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let huge = site.file("huge", "");
    let sparse = fs::File::options().write(true).open(&huge).unwrap();
    sparse.set_len(circlestore::Device::FILE_BYTES + 1).unwrap();
    assert_eq!(ada.error(&["file", "put", &huge]), "FileTooLarge");
    for path in [site.path("absent"), ada.folder.clone()] {
        assert_eq!(
            ada.error(&["file", "put", path.to_str().unwrap()]),
            "UnreadableFile"
        );
    }
    let device = circlestore::Device::open(&ada.folder, Default::default()).unwrap();
    let start = content(5 * CHUNK);
    let breaking = start.chain(fs::File::open(&ada.folder).unwrap());
    assert_eq!(
        device.put_file(breaking).unwrap_err().name(),
        "UnreadableFile"
    );
    let with_a_gap = device.finish_file(device.begin_file(0).unwrap(), 4 * CHUNK as u64, b"end");
    assert_eq!(with_a_gap.unwrap_err().name(), "UnreadableFile");
    assert_eq!(device.files().unwrap(), []);

    let file = put(&site, &ada, b"photo");
    for reference in ["photo.jpg", &file[..file.len() - 1], &format!("{file}A")] {
        assert_fails(&ada, reference, "BadFileReference");
    }
    assert_eq!(get(&ada, &file, &["--offset", "99"]), Ok(Vec::new()));
}

#[test]
fn a_reader_gives_back_a_file_that_a_restore_has_lost_with_its_authors_device() {
    let (site, photo) = (Site::new(), content(20 * CHUNK));
    let mut relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let [ben, cleo, dan] = ["ben", "cleo", "dan"].map(|it| ada.invite(it));
    let team = ada.circle("team", &["ben", "cleo"]);
    ben.sync();
    // The backup has this one's chunks, and not its claim.
    let unclaimed = put(&site, &ben, &photo);
    ben.sync();
    transfer("backup", &site, &relay);
    let files = [unclaimed, put(&site, &ben, &photo)];
    for file in &files {
        name_in(&ben, &team, file);
        ben.sync();
        ada.sync();
        assert_reads(&ada, file, &photo);
    }

    restore_and_restart(&site, &mut relay, &ada);
    ada.change(&["restart", "--end"]);
    for file in &files {
        assert_eq!(ada.ok(&["file", "evict", file])["evicted"], true);
        assert_reads(&cleo, file, &photo);
        assert_fails(&dan, file, "NotAMember");
    }
}

#[test]
fn a_revoked_author_erases_her_file_only_if_a_relay_has_had_it_since_the_last_restore() {
    let (site, photo) = (Site::new(), content(CHUNK + 1));
    let mut relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let names = ["ben", "cleo", "dan"];
    let authors = names.map(|it| ada.invite(it));
    let team = ada.circle("team", &names);
    transfer("backup", &site, &relay);
    let files = authors.each_ref().map(|author| {
        author.sync();
        let file = put(&site, author, &photo);
        name_in(author, &team, &file);
        author.sync();
        file
    });
    ada.change(&["revoke", "ben"]);

    restore_and_restart(&site, &mut relay, &ada);
    ada.change(&["restart", "--end"]);
    authors[2].sync();
    ada.change(&["revoke", "cleo"]);
    ada.change(&["revoke", "dan"]);
    for author in &authors {
        assert_eq!(author.sync()["revoked"], true);
    }
    assert_reads(&authors[0], &files[0], &photo);
    assert_reads(&authors[1], &files[1], &photo);
    assert_eq!(listed(&authors[2], &files[2]), Value::Null);
    assert_reads(&ada, &files[2], &photo);
}

#[test]
fn a_member_who_copies_a_reference_and_loses_access_shares_what_she_holds_and_is_told_of_the_rest()
{
    let (site, photo) = (Site::new(), content(3 * CHUNK));
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (ben, cleo) = (ada.invite("ben"), ada.invite("cleo"));
    let team = ada.circle("team", &["ben"]);
    let other = ada.circle("other", &["ben", "cleo"]);
    let [held, begun] = [(); 2].map(|()| put(&site, &ada, &photo));
    name_in(&ada, &team, &format!("{held} {begun}"));
    ada.sync();
    ben.sync();
    assert_reads(&ben, &held, &photo);
    get(&ben, &begun, &["--length", "1"]).unwrap();
    name_in(&ben, &other, &format!("{held} {begun}"));
    assert_eq!(listed(&ben, &held)["state"], "pending");
    ada.change(&["circle", "remove", "team", "ben"]);

    assert!(ben.run(&["sync"]).stderr.contains("FileNotShared"));
    assert_eq!(listed(&ben, &held)["state"], "saved");
    assert_reads(&cleo, &held, &photo);
    assert_eq!(listed(&ben, &begun)["state"], "unshared");
    assert_fails(&ben, &begun, "NotAMember");
    assert_fails(&cleo, &begun, "NotAMember");

    name_in(&ada, &other, &begun);
    ada.sync();
    assert!(!ben.run(&["sync"]).stderr.contains("FileNotShared"));
    assert_eq!(listed(&ben, &begun)["state"], "saved");
    assert_reads(&cleo, &begun, &photo);
}

#[test]
fn a_reader_who_must_read_her_circle_again_after_a_restore_keeps_its_files() {
    let (site, photo) = (Site::new(), content(2 * CHUNK));
    let mut relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let [ben, cleo] = ["ben", "cleo"].map(|it| ada.invite(it));
    transfer("backup", &site, &relay);
    let team = ada.circle("team", &["ben", "cleo"]);
    ben.sync();
    let file = put(&site, &ben, &photo);
    name_in(&ben, &team, &file);
    ben.sync();
    ada.sync();
    // Only Cleo reads this, so she is ahead of the source.
    name_in(&ben, &team, "nothing");
    ben.link("tablet");
    cleo.ok(&["file", "pin", &file]);
    cleo.sync();

    restore_and_restart(&site, &mut relay, &ada);
    ada.change(&["restart", "--end"]);
    cleo.sync();
    assert_reads(&ada, &file, &photo);
    cleo.ok(&["reload"]);
    cleo.sync();
    assert_eq!(listed(&cleo, &file)["pinned"], true);
}

#[test]
fn a_file_follows_its_row_through_an_undo_and_a_migration() {
    let (site, photo) = (Site::new(), content(1_000));
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let [ben, cleo] = ["ben", "cleo"].map(|it| ada.invite(it));
    let team = ada.circle("team", &["ben"]);
    ben.sync();
    let file = put(&site, &ben, &photo);
    name_in(&ben, &team, &file);
    ben.sync();
    let delete = ben.write("DELETE FROM note");
    ben.sync();
    ada.change(&["revoke", "ben"]);
    ada.change(&[
        "migrate",
        &site.file("rename.sql", "ALTER TABLE note RENAME TO memo"),
    ]);
    ada.ok(&["undo", &delete]);
    ada.change(&["circle", "add", "team", "cleo"]);
    cleo.sync();
    assert!(cleo.rows("SELECT * FROM memo")[0].contains(&file));
    assert_reads(&cleo, &file, &photo);
}

/// Each spoils every chunk of more than 100 kB.
pub const DAMAGES: [&str; 3] = [
    "UPDATE chunks SET bytes = zeroblob(length(bytes)) WHERE length(bytes) > 100000",
    "DELETE FROM chunks WHERE length(bytes) > 100000",
    "UPDATE chunks SET bytes = 7 WHERE length(bytes) > 100000",
];

pub fn damage(relay: &mut Relay, sql: &str) {
    relay.kill();
    let chunk_store = rusqlite::Connection::open(relay.data.join("chunk_store.sqlite")).unwrap();
    assert!(chunk_store.execute(sql, []).unwrap() > 0);
    drop(chunk_store);
    relay.start();
}

#[test]
fn an_author_sends_again_all_that_is_damaged_of_a_file_once_a_reader_has_met_some_of_it() {
    for sql in DAMAGES {
        let (site, photo) = (Site::new(), content(20 * CHUNK));
        let mut relay = site.relay();
        let ada = site.store(&relay.url, NOTES);
        let ben = ada.invite("ben");
        let team = ada.circle("team", &["ben"]);
        let file = put(&site, &ada, &photo);
        name_in(&ada, &team, &file);
        ada.sync();
        damage(&mut relay, sql);
        let first_byte = get(&ben, &file, &["--length", "1"]);
        assert_eq!(first_byte, Err("FileNotUploaded".into()));

        relay.kill();
        relay.start();
        ada.sync();
        assert_reads(&ben, &file, &photo);
        ada.sync();
        assert_eq!(metric(relay.address, "kept_chunks_total"), 20);
    }
}

#[test]
fn a_reader_mends_a_damaged_file_that_its_author_has_evicted() {
    let (site, photo) = (Site::new(), content(3 * CHUNK));
    let flags = ["--retention", "1s"];
    let mut relay = Relay::new(site.path("relay")).with(&flags).started();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    let team = ada.circle("team", &["ben"]);
    let file = put(&site, &ada, &photo);
    name_in(&ada, &team, &file);
    eventually("its author need keep it no longer", || {
        ada.sync();
        ada.ok(&["file", "evict", &file])["evicted"] == true
    });
    assert_reads(&ben, &file, &photo);
    damage(&mut relay, DAMAGES[0]);
    assert_fails(&ada, &file, "FileNotUploaded");
    // This is the index, without which a relay takes no chunk from a reader.
    damage(&mut relay, "DELETE FROM chunks WHERE length(bytes) = 96");
    eventually("the reader sends it again", || {
        ben.sync();
        get(&ada, &file, &[]).is_ok_and(|it| it == photo)
    });
}

#[test]
fn a_backup_names_a_damaged_file_saves_the_rest_and_gets_the_file_once_it_is_mended() {
    for sql in DAMAGES {
        let (site, photo) = (Site::new(), content(2 * CHUNK));
        let mut relay = site.relay();
        let ada = site.store(&relay.url, NOTES);
        let [ben, cleo] = ["ben", "cleo"].map(|it| ada.invite(it));
        let team = ada.circle("team", &["ben", "cleo"]);
        let [damaged, sound] = [&photo[..], b"small"].map(|it| put(&site, &ada, it));
        name_in(&ada, &team, &format!("{damaged} {sound}"));
        ada.sync();
        damage(&mut relay, sql);
        let copy = |words: &[&str], relay: &Relay| {
            let mut command = circlestore(words);
            command.arg(site.path("backup")).arg("--data");
            let ran = Ran::of(command.arg(&relay.data));
            assert!(ran.status.success(), "{}", ran.stderr);
            ran.stderr
        };
        let restore = |relay: &mut Relay| {
            fs::remove_dir_all(&relay.data).unwrap();
            copy(&["restore", "--nothing-lost"], relay);
            relay.start();
        };
        let said = copy(&["backup"], &relay);
        assert_eq!(said.matches("lacks part of a file").count(), 1, "{said}");
        assert!(said.contains(listed(&ada, &damaged)["id"].as_str().unwrap()));

        assert_fails(&ben, &damaged, "FileNotUploaded");
        assert!(copy(&["backup"], &relay).contains("lacks part of a file"));
        ada.sync();
        relay.kill();
        assert_eq!(copy(&["backup"], &relay), "");
        restore(&mut relay);
        assert_reads(&cleo, &sound, b"small");
        assert_reads(&cleo, &damaged, &photo);
    }
}

#[test]
fn a_mirror_keeps_its_sound_copy_of_a_chunk_that_the_relay_has_found_damaged() {
    let (site, photo) = (Site::new(), content(CHUNK));
    let mirror = site.path("mirror");
    let flags = ["--mirror", mirror.to_str().unwrap()];
    let mut relay = Relay::new(site.path("relay")).with(&flags).started();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    let team = ada.circle("team", &["ben"]);
    let file = put(&site, &ada, &photo);
    name_in(&ada, &team, &file);
    ada.sync();
    damage(&mut relay, DAMAGES[0]);
    assert_fails(&ben, &file, "FileNotUploaded");
    relay.kill();
    fs::remove_dir_all(&relay.data).unwrap();
    relay.start();
    let read = get(&ben, &file, &["--timeout", "100"]);
    assert_eq!(read.map(|it| it == photo), Ok(true));
}

#[test]
fn a_removed_member_is_told_if_a_restore_has_lost_her_claim_on_a_file_that_she_never_fetched() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    let team = ada.circle("team", &["ben"]);
    // Nobody else is in this one, so nobody who can fetch the file has its row.
    ada.change(&["creators", "everyone"]);
    ben.sync();
    let other = ben.circle("other", &[]);
    let file = put(&site, &ada, b"photo");
    name_in(&ada, &team, &file);
    ada.sync();
    ben.sync();
    transfer("backup", &site, &relay);
    name_in(&ben, &other, &file);
    ben.sync();
    assert_eq!(listed(&ben, &file), Value::Null);
    ada.change(&["circle", "remove", "team", "ben"]);

    restore_and_restart(&site, &mut relay, &ada);
    ada.change(&["restart", "--end"]);
    ben.sync();
    assert_eq!(listed(&ben, &file)["state"], "unshared");
}
