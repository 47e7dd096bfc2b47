//! A copy of a device learns how each of its writes has ended, whichever copy sent it and however it catches up.

use circlestore::{CircleId, Device, WriteId};
use circlestore_protocol::message::ToRelay;

use crate::{
    backups::{Ward, outcome, take},
    script::Script,
};

/// The devices that are behind pass all that is in the log by checkpoints, and the relay is honest.
fn publish(ward: &mut Ward) {
    ward.forget_receipts();
    ward.stage.lie = Box::new(|_| {});
}

fn insert(device: &Device, audience: &str, id: &str) -> WriteId {
    let sql = "INSERT INTO stock VALUES (?, ?, 0)";
    let committed = device.execute(sql, &[audience.into(), id.into()]);
    committed.unwrap().write.unwrap()
}

fn with_a_team() -> (Ward, Device, CircleId) {
    let (mut ward, ben) = Ward::new(false);
    let team = ward.stage.circle(&ward.stage.ada.clone(), &[&ben]);
    ward.stage.sync(&[&ben]);
    (ward, ben, team)
}

#[test]
fn a_backup_gets_its_verdicts_from_a_checkpoint_although_its_original_has_written_on_everywhere() {
    let (mut ward, ben, team) = with_a_team();
    let (ada, team) = (ward.stage.ada.clone(), team.to_string());
    insert(&ada, "store", "gloves");
    ward.stage.sync(&[&ada]);
    let shared = [
        take(&ben, 1),
        insert(&ben, &team, "caps"),
        insert(&ben, "store", "gloves"),
    ];
    let restored = ward.copy("ben", "restored");
    for number in 0..40 {
        let audience = if number % 3 == 0 { "store" } else { &team };
        insert(&ben, audience, &number.to_string());
    }
    ward.stage.sync(&[&ben]);
    publish(&mut ward);

    assert_eq!(ward.taken(&[&restored]), 1);
    assert_eq!(
        shared.map(|id| outcome(&restored, id)),
        ["applied", "applied", "lost DuplicateKey"]
    );
}

#[test]
fn a_write_applies_although_a_checkpoint_has_a_later_one_of_the_other_copys() {
    let (mut ward, ben) = Ward::new(false);
    let second = ward.copy("ben", "second");
    let earlier = take(&second, 1);
    (0..2).for_each(|_| _ = take(&ben, 10));
    ward.stage.sync(&[&ben]);
    publish(&mut ward);

    assert_eq!(ward.taken(&[&second]), 21);
    assert_eq!(outcome(&second, earlier), "applied");
}

#[test]
fn a_write_applies_that_was_on_its_way_when_the_other_copys_arrived() {
    let (mut ward, ben) = Ward::new(false);
    let second = ward.copy("ben", "second");
    let signed = take(&second, 1);
    assert_eq!(Script::begin(&ward.stage, &second, Vec::new()).1.len(), 1);
    take(&ben, 10);
    ward.stage.sync(&[&ben]);

    assert_eq!(ward.taken(&[&second]), 11);
    assert_eq!(outcome(&second, signed), "applied");
}

#[test]
fn a_backup_of_a_copy_gets_that_copys_verdicts_from_a_checkpoint() {
    let (mut ward, ben, team) = with_a_team();
    let second = ward.copy("ben", "second");
    insert(&ben, "store", "gloves");
    ward.stage.sync(&[&ben]);
    let shared = [
        take(&second, 1),
        insert(&second, &team.to_string(), "caps"),
        insert(&second, "store", "gloves"),
    ];
    let third = ward.copy("second", "third");
    take(&second, 10);
    ward.stage.sync(&[&second]);
    publish(&mut ward);

    let own = take(&third, 100);
    assert_eq!(ward.taken(&[&third]), 111);
    assert_eq!(
        shared.map(|id| outcome(&third, id)),
        ["applied", "applied", "lost DuplicateKey"]
    );
    assert_eq!(outcome(&third, own), "applied");
}

#[test]
fn a_backup_sends_a_write_that_another_copy_took_along_and_never_sent() {
    let (mut ward, ben) = Ward::new(false);
    let second = ward.copy("ben", "second");
    take(&ben, 10);
    ward.stage.sync(&[&ben]);
    let shared = take(&second, 1);
    let third = ward.copy("second", "third");
    ward.stage.follow(&second, 100, |_, sent| {
        sent.retain(|it| !matches!(it, ToRelay::Submit { .. }))
    });
    assert_ne!(second.id(), ben.id());

    assert_eq!(ward.taken(&[&third]), 11);
    assert_eq!(ward.taken(&[&second]), 11);
    assert_eq!(
        [&second, &third].map(|it| outcome(it, shared)),
        ["applied"; 2]
    );
}

#[test]
fn a_backup_from_the_middle_of_a_change_of_id_gets_its_verdicts_however_often_it_is_killed() {
    for steps_before_the_backup in 1..8 {
        let (mut ward, ben, team) = with_a_team();
        let (second, team) = (ward.copy("ben", "second"), team.to_string());
        take(&ben, 10);
        ward.stage.sync(&[&ben]);
        let shared = [take(&second, 1), insert(&second, &team, "caps")];
        ward.stage
            .crash_after(&second, steps_before_the_backup, |_, _| {});
        let restored = ward.copy("second", "restored");
        ward.stage.sync(&[&second]);
        take(&second, 100);
        insert(&second, &team, "gowns");
        ward.stage.sync(&[&second]);
        publish(&mut ward);

        (1..12).for_each(|steps| ward.stage.crash_after(&restored, steps, |_, _| {}));
        assert_eq!(ward.taken(&[&restored]), 111);
        assert_eq!(shared.map(|id| outcome(&restored, id)), ["applied"; 2]);
    }
}

// Known issue K67.
#[test]
#[should_panic(expected = "it has no verdict")]
fn a_backup_that_is_older_than_the_relays_receipts_gets_its_verdict() {
    let (mut ward, ben) = Ward::new(false);
    let shared = take(&ben, 1);
    let restored = ward.copy("ben", "restored");
    (0..3).for_each(|_| _ = take(&ben, 10));
    ward.stage.sync(&[&ben]);
    ward.forget_receipts();
    assert_eq!(ward.taken(&[&restored]), 31);
    assert_eq!(outcome(&restored, shared), "applied", "it has no verdict");
}
