//! Joining and leaving a large circle on a device that shows many more rows of the same table.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use circlestore::{AudienceState, CircleId, Device, Event};

use crate::agency::{Agency, run, sync};

const JOINED: i64 = 6_000;
const SHOWN: i64 = 15_000;

/// Ben has just been added to the circle.
fn added() -> (Agency, Device, CircleId) {
    let agency = Agency::new();
    let ben = agency.hire("Ben");
    agency.admit(0..1);
    let (held, joined) = (agency.team(&[&ben]), agency.team(&[]));
    let prescribe =
        "WITH RECURSIVE series (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < 1000)
        INSERT INTO medication (circle, patient, drug) SELECT ?, 'p0', uuid7() FROM series";
    for (circle, rows) in [(held, SHOWN), (joined, JOINED)] {
        (0..rows / 1000)
            .for_each(|_| _ = run(&agency.ada, prescribe, &[circle.to_string().into()]));
    }
    [&agency.ada, &ben].into_iter().for_each(sync);
    agency.add(joined, &[&ben]);
    (agency, ben, joined)
}

fn medications(device: &Device) -> i64 {
    device
        .query("SELECT count(*) FROM medication", &[])
        .unwrap()
        .rows[0][0]
        .to_json()
        .as_i64()
        .unwrap()
}

#[test]
fn while_the_app_only_reads_the_circle_appears_whole() {
    let (agency, ben, _) = added();
    let before = agency.databases("Ben")[0];
    std::thread::scope(|scope| {
        let syncing = scope.spawn(|| sync(&ben));
        while !syncing.is_finished() {
            assert!([SHOWN, SHOWN + JOINED].contains(&medications(&ben)));
        }
    });
    agency.assert_agrees(&ben);
    assert_eq!(agency.databases("Ben"), [before + 1]);
}

#[test]
fn an_app_that_never_stops_writing_still_gets_the_circle_whole() {
    let (agency, ben, joined) = added();
    let is_ready = Arc::new(AtomicBool::new(false));
    let heard = is_ready.clone();
    let _listening = ben.subscribe(move |event| {
        let is_it =
            matches!(event, Event::Circle { id, state: AudienceState::Ready } if *id == joined);
        heard.fetch_or(is_it, Ordering::Relaxed);
    });
    std::thread::scope(|scope| {
        let syncing = scope.spawn(|| sync(&ben));
        while !is_ready.load(Ordering::Relaxed) && !syncing.is_finished() {
            run(
                &ben,
                "INSERT INTO patient (mrn, name) VALUES (uuid7(), '')",
                &[],
            );
            assert!([SHOWN, SHOWN + JOINED].contains(&medications(&ben)));
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
    });
    agency.assert_agrees(&ben);
}

#[test]
fn a_circle_that_is_left_goes_all_at_once_and_leaves_no_trace_in_any_file() {
    let (agency, ben, joined) = added();
    let secret = "INSERT INTO medication (circle, patient, drug) VALUES (?, 'p0', 'warfarin')";
    run(&agency.ada, secret, &[joined.to_string().into()]);
    agency.assert_agrees(&ben);
    let has_trace = || {
        let files = std::fs::read_dir(agency.path_of("Ben")).unwrap();
        let mut files = files.map(|file| std::fs::read(file.unwrap().path()).unwrap());
        files.any(|bytes| bytes.windows(8).any(|it| it == b"warfarin"))
    };
    assert!(has_trace());
    let before = agency.databases("Ben")[0];
    agency
        .ada
        .remove_members(joined, &[ben.user().unwrap()])
        .unwrap();
    sync(&agency.ada);
    std::thread::scope(|scope| {
        let syncing = scope.spawn(|| sync(&ben));
        while !syncing.is_finished() {
            assert!([SHOWN, SHOWN + JOINED + 1].contains(&medications(&ben)));
        }
    });
    assert_eq!((medications(&ben), has_trace()), (SHOWN, false));
    // One staging copy has deleted the rows, and another has scrubbed the table.
    assert_eq!(agency.databases("Ben"), [before + 2]);
}
