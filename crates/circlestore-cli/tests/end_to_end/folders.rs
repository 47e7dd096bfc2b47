//! Whatever is done to a folder, the file that holds its keys and its unsent writes is not given up.

use std::fs;

use circlestore::{NewStore, Options, database_name};

use crate::{
    NOTES, item,
    rig::{Device, Site, assert_agree, copy_folder},
};

/// Leaves the folder as large loads do, with its database under a later number.
pub fn renumber(device: &Device, from: u64, to: u64) {
    let [from, to] = [from, to].map(|it| device.folder.join(database_name(it)));
    fs::rename(from, to).unwrap();
}

#[test]
fn a_file_that_another_program_makes_does_not_hide_the_device() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    renumber(&ben, 0, 2);
    let strays = [
        ("circlestore.db", "SELECT * FROM sqlite_schema"),
        ("circlestore.db.1", "CREATE TABLE scratch (body)"),
        ("circlestore.db.pages", "SELECT * FROM sqlite_schema"),
    ];
    for (name, sql) in strays {
        ben.write(&item(name));
        let other = rusqlite::Connection::open(ben.folder.join(name)).unwrap();
        other.execute_batch(sql).unwrap();
        drop(other);
        let code = ada.field(&["invite", name], "code");
        assert_eq!(ben.error(&["join", &code]), "DeviceExists");
        let key = site.file("some.key", "01".repeat(32));
        assert_eq!(ben.error(&["status", "--key-file", &key]), "WrongKey");
        assert_agree(&[&ben, &ada]);
    }
    assert_eq!(ada.count("item"), strays.len());
}

#[test]
fn a_backup_that_is_copied_beside_a_newer_database_is_refused_and_nothing_is_deleted() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let backup = site.path("backup");
    copy_folder(&ada.folder, &backup);
    let restored = ada.folder.join("circlestore.db");
    for number in [1, 3] {
        ada.write(&item(&format!("only in {number}")));
        renumber(&ada, 0, number);
        fs::copy(backup.join("circlestore.db"), &restored).unwrap();
        let key = site.file("new.key", "01".repeat(32));
        for words in [&["sync"][..], &["rekey", "--new-key-file", &key]] {
            assert_eq!(ada.error(words), "DatabaseDamaged");
        }
        renumber(&ada, number, 0);
    }
    assert_eq!(ada.invite("ben").count("item"), 2);
}

fn new_store(url: &str) -> NewStore {
    NewStore {
        relays: vec![url.into()],
        schema: NOTES.into(),
        user: "ada".into(),
        token: None,
    }
}

#[test]
fn a_join_or_an_init_beside_a_running_one_takes_nothing_from_it() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let [code, other] = ["ben", "cleo"].map(|name| ada.field(&["invite", name], "code"));
    relay.stop();
    let (folder, options) = (site.path("ben"), Options::default);
    let join = |code: &str| circlestore::Device::prepare_join(&folder, &code.parse()?, options());
    let first = join(&code).unwrap();
    let following = first.follow();
    crate::rig::eventually("it syncs", || folder.join("sync.doorbell").exists());

    let init = circlestore::Device::prepare_create(&folder, &new_store(&relay.url), options());
    assert_eq!(init.unwrap_err().name(), "Busy");
    assert_eq!(join(&other).unwrap_err().name(), "Busy");
    assert_eq!(join(&code).unwrap().id(), first.id());
    drop(following);
    relay.start();
    assert_agree(&[&site.device("ben"), &ada]);
}

#[test]
fn a_handle_whose_unfinished_device_has_been_replaced_says_so() {
    let site = Site::new();
    let relay = site.relay();
    let (folder, new) = (site.path("ada"), new_store(&relay.url));
    let init = || circlestore::Device::prepare_create(&folder, &new, Options::default()).unwrap();
    let (first, second) = (init(), init());
    assert_eq!(first.sync(None).unwrap_err().name(), "NoDevice");
    assert_eq!(
        first.execute(&item("a"), &[]).unwrap_err().name(),
        "NoDevice"
    );
    second.sync(None).unwrap();
}

#[test]
fn an_encrypted_backup_that_is_copied_into_a_plain_folder_wipes_nothing() {
    let site = Site::new();
    let relay = site.relay();
    let (ada, backup) = (site.store(&relay.url, NOTES), site.device("backup"));
    copy_folder(&ada.folder, &backup.folder);
    backup.encrypt();
    ada.write(&item("only here"));
    fs::copy(backup.page_file(), ada.page_file()).unwrap();
    let key = backup.key_file();
    let with_key = ["status", "--key-file", key.to_str().unwrap()];
    assert_eq!(ada.error(&with_key), "DatabaseDamaged");
    fs::remove_file(ada.page_file()).unwrap();
    assert_eq!(ada.count("item"), 1);
}
