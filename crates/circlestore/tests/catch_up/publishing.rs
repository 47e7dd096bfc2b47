//! A member of many circles does a bounded share of their checkpoints, and is current regardless.

use circlestore::{Audience, Device, Event};

use crate::agency::{Agency, Watch, eventually, run, sync};

const CIRCLES: usize = 40;

/// Ben is alone in his circles, and a checkpoint is due in each as soon as he has sent his writes.
fn supervisor(agency: &Agency, spread_ms: u64) -> Device {
    agency.admit(0..1);
    agency.ada.limit_circle_creators(false).unwrap();
    let ben = agency.hire_with("Ben", |it| {
        (it.checkpoints.first_weight, it.checkpoints.spread_ms) = (1, spread_ms);
    });
    let circles = [(); CIRCLES].map(|()| ben.create_circle("Team").unwrap());
    sync(&ben);
    for circle in circles {
        let prescribe =
            "INSERT INTO medication (circle, patient, drug) VALUES (?, 'p0', 'aspirin')";
        run(&ben, prescribe, &[circle.to_string().into()]);
    }
    ben
}

fn published(watch: &Watch) -> usize {
    watch.count(
        |event| matches!(event, Event::Published { audience, .. } if *audience != Audience::Store),
    )
}

#[test]
fn a_single_sync_publishes_for_sixteen_circles_and_leaves_the_rest_to_later_ones() {
    let agency = Agency::new();
    let ben = supervisor(&agency, 3_600_000);
    let watch = Watch::on(&ben);
    for so_far in [16, 32, CIRCLES] {
        sync(&ben);
        assert_eq!(published(&watch), so_far);
    }
}

#[test]
fn a_device_that_follows_is_current_without_publishing() {
    let agency = Agency::new();
    // Its own random delays are far longer than the test.
    let ben = supervisor(&agency, u64::from(u32::MAX) << 8);
    let (watch, _following) = (Watch::on(&ben), ben.follow());
    watch.wait_for(|event| matches!(event, Event::Connected));
    sync(&ben);
    assert_eq!((ben.status().unwrap().pending, published(&watch)), (0, 0));
}

#[test]
fn a_device_that_follows_publishes_for_all_its_circles_in_time() {
    let agency = Agency::new();
    let ben = supervisor(&agency, 50);
    let (watch, _following) = (Watch::on(&ben), ben.follow());
    eventually(|| published(&watch) == CIRCLES);
}

#[test]
fn a_joiner_does_not_publish_again_the_full_checkpoint_that_she_has_just_loaded() {
    let agency = Agency::new();
    let ben = agency.hire_with("Ben", |it| it.checkpoints.stale_after = 600);
    let cleo = agency.hire_with("Cleo", |it| it.checkpoints.first_weight = u64::MAX);
    agency.admit(0..39);
    let team = agency.team(&[&cleo]);
    agency.prescribe(team, 0..39);
    sync(&cleo);
    // By now a second user's full checkpoint would be due, if only Ada has published one.
    agency.admit(39..400);
    agency.add(team, &[&ben]);
    let watch = Watch::on(&ben);
    agency.assert_agrees(&ben);
    watch.assert_loaded(team.into());
    assert_eq!(published(&watch), 0);
}
