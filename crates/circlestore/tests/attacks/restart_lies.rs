//! What a relay, a revoked device or a removed manager could make of the ways in which devices return to a restored log.

use circlestore::{Device, Value, WriteId};
use circlestore_protocol::{
    Audience, Body, Denial, Entry, FirstSigned, Identity, Intent, Position, Rejection, Rosters,
    SnapshotTerms, Stamp,
    message::{CloseReason, ToDevice},
};

use crate::{
    mallory::Mallory,
    restart_gaps::end_restart,
    restarts::{LEFT, NOTES, TAKE, failure, note, restart, restore, with_team},
    script::force,
    stage::{Stage, column, run},
};

/// Has the relay name a restart in the place of refusing the device's cursor.
fn name_restart(stage: &mut Stage, restart: WriteId) {
    stage.lie = Box::new(move |message| {
        if let ToDevice::Bye(CloseReason::RolledBack | CloseReason::Restarted(_)) = message {
            *message = ToDevice::EarlierRestart(restart);
        }
    });
}

fn assert_stays(stage: &mut Stage, device: &Device) {
    assert!(stage.sync_with(device, |_, _| {}).is_err());
    assert_eq!(column(device, LEFT), [Value::from(9)]);
}

#[test]
fn a_relay_rolls_no_device_back_by_naming_a_restart_that_is_made_up_or_old() {
    let (mut stage, [ada, ben, _], _) = with_team();
    let old = ada.restart_store().unwrap();
    stage.sync(&[&ada, &ben]);
    let backup = stage.engine.backup();
    run(&ben, TAKE);
    stage.sync(&[&ben]);
    restore(&mut stage, &backup);
    for restart in [WriteId([7; 8]), old] {
        name_restart(&mut stage, restart);
        assert_stays(&mut stage, &ben);
    }
}

#[test]
fn nor_by_naming_that_of_an_admin_whom_the_device_has_seen_revoked() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    ada.set_admin(cleo.user().unwrap(), true).unwrap();
    stage.sync(&[&ada, &cleo]);
    let backup = stage.engine.backup();
    ada.revoke(&[cleo.user().unwrap()], &[]).unwrap();
    run(&ada, TAKE);
    stage.sync(&[&ada, &ben]);
    restore(&mut stage, &backup);
    // It is beyond the device's cursor, where one that is only behind would find it.
    (0..10).for_each(|_| run(&cleo, TAKE));
    stage.sync(&[&cleo]);
    let restart = cleo.restart_store().unwrap();
    stage.sync(&[&cleo]);
    assert_eq!(failure(&mut stage, &ben), "RelayRolledBack");
    name_restart(&mut stage, restart);
    assert_stays(&mut stage, &ben);
}

/// Whether the rosters take an enrolment from `identity`, which claims to have seen all of the lost log.
fn enrol_again(rosters: &Rosters, join: &Entry, identity: &Identity) -> Result<(), Denial> {
    let mut roster = join.roster().unwrap().clone();
    roster.seen.length = u64::MAX;
    let stamp = Stamp {
        number: 1000,
        ..join.stamp
    };
    let first = Entry::sign(rosters.id(), identity, stamp, Body::Roster(roster.into()));
    let again = FirstSigned::of(&first)
        .unwrap()
        .enrol_again(rosters.id(), identity);
    rosters.check_change(&rosters.verify(again.entry)?, Position(1000))
}

#[test]
fn neither_a_revoked_device_nor_a_stranger_gets_in_by_giving_back_an_enrolment() {
    let (mut stage, [ada, ..], _) = with_team();
    let mut signer = Mallory::hired(&mut stage);
    ada.set_admin(signer.device.user().unwrap(), true).unwrap();
    let (thief, keys) = Mallory::hired(&mut stage).into_device_and_keys();
    let log = stage.engine.full_records(ada.store());
    let mut entries = log.iter().map(|it| it.record.entry.clone());
    let join = entries.find(|it| it.author == thief.id()).unwrap();
    ada.revoke(&[], &[thief.id()]).unwrap();
    stage.sync(&[&ada]);
    restart(&mut stage);
    assert!(enrol_again(signer.rosters(&stage), &join, &keys).is_err());

    end_restart(&mut stage);
    let (audience, rosters) = (Audience::Store, signer.rosters(&stage));
    let mut forgets = vec![rosters.store().sponsor_of(thief.id()).unwrap(), thief.id()];
    forgets.sort();
    let horizon = rosters.chain(audience).unwrap().last();
    let terms = SnapshotTerms { horizon, forgets };
    let snapshot = signer.change(&stage, &Intent::Snapshot { audience, terms });
    force(&mut stage, snapshot.entry);
    restart(&mut stage);
    let rosters = signer.rosters(&stage);
    assert_eq!(
        enrol_again(rosters, &join, &keys),
        Err(Rejection::InviteEnded.into())
    );
    assert!(enrol_again(rosters, &join, &Identity::from_seed([7; 32])).is_err());
}

#[test]
fn a_removed_manager_does_not_get_back_in_by_leaving_the_restored_log_and_being_added_by_a_friend()
{
    let (mut stage, [_, ben, cleo], circle) = with_team();
    let (dan, hers) = (stage.hire("Dan"), [cleo.user().unwrap()]);
    ben.add_members(circle, &hers, true).unwrap();
    stage.sync(&[&ben, &cleo]);
    let backup = stage.engine.backup();
    ben.remove_members(circle, &hers).unwrap();
    stage.sync(&[&ben]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    cleo.add_members(circle, &[dan.user().unwrap()], true)
        .unwrap();
    cleo.leave_circle(circle).unwrap();
    stage.sync(&[&cleo, &dan]);
    dan.add_members(circle, &hers, false).unwrap();
    stage.sync(&[&dan]);
    run(&ben, &note(circle, "about Cleo"));
    stage.sync(&[&ben, &cleo, &dan]);
    assert_eq!(column(&ben, NOTES), [Value::from("about Cleo")]);
    assert_eq!(
        (column(&cleo, NOTES), column(&dan, NOTES)),
        (vec![], vec![])
    );
}
