//! A fault in one circle's rows stops neither the store nor its history's trimming.

use std::sync::{Arc, Mutex};

use circlestore::{
    Allow, Audience, Device, Event, Invitation, Subscription, SyncStatus, SystemEntropy,
};
use circlestore_protocol::{Epoch, Intent};
use rusqlite::Connection;
use tempfile::TempDir;

use crate::{
    mallory::Mallory,
    restores::failure,
    stage::{Stage, column, eager, run},
};

const SCHEMA: &str = "
    CREATE TABLE patient (id TEXT PRIMARY KEY);
    CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, body TEXT,
        patient TEXT REFERENCES patient ON DELETE SET NULL, PRIMARY KEY (circle, id));";

fn file_in(folder: &TempDir) -> Connection {
    Connection::open(folder.path().join("device")).unwrap()
}

/// Ben, whose database is a file, is in Ada's circle. It has a note on each of two patients.
fn plot() -> (Stage, Device, TempDir, circlestore::CircleId) {
    let (mut stage, folder) = (Stage::with_schema(SCHEMA), tempfile::tempdir().unwrap());
    let ada = stage.ada.clone();
    let code = ada.invite("Ben", false, Invitation::WEEK).unwrap().code;
    stage.sync(&[&ada]);
    let ben = Device::join_in(file_in(&folder), Arc::new(SystemEntropy), &code).unwrap();
    stage.sync(&[&ben, &ada]);
    let circle = stage.circle(&ada, &[&ben]);
    run(&ada, "INSERT INTO patient VALUES ('a'), ('b')");
    run(
        &ada,
        &format!("INSERT INTO note SELECT '{circle}', id, '', id FROM patient"),
    );
    stage.sync(&[&ada, &ben]);
    (stage, ben, folder, circle)
}

fn troubles(device: &Device) -> (Arc<Mutex<Vec<String>>>, Subscription) {
    let heard = Arc::new(Mutex::new(Vec::new()));
    let shared = heard.clone();
    let subscription = device.subscribe(move |event| {
        if let Event::Trouble(error) = event {
            shared
                .lock()
                .unwrap()
                .push(format!("{}: {error}", error.name()));
        }
    });
    (heard, subscription)
}

#[test]
fn an_error_in_a_circles_fold_takes_only_that_circle_out_of_view() {
    let (mut stage, ben, folder, circle) = plot();
    let ada = stage.ada.clone();
    // On Ben's device alone, the circle cannot follow the delete.
    let fault = "CREATE UNIQUE INDEX fault ON note (coalesce(patient, ''))";
    file_in(&folder).execute(fault, []).unwrap();
    run(
        &ada,
        "DELETE FROM patient; INSERT INTO patient VALUES ('c')",
    );
    stage.sync(&[&ada]);

    let (heard, _listening) = troubles(&ben);
    run(&ben, "INSERT INTO patient VALUES ('d')");
    let standing = stage.sync_with(&ben, |_, _| {}).unwrap();
    assert_eq!(standing, SyncStatus::BadCheckpoint(circle.into()));
    let first = heard.lock().unwrap()[0].clone();
    assert!(
        first.starts_with("DatabaseDamaged") && first.contains(&circle.to_string()),
        "{first}"
    );
    assert_eq!(
        column(&ben, "SELECT id FROM patient ORDER BY id"),
        ["c".into(), "d".into()]
    );
    assert_eq!(column(&ben, "SELECT id FROM note"), []);

    file_in(&folder).execute("DROP INDEX fault", []).unwrap();
    stage.sync(&[&ben, &ada]);
    assert_eq!(column(&ben, "SELECT count(*) FROM note"), [2.into()]);
    assert_eq!(column(&ada, "SELECT count(*) FROM patient"), [2.into()]);
}

#[test]
fn an_error_while_a_circle_follows_a_migration_takes_only_that_circle_out_of_view() {
    let (mut stage, ben, folder, circle) = plot();
    let ada = stage.ada.clone();
    let fault = "CREATE UNIQUE INDEX fault ON note (coalesce(patient, ''))";
    file_in(&folder).execute(fault, []).unwrap();
    let ddl = "DELETE FROM patient; CREATE TABLE ward (id TEXT PRIMARY KEY)";
    ada.migrate_with(ddl, Allow { destroy: true }).unwrap();
    stage.sync(&[&ada]);
    run(&ada, "INSERT INTO ward VALUES ('w')");
    stage.sync(&[&ada]);

    let standing = stage.sync_with(&ben, |_, _| {}).unwrap();
    assert_eq!(standing, SyncStatus::BadCheckpoint(circle.into()));
    assert_eq!(column(&ben, "SELECT id FROM ward"), ["w".into()]);

    file_in(&folder).execute("DROP INDEX fault", []).unwrap();
    stage.sync(&[&ben]);
    assert_eq!(column(&ben, "SELECT count(*) FROM note"), [2.into()]);
}

#[test]
fn a_damaged_text_in_a_circles_row_stops_neither_a_delete_in_the_store_nor_a_migration() {
    let delete = "DELETE FROM patient";
    let convert = "UPDATE note SET body = upper(body)";
    for (sql, is_a_migration) in [(delete, false), (delete, true), (convert, true)] {
        let (mut stage, ben, folder, _) = plot();
        let ada = stage.ada.clone();
        let damage = "UPDATE note SET body = CAST(x'ff' AS TEXT)";
        file_in(&folder).execute(damage, []).unwrap();
        if is_a_migration {
            ada.migrate_with(sql, Allow { destroy: true }).unwrap();
        } else {
            run(&ada, sql);
        }
        stage.sync(&[&ada]);
        run(&ada, "INSERT INTO patient VALUES ('later')");
        stage.sync(&[&ada]);

        stage.sync_with(&ben, |_, _| {}).unwrap();
        stage.sync(&[&ben]);
        for query in ["SELECT id FROM patient", "SELECT body FROM note"] {
            assert_eq!(column(&ben, query), column(&ada, query), "{sql}");
        }
    }
}

const NO_AUDIENCE: &str = "UPDATE note SET circle = CAST(x'ff' AS TEXT)";

#[test]
fn a_row_that_no_digest_claims_is_reported_as_damage_and_not_as_a_failing_disk() {
    for is_queued in [false, true] {
        let (mut stage, ben, folder, _) = plot();
        let ada = stage.ada.clone();
        if is_queued {
            run(&ben, "UPDATE note SET body = 'queued'");
        }
        damage(&folder, &format!("{NO_AUDIENCE}, id = id || '?'"));
        run(&ada, "DELETE FROM patient");
        stage.sync(&[&ada]);
        assert_eq!(failure(&mut stage, &ben), "DatabaseDamaged");
        assert_eq!(
            column(&ben, "SELECT DISTINCT hex(circle) FROM note"),
            ["FF".into()]
        );
    }
}

#[test]
fn a_circles_row_whose_audience_cannot_be_read_does_not_stop_the_store() {
    for is_a_migration in [false, true] {
        let (mut stage, ben, folder, _) = plot();
        let ada = stage.ada.clone();
        damage(&folder, NO_AUDIENCE);
        if is_a_migration {
            let convert = "UPDATE note SET body = upper(body)";
            ada.migrate_with(convert, Allow { destroy: true }).unwrap();
            stage.sync(&[&ada]);
        }
        run(&ada, "DELETE FROM patient");
        stage.sync(&[&ada]);

        let (heard, _listening) = troubles(&ben);
        stage.sync(&[&ben]);
        assert!(heard.lock().unwrap()[0].starts_with("DatabaseDamaged"));
        for query in [
            "SELECT id FROM patient",
            "SELECT concat(circle, body, patient) FROM note ORDER BY id",
        ] {
            assert_eq!(column(&ben, query), column(&ada, query));
        }
    }
}

#[test]
fn a_device_whose_rows_do_not_match_their_digest_publishes_no_checkpoint() {
    let (mut stage, ben, folder, _) = plot();
    file_in(&folder)
        .execute("UPDATE note SET body = 'rot'", [])
        .unwrap();
    let (heard, _listening) = troubles(&ben);
    stage.rules = eager();
    stage.sync(&[&ben]);
    let records = stage.engine.full_records(ben.store());
    let mut writes = records.iter().filter_map(|it| it.record.entry.write());
    assert!(writes.all(|write| write.manifest().is_none()));
    assert!(heard.lock().unwrap()[0].starts_with("BadCheckpoint"));
}

#[test]
fn undos_hold_up_no_write_while_a_circle_is_out_of_view() {
    let (mut stage, ben, folder, circle) = plot();
    let ada = stage.ada.clone();
    run(
        &ben,
        &format!(
            "INSERT INTO note VALUES ('{circle}', 'n', '', NULL); INSERT INTO patient VALUES ('p')"
        ),
    );
    let deletes = ["note WHERE id = 'n'", "patient WHERE id = 'p'"].map(|it| {
        ben.execute(&format!("DELETE FROM {it}"), &[])
            .unwrap()
            .write
            .unwrap()
    });
    stage.sync(&[&ben, &ada]);
    let fault = "CREATE UNIQUE INDEX fault ON note (coalesce(patient, ''))";
    file_in(&folder).execute(fault, []).unwrap();
    run(&ada, "DELETE FROM patient");
    stage.sync(&[&ada]);

    run(&ben, "UPDATE note SET body = 'edited'");
    for delete in deletes {
        ben.undo_delete(delete, None).unwrap();
    }
    run(&ben, "INSERT INTO patient VALUES ('later')");
    let standing = stage.sync_with(&ben, |_, _| {}).unwrap();
    assert_eq!(standing, SyncStatus::BadCheckpoint(circle.into()));
    stage.sync(&[&ada]);
    let patients = column(&ada, "SELECT id FROM patient ORDER BY id");
    assert_eq!(patients, ["later".into(), "p".into()]);

    file_in(&folder).execute("DROP INDEX fault", []).unwrap();
    stage.sync(&[&ben]);
    stage.sync(&[&ben, &ada]);
    assert_eq!(column(&ada, "SELECT count(*) FROM note"), [3.into()]);
}

fn damage(folder: &TempDir, sql: &str) {
    let sql = format!("PRAGMA foreign_keys = OFF; {sql}");
    file_in(folder).execute_batch(&sql).unwrap();
}

#[test]
fn a_queued_write_to_a_row_whose_audience_is_damaged_applies_once_a_sync_has_mended_that() {
    let (mut stage, ben, folder, _) = plot();
    let ada = stage.ada.clone();
    run(&ben, "UPDATE note SET body = 'queued'");
    damage(&folder, "UPDATE note SET circle = CAST(x'ff' AS TEXT)");
    run(&ada, "DELETE FROM patient");
    stage.sync(&[&ada]);
    let refused = ben.execute("DELETE FROM patient", &[]).map(drop);
    assert_eq!(refused.unwrap_err().name(), "DatabaseDamaged");
    stage.sync(&[&ben, &ada]);
    for device in [&ben, &ada] {
        assert_eq!(
            column(device, "SELECT DISTINCT body FROM note"),
            ["queued".into()]
        );
    }
}

/// Ben's sync meets the damaged row and is cut off. A reset then voids the write that made that row.
#[test]
fn a_device_keeps_a_damaged_row_that_may_become_the_last_copy() {
    for change in [
        "body = body || CAST(x'ff' AS TEXT)",
        "circle = CAST(x'ff' AS TEXT)",
    ] {
        let (mut stage, ben, folder, _) = plot();
        let (ada, mut mallory) = (stage.ada.clone(), Mallory::hired(&mut stage));
        let circle = stage.circle(&mallory.device, &[&ben]);
        let open = |void| Intent::Open {
            audience: circle.into(),
            void,
        };
        mallory.make(&mut stage, &open(Vec::new()));
        stage.sync(&[&ben]);
        let insert = format!("INSERT INTO note VALUES ('{circle}', 'x', 'only', 'a')");
        run(&ben, &insert);
        stage.sync(&[&ben]);
        damage(&folder, &format!("UPDATE note SET {change} WHERE id = 'x'"));
        run(&ada, "DELETE FROM patient");
        stage.sync(&[&ada]);

        let mut has_connected = false;
        let _ = stage.sync_with(&ben, |_, sent| {
            if has_connected {
                sent.clear();
            }
            has_connected |= !sent.is_empty();
        });
        mallory.make(&mut stage, &open(vec![Epoch(1)]));
        let outcome = stage.sync_with(&ben, |_, _| {});

        let copies = "SELECT (SELECT count(*) FROM note WHERE id = 'x')
            + (SELECT count(*) FROM circlestore_voided_rows WHERE content ->> 'id' = 'x')";
        assert_eq!(column(&ben, copies), [1.into()], "{change}: {outcome:?}");
    }
}

#[test]
fn a_reset_of_the_store_does_not_drop_a_row_whose_audience_cannot_be_read() {
    let (mut stage, ben, folder, _) = plot();
    let (ada, mut mallory) = (stage.ada.clone(), Mallory::hired(&mut stage));
    let table =
        "CREATE TABLE memo (audience TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT, seen,
        PRIMARY KEY (audience, id))";
    ada.migrate(table).unwrap();
    ada.set_admin(mallory.device.user().unwrap(), true).unwrap();
    stage.sync(&[&ada, &ben]);
    mallory.make(&mut stage, &crate::rereading::open(&[]));
    run(&ben, "INSERT INTO memo VALUES ('store', 'only', NULL)");
    stage.sync(&[&ben]);
    damage(
        &folder,
        "UPDATE memo SET audience = CAST(x'ff' AS TEXT), seen = 1",
    );

    mallory.make(&mut stage, &crate::rereading::open(&[Epoch(1)]));
    let outcome = stage.sync_with(&ben, |_, _| {});
    let listed = "SELECT content ->> 'id' FROM circlestore_voided_rows WHERE table_name = 'memo'";
    let copies = [column(&ben, "SELECT id FROM memo"), column(&ben, listed)];
    assert_eq!(copies.concat(), ["only".into()], "{outcome:?}");
    assert_eq!(outcome.unwrap_err().name(), "DatabaseDamaged");

    damage(&folder, "UPDATE memo SET seen = NULL");
    stage.sync(&[&ben]);
    assert_eq!(column(&ben, "SELECT id FROM memo"), []);
    assert_eq!(column(&ben, listed), ["only".into()]);
}

#[test]
fn a_damaged_text_in_a_store_row_stops_no_sync() {
    sync_over_a_damaged_text("DELETE FROM patient WHERE id <> 'new'", false);
    sync_over_a_damaged_text("UPDATE patient SET age = 7", false);
}

#[test]
fn a_damaged_text_in_a_store_row_makes_no_migration_lose() {
    sync_over_a_damaged_text("UPDATE patient SET age = 7", true);
}

fn sync_over_a_damaged_text(sql: &str, is_a_migration: bool) {
    let (mut stage, ben, folder, _) = plot();
    let ada = stage.ada.clone();
    ada.migrate("ALTER TABLE patient ADD name TEXT; ALTER TABLE patient ADD age")
        .unwrap();
    stage.sync(&[&ada, &ben]);
    damage(&folder, "UPDATE patient SET name = CAST(x'ff' AS TEXT)");
    run(&ben, "INSERT INTO patient (id) VALUES ('new')");
    if is_a_migration {
        ada.migrate(sql).unwrap();
    } else {
        run(&ada, sql);
    }
    stage.sync(&[&ada]);
    stage.sync_with(&ben, |_, _| {}).expect(sql);
    stage.sync(&[&ada]);
    let rows = "SELECT json_array(id, name, age) FROM patient ORDER BY id";
    assert_eq!(column(&ben, rows), column(&ada, rows));
    assert_eq!(
        column(&ada, "SELECT id FROM patient WHERE id = 'new'").len(),
        1
    );
}

#[test]
fn a_reset_during_a_reload_does_not_drop_a_row_whose_audience_cannot_be_read() {
    let (mut stage, ben, folder, _) = plot();
    let (ada, mut mallory) = (stage.ada.clone(), Mallory::hired(&mut stage));
    let table =
        "CREATE TABLE memo (audience TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT, seen,
        PRIMARY KEY (audience, id))";
    ada.migrate(table).unwrap();
    ada.set_admin(mallory.device.user().unwrap(), true).unwrap();
    stage.sync(&[&ada, &ben]);
    mallory.make(&mut stage, &crate::rereading::open(&[]));
    run(&ben, "INSERT INTO memo VALUES ('store', 'only', NULL)");
    stage.sync(&[&ben]);
    damage(
        &folder,
        "UPDATE memo SET audience = CAST(x'ff' AS TEXT), seen = 1",
    );

    ben.reload().unwrap();
    let mut reset = Some(crate::rereading::open(&[Epoch(1)]));
    let mut hellos = 0;
    _ = stage.sync_with(&ben, |stage, messages| {
        // It connects again to read the log from its start.
        hellos += messages
            .iter()
            .filter(|it| matches!(it, circlestore_protocol::message::ToRelay::Hello { .. }))
            .count();
        if let Some(reset) = reset.take_if(|_| hellos > 1) {
            mallory.make(stage, &reset);
        }
    });
    assert!(reset.is_none());
    let listed = "SELECT content ->> 'id' FROM circlestore_voided_rows WHERE table_name = 'memo'";
    let copies = [column(&ben, "SELECT id FROM memo"), column(&ben, listed)];
    assert_eq!(copies.concat(), ["only".into()], "the row is dropped");
}

#[test]
fn a_damaged_record_of_a_deleted_row_makes_no_undo_lose() {
    let (mut stage, ben, folder, _) = plot();
    let ada = stage.ada.clone();
    let delete = crate::lost_predecessors::write(&ada, "DELETE FROM patient");
    stage.sync(&[&ada, &ben]);
    damage(
        &folder,
        "UPDATE circlestore__store_deletions SET content = x'ff' WHERE change = 'delete'",
    );
    ada.undo_delete(delete, Some(Audience::Store)).unwrap();
    stage.sync(&[&ada, &ben]);
    let rows = "SELECT id FROM patient ORDER BY id";
    assert_ne!(column(&ada, rows), []);
    assert_eq!(column(&ben, rows), column(&ada, rows));
}

#[test]
fn a_damaged_text_under_a_pending_write_stops_no_sync() {
    let (mut stage, ben, folder, _) = plot();
    let ada = stage.ada.clone();
    ada.migrate(
        "ALTER TABLE patient ADD name; ALTER TABLE patient ADD age; ALTER TABLE patient ADD bed",
    )
    .unwrap();
    stage.sync(&[&ada, &ben]);
    run(&ben, "UPDATE patient SET bed = 1");
    damage(&folder, "UPDATE patient SET name = CAST(x'ff' AS TEXT)");
    run(&ada, "UPDATE patient SET age = 7");
    stage.sync(&[&ada, &ben, &ada]);
    for device in [&ada, &ben] {
        let rows = "SELECT DISTINCT json_array(name, age, bed) FROM patient";
        assert_eq!(column(device, rows), ["[null,7,1]".into()]);
    }
}
