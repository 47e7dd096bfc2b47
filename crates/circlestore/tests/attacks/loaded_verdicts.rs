//! With an honest relay, a device that was never copied learns its verdicts from the checkpoints that it loads.

use circlestore::{CheckpointRules, Device, Value};
use circlestore_protocol::{
    Epoch,
    message::{ToDevice, ToRelay},
};

use crate::{
    mallory::Mallory,
    rereading::open,
    stage::{Stage, column, eager, run},
};

const NOTE: &str = "INSERT INTO note (audience) VALUES ('store')";
const LATEST: &str =
    "SELECT concat_ws(' ', state, error) FROM circlestore_outbox ORDER BY seq DESC LIMIT 1";

/// Ada writes enough for a checkpoint of the store to be worth loading, and publishes it.
fn publish(stage: &mut Stage) {
    let ada = stage.ada.clone();
    (0..20).for_each(|_| run(&ada, NOTE));
    let keeper = CheckpointRules {
        keeper: true,
        ..eager()
    };
    let lazy = std::mem::replace(&mut stage.rules, keeper);
    stage.sync(&[&ada, &ada, &ada]);
    stage.rules = lazy;
}

/// Syncs, and checks that the device did that by loading a checkpoint.
#[track_caller]
fn load(stage: &mut Stage, device: &Device) {
    let mut has_loaded = false;
    let watch = |_: &mut Stage, sent: &mut Vec<ToRelay>| {
        has_loaded |= sent.iter().any(|it| matches!(it, ToRelay::GetChunk { .. }));
    };
    stage.sync_with(device, watch).unwrap();
    assert!(has_loaded);
}

/// The device has a write saved, and its connection ends before it reads that write.
fn save_unread(stage: &mut Stage, device: &Device) {
    run(device, NOTE);
    stage.lie = Box::new(|message| {
        if matches!(message, ToDevice::Block(_) | ToDevice::Private(_)) {
            *message = ToDevice::Wait;
        }
    });
    stage.follow(device, 40, |_, _| {});
    stage.lie = Box::new(|_| {});
    assert_eq!(column(device, LATEST), ["saved".into()]);
}

/// How the device's next write ends, if it loads past that.
fn outcome_by_a_load(stage: &mut Stage, device: &Device) -> Value {
    save_unread(stage, device);
    publish(stage);
    load(stage, device);
    column(device, LATEST).remove(0)
}

#[test]
fn a_device_that_has_read_the_store_again_from_an_older_checkpoint_gets_its_next_verdict() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let mut admin = Mallory::hired(&mut stage);
    ada.set_admin(admin.device.user().unwrap(), true).unwrap();
    publish(&mut stage);
    stage.sync(&[&ben]);
    run(&ben, NOTE);
    stage.sync(&[&ben]);
    // A reset gives up an epoch in which Ben has read a write.
    admin.make(&mut stage, &open(&[]));
    run(&ada, NOTE);
    stage.sync(&[&ada, &ben]);
    admin.make(&mut stage, &open(&[Epoch(1)]));
    load(&mut stage, &ben);
    stage.sync(&[&ada]);
    assert_eq!(outcome_by_a_load(&mut stage, &ben), "applied".into());
}
