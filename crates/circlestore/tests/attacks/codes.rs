//! Codes: a link passed off as an invite, and phones whose clocks are wrong.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use circlestore::{
    Code, CodeKind, Device, Entropy, Event, ExpectedCode, Invitation, SyncStatus, SystemEntropy,
};
use rusqlite::Connection;

use crate::stage::{Stage, column};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
const TODAY_MS: u64 = 1_800_000_000_000;

/// A phone whose clock shows this time.
struct Showing(u64);

impl Entropy for Showing {
    fn fill(&self, bytes: &mut [u8]) {
        SystemEntropy.fill(bytes);
    }

    fn unix_ms(&self) -> u64 {
        self.0
    }
}

const WRONG_TIMES: [u64; 4] = [
    0,
    TODAY_MS - 8 * DAY_MS,
    TODAY_MS + 9 * DAY_MS,
    TODAY_MS + 20_000 * DAY_MS,
];

fn join(stage: &mut Stage, code: &Code, clock: u64) -> Result<Device, &'static str> {
    let device = Device::join_in(
        Connection::open_in_memory().unwrap(),
        Arc::new(Showing(clock)),
        code,
    )
    .unwrap();
    assert_eq!(
        stage
            .sync_with(&device, |_, _| {})
            .map_err(|error| error.name())?,
        SyncStatus::Current
    );
    Ok(device)
}

fn admin_whose_clock_shows(stage: &mut Stage, clock: u64) -> Device {
    stage.relay.set_unix_ms(TODAY_MS);
    let ada = stage.ada.clone();
    let code = ada.invite("Eve", true, Invitation::WEEK).unwrap().code;
    stage.sync(&[&ada]);
    join(stage, &code, clock).unwrap()
}

#[test]
fn a_phone_with_a_wrong_clock_makes_codes_that_work_for_their_stated_life() {
    for clock in WRONG_TIMES {
        let mut stage = Stage::new();
        let eve = admin_whose_clock_shows(&mut stage, clock);
        let day = Duration::from_millis(DAY_MS);
        let make = || [eve.invite("Ben", false, day), eve.link(day)].map(|made| made.unwrap().code);
        let (in_time, too_late) = (make(), make());
        stage.sync(&[&eve, &eve]);

        stage.relay.set_unix_ms(TODAY_MS + DAY_MS - 60_000);
        for code in in_time {
            assert_eq!(join(&mut stage, &code, clock).err(), None, "at {clock}");
        }
        stage.relay.set_unix_ms(TODAY_MS + DAY_MS + 60_000);
        for code in too_late {
            assert_eq!(
                join(&mut stage, &code, clock).err(),
                Some("InviteEnded"),
                "at {clock}"
            );
        }
    }
}

#[test]
fn an_admin_with_a_wrong_clock_cancels_only_the_codes_that_have_expired() {
    for clock in WRONG_TIMES {
        let mut stage = Stage::new();
        let (eve, ada) = (
            admin_whose_clock_shows(&mut stage, clock),
            stage.ada.clone(),
        );
        let [_, lasting] =
            [Duration::from_secs(600), Invitation::WEEK].map(|life| ada.link(life).unwrap().code);
        stage.sync(&[&ada]);
        stage.relay.set_unix_ms(TODAY_MS + 2 * DAY_MS);
        stage.sync(&[&eve, &eve]);
        let log = stage.engine.full_records(ada.store());
        let cancelled = log
            .iter()
            .filter(|it| it.record.entry.author == eve.id())
            .skip(1);
        assert_eq!(
            cancelled.map(|it| it.record.ends.len()).sum::<usize>(),
            1,
            "at {clock}"
        );
        assert_eq!(
            join(&mut stage, &lasting, TODAY_MS).err(),
            None,
            "at {clock}"
        );
    }
}

#[test]
fn an_admin_who_has_used_an_invite_herself_cannot_pass_a_link_off_as_it() {
    let mut stage = Stage::new();
    let ghost = stage.hire("Cleo");
    let link = ghost.link(Invitation::WEEK).unwrap().code;
    stage.sync(&[&ghost]);
    assert_eq!(
        ExpectedCode::default().check(&link).unwrap_err().name(),
        "WrongKindOfCode"
    );

    let relabelled: Code = Code {
        kind: CodeKind::Invite,
        ..link
    }
    .to_string()
    .parse()
    .unwrap();
    ExpectedCode::default().check(&relabelled).unwrap();
    let entries = stage.engine.full_records(ghost.store()).len();
    assert_eq!(
        join(&mut stage, &relabelled, TODAY_MS).err(),
        Some("WrongKindOfCode")
    );
    assert_eq!(
        stage.engine.full_records(ghost.store()).len(),
        entries,
        "no join was sent"
    );
}

#[test]
fn a_user_is_told_of_each_device_that_is_added_to_her_and_of_no_other() {
    let mut stage = Stage::new();
    let ben = stage.hire("Ben");
    let tablet = stage.link(&ben);
    let heard = Arc::new(Mutex::new(Vec::new()));
    let _subscriptions = [&ben, &tablet, &stage.ada].map(|device| {
        let (heard, hearer) = (heard.clone(), device.id());
        device.subscribe(move |event| {
            if let Event::DeviceAdded(added) = event {
                heard
                    .lock()
                    .unwrap()
                    .push((hearer, added.id, added.linked_by));
            }
        })
    });
    stage.sync(&[&tablet, &ben]);
    stage.hire("Cleo");
    stage.sync(&[&tablet, &ben]);
    assert_eq!(
        *heard.lock().unwrap(),
        [(ben.id(), tablet.id(), Some(ben.id()))]
    );

    let listed: Vec<_> = tablet
        .devices()
        .unwrap()
        .iter()
        .map(|it| (it.id, it.linked_by))
        .collect();
    assert_eq!(listed, [(ben.id(), None), (tablet.id(), Some(ben.id()))]);
    assert_eq!(ben.devices().unwrap(), tablet.devices().unwrap());
}

/// Keeps a device connected, and does something once it has long been current.
fn while_connected(stage: &mut Stage, device: &Device, mut act: impl FnMut(&mut Stage)) {
    let mut turns = 0..;
    stage.follow(device, 200, |stage, _| {
        if turns.next() == Some(100) {
            act(stage);
        }
    });
}

#[test]
fn a_code_lasts_its_time_although_its_maker_has_slept_since_it_connected() {
    let mut stage = Stage::new();
    let eve = admin_whose_clock_shows(&mut stage, TODAY_MS);
    let mut code = None;
    while_connected(&mut stage, &eve, |stage| {
        stage.relay.set_unix_ms(TODAY_MS + 5 * DAY_MS);
        code = Some(eve.invite("Ben", false, Invitation::WEEK).unwrap().code);
    });
    stage.relay.set_unix_ms(TODAY_MS + 11 * DAY_MS);
    assert_eq!(join(&mut stage, &code.unwrap(), TODAY_MS).err(), None);
}

#[test]
fn a_date_that_the_relay_has_corrected_cancels_no_code_and_prolongs_none() {
    let mut stage = Stage::new();
    let eve = admin_whose_clock_shows(&mut stage, TODAY_MS);
    let (ben, mut links) = (stage.hire("Ben"), Vec::new());
    stage.relay.set_unix_ms(TODAY_MS + 30 * DAY_MS);
    while_connected(&mut stage, &eve, |stage| {
        stage.relay.set_unix_ms(TODAY_MS);
        links.push(ben.link(Invitation::WEEK).unwrap().code);
        stage.sync(&[&ben]);
    });
    assert_eq!(join(&mut stage, &links[0], TODAY_MS).err(), None);

    stage.relay.set_unix_ms(TODAY_MS + 30 * DAY_MS);
    while_connected(&mut stage, &eve, |stage| {
        stage.relay.set_unix_ms(TODAY_MS);
        links.push(eve.link(Invitation::WEEK).unwrap().code);
    });
    stage.relay.set_unix_ms(TODAY_MS + 8 * DAY_MS);
    let late = join(&mut stage, &links[1], TODAY_MS);
    assert_eq!(late.err(), Some("InviteEnded"));
}

#[test]
fn a_connected_device_cancels_a_code_that_expires_meanwhile() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    ada.link(Duration::from_millis(500)).unwrap();
    while_connected(&mut stage, &ada, |stage| {
        ben.paper_key().unwrap();
        stage.sync(&[&ben]);
    });
    let kinds = column(&ada, "SELECT kind FROM circlestore_codes");
    assert_eq!(kinds, ["paper".into()]);
}
