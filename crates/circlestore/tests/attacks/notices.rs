//! What one copy of a device has shown as `rejected`, no other copy sends.

use circlestore::{Device, Invitation, WriteId};
use circlestore_protocol::message::{ToDevice, ToRelay};
use circlestore_relay::{Limits, testing::Stepped};

use crate::{
    backups::{Ward, outcome, take},
    resuming::resume,
};

/// Ben has queued an invite, his device has been backed up, and he has then been stood down.
fn with_a_doomed_invite() -> (Ward, [Device; 2], WriteId) {
    let (mut ward, ben) = Ward::new(true);
    take(&ben, 1);
    ward.stage.sync(&[&ben]);
    let invite = ben.invite("Cleo", false, Invitation::WEEK).unwrap().id;
    let backup = ward.copy("ben", "backup");
    set_admin(&mut ward, &ben, false);
    (ward, [ben, backup], invite)
}

fn set_admin(ward: &mut Ward, device: &Device, is_admin: bool) {
    let ada = ward.stage.ada.clone();
    ada.set_admin(device.user().unwrap(), is_admin).unwrap();
    ward.stage.sync(&[&ada]);
}

#[test]
fn an_item_is_not_shown_as_rejected_while_a_budget_holds_back_its_notice() {
    let (mut ward, [ben, backup], invite) = with_a_doomed_invite();
    for (user_roster_bytes_per_day, expected) in [
        (0, "pending OverBudget"),
        (1 << 20, "rejected NotPermitted"),
    ] {
        let limits = Limits {
            user_write_bytes_per_day: 0,
            user_roster_bytes_per_day,
            ..Limits::default()
        };
        ward.stage.relay = Stepped::new(ward.stage.engine.clone(), limits, 1);
        ward.stage.follow(&ben, 40, |_, _| {});
        assert_eq!(outcome(&ben, invite), expected);
    }
    set_admin(&mut ward, &ben, true);
    ward.stage.sync(&[&backup]);
    assert_eq!(
        [&ben, &backup].map(|it| outcome(it, invite)),
        ["rejected NotPermitted"; 2]
    );
}

/// Has the relay refuse the notices among these, and returns how many they are.
fn spoil_notices(sent: &mut [ToRelay]) -> usize {
    let mut count = 0;
    for message in sent {
        if let ToRelay::Submit { submission, .. } = message
            && submission.entry.write().is_some()
        {
            submission.entry.stamp.id.0[0] ^= 1;
            count += 1;
        }
    }
    count
}

#[test]
fn nor_while_its_notice_keeps_being_refused() {
    let (mut ward, [ben, _], invite) = with_a_doomed_invite();
    let mut refusals = 0;
    ward.stage
        .follow(&ben, 400, |_, sent| refusals += spoil_notices(sent));
    assert_eq!(outcome(&ben, invite), "pending");
    assert!(refusals > 8);
}

#[test]
fn nor_when_such_a_notice_gives_way_to_a_revocation() {
    let (mut ward, [ben, _], _) = with_a_doomed_invite();
    ward.stage.sync(&[&ben]);
    let laptop = ward.stage.link(&ben);
    ward.stage.sync(&[&laptop, &ben]);
    let denied = ben.revoke(&[ward.stage.ada.user().unwrap()], &[]).unwrap();
    let allowed = ben.revoke(&[], &[laptop.id()]).unwrap();
    ward.stage
        .follow(&ben, 400, |_, sent| _ = spoil_notices(sent));
    assert_eq!(
        [denied, allowed].map(|it| outcome(&ben, it)),
        ["unknown DeviceCopied", "applied"]
    );
}

#[test]
fn nor_until_the_device_has_read_the_rosters_as_far_as_the_notice() {
    let (mut ward, [ben, _], invite) = with_a_doomed_invite();
    let (ada, mut is_first) = (ward.stage.ada.clone(), true);
    ward.stage.follow(&ben, 40, |stage, sent| {
        if sent.iter().any(|it| matches!(it, ToRelay::Submit { .. }))
            && std::mem::take(&mut is_first)
        {
            // For all that Ben knows, this entry enrols a copy that has taken the item along.
            take(&ada, 10);
            stage.sync(&[&ada]);
            stage.lie = Box::new(|message| {
                if !matches!(message, ToDevice::Saved(_)) {
                    *message = ToDevice::Wait;
                }
            });
        }
    });
    assert_eq!(outcome(&ben, invite), "pending");
    ward.stage.lie = Box::new(|_| {});
    set_admin(&mut ward, &ben, true);
    ward.stage.sync(&[&ben]);
    assert_eq!(outcome(&ben, invite), "rejected NotPermitted");
}

// Known issue K19.
#[test]
#[should_panic(expected = "the backup has sent it")]
fn a_backup_does_not_send_an_item_whose_notice_has_gone_with_the_relays_log() {
    let (mut ward, [ben, backup], invite) = with_a_doomed_invite();
    let relays_backup = ward.stage.engine.backup();
    ward.stage.sync(&[&ben]);
    assert_eq!(outcome(&ben, invite), "rejected NotPermitted");
    resume(&mut ward.stage, &relays_backup, &[]);
    set_admin(&mut ward, &ben, true);
    ward.stage.sync(&[&backup]);
    assert_ne!(
        outcome(&backup, invite),
        "applied",
        "the backup has sent it"
    );
}
