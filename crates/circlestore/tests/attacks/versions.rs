//! Peers and entries of other versions.

use circlestore::{Audience, Device, Position, SyncStatus, WriteId};
use circlestore_protocol::{
    Body, Denial, Intent, Setting, StoreFormat,
    message::{PositionedEntry, ToDevice, ToRelay, VERSION},
};

use crate::{
    mallory::Mallory,
    script::force,
    stage::{SCHEMA, Stage, column, founder, run},
};

const FUTURE: StoreFormat = StoreFormat(StoreFormat::NEWEST.0 + 1);

fn states(device: &Device) -> Vec<circlestore::Value> {
    column(
        device,
        "SELECT state FROM circlestore_outbox WHERE kind = 'write'",
    )
}

fn admin(stage: &mut Stage) -> Mallory {
    let (mallory, ada) = (Mallory::hired(stage), stage.ada.clone());
    ada.set_admin(mallory.device.user().unwrap(), true).unwrap();
    stage.sync(&[&ada]);
    mallory
}

fn is_in_format(device: &Device, format: StoreFormat) -> bool {
    let shown = "SELECT value FROM circlestore_settings WHERE name = 'format'";
    column(device, shown) == [i64::from(format.0).into()]
}

#[test]
fn a_new_or_imported_store_has_the_newest_format_from_its_first_entry() {
    let imported = "CREATE TABLE t (id TEXT PRIMARY KEY); INSERT INTO t VALUES ('a')";
    for mut stage in [Stage::new(), Stage::imported(imported)] {
        let ben = stage.hire("Ben");
        assert!(is_in_format(&stage.ada, StoreFormat::NEWEST));
        assert!(is_in_format(&ben, StoreFormat::NEWEST));
        assert!(!stage.ada.upgrade_store().unwrap());
    }
}

#[test]
fn a_device_stops_at_an_earlier_relay_and_its_writes_stay_pending() {
    let mut stage = Stage::new();
    for device in [stage.ada.clone(), founder(SCHEMA)] {
        run(&device, "INSERT INTO notice VALUES ('a', 'b')");
        for earlier in [5, 6, 603] {
            stage.lie = Box::new(move |message| {
                if let ToDevice::Challenge { version, .. } = message {
                    *version = earlier;
                }
            });
            let outcome = stage.sync_with(&device, |_, _| {});
            assert_eq!(outcome.unwrap_err().name(), "UnsupportedVersion");
            assert_eq!(states(&device), ["pending".into()]);
        }
    }
}

#[test]
fn a_device_speaks_its_own_version_to_a_newer_relay() {
    let mut stage = Stage::new();
    stage.lie = Box::new(|message| {
        if let ToDevice::Challenge { version, .. } = message {
            *version = VERSION + 1;
        }
    });
    let ada = stage.ada.clone();
    run(&ada, "INSERT INTO notice VALUES ('a', 'b')");
    stage.sync(&[&ada]);
    assert_eq!(states(&ada), ["applied".into()]);
}

#[test]
fn a_relay_tells_a_device_that_is_too_old_so_and_its_writes_stay_pending() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    run(&ada, "INSERT INTO notice VALUES ('a', 'b')");
    for (wire, store) in [(5, 5), (6, 6), (603, 6), (VERSION, 6)] {
        let outcome = stage.sync_with(&ada, |_, messages| {
            if let [ToRelay::Hello(hello)] = &mut messages[..] {
                (hello.versions.wire, hello.versions.store) = (wire, StoreFormat(store));
            }
        });
        assert_eq!(outcome.unwrap_err().name(), "UpdateNeeded");
        assert_eq!(states(&ada), ["pending".into()]);
    }
    stage.sync(&[&ada]);
    assert_eq!(states(&ada), ["applied".into()]);
}

#[test]
fn a_device_stops_at_a_raise_that_it_cannot_follow_even_if_the_relay_sends_it_on() {
    let mut stage = Stage::new();
    let (mut mallory, ada) = (admin(&mut stage), stage.ada.clone());
    let entry = mallory
        .change(&stage, &Intent::Set(Setting::Format(FUTURE)))
        .entry;
    let position = Position(stage.engine.full_records(ada.store()).len() as u64 + 1);
    stage.lie = Box::new(move |message| {
        if let ToDevice::Welcome { .. } = message {
            let (entry, wraps) = (entry.clone(), Vec::new());
            let entries = vec![PositionedEntry { position, entry }];
            *message = ToDevice::Rosters {
                entries,
                wraps,
                stamps: Default::default(),
            };
        } else if let ToDevice::Block(_) = message {
            *message = ToDevice::Wait;
        }
    });
    run(&ada, "INSERT INTO notice VALUES ('a', 'b')");
    let outcome = stage.sync_with(&ada, |_, _| {});
    assert_eq!(outcome.unwrap_err().name(), "UpdateNeeded");
    assert_eq!(states(&ada), ["pending".into()]);
    run(&ada, "INSERT INTO notice VALUES ('still', 'usable')");
}

#[test]
fn a_relay_admits_no_raise_to_a_format_that_it_cannot_judge() {
    let mut stage = Stage::new();
    let mut mallory = admin(&mut stage);
    let raise = mallory.change(&stage, &Intent::Set(Setting::Format(FUTURE)));
    assert_eq!(
        mallory.submit(&mut stage, raise),
        Err(Denial::Invalid.into())
    );
    let ada = stage.ada.clone();
    assert_eq!(
        stage.sync_with(&ada, |_, _| {}).unwrap(),
        SyncStatus::Current
    );
}

#[test]
fn a_write_in_another_format_than_its_stores_gets_no_verdict_on_any_reader() {
    for format in [StoreFormat::FIRST, StoreFormat::SIX, FUTURE] {
        let mut stage = Stage::new();
        let (mut mallory, ada) = (Mallory::hired(&mut stage), stage.ada.clone());
        let parts = [(Audience::Store, vec![0, 0])].into();
        let mut other = mallory.write(&stage, WriteId([1; 8]), parts);
        if let Body::Write(write) = &mut other.entry.body {
            write.format = format;
        }
        mallory.sign(&mut other.entry);
        assert_eq!(
            mallory.submit(&mut stage, other.clone()),
            Err(Denial::Invalid.into())
        );
        force(&mut stage, other.entry);
        let outcome = stage.sync_with(&ada, |_, _| {});
        assert_eq!(outcome.unwrap_err().name(), "RelayTampered");
    }
}
