//! Files on a cluster that keeps them in object storage.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering},
    },
    thread,
};

use crate::{
    SCHEMA,
    cluster::Cluster,
    mirror::in_a_folder,
    rig::{
        Device, Ran, Site, circlestore, eventually,
        mirrors::{self, Mirror, bytes_under, with_a_server},
    },
};

const FILE_BYTES: usize = 1_000_000;

/// A file's reference and its content.
type Stored = (String, Vec<u8>);

fn put(device: &Device) -> Stored {
    let (path, mut content) = (device.folder.with_extension("in"), vec![0; FILE_BYTES]);
    fastrand::fill(&mut content);
    fs::write(&path, &content).unwrap();
    (
        device.field(&["file", "put", path.to_str().unwrap()], "file"),
        content,
    )
}

fn name_and_sync(device: &Device, (file, _): &Stored) {
    device.write(&format!("INSERT INTO item VALUES (uuid7(), '{file}')"));
    device.ok(&["sync", "--timeout", "100"]);
}

fn assert_reads(device: &Device, (file, content): &Stored) {
    let out = device.folder.with_extension("out");
    device.ok(&[
        "file",
        "get",
        file,
        "--timeout",
        "100",
        "--out",
        out.to_str().unwrap(),
    ]);
    assert!(fs::read(out).unwrap() == *content);
}

/// Where the place that `--files` names is on this machine.
fn root_of(storage: &Mirror) -> PathBuf {
    let prefix = storage.place.strip_prefix("s3://bucket/");
    prefix.map_or(storage.files.clone(), |it| storage.files.join(it))
}

/// The storage also has a mark of its own, which stays.
fn bytes_of_objects(storage: &Mirror) -> u64 {
    bytes_under(&storage.files).saturating_sub(bytes_under(&root_of(storage).join("identity")))
}

/// Three devices upload without a pause while each relay is killed in turn. Returns the files that were saved.
fn upload_among_kills(cluster: &mut Cluster, ada: &Device) -> Vec<Stored> {
    let (saved, is_over) = (Mutex::new(Vec::new()), AtomicBool::new(false));
    let authors = ["ben", "cleo", "dan"].map(|name| ada.invite(name));
    thread::scope(|scope| {
        for author in &authors {
            scope.spawn(|| {
                // The bound ends the threads of a test that has failed.
                for _ in (0..1000).take_while(|_| !is_over.load(Ordering::Relaxed)) {
                    let stored = put(author);
                    name_and_sync(author, &stored);
                    saved.lock().unwrap().push(stored);
                }
            });
        }
        for member in 0..3 {
            cluster.members[member].relay.kill();
            let before = saved.lock().unwrap().len();
            eventually("uploads go on", || {
                saved.lock().unwrap().len() >= before + 6
            });
            cluster.members[member].relay.start();
        }
        is_over.store(true, Ordering::Relaxed);
    });
    saved.into_inner().unwrap()
}

fn operate(cluster: &Cluster, storage: &Mirror, words: &[&str]) -> Ran {
    let mut command = circlestore(words);
    command.args(cluster.nodes.flags(&cluster.nodes.each("etcd", "url")));
    command.envs(storage.environment.iter().cloned());
    Ran::of(command.arg("--json"))
}

fn saved_files_outlive_kills_and_leave_with_their_store(site: &Site, storage: &Mirror) {
    let place = format!("--files={}", storage.place);
    let mut cluster = Cluster::start_with(&[&place], &storage.environment);
    let ada = site.store(&cluster.urls().join(","), SCHEMA);
    let saved = upload_among_kills(&mut cluster, &ada);
    saved.iter().for_each(|it| assert_reads(&ada, it));
    let all_bytes = (saved.len() * FILE_BYTES) as u64;
    assert!(bytes_of_objects(storage) > all_bytes);
    let primary = cluster.nodes.leader("postgres");
    let in_rows = cluster
        .nodes
        .sql(&primary, "SELECT sum(octet_length(bytes)) FROM chunks");
    assert!(in_rows.parse::<u64>().unwrap() < all_bytes / 100);

    let operate = |words: &[&str]| operate(&cluster, storage, words);
    let [partial, whole] = ["partial", "whole"].map(|it| site.path(it).display().to_string());
    assert!(!operate(&["backup", &partial]).status.success());
    operate(&["backup", &whole, &place]).ok();
    assert!(bytes_under(whole.as_ref()) > all_bytes);

    let store = ada.field(&["status"], "store");
    operate(&["stores", "suspend", &store]).ok();
    operate(&["stores", "delete", &store, "--yes"]).ok();
    eventually("its objects are deleted", || bytes_of_objects(storage) == 0);
}

fn an_unclaimed_files_objects_are_deleted_and_come_back(site: &Site, storage: &Mirror) {
    let place = format!("--files={}", storage.place);
    let flags = [&place, "--retention=1s", "--upload-grace=1s"];
    let cluster = Cluster::start_with(&flags, &storage.environment);
    let ada = site.store(&cluster.urls().join(","), SCHEMA);
    let ben = ada.invite("ben");
    let stored = put(&ada);
    ada.sync();
    eventually("its objects are deleted", || bytes_of_objects(storage) == 0);
    name_and_sync(&ada, &stored);
    assert_reads(&ben, &stored);
    assert!(bytes_of_objects(storage) > FILE_BYTES as u64);
}

fn error_of_reading(device: &Device, (file, _): &Stored) -> String {
    let out = device.folder.with_extension("out");
    device.error(&["file", "get", file, "--out", out.to_str().unwrap()])
}

fn inside(folder: &Path) -> Vec<PathBuf> {
    Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()))
}

fn a_lost_object_is_named_by_a_backup_and_sent_again(site: &Site, storage: &Mirror) {
    let place = format!("--files={}", storage.place);
    let mut cluster = Cluster::start_with(&[&place], &storage.environment);
    let ada = site.store(&cluster.urls().join(","), SCHEMA);
    let (author, mut stored) = (ada.invite("eve"), Vec::new());
    for _ in 0..3 {
        stored.push(put(&author));
        name_and_sync(&author, stored.last().unwrap());
    }
    for file in inside(&inside(&root_of(storage).join("files"))[0]) {
        fs::remove_dir_all(&inside(&file)[0]).unwrap();
    }

    let [backup, wrong] = ["backup", "wrong"].map(|it| site.path(it).display().to_string());
    let misled = operate(&cluster, storage, &["backup", &backup, "--files", &wrong]);
    assert!(!misled.status.success());
    let ran = operate(&cluster, storage, &["backup", &backup, &place]);
    assert!(ran.status.success(), "{}", ran.stderr);
    assert_eq!(ran.stderr.matches("lacks part of a file").count(), 3);
    assert!(bytes_under(backup.as_ref()) > 2 * FILE_BYTES as u64);

    for file in &stored {
        assert_eq!(error_of_reading(&ada, file), "FileNotUploaded");
    }
    thread::scope(|scope| {
        scope.spawn(|| (0..10).for_each(|_| name_and_sync(&author, &put(&author))));
        stored.extend(upload_among_kills(&mut cluster, &ada));
    });
    stored.iter().for_each(|it| assert_reads(&ada, it));
}

#[test]
fn a_lost_object_is_named_by_a_backup_and_sent_again_in_a_folder() {
    in_a_folder(a_lost_object_is_named_by_a_backup_and_sent_again);
}

#[test]
#[ignore = "needs an S3 server"]
fn a_lost_object_is_named_by_a_backup_and_sent_again_in_s3() {
    with_a_server(a_lost_object_is_named_by_a_backup_and_sent_again);
}

#[test]
fn the_files_in_a_folder_that_is_unmounted_do_not_count_as_lost() {
    in_a_folder(|site, storage| {
        let place = format!("--files={}", storage.place);
        let mut cluster = Cluster::start_with(&[&place], &storage.environment);
        let ada = site.store(&cluster.urls().join(","), SCHEMA);
        let (ben, stored) = (ada.invite("ben"), put(&ada));
        name_and_sync(&ada, &stored);
        fs::rename(&storage.files, site.path("unmounted")).unwrap();
        assert_eq!(error_of_reading(&ben, &stored), "RelayUnreachable");
        // A relay that starts now makes an empty folder in its place.
        for member in &mut cluster.members {
            member.relay.kill();
            member.relay.start();
        }
        assert_eq!(error_of_reading(&ben, &stored), "RelayUnreachable");
        ada.sync();
        assert_eq!(bytes_of_objects(storage), 0);
    });
}

#[test]
fn saved_files_outlive_kills_and_leave_with_their_store_in_a_folder() {
    in_a_folder(saved_files_outlive_kills_and_leave_with_their_store);
}

#[test]
#[ignore = "needs an S3 server"]
fn saved_files_outlive_kills_and_leave_with_their_store_in_s3() {
    with_a_server(saved_files_outlive_kills_and_leave_with_their_store);
}

#[test]
fn an_unclaimed_files_objects_are_deleted_and_come_back_in_a_folder() {
    in_a_folder(an_unclaimed_files_objects_are_deleted_and_come_back);
}

#[test]
#[ignore = "needs an S3 server"]
fn an_unclaimed_files_objects_are_deleted_and_come_back_in_s3() {
    with_a_server(an_unclaimed_files_objects_are_deleted_and_come_back);
}

#[test]
#[ignore = "needs an S3 server"]
fn while_s3_is_down_a_file_stays_pending_and_its_write_is_saved() {
    let (site, address) = (Site::new(), mirrors::listen().1);
    let storage = mirrors::at(&site, address);
    let place = format!("--files={}", storage.place);
    let cluster = Cluster::start_with(&[&place], &storage.environment);
    let ada = site.store(&cluster.urls().join(","), SCHEMA);
    let (ben, stored) = (ada.invite("ben"), put(&ada));
    ada.write(&format!(
        "INSERT INTO item VALUES ('photo', '{}')",
        stored.0
    ));
    assert!(!ada.run(&["sync", "--timeout", "3"]).status.success());
    let _follower = ada.follow();
    ada.write("INSERT INTO item VALUES ('later', NULL)");
    eventually("both writes arrive", || {
        ben.sync();
        ben.count("item") == 2
    });
    let state = || ada.ok(&["file", "list"])["files"][0]["state"].take();
    assert_eq!(state(), "pending");

    let _server = mirrors::start_server(&site, address);
    eventually("the file is saved", || state() == "saved");
    assert_reads(&ben, &stored);
}

#[test]
fn a_relay_that_wakes_in_a_deletion_takes_no_file_of_the_store_that_has_been_restored_since() {
    in_a_folder(|site, storage| {
        let place = format!("--files={}", storage.place);
        let cluster = Cluster::start_with(&[&place], &storage.environment);
        let ada = site.store(&cluster.urls().join(","), SCHEMA);
        let (ben, stored) = (ada.invite("ben"), put(&ada));
        name_and_sync(&ada, &stored);
        // An object's name has its store, its file, its hash and its time.
        let descend = |folders: Vec<PathBuf>, _| folders.iter().flat_map(|it| inside(it)).collect();
        let listed = (0..4).fold(vec![root_of(storage).join("files")], descend);
        assert_eq!(listed.len(), 4);

        let operate = |words: &[&str]| operate(&cluster, storage, words).ok();
        let (store, backup) = (ada.field(&["status"], "store"), site.path("backup"));
        operate(&["stores", "suspend", &store]);
        operate(&["backup", backup.to_str().unwrap(), &place]);
        operate(&["stores", "delete", &store, "--yes"]);
        eventually("it is erased", || {
            operate(&["stores", "list"])["stores"][0].is_null()
        });
        operate(&["stores", "reinstate", &store]);
        operate(&[
            "restore",
            backup.to_str().unwrap(),
            "--nothing-lost",
            &place,
        ]);
        // This is the request that a relay was about to make when it was paused.
        listed.iter().for_each(|it| drop(fs::remove_file(it)));
        eventually("it is served again", || ben.run(&["sync"]).status.success());
        assert_reads(&ben, &stored);
    });
}

/// Each of the three has another relay.
#[test]
fn the_guide_to_handovers_is_true_on_a_cluster() {
    let guide = crate::rig::Guide(include_str!("../../../../docs/guide/handovers.md"));
    let (site, cluster) = (Site::new(), Cluster::start(&[]));
    guide.follow(&site.store(&cluster.urls().join(","), &guide.schema()));
}
