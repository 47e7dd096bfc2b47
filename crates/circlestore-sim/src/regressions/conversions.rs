//! The folders that earlier versions wrote are converted on a disk that fails at each step in turn.

use std::{path::Path, process::Command, sync::Arc};

use circlestore::{Device, SystemEntropy};
use fastrand::Rng;

use crate::{
    side_by_side::side_by_side,
    world::disk::{Disk, DiskFailure, Image},
};

fn open(disk: &Disk) -> circlestore::Result<Device> {
    Device::open_in(disk.storage(), Arc::new(SystemEntropy))
}

/// All that an app can see, with the digests.
fn view(device: &Device) -> String {
    let tables = [
        "circlestore_outbox",
        "circlestore_members",
        "circlestore_settings",
        "item",
        "note",
    ];
    let rows = tables.map(|table| {
        device
            .query(&format!("SELECT * FROM {table}"), &[])
            .unwrap()
            .rows
    });
    format!("{rows:?} {:?}", device.status().unwrap())
}

/// The format of the database in use, and its definitions.
fn layout(image: Image) -> (u32, String) {
    let sql = "SELECT user_version, group_concat(sql, ';' ORDER BY name) FROM pragma_user_version, sqlite_schema
               WHERE name LIKE 'circlestore%' AND type <> 'trigger' AND name NOT LIKE '%edit%'";
    let connection = Disk::holding(image).connect().unwrap();
    connection.query_one(sql, [], |row| row.try_into()).unwrap()
}

#[test]
fn a_folder_is_wholly_old_or_wholly_new_wherever_its_conversion_is_cut_short() {
    cut_short_the_conversions_of(5);
}

#[test]
fn so_is_a_folder_of_version_6() {
    cut_short_the_conversions_of(6);
}

#[test]
fn so_is_a_folder_of_version_7() {
    cut_short_the_conversions_of(7);
}

#[test]
fn so_is_a_folder_of_version_8() {
    cut_short_the_conversions_of(8);
}

fn cut_short_the_conversions_of(version: u32) {
    let scratch = tempfile::tempdir().unwrap();
    let archive = format!("../../compatibility/version-{version}/folders.tar.gz");
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join(archive);
    let mut tar = Command::new("tar");
    assert!(
        tar.arg("-xzf")
            .arg(archive)
            .current_dir(&scratch)
            .status()
            .unwrap()
            .success()
    );
    let key = std::fs::read(scratch.path().join("cleo.own-key")).unwrap();
    side_by_side(["ada", "ben", "cleo"], |name| {
        let old =
            |seed| Image::of_folder(&scratch.path().join(name), key[..].try_into().ok(), seed);
        let disk = Disk::holding(old(0));
        let device = open(&disk).unwrap();
        assert!(device.status().unwrap().pending >= 3);
        let (expected, mut synced) = (view(&device), disk.halt());
        synced.lose_all_unsynced();
        let layouts = [layout(old(0)), layout(synced)];
        assert_eq!((layouts[0].0, layouts[1].0), (version, 9));

        let failures = [DiskFailure::Kill, DiskFailure::PowerLoss, DiskFailure::Full];
        side_by_side(failures, |failure| {
            for step in 0.. {
                let disk = Disk::holding(old(step.into()));
                disk.set_fuse(Some((failure, step)));
                let _opened = open(&disk);
                if !disk.has_failed() {
                    assert!(step > 0, "the conversion wrote nothing");
                    break;
                }
                let mut image = disk.halt();
                if failure == DiskFailure::PowerLoss {
                    image.lose_power(&mut Rng::with_seed(step.into()));
                }
                assert!(
                    layouts.contains(&layout(image.clone())),
                    "{name}, {failure:?} at {step}"
                );
                let device = open(&Disk::holding(image)).unwrap();
                assert_eq!(view(&device), expected, "{name}, {failure:?} at {step}");
            }
        });
    });
}
