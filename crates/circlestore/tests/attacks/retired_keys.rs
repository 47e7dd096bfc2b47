//! Deleted keys stay retired through a relay's restore, an undo and a raise of the format, alike on every device.

use circlestore::{CheckpointRules, Device};
use circlestore_protocol::{
    Audience, StoreFormat,
    message::{ToDevice, ToRelay},
};

use crate::{
    restarts::{restart, restore},
    stage::{Stage, column, eager, run},
};

const SCHEMA: &str = "
    CREATE TABLE supply (id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE note (audience TEXT NOT NULL REFERENCES circlestore_audiences, body TEXT, PRIMARY KEY (audience, body));
    INSERT INTO supply VALUES (1, 'soap'), (7, 'gloves')";
const NO_GLOVES: &str = "DELETE FROM supply WHERE name = 'gloves'";

/// A migration adds a row. These devices and a new one must then have these rows, and one digest.
#[track_caller]
fn assert_numbered(stage: &mut Stage, devices: &[&Device], rows: &str) {
    let ada = stage.ada.clone();
    stage.sync(&[&ada]);
    ada.migrate("INSERT INTO supply (name) VALUES ('masks')")
        .unwrap();
    stage.sync(&[&ada]);
    let newcomer = stage.hire("Newcomer");
    let digest = |it: &Device| it.status().unwrap().audiences[&Audience::Store].digest;
    for device in devices.iter().copied().chain([&newcomer, &ada]) {
        stage.sync(&[device]);
        let all = "SELECT group_concat(id || name, ' ') FROM supply";
        assert_eq!(column(device, all), [rows.into()]);
        assert_eq!(digest(device), digest(&ada));
    }
}

/// The device's writes are saved, and its connection ends before it reads them.
fn save_unread(stage: &mut Stage, device: &Device) {
    stage.lie = Box::new(|message| {
        if matches!(message, ToDevice::Block(_) | ToDevice::Private(_)) {
            *message = ToDevice::Wait;
        }
    });
    stage.follow(device, 40, |_, _| {});
    stage.lie = Box::new(|_| {});
}

/// Ada writes enough for a checkpoint of the store to be worth loading, and publishes it.
fn publish(stage: &mut Stage) {
    let ada = stage.ada.clone();
    (0..20).for_each(|it| run(&ada, &format!("INSERT INTO note VALUES ('store', {it})")));
    let keeper = CheckpointRules {
        keeper: true,
        ..eager()
    };
    let lazy = std::mem::replace(&mut stage.rules, keeper);
    stage.sync(&[&ada, &ada, &ada]);
    stage.rules = lazy;
}

#[test]
fn a_delete_that_is_given_back_retires_its_key_again() {
    for is_read_by_ada in [false, true] {
        let mut stage = Stage::with_schema(SCHEMA);
        let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
        let backup = stage.engine.backup();
        run(&ben, NO_GLOVES);
        stage.sync(&[&ben]);
        stage.sync(&[&ada][..usize::from(is_read_by_ada)]);
        restore(&mut stage, &backup);
        restart(&mut stage);
        stage.sync(&[&ben]);
        assert_numbered(&mut stage, &[&ben], "1soap 8masks");
    }
}

/// Ben's writes, one to a line, are saved. He loads the store past them, and then the relay loses them. Only he
/// can give them back.
fn lose_after_a_load(sql: &str) -> (Stage, Device) {
    let mut stage = Stage::with_schema(SCHEMA);
    let (ada, ben, cleo) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cleo"));
    ada.set_admin(cleo.user().unwrap(), true).unwrap();
    stage.sync(&[&ada, &ben, &cleo]);
    let [circle, other] = [(); 2].map(|()| stage.circle(&ben, &[]).to_string());
    let backup = stage.engine.backup();
    let sql = sql.replace("$circle", &circle).replace("$other", &other);
    sql.lines().for_each(|write| run(&ben, write));
    save_unread(&mut stage, &ben);
    publish(&mut stage);
    let mut has_loaded = false;
    let watch = |_: &mut Stage, sent: &mut Vec<_>| {
        has_loaded |= sent.iter().any(|it| matches!(it, ToRelay::GetChunk { .. }));
    };
    stage.sync_with(&ben, watch).unwrap();
    assert!(has_loaded);

    restore(&mut stage, &backup);
    stage.ada = cleo;
    restart(&mut stage);
    stage.sync(&[&ben]);
    (stage, ben)
}

#[test]
fn so_does_one_that_its_author_has_loaded_past_and_must_sign_again() {
    let (mut stage, ben) = lose_after_a_load(NO_GLOVES);
    assert_numbered(&mut stage, &[&ben], "1soap 8masks");
}

#[test]
fn a_spanning_write_comes_back_whole_although_its_author_has_read_only_its_circles_part() {
    for (change, rows) in [
        (NO_GLOVES, "1soap 8masks"),
        (
            "UPDATE supply SET name = name || '+' WHERE id = 1",
            "1soap+ 7gloves 8masks",
        ),
    ] {
        let sql = format!("{change}; INSERT INTO note VALUES ('$circle', 'used')");
        let (mut stage, ben) = lose_after_a_load(&sql);
        assert_numbered(&mut stage, &[&ben], rows);
        assert_eq!(column(&ben, "SELECT body FROM note"), ["used".into()]);
        assert_eq!(column(&ben, "SELECT error FROM circlestore_conflicts"), []);
    }
}

#[test]
fn spanning_writes_that_build_on_each_other_come_back_once_and_in_order() {
    let add = |it| format!("UPDATE supply SET name = name || '{it}' WHERE id = 1");
    let (a, b, c) = (add('a'), add('b'), add('c'));
    for (writes, rows, notes) in [
        (
            format!("{a}; INSERT INTO note VALUES ('$circle', 'x'), ('$other', 'y')"),
            "1soapa 7gloves 8masks",
            "xy",
        ),
        (
            format!(
                "{a}; INSERT INTO note VALUES ('$circle', 'x')
                 {b}
                 INSERT INTO note VALUES ('$circle', 'y'), ('$other', 'z')
                 {c}; {NO_GLOVES}; DELETE FROM note WHERE body = 'x'"
            ),
            "1soapabc 8masks",
            "yz",
        ),
    ] {
        let (mut stage, ben) = lose_after_a_load(&writes);
        assert_numbered(&mut stage, &[&ben], rows);
        let all = "SELECT group_concat(body, '' ORDER BY body) FROM note";
        assert_eq!(column(&ben, all), [notes.into()]);
        assert_eq!(column(&ben, "SELECT error FROM circlestore_conflicts"), []);
    }
}

#[test]
fn so_does_one_that_comes_back_as_restated_rows() {
    let mut stage = Stage::with_schema(SCHEMA);
    let (ada, ben, cleo) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cleo"));
    ada.set_admin(cleo.user().unwrap(), true).unwrap();
    stage.sync(&[&ada, &ben, &cleo]);
    let backup = stage.engine.backup();
    run(&ben, NO_GLOVES);
    stage.sync(&[&ben]);
    publish(&mut stage);
    stage.sync(&[&cleo]);
    restore(&mut stage, &backup);
    stage.ada = cleo;
    restart(&mut stage);
    assert_numbered(&mut stage, &[&ben], "1soap 8masks");
}

#[test]
fn a_delete_that_never_comes_back_retires_no_key_on_a_device_that_had_read_it() {
    let mut stage = Stage::with_schema(SCHEMA);
    let (ben, cleo) = (stage.hire("Ben"), stage.hire("Cleo"));
    let backup = stage.engine.backup();
    run(&ben, "INSERT INTO supply VALUES (20, 'tape')");
    run(&ben, "DELETE FROM supply WHERE id = 20");
    stage.sync(&[&ben, &cleo]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    let ada = stage.ada.clone();
    ada.end_restart().unwrap();
    assert_numbered(&mut stage, &[&cleo], "1soap 7gloves 8masks");
}

#[test]
fn an_undone_delete_leaves_every_device_with_one_digest() {
    let mut stage = Stage::with_schema(SCHEMA);
    let ben = stage.hire("Ben");
    let delete = ben.execute(NO_GLOVES, &[]).unwrap().write.unwrap();
    stage.sync(&[&ben]);
    ben.undo_delete(delete, None).unwrap();
    stage.sync(&[&ben]);
    assert_numbered(&mut stage, &[&ben], "1soap 7gloves 8masks");
}

#[test]
fn a_delete_that_was_queued_in_format_5_retires_its_key_if_it_is_sent_after_the_raise() {
    for (is_sent_first, rows) in [(true, "1soap 2masks"), (false, "1soap 8masks")] {
        let mut stage = Stage::in_format(StoreFormat::FIRST, SCHEMA);
        let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
        run(&ben, NO_GLOVES);
        stage.sync(&[&ben][..usize::from(is_sent_first)]);
        assert!(ada.upgrade_store().unwrap());
        stage.sync(&[&ada, &ben]);
        assert_numbered(&mut stage, &[&ben], rows);
    }
}
