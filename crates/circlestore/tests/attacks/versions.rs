//! Peers and entries of other versions.

use std::sync::Arc;

use circlestore::{Audience, Device, Position, SyncStatus, WriteId};
use circlestore_protocol::{
    Body, Denial, Intent, Setting, StoreFormat, StoreId, Versions,
    message::{DRAFT, OLDEST_VERSION, PositionedEntry, ToDevice, ToRelay},
};
use circlestore_relay::{
    Creation, Limits,
    sequencer::{Router, Sequencer},
    testing::Stepped,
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

/// The format as the app sees it, and as the fold does.
fn formats(device: &Device) -> [Vec<circlestore::Value>; 2] {
    let shown = "SELECT value FROM circlestore_settings WHERE name = 'format'";
    [
        column(device, shown),
        vec![i64::from(device.fold_format().unwrap().0).into()],
    ]
}

fn is_in_format(device: &Device, format: StoreFormat) -> bool {
    formats(device) == [[i64::from(format.0).into()], [i64::from(format.0).into()]]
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
fn the_fold_hears_of_a_raise_on_every_device() {
    let mut stage = Stage::in_format(StoreFormat::FIRST, SCHEMA);
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    assert!(is_in_format(&ben, StoreFormat::FIRST));
    assert!(ada.upgrade_store().unwrap());
    run(&ben, "INSERT INTO notice VALUES ('a', 'b')");
    stage.sync(&[&ada, &ben]);
    let cleo = stage.hire("Cleo");
    assert!(
        [ada, ben, cleo]
            .iter()
            .all(|it| is_in_format(it, StoreFormat::SIX))
    );
}

/// A new relay in a cluster that still has an old one.
struct MixedCluster;

impl Router for MixedCluster {
    fn route(&self, _: StoreId, local: Arc<dyn Sequencer>) -> Arc<dyn Sequencer> {
        local
    }

    fn versions(&self) -> Versions {
        Versions {
            store: StoreFormat::FIRST,
            ..Versions::NEWEST
        }
    }
}

#[test]
fn a_relay_that_says_it_is_old_cannot_choose_a_new_stores_format_and_its_founder_can() {
    let (mut old_relay, mut mixed) = (Stage::new(), Stage::new());
    old_relay.lie = Box::new(|message| {
        if let ToDevice::Challenge { version, .. } = message {
            *version = OLDEST_VERSION;
        }
    });
    mixed.relay = Stepped::with_router(
        mixed.engine.clone(),
        Limits::default(),
        1,
        Creation::Anyone,
        Arc::new(MixedCluster),
    );
    for mut stage in [old_relay, mixed] {
        let ada = founder(SCHEMA);
        run(&ada, "INSERT INTO notice VALUES ('a', 'b')");
        let refused = stage.sync_with(&ada, |_, _| {}).map_err(|it| it.name());
        assert_eq!(refused, Err("UnsupportedVersion"));
        ada.found_in_format(StoreFormat::FIRST).unwrap();
        stage.sync(&[&ada]);
        assert_eq!(states(&ada), ["applied".into()]);
        assert!(is_in_format(&ada, StoreFormat::FIRST));
    }
}

#[test]
fn a_device_speaks_its_own_version_to_a_newer_relay() {
    let mut stage = Stage::new();
    stage.lie = Box::new(|message| {
        if let ToDevice::Challenge { version, .. } = message {
            *version = DRAFT + 1;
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
    for (wire, store) in [(OLDEST_VERSION - 1, 5), (DRAFT, 4), (6, 6), (DRAFT - 1, 6)] {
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

/// A new relay in a cluster whose mark is that of the first drafts of version 6.
struct ClusterOfAnEarlierDraft;

impl Router for ClusterOfAnEarlierDraft {
    fn route(&self, _: StoreId, local: Arc<dyn Sequencer>) -> Arc<dyn Sequencer> {
        local
    }

    fn versions(&self) -> Versions {
        Versions {
            wire: 6,
            ..Versions::NEWEST
        }
    }
}

#[test]
fn a_device_stops_at_a_relay_of_an_earlier_draft_and_its_writes_stay_pending() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    run(&ada, "INSERT INTO notice VALUES ('a', 'b')");
    let router = Arc::new(ClusterOfAnEarlierDraft);
    stage.relay = Stepped::with_router(
        stage.engine.clone(),
        Limits::default(),
        1,
        Creation::Anyone,
        router,
    );
    let outcome = stage.sync_with(&ada, |_, _| {});
    assert_eq!(outcome.unwrap_err().name(), "UnsupportedVersion");

    // Nor is a session served that has got past the challenge.
    stage.lie = Box::new(|message| {
        if let ToDevice::Challenge { version, .. } = message {
            *version = OLDEST_VERSION;
        }
    });
    let outcome = stage.sync_with(&ada, |_, _| {});
    assert_eq!(outcome.unwrap_err().name(), "RelayUnreachable");
    assert_eq!(states(&ada), ["pending".into()]);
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
fn a_write_in_a_newer_format_than_its_stores_gets_no_verdict_on_any_reader() {
    let mut stage = Stage::new();
    let (mut mallory, ada) = (Mallory::hired(&mut stage), stage.ada.clone());
    let mut early = mallory.write(
        &stage,
        WriteId([1; 8]),
        [(Audience::Store, vec![0, 0])].into(),
    );
    if let Body::Write(write) = &mut early.entry.body {
        write.format = FUTURE;
    }
    mallory.sign(&mut early.entry);
    assert_eq!(
        mallory.submit(&mut stage, early.clone()),
        Err(Denial::Invalid.into())
    );
    force(&mut stage, early.entry);
    let outcome = stage.sync_with(&ada, |_, _| {});
    assert_eq!(outcome.unwrap_err().name(), "RelayTampered");
}
