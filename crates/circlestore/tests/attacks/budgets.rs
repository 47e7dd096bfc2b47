//! How an ordinary device fares with a relay's budgets, and with changes that others have made
//! needless.

use circlestore::{Device, Error, Invitation, Value};
use circlestore_protocol::{Identity, Intent};
use circlestore_relay::{Limits, testing::Stepped};

use crate::{
    mallory::Mallory,
    stage::{Stage, column, run},
};

#[test]
fn a_removal_passes_the_changes_that_wait_for_tomorrows_budget() {
    let mut stage = Stage::new();
    let (ben, cy) = (stage.hire("Ben"), stage.hire("Cy"));
    stage.sync(&[&ben]);
    let circle = stage.circle(&ben, &[&cy]);
    stage.relay = Stepped::new(
        stage.engine.clone(),
        Limits {
            user_roster_bytes_per_day: 1,
            ..Limits::default()
        },
        1,
    );

    ben.create_circle("One too many").unwrap();
    ben.remove_members(circle, &[cy.user().unwrap()]).unwrap();
    assert!(matches!(
        stage.sync_with(&ben, |_, _| {}),
        Err(Error::SyncTimeout)
    ));
    let states = || {
        column(
            &ben,
            "SELECT state FROM circlestore_outbox ORDER BY seq DESC LIMIT 2",
        )
    };
    assert_eq!(states(), ["applied", "pending"].map(Value::from));

    stage.restart_relay();
    stage.sync(&[&ben]);
    assert_eq!(states(), ["applied", "applied"].map(Value::from));
}

#[test]
fn revoking_someone_twice_succeeds_twice_and_is_logged_once() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let mut lengths = Vec::new();
    for _ in 0..2 {
        ada.revoke(&[ben.user().unwrap()], &[]).unwrap();
        stage.sync(&[&ada]);
        let log = stage.engine.full_records(ada.store());
        let changes = log.iter().filter_map(|it| it.record.entry.roster());
        lengths.push((changes.count(), log.len()));
    }
    // The second logs only its notice.
    assert_eq!(lengths[1], (lengths[0].0, lengths[0].1 + 1));
    assert_eq!(
        column(&ada, "SELECT DISTINCT state FROM circlestore_outbox"),
        [Value::from("applied")]
    );
}

fn limit(stage: &mut Stage, limits: Limits) {
    stage.relay = Stepped::new(stage.engine.clone(), limits, 1);
}

/// The states and errors of the latest items, oldest first.
fn latest(device: &Device, count: usize) -> Vec<Value> {
    let sql = "SELECT concat_ws(' ', state, error) FROM circlestore_outbox ORDER BY seq";
    let mut all = column(device, sql);
    all.split_off(all.len() - count)
}

#[test]
fn an_item_that_a_budget_holds_back_says_so_until_it_is_saved() {
    let mut stage = Stage::new();
    let ben = stage.hire("Ben");
    let write = |id| {
        run(
            &ben,
            &format!("INSERT INTO note VALUES ('store', '{id}', '')"),
        )
    };
    limit(
        &mut stage,
        Limits {
            user_write_bytes_per_day: 1,
            ..Limits::default()
        },
    );
    (0..3).for_each(write);
    assert!(!ben.status().unwrap().over_budget);
    assert!(stage.sync_with(&ben, |_, _| {}).is_err());
    assert_eq!(
        latest(&ben, 3),
        ["applied", "pending OverBudget", "pending"].map(Value::from)
    );
    assert!(ben.status().unwrap().over_budget);

    stage.restart_relay();
    stage.sync(&[&ben]);
    assert_eq!(latest(&ben, 3), ["applied"; 3].map(Value::from));
    assert!(!ben.status().unwrap().over_budget);
}

#[test]
fn a_revocation_that_waits_for_the_next_hour_is_not_repeated_and_lets_a_removal_pass() {
    let mut stage = Stage::new();
    let (ben, cy) = (stage.hire("Ben"), stage.hire("Cy"));
    stage.sync(&[&ben]);
    let circle = stage.circle(&ben, &[&cy]);
    let codes = [(); 2].map(|()| ben.link(Invitation::WEEK).unwrap().code);
    stage.sync(&[&ben]);
    limit(
        &mut stage,
        Limits {
            user_closing_wraps_per_hour: 1,
            ..Limits::default()
        },
    );
    for code in codes {
        ben.revoke(&[], &[Identity::from_seed(code.seed).id()])
            .unwrap();
    }
    ben.remove_members(circle, &[cy.user().unwrap()]).unwrap();
    let mut sent = 0;
    assert!(
        stage
            .sync_with(&ben, |_, messages| sent += messages.len())
            .is_err()
    );
    assert_eq!(
        latest(&ben, 3),
        ["applied", "pending OverBudget", "applied"].map(Value::from)
    );
    assert!(sent < 30, "{sent}");

    stage.restart_relay();
    stage.sync(&[&ben]);
    assert_eq!(latest(&ben, 3), ["applied"; 3].map(Value::from));
}

#[test]
fn a_revocation_of_a_stolen_device_passes_all_that_its_thief_has_held_up() {
    let mut stage = Stage::new();
    let ben = stage.hire("Ben");
    let stolen = stage.link(&ben);
    stage.sync(&[&stolen]);
    let codes = [(); 2].map(|()| ben.link(Invitation::WEEK).unwrap().code);
    let [first, second] = codes.map(|code| Identity::from_seed(code.seed).id());
    stage.sync(&[&ben, &stolen]);
    limit(
        &mut stage,
        Limits {
            user_closing_wraps_per_hour: 1,
            ..Limits::default()
        },
    );
    stolen.revoke(&[], &[first]).unwrap();
    stage.sync(&[&stolen]);

    ben.revoke(&[], &[second]).unwrap();
    ben.revoke(&[], &[stolen.id()]).unwrap();
    assert!(stage.sync_with(&ben, |_, _| {}).is_err());
    assert_eq!(
        latest(&ben, 2),
        ["pending OverBudget", "applied"].map(Value::from)
    );
}

#[test]
fn a_member_who_deletes_and_restores_many_rows_by_tiny_writes_is_held_back_by_name() {
    let mut stage = Stage::with_schema(
        "CREATE TABLE patient (id TEXT PRIMARY KEY);
         CREATE TABLE note (
             circle TEXT NOT NULL REFERENCES circlestore_circles,
             id INTEGER NOT NULL,
             patient TEXT NOT NULL REFERENCES patient ON DELETE CASCADE,
             PRIMARY KEY (circle, id))",
    );
    let (mal, cy) = (stage.hire("Mal"), stage.hire("Cy"));
    stage.sync(&[&mal]);
    // She alone manages the circle, and nobody else is connected while she attacks.
    let circle = stage.circle(&mal, &[&cy]);
    run(
        &mal,
        &format!(
            "INSERT INTO patient VALUES ('p');
             WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 3000)
             INSERT INTO note SELECT '{circle}', i, 'p' FROM n"
        ),
    );
    stage.sync(&[&mal, &cy]);
    let delete_and_restore = |stage: &mut Stage| {
        run(&mal, "DELETE FROM patient");
        stage.sync(&[&mal]);
        let write = column(&mal, "SELECT DISTINCT write FROM circlestore_conflicts");
        let write = write[0].as_text().unwrap().parse().unwrap();
        run(&mal, "INSERT INTO patient VALUES ('p')");
        mal.restore_conflicts_with(write, None, circlestore::Onto::PresentRows)
            .unwrap();
        stage.sync_with(&mal, |_, _| {})
    };

    // Her insert took about 30 kB. Without padding, the rest would pay for dozens of rounds.
    limit(
        &mut stage,
        Limits {
            user_write_bytes_per_day: 60_000,
            metrics_name_users: true,
            ..Limits::default()
        },
    );
    delete_and_restore(&mut stage).unwrap();
    run(&mal, "DELETE FROM patient");
    assert!(stage.sync_with(&mal, |_, _| {}).is_err());
    assert_eq!(latest(&mal, 1), [Value::from("pending OverBudget")]);
    let named = format!(
        "user=\"{}\",limit=\"daily_write_bytes\"",
        mal.user().unwrap()
    );
    assert!(stage.relay.hub().metrics().contains(&named));
}

#[test]
fn a_migration_that_would_never_end_loses_and_the_store_goes_on() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let digits = vec!["(VALUES (0), (1), (2), (3), (4))"; 30].join(", ");
    run(&ada, "INSERT INTO note VALUES ('store', 'before', '')");
    ada.migrate(&format!(
        "CREATE TABLE total (n PRIMARY KEY); INSERT INTO total SELECT count(*) FROM {digits}"
    ))
    .unwrap();
    run(&ada, "INSERT INTO note VALUES ('store', 'after', '')");
    run(&ben, "INSERT INTO note VALUES ('store', 'other', '')");
    stage.sync(&[&ada, &ben, &ada]);
    assert_eq!(
        latest(&ada, 3),
        ["applied", "lost TooCostly", "applied"].map(Value::from)
    );
    for device in [&ada, &ben] {
        assert_eq!(
            column(device, "SELECT id FROM note ORDER BY id"),
            ["after", "before", "other"].map(Value::from)
        );
    }
}

#[test]
fn a_spent_budget_for_changes_of_members_holds_up_no_write() {
    let mut stage = Stage::new();
    let ben = stage.hire("Ben");
    let limits = Limits {
        user_roster_bytes_per_day: 1,
        ..Limits::default()
    };
    limit(&mut stage, limits);
    for name in ["One", "One too many"] {
        ben.create_circle(name).unwrap();
    }
    run(&ben, "INSERT INTO notice VALUES ('urgent', NULL)");
    let _ = stage.sync_with(&ben, |_, _| {});
    assert_eq!(latest(&ben, 1), [Value::from("applied")]);
}

#[test]
fn a_write_passes_no_held_back_change_of_its_own_circle_and_no_earlier_write() {
    let mut stage = Stage::new();
    let (ben, cy) = (stage.hire("Ben"), stage.hire("Cy"));
    stage.sync(&[&ben]);
    let circle = stage.circle(&ben, &[&cy]);
    let limits = Limits {
        user_roster_bytes_per_day: 1,
        ..Limits::default()
    };
    limit(&mut stage, limits);
    let write = |audience: String| {
        run(
            &ben,
            &format!("INSERT INTO note (audience) VALUES ('{audience}')"),
        )
    };
    let new = ben.create_circle("One too many").unwrap();
    for audience in [
        circle.to_string(),
        "store".into(),
        new.to_string(),
        "store".into(),
    ] {
        write(audience);
    }
    let _ = stage.sync_with(&ben, |_, _| {});
    let states = [
        "pending OverBudget",
        "applied",
        "applied",
        "pending",
        "pending",
    ];
    assert_eq!(latest(&ben, 5), states.map(Value::from));

    stage.restart_relay();
    stage.sync(&[&ben]);
    assert_eq!(latest(&ben, 5), ["applied"; 5].map(Value::from));
}

#[test]
fn a_thief_cannot_spend_the_budget_to_put_off_the_revocation_by_a_user_with_many_devices() {
    let mut stage = Stage::new();
    let ben = stage.hire("Ben");
    let keys = [(); 20].map(|()| ben.paper_key().unwrap().code);
    let stolen = stage.link(&ben);
    stage.sync(&[&ben, &stolen]);
    let limits = Limits {
        user_closing_wraps_per_hour: 1,
        ..Limits::default()
    };
    limit(&mut stage, limits);
    for key in &keys[..10] {
        stolen.revoke(&[], &[key.id()]).unwrap();
    }
    let _ = stage.sync_with(&stolen, |_, _| {});
    ben.revoke(&[], &[stolen.id()]).unwrap();
    let _ = stage.sync_with(&ben, |_, _| {});
    assert_eq!(latest(&ben, 1), [Value::from("applied")]);
}

#[test]
fn a_member_who_has_spent_her_budget_gets_nothing_more_to_revoke() {
    let mut stage = Stage::new();
    let mut mallory = Mallory::hired(&mut stage);
    let limits = Limits {
        user_roster_bytes_per_day: 1,
        ..Limits::default()
    };
    limit(&mut stage, limits);
    let mut closed = 0;
    for round in 0..6 {
        let (keys, expires) = (Identity::from_seed([round; 32]).keys(), u64::MAX / 4);
        let code = match round % 2 {
            0 => Intent::Link { keys, expires },
            _ => Intent::PaperKey { keys },
        };
        let code = mallory.change(&stage, &code);
        if mallory.submit(&mut stage, code).is_ok() {
            let (users, devices) = (Vec::new(), vec![keys.id()]);
            mallory.make(&mut stage, &Intent::Revoke { users, devices });
            closed += 1;
        }
    }
    assert!(closed <= 1, "{closed}");
}

// Known issue admitted-aa.
#[test]
#[should_panic(expected = "she closed the store's epoch every time")]
fn a_member_cannot_close_the_stores_epoch_once_for_each_of_her_devices() {
    let mut stage = Stage::new();
    let ben = stage.hire("Ben");
    let keys = [(); 8].map(|()| ben.paper_key().unwrap().code);
    stage.sync(&[&ben]);
    limit(
        &mut stage,
        Limits {
            user_closing_wraps_per_hour: 1,
            ..Limits::default()
        },
    );
    for key in &keys {
        ben.revoke(&[], &[key.id()]).unwrap();
    }
    let _ = stage.sync_with(&ben, |_, _| {});
    let applied = vec![Value::from("applied"); keys.len()];
    assert_ne!(
        latest(&ben, keys.len()),
        applied,
        "she closed the store's epoch every time"
    );
}

#[test]
fn a_rate_of_rows_holds_back_only_the_user_who_has_exceeded_it() {
    let mut stage = Stage::new();
    let (mal, cy) = (stage.hire("Mal"), stage.hire("Cy"));
    limit(
        &mut stage,
        Limits {
            user_folded_rows_per_second: Some(1),
            ..Limits::default()
        },
    );
    run(
        &mal,
        "INSERT INTO notice VALUES ('large', hex(randomblob(100000)))",
    );
    for device in [&mal, &cy] {
        run(device, "INSERT INTO note (body) VALUES ('small')");
    }
    assert!(stage.sync_with(&mal, |_, _| {}).is_err());
    assert_eq!(
        latest(&mal, 2),
        ["applied", "pending OverBudget"].map(Value::from)
    );
    stage.sync(&[&cy]);
}
