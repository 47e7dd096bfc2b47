//! A relay that is restored from an old backup.

use circlestore::{CircleId, Device};
use circlestore_protocol::{Audience, Intent, SnapshotTerms};
use circlestore_relay::testing::Memory;

use crate::{
    mallory::Mallory,
    script::force,
    stage::{Stage, run},
};

const SCHEMA: &str = "
    CREATE TABLE stock (id TEXT PRIMARY KEY, name TEXT UNIQUE, count INTEGER /* merge: sum */);
    CREATE TABLE note (
        audience TEXT NOT NULL REFERENCES circlestore_audiences,
        body TEXT NOT NULL,
        stock TEXT REFERENCES stock ON DELETE CASCADE,
        PRIMARY KEY (audience, body));";
pub const TAKE: &str = "UPDATE stock SET count = count - 1 WHERE id = 'gloves';";

/// Ben manages a circle with Cleo in it. Ada, the admin, is outside. The store has ten gloves.
pub fn with_team() -> (Stage, [Device; 3], CircleId) {
    let mut stage = Stage::with_schema(SCHEMA);
    let (ada, ben, cleo) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cleo"));
    run(&ada, "INSERT INTO stock VALUES ('gloves', 'Gloves', 10)");
    stage.sync(&[&ada, &ben]);
    let circle = stage.circle(&ben, &[&cleo]);
    stage.sync(&[&cleo, &ada]);
    (stage, [ada, ben, cleo], circle)
}

pub fn restore(stage: &mut Stage, backup: &Memory) {
    stage.engine = backup.backup();
    stage.restart_relay();
}

#[track_caller]
pub fn failure(stage: &mut Stage, device: &Device) -> &'static str {
    stage.sync_with(device, |_, _| {}).unwrap_err().name()
}

pub fn sign_snapshot(stage: &mut Stage, signer: &mut Mallory, audience: Audience) {
    let terms = SnapshotTerms::default();
    // A relay would wait for more changes.
    let snapshot = signer.change(stage, &Intent::Snapshot { audience, terms });
    force(stage, snapshot.entry);
}

/// Each backup is made while Ben, the circle's source, is part of the way through recovering from the loss before.
#[test]
fn a_member_accuses_no_relay_whose_log_has_the_pins_of_a_source_that_never_finished() {
    use crate::resuming::{NOTES, note, resume, settle, texts, try_sync};

    for entries in (1..=3).flat_map(|first| (1..=3).map(move |second| [first, second])) {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let backup = stage.engine.backup();
        run(&ben, &note(circle, "dose"));
        stage.sync(&[&ben]);
        resume(&mut stage, &backup, &[]);
        for count in entries {
            let length = stage.engine.full_records(ada.store()).len() + count;
            let mut backup = None;
            stage.crash_after(&ben, 150, |stage, _| {
                if stage.engine.full_records(ada.store()).len() >= length {
                    backup.get_or_insert_with(|| stage.engine.backup());
                }
            });
            let backup = backup.unwrap_or_else(|| stage.engine.backup());
            resume(&mut stage, &backup, &[]);
        }
        try_sync(&mut stage, &[&cleo]);
        settle(&mut stage, &[&ben, &cleo, &ada]);
        assert_eq!(texts(&cleo, NOTES), ["dose"], "{entries:?}");
    }
}
