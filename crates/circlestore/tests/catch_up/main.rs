//! Every route to a position gives the rows that following the log gives.

mod agency;
mod chunk_cache;
mod dormant;
mod growth;
mod large_circles;
mod large_loads;
mod large_migrations;
mod live;
mod old_apps;
mod pocket;
mod progress;
mod publishing;
mod resuming;
mod waiting;

use agency::{Agency, Watch, run, sync};
use circlestore::{Audience, Event, ItemState, Syncer};
use circlestore_protocol::{
    Position,
    message::{Mark, ToDevice, VERSION},
};

#[test]
fn a_new_device_loads_the_store_and_replays_only_the_tail() {
    let agency = Agency::new();
    agency.admit(0..400);
    let ben = agency.invite("Ben");
    let watch = Watch::on(&ben);
    agency.assert_agrees(&ben);
    watch.assert_loaded(Audience::Store);
    assert!(watch.count(|event| matches!(event, Event::Decided { .. })) < 100);
}

#[test]
fn a_joined_circle_has_the_cascades_of_patients_who_went_and_came_back_since_its_checkpoint() {
    let agency = Agency::new();
    let ben = agency.hire("Ben");
    let team = agency.team(&[]);
    agency.admit(0..200);
    agency.prescribe(team, 0..200);
    run(
        &agency.ada,
        "DELETE FROM patient WHERE id IN ('p1', 'p2')",
        &[],
    );
    agency.admit(2..3);
    agency.add(team, &[&ben]);

    let watch = Watch::on(&ben);
    agency.assert_agrees(&ben);
    watch.assert_loaded(team.into());
    let set_aside = ben
        .query(
            "SELECT 1 FROM circlestore_conflicts WHERE error = 'ParentDeleted'",
            &[],
        )
        .unwrap();
    assert_eq!(set_aside.rows.len(), 2);
}

#[test]
fn a_load_brings_a_ready_circle_along_without_hiding_it() {
    let agency = Agency::new();
    let ben = agency.hire("Ben");
    agency.admit(0..50);
    let team = agency.team(&[&ben]);
    agency.prescribe(team, 0..10);
    sync(&ben);

    agency.admit(50..200);
    agency.prescribe(team, 5..60);
    run(
        &agency.ada,
        "DELETE FROM patient WHERE id IN ('p1', 'p55')",
        &[],
    );
    agency.admit(200..400);

    let watch = Watch::on(&ben);
    agency.assert_agrees(&ben);
    watch.assert_loaded(Audience::Store);
    assert_eq!(
        watch.count(|event| matches!(event, Event::Circle { .. })),
        0
    );
}

#[test]
fn writes_queued_before_a_load_get_their_verdicts() {
    let agency = Agency::new();
    let ben = agency.hire("Ben");
    agency.admit(0..50);
    sync(&ben);
    let taken = run(
        &ben,
        "INSERT INTO patient (mrn, name) VALUES ('m100', 'Second')",
        &[],
    );
    let free = run(
        &ben,
        "INSERT INTO patient (mrn, name) VALUES ('new', 'First')",
        &[],
    );
    agency.admit(50..400);

    let watch = Watch::on(&ben);
    agency.assert_agrees(&ben);
    watch.assert_loaded(Audience::Store);
    let outcome = |id| {
        ben.outbox_item(id)
            .unwrap()
            .map(|item| (item.state, item.error))
    };
    assert_eq!(
        outcome(taken),
        Some((ItemState::Lost, Some("UniqueTaken".into())))
    );
    assert_eq!(outcome(free), Some((ItemState::Applied, None)));
}

#[test]
fn a_migration_inside_the_gap_arrives_with_the_load() {
    let agency = Agency::new();
    let ben = agency.hire("Ben");
    agency.admit(0..50);
    sync(&ben);
    agency
        .ada
        .migrate("ALTER TABLE patient ADD COLUMN phone TEXT")
        .unwrap();
    sync(&agency.ada);
    run(
        &agency.ada,
        "UPDATE patient SET phone = '555' WHERE id = 'p3'",
        &[],
    );
    agency.admit(50..400);

    let watch = Watch::on(&ben);
    agency.assert_agrees(&ben);
    watch.assert_loaded(Audience::Store);
}

#[test]
fn a_device_revoked_in_the_middle_of_a_load_still_learns_its_verdicts() {
    let agency = Agency::new();
    let ben = agency.hire("Ben");
    let write = run(
        &ben,
        "INSERT INTO patient (id, mrn, name) VALUES ('his', 'his', 'Someone')",
        &[],
    );
    for _ in 0..40 {
        run(
            &agency.ada,
            "INSERT INTO patient (mrn, name) VALUES (uuid7(), hex(randomblob(100000)))",
            &[],
        );
    }
    agency.admit(0..400);

    // The load takes several round trips, and Ben's syncing stands still in his listener.
    let (ada, user) = (agency.ada.clone(), ben.user().unwrap());
    let _revoking = ben.subscribe(move |event| {
        if let Event::Outbox {
            state: ItemState::Saved,
            ..
        } = event
        {
            ada.revoke(&[user], &[]).unwrap();
            sync(&ada);
        }
    });
    sync(&ben);
    sync(&ben);
    assert!(ben.status().unwrap().revoked);
    assert_eq!(
        ben.outbox_item(write).unwrap().unwrap().state,
        ItemState::Applied
    );
}

#[test]
fn a_keeper_that_is_trusted_while_it_is_connected_publishes_what_is_due() {
    let agency = Agency::new();
    let ben = agency.hire_with("Ben", |it| {
        (it.checkpoints.keeper, it.checkpoints.delta_weight) = (true, 1)
    });
    agency.admit(0..3);
    agency.admit(3..6);
    let (watch, _following) = (Watch::on(&ben), ben.follow());
    watch.wait_for(|event| matches!(event, Event::Connected));
    sync(&ben);
    agency.ada.trust_keeper(ben.user().unwrap(), true).unwrap();
    sync(&agency.ada);
    watch.wait_for(|event| matches!(event, Event::Published { .. }));
}

#[test]
fn a_write_into_a_lost_circle_is_refused_for_that_and_not_for_its_hidden_parent() {
    let agency = Agency::new();
    let ben = agency.hire("Ben");
    agency.admit(0..1);
    let team = agency.team(&[&ben]);
    agency
        .ada
        .remove_members(team, &[ben.user().unwrap()])
        .unwrap();
    [&agency.ada, &ben].into_iter().for_each(sync);
    let dose = "INSERT INTO dose (circle, medication, due_at) VALUES (?, 'warfarin', '18:00')";
    assert_eq!(
        ben.execute(dose, &[team.to_string().into()])
            .unwrap_err()
            .name(),
        "NotAMember"
    );
}

#[test]
fn a_relay_cannot_hide_a_circle_by_saying_unasked_that_it_is_trimmed() {
    let agency = Agency::new();
    let ben = agency.hire("Ben");
    let team = agency.team(&[&ben]);
    agency.admit(0..3);
    agency.prescribe(team, 0..3);
    agency.assert_agrees(&ben);

    let head = Mark {
        position: Position(1_000),
        ..Mark::default()
    };
    let messages = vec![
        ToDevice::Challenge {
            version: VERSION,
            nonce: [0; 16],
            unix_ms: 0,
        },
        ToDevice::Welcome {
            head,
            heartbeat_ms: 1_000,
            retention_s: 604_800,
        },
        ToDevice::Trimmed(team),
    ];
    Syncer::new(&ben).unwrap().handle(0, messages).unwrap();
    assert_eq!(
        ben.query("SELECT * FROM medication", &[])
            .unwrap()
            .rows
            .len(),
        3
    );
}
