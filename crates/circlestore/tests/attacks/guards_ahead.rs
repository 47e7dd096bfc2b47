//! A guard that fails while its device gets none of the store's backlog.

use circlestore::{Device, Value, WriteId};
use circlestore_protocol::message::{ToDevice, ToRelay};

use crate::{
    backups::outcome,
    resuming::write,
    stage::{Stage, column, run},
};

const SCHEMA: &str = "
    CREATE TABLE supply (id INTEGER PRIMARY KEY, used INTEGER NOT NULL CHECK (used <= 100) /* merge: sum */);
    CREATE TABLE drug (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL, PRIMARY KEY (circle, id));
    CREATE TABLE dose (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL DEFAULT (uuid7()),
        drug TEXT NOT NULL, hour INTEGER NOT NULL, PRIMARY KEY (circle, id), UNIQUE (circle, drug, hour),
        FOREIGN KEY (circle, drug) REFERENCES drug);
    CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL, PRIMARY KEY (circle, id));";
const USE: &str = "UPDATE supply SET used = used + 1 WHERE id = 1;";
const USED: &str = "SELECT used FROM supply WHERE id = 1";
const DROP_DRUG: &str = "DELETE FROM drug;";

fn dose(hour: u8) -> String {
    format!("INSERT INTO dose (circle, drug, hour) SELECT circle, id, {hour} FROM drug;")
}

/// Ben has missed some of the store's writes. Cleo is in the circle too.
fn with_backlog() -> (Stage, [Device; 3]) {
    let mut stage = Stage::with_schema(SCHEMA);
    let [ada, ben, cleo] = [stage.ada.clone(), stage.hire("Ben"), stage.hire("Cleo")];
    let circle = stage.circle(&ada, &[&ben, &cleo]);
    run(
        &ada,
        &format!(
        "INSERT INTO supply VALUES (1, 0), (2, 0); INSERT INTO drug VALUES ('{circle}', 'aspirin');
         INSERT INTO note VALUES ('{circle}', 'old')"
    ),
    );
    stage.sync(&[&ada, &ben, &cleo]);
    (0..20).for_each(|_| run(&ada, "UPDATE supply SET used = used + 1 WHERE id = 2"));
    stage.sync(&[&ada]);
    (stage, [ada, ben, cleo])
}

fn hold_blocks_back(message: &mut ToDevice) {
    if let ToDevice::Block(_) | ToDevice::Private(_) = message {
        *message = ToDevice::Wait;
    }
}

/// Returns a spanning write's state once its device has had every answer, and no block.
fn send_from_behind(stage: &mut Stage, device: &Device, sql: &str) -> (WriteId, String) {
    let id = write(device, &format!("{USE} {sql}"));
    stage.lie = Box::new(hold_blocks_back);
    let mut submitted = 0;
    stage.follow(device, 40, |_, sent| {
        submitted += sent
            .iter()
            .filter(|it| matches!(it, ToRelay::Submit { .. }))
            .count();
    });
    stage.lie = Box::new(|_| {});
    let state = outcome(device, id);
    assert_eq!(submitted, if state == "saved" { 2 } else { 1 }, "{sql}");
    (id, state)
}

#[test]
fn a_guard_passes_the_missed_writes_that_cannot_beat_it() {
    let new_note = "INSERT INTO note SELECT circle, 'new' FROM drug";
    for (missed, own) in [
        (format!("DELETE FROM note; {}", dose(9)), dose(8)),
        (new_note.into(), DROP_DRUG.into()),
    ] {
        let (mut stage, [ada, ben, _]) = with_backlog();
        run(&ada, &missed);
        stage.sync(&[&ada]);
        let (id, state) = send_from_behind(&mut stage, &ben, &own);
        assert_eq!(state, "saved", "{missed}");
        stage.sync(&[&ben, &ada]);
        assert_eq!(outcome(&ben, id), "applied");
        assert_eq!(column(&ada, USED), [Value::from(1)]);
    }
}

#[test]
fn and_those_under_a_new_key_which_the_remover_has_made() {
    let (mut stage, [ada, ben, cleo]) = with_backlog();
    let circle = column(&ada, "SELECT id FROM circlestore_circles").remove(0);
    let circle = circle.as_text().unwrap().parse().unwrap();
    run(&ada, &dose(7));
    stage.sync(&[&ada]);
    let before = stage.engine.full_records(ada.store()).len();
    ada.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[&ada]);
    let records = stage.engine.full_records(ada.store());
    let wraps = records[before..].iter().flat_map(|it| &it.wraps);
    let mut wanted = [ada.id(), ben.id()];
    wanted.sort();
    assert_eq!(Vec::from_iter(wraps.map(|it| it.wrap.recipient)), wanted);

    run(&ada, &dose(9));
    stage.sync(&[&ada]);
    let (id, state) = send_from_behind(&mut stage, &ben, &dose(8));
    assert_eq!(state, "saved");
    stage.sync(&[&ben]);
    assert_eq!(outcome(&ben, id), "applied");
}

#[test]
fn a_write_that_a_missed_one_may_beat_waits_for_that_verdict() {
    let losing = format!(
        "{} UPDATE supply SET used = used + 90 WHERE id = 2",
        dose(8)
    );
    for (missed, own, verdict) in [
        (dose(8), dose(8), "lost UniqueTaken"),
        (losing, dose(8), "applied"),
        (DROP_DRUG.into(), dose(8), "lost ParentMissing"),
        (dose(8), DROP_DRUG.into(), "lost RowStillReferenced"),
    ] {
        let (mut stage, [ada, ben, cleo]) = with_backlog();
        run(&cleo, &missed);
        stage.sync(&[&cleo]);
        let (id, state) = send_from_behind(&mut stage, &ben, &own);
        assert_eq!(state, "pending", "{missed}");
        stage.sync(&[&ben, &ada]);
        assert_eq!(outcome(&ben, id), verdict);
        assert_eq!(
            column(&ada, USED),
            [Value::from(i64::from(verdict == "applied"))]
        );
    }
}

#[test]
fn a_device_whose_write_waits_for_a_long_backlog_says_so_once() {
    let (mut stage, [ada, ben, _]) = with_backlog();
    (3..300).for_each(|id| run(&ada, &format!("INSERT INTO supply VALUES ({id}, 0)")));
    run(&ada, &dose(8));
    stage.sync(&[&ada]);
    write(&ben, &format!("{USE} {}", dose(8)));
    stage.lie = Box::new(hold_blocks_back);
    let mut said = 0;
    stage.follow(&ben, 40, |_, sent| {
        said += sent
            .iter()
            .filter(|it| **it == ToRelay::OutboxWaits)
            .count();
    });
    assert_eq!(said, 1);
}

#[test]
fn a_write_that_meets_a_new_key_does_not_wait_for_the_backlog_before_that() {
    let (mut stage, [ada, ben, cleo]) = with_backlog();
    let circle = column(&ada, "SELECT id FROM circlestore_circles").remove(0);
    let circle = circle.as_text().unwrap().parse().unwrap();
    let (mut turns, mut own) = (0, None);
    stage.follow(&ben, 60, |stage, _| {
        turns += 1;
        if turns == 21 {
            (3..1100).for_each(|id| run(&ada, &format!("INSERT INTO supply VALUES ({id}, 0)")));
            stage.sync(&[&ada]);
            ada.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
            stage.sync(&[&ada]);
            own = Some(write(&ben, &dose(8)));
            let mut has_greeted_again = false;
            stage.lie = Box::new(move |message| {
                has_greeted_again |= *message == ToDevice::Again;
                hold_blocks_back(message);
                if matches!(message, ToDevice::Rosters { .. }) && !has_greeted_again {
                    *message = ToDevice::Wait;
                }
            });
        }
    });
    assert_eq!(outcome(&ben, own.unwrap()), "saved");
}

// Known issue L34.
#[test]
#[should_panic(expected = "it waits for the catch-up")]
fn a_spanning_write_that_deletes_in_the_store_is_sent_from_behind() {
    let (mut stage, [_, ben, _]) = with_backlog();
    let id = write(&ben, "DELETE FROM supply WHERE id = 1; DELETE FROM note");
    stage.lie = Box::new(hold_blocks_back);
    stage.follow(&ben, 40, |_, _| {});
    assert_eq!(outcome(&ben, id), "saved", "it waits for the catch-up");
}
