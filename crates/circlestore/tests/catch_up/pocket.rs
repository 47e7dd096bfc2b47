//! A device that follows the store while it is off screen.

use std::time::Duration;

use circlestore::{Audience, Device, Event, Following, ItemState, Milestone};

use crate::agency::{Agency, Watch, eventually, run, sync};

fn patients(device: &Device) -> usize {
    let patients = device.query("SELECT id FROM patient", &[]);
    patients.unwrap().rows.len()
}

fn put_away(agency: &Agency, device: &Device) -> Following {
    let (following, watch) = (device.follow(), Watch::on(device));
    sync(device);
    device.set_on_screen(false);
    watch.wait_for(|it| matches!(it, Event::Resting));
    await_resting(agency, 1);
    following
}

fn await_resting(agency: &Agency, devices: u64) {
    eventually(|| agency.metric("resting_devices") == devices);
}

#[test]
fn it_is_sent_no_writes_and_comes_back_by_checkpoints_on_the_same_connection() {
    let agency = Agency::new();
    let ben = agency.hire("Ben");
    agency.admit(0..50);
    let _following = put_away(&agency, &ben);
    let watch = Watch::on(&ben);
    agency.admit(50..400);
    assert_eq!((patients(&ben), watch.count(|_| true)), (50, 0));

    ben.set_on_screen(true);
    eventually(|| patients(&ben) == 400);
    watch.assert_loaded(Audience::Store);
    agency.admit(400..401);
    eventually(|| patients(&ben) == 401);
    assert_eq!(watch.count(|it| matches!(it, Event::Disconnected(_))), 0);
}

#[test]
fn its_own_writes_get_their_verdicts_and_it_rests_again() {
    let agency = Agency::new();
    let ben = agency.hire("Ben");
    let _following = put_away(&agency, &ben);
    agency.admit(0..3);
    // The second comes from another process.
    let other = agency.open_again("Ben");
    for (writer, mrn, state) in [
        (&ben, "m1", ItemState::Lost),
        (&other, "new", ItemState::Applied),
    ] {
        let admit = "INSERT INTO patient (mrn, name) VALUES (?, 'Rosa')";
        let write = run(writer, admit, &[mrn.into()]);
        let item = writer.wait_for(write, Milestone::Verdict, Some(Duration::from_secs(120)));
        assert_eq!(item.unwrap().state, state);
        await_resting(&agency, 1);
    }
}

#[test]
fn it_purges_a_circle_that_it_loses_and_everything_when_it_is_revoked() {
    let agency = Agency::new();
    let ben = agency.hire("Ben");
    let (team, user) = (agency.team(&[&ben]), ben.user().unwrap());
    let following = put_away(&agency, &ben);
    let watch = Watch::on(&ben);
    agency.ada.remove_members(team, &[user]).unwrap();
    sync(&agency.ada);
    watch.wait_for(|event| matches!(event, Event::AccessLost(it) if *it == team.into()));

    await_resting(&agency, 1);
    agency.ada.revoke(&[user], &[]).unwrap();
    sync(&agency.ada);
    eventually(|| following.has_ended());
    assert!(ben.status().unwrap().revoked);
}

#[test]
fn it_catches_up_on_its_timer() {
    let agency = Agency::new();
    let every = Some(Duration::from_millis(300));
    let ben = agency.hire_with("Ben", |options| options.catch_up_every = every);
    let _following = put_away(&agency, &ben);
    agency.admit(0..3);
    eventually(|| patients(&ben) == 3);
}

#[test]
fn it_stays_live_while_another_process_follows_its_folder_on_screen() {
    let agency = Agency::new();
    let ben = agency.hire("Ben");
    let following = put_away(&agency, &ben);
    let window = agency.open_again("Ben");
    let in_window = window.follow();
    agency.admit(0..3);
    eventually(|| patients(&window) == 3);
    drop(in_window);
    await_resting(&agency, 1);

    // The other process takes over when the first stops.
    let _in_window = window.follow();
    drop(following);
    agency.admit(3..6);
    eventually(|| patients(&window) == 6);
}

#[test]
fn its_time_of_syncing_stays_before_the_writes_that_it_lacks_and_outlasts_a_restart() {
    use circlestore::{Entropy, SystemEntropy};

    let agency = Agency::new();
    let ben = agency.hire("Ben");
    let following = put_away(&agency, &ben);
    let rested_at = SystemEntropy.unix_ms();
    agency.admit(0..3);
    drop(following);
    for device in [&ben, &agency.open_again("Ben")] {
        assert_eq!(patients(device), 0);
        assert!(device.synced_at().unwrap().unwrap() <= rested_at);
    }
    let asked_at = SystemEntropy.unix_ms();
    sync(&ben);
    assert!(ben.synced_at().unwrap() >= Some(asked_at));
}
