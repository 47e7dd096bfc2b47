//! What a revoked device, or a copy of its seed, can still get from a relay.

use circlestore::{Audience, CircleId, Device, ItemState, Position, SyncStatus, WriteId};
use circlestore_protocol::message::{CloseReason, Mark, ToDevice, ToRelay, Trail};

use crate::{
    mallory::Mallory,
    stage::{Stage, eager, run},
};

fn note(circle: CircleId, id: &str) -> String {
    format!("INSERT INTO note (audience, id) VALUES ('{circle}', '{id}')")
}

fn head(stage: &Stage) -> Mark {
    stage
        .engine
        .full_records(stage.ada.store())
        .last()
        .unwrap()
        .record
        .tip()
        .mark()
}

fn revoke(stage: &mut Stage, device: &Device) {
    let ada = stage.ada.clone();
    ada.revoke(&[device.user().unwrap()], &[]).unwrap();
    stage.sync(&[&ada]);
}

/// Has the relay save the device's writes, on a connection that breaks before the device hears of
/// them or of any other.
fn save_unheard(stage: &mut Stage, device: &Device) {
    stage.lie = Box::new(|message| {
        if matches!(
            message,
            ToDevice::Block(_) | ToDevice::Private(_) | ToDevice::Saved(_)
        ) {
            *message = ToDevice::Wait;
        }
    });
    stage.sync_with(device, |_, _| {}).unwrap_err();
    stage.lie = Box::new(|_| {});
}

fn outcome(device: &Device, id: Option<WriteId>) -> (ItemState, Option<String>) {
    let item = device.outbox_item(id.unwrap()).unwrap().unwrap();
    (item.state, item.error)
}

/// The positions and audiences of the parts in some messages, which must be of the few kinds that a
/// revoked device gets.
fn parts_in(messages: &[ToDevice]) -> Vec<(Position, Audience)> {
    assert_eq!(messages.last(), Some(&ToDevice::Bye(CloseReason::Revoked)));
    let mut parts = Vec::new();
    for message in messages {
        let entries = match message {
            ToDevice::Block(block) => &block.entries,
            ToDevice::Private(entries) => entries,
            ToDevice::Rosters { wraps, .. } if wraps.is_empty() => continue,
            ToDevice::Own(_) | ToDevice::OwnProofs(_) => continue,
            ToDevice::KeepKeys(kept) if kept.iter().all(|it| *it == Audience::Store) => continue,
            ToDevice::Welcome { .. } | ToDevice::Bye(_) => continue,
            other => panic!("a revoked device is sent {other:?}"),
        };
        for positioned in entries {
            parts.extend(
                positioned
                    .entry
                    .write()
                    .unwrap()
                    .parts()
                    .map(|part| (positioned.position, part.audience)),
            );
        }
    }
    parts
}

#[test]
fn a_copy_of_a_revoked_devices_seed_gets_no_wrap_write_chunk_or_audit() {
    let mut stage = Stage::new();
    stage.rules = eager();
    let (ada, mallory) = (stage.ada.clone(), Mallory::hired(&mut stage));
    let circle = stage.circle(&ada, &[&mallory.device]);
    stage.sync(&[&mallory.device]);
    run(&mallory.device, &note(circle, "her own"));
    stage.sync(&[&mallory.device]);
    let stolen_at = head(&stage);
    run(&ada, &note(circle, "after the theft"));
    stage.sync(&[&ada]);
    let (audience, after, through) = (circle.into(), Position::START, head(&stage).position);
    revoke(&mut stage, &mallory.device);

    let log = stage.engine.full_records(ada.store());
    let manifests = log
        .iter()
        .filter_map(|full_record| full_record.record.entry.write()?.manifest());
    let chunks = manifests
        .flat_map(|it| it.chunks())
        .map(|it| ToRelay::GetChunk {
            audience,
            hash: it.hash,
        });
    let mut requests: Vec<_> = chunks.collect();
    assert!(!requests.is_empty());
    requests.extend([
        ToRelay::FetchBetween {
            circle,
            after,
            through,
        },
        ToRelay::Survey {
            audience,
            terms: Default::default(),
        },
        ToRelay::Audit {
            trail: Trail::Writes(audience),
            after,
            through,
        },
    ]);
    for cursor in [Mark::default(), stolen_at] {
        assert_eq!(parts_in(&mallory.ask(&mut stage, cursor, &requests)), []);
    }
    let guessed = Mark {
        position: Position(1),
        link: [0; 8],
    };
    assert_eq!(
        mallory.ask(&mut stage, guessed, &requests),
        [ToDevice::Parted, ToDevice::Bye(CloseReason::BadMessage)]
    );
}

#[test]
fn a_seed_alone_gets_no_circles_roster_by_a_mark_that_its_holder_can_learn() {
    let mut stage = Stage::new();
    let first = head(&stage);
    let (ada, mallory) = (stage.ada.clone(), Mallory::hired(&mut stage));
    let circle = stage.circle(&ada, &[&mallory.device]);
    stage.sync(&[&mallory.device]);
    run(&mallory.device, &note(circle, "her own"));
    stage.sync(&[&mallory.device]);
    revoke(&mut stage, &mallory.device);

    let told = mallory.ask(&mut stage, Mark::default(), &[]);
    let revocation = told.iter().find_map(|message| match message {
        ToDevice::Welcome { head, .. } => Some(*head),
        _ => None,
    });
    for cursor in [first, revocation.unwrap()] {
        let told = mallory.ask(&mut stage, cursor, &[]);
        assert_eq!(parts_in(&told), []);
        for message in told {
            let ToDevice::Rosters { entries, .. } = message else {
                continue;
            };
            let mut audiences = entries.iter().map(|it| it.entry.roster().unwrap().audience);
            assert!(audiences.all(|it| it == Audience::Store));
        }
    }
}

#[test]
fn a_revoked_device_gets_its_verdicts_and_only_the_writes_that_decide_them() {
    let mut stage = Stage::new();
    let (ada, mallory) = (stage.ada.clone(), Mallory::hired(&mut stage));
    let phone = &mallory.device;
    let [written, other] = [(); 2].map(|()| stage.circle(&ada, &[phone]));
    stage.sync(&[phone]);
    let cursor = head(&stage);

    run(
        &ada,
        &format!(
            "{}; {}",
            note(written, "taken"),
            note(other, "not for her verdicts")
        ),
    );
    stage.sync(&[&ada]);
    let [loser, winner] =
        ["taken", "free"].map(|id| phone.execute(&note(written, id), &[]).unwrap().write);
    save_unheard(&mut stage, phone);
    let unsent = phone.execute(&note(written, "unsent"), &[]).unwrap().write;
    run(&ada, &note(written, "after her last write"));
    revoke(&mut stage, phone);

    let needed = [1, 2, 3].map(|step| (Position(cursor.position.0 + step), written.into()));
    assert_eq!(parts_in(&mallory.ask(&mut stage, cursor, &[])), needed);
    assert_eq!(
        stage.sync_with(phone, |_, _| {}).unwrap(),
        SyncStatus::Revoked
    );
    assert_eq!(
        outcome(phone, loser),
        (ItemState::Lost, Some("DuplicateKey".into()))
    );
    assert_eq!(outcome(phone, winner), (ItemState::Applied, None));
    assert_eq!(
        outcome(phone, unsent),
        (ItemState::Rejected, Some("AccessLost".into()))
    );
}

#[test]
fn a_relays_word_that_a_device_is_revoked_erases_nothing() {
    let mut stage = Stage::new();
    let ben = stage.hire("Ben");
    run(&ben, "INSERT INTO notice VALUES ('kept', NULL)");
    stage.lie = Box::new(|message| {
        if matches!(message, ToDevice::Saved(_)) {
            *message = ToDevice::Bye(CloseReason::Revoked);
        }
    });
    assert_eq!(
        stage.sync_with(&ben, |_, _| {}).unwrap_err().name(),
        "RelayUnreachable"
    );
    stage.lie = Box::new(|_| {});
    stage.sync(&[&ben]);
    assert!(!ben.status().unwrap().revoked);
}
