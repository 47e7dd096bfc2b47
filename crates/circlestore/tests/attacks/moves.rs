//! A move that another write overtakes on its way to the log.

use circlestore_protocol::message::ToRelay;

use crate::stage::{Stage, column, eager, run};

#[test]
fn a_move_that_meets_a_delete_in_the_store_loses_and_leaves_one_copy_to_bring_back() {
    let mut stage = Stage::with_schema(
        "CREATE TABLE patient (id TEXT PRIMARY KEY);
         CREATE TABLE med (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT,
             patient TEXT REFERENCES patient ON DELETE CASCADE, PRIMARY KEY (circle, id));",
    );
    let (ada, ann) = (stage.ada.clone(), stage.hire("Ann"));
    let [old, new] = [(); 2].map(|()| stage.circle(&ann, &[]));
    run(
        &ann,
        &format!("INSERT INTO patient VALUES ('p'); INSERT INTO med VALUES ('{old}', 'm', 'p')"),
    );
    stage.sync(&[&ann, &ada]);

    run(&ada, "DELETE FROM patient");
    ann.move_row("med", &["m".into()], old.into(), new.into())
        .unwrap();
    let mut rival = Some(&ada);
    let overtake = |stage: &mut Stage, messages: &mut Vec<ToRelay>| {
        let is_sent = messages
            .iter()
            .any(|it| matches!(it, ToRelay::Submit { .. }));
        stage.sync(rival.take_if(|_| is_sent).as_slice());
    };
    stage.sync_with(&ann, overtake).unwrap();
    assert!(rival.is_none());
    let kept = column(&ann, "SELECT audience FROM circlestore_conflicts");
    assert_eq!(kept, [old.to_string().into()]);
}

#[test]
fn a_protected_row_that_was_deleted_after_it_was_set_aside_is_left_out_whoever_restores() {
    let mut stage = Stage::with_schema(
        "CREATE TABLE patient (id TEXT PRIMARY KEY); /* sets aside: protected rows */
         CREATE TABLE med ( /* delete: managers */ circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT,
             patient TEXT REFERENCES patient ON DELETE CASCADE, PRIMARY KEY (circle, id));",
    );
    let (ada, ann, ben) = (stage.ada.clone(), stage.hire("Ann"), stage.hire("Ben"));
    let team = stage.circle(&ann, &[&ben]);
    run(
        &ann,
        &format!(
            "INSERT INTO patient VALUES ('p'); INSERT INTO med VALUES ('{team}', 'kept', 'p'), ('{team}', 'stopped', 'p')"
        ),
    );
    stage.sync(&[&ann, &ada, &ben]);
    let delete = ada
        .execute("DELETE FROM patient", &[])
        .unwrap()
        .write
        .unwrap();
    run(&ann, "DELETE FROM med WHERE id = 'stopped'");
    stage.sync(&[&ada, &ann, &ben]);

    assert_eq!(ben.undo_delete(delete, None).unwrap().left, Some(1));
    stage.sync(&[&ben, &ann]);
    assert_eq!(column(&ann, "SELECT id FROM med"), ["kept".into()]);
    assert_eq!(column(&ben, "SELECT id FROM med"), ["kept".into()]);
}

#[test]
fn a_newcomer_restores_another_authors_rows_but_for_one_that_she_has_deleted_since() {
    let mut stage = Stage::with_schema(
        "CREATE TABLE patient (id TEXT PRIMARY KEY); /* sets aside: protected rows */
         CREATE TABLE med ( /* write: author(nurse) */ circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT,
             nurse TEXT REFERENCES circlestore_users, patient TEXT REFERENCES patient ON DELETE CASCADE,
             PRIMARY KEY (circle, id));",
    );
    let (ada, ann) = (stage.ada.clone(), stage.hire("Ann"));
    let (team, nurse) = (stage.circle(&ann, &[&ada]), ann.user().unwrap());
    run(
        &ann,
        &format!(
            "INSERT INTO patient VALUES ('p');
             INSERT INTO med VALUES ('{team}', 'kept', '{nurse}', 'p'), ('{team}', 'stopped', '{nurse}', 'p')"
        ),
    );
    stage.sync(&[&ann, &ada]);
    let [delete, stop] = [
        (&ada, "DELETE FROM patient"),
        (&ann, "DELETE FROM med WHERE id = 'stopped'"),
    ]
    .map(|(device, sql)| device.execute(sql, &[]).unwrap().write.unwrap());
    stage.sync(&[&ada, &ann]);
    // With so many writes, a newcomer prefers the checkpoint to the log.
    for sql in [
        "INSERT INTO med VALUES ('$', 'x', '#', NULL)",
        "DELETE FROM med",
    ]
    .repeat(100)
    {
        let sql = sql.replace('$', &team.to_string());
        run(&ann, &sql.replace('#', &nurse.to_string()));
    }
    stage.rules = eager();
    stage.sync(&[&ann, &ada, &ann, &ada]);
    let ben = stage.hire("Ben");
    (ann.add_members(team, &[ben.user().unwrap()], false)).unwrap();
    stage.sync(&[&ann, &ben]);

    ben.restore_conflicts(delete, None).unwrap();
    stage.sync(&[&ben, &ann]);
    assert_eq!(column(&ann, "SELECT id FROM med"), ["kept".into()]);
    assert_eq!(
        ben.undo_delete(stop, None).unwrap_err().name(),
        "NothingToUndo"
    );
    assert_eq!(ann.undo_delete(stop, None).unwrap().left, Some(0));
    let back = column(&ann, "SELECT id FROM med ORDER BY id");
    assert_eq!(back, ["kept".into(), "stopped".into()]);
}

#[test]
fn a_move_gets_out_of_a_circle_in_which_another_member_keeps_writing() {
    let mut stage = Stage::with_schema(
        "CREATE TABLE patient (id TEXT PRIMARY KEY);
         CREATE TABLE med (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT,
             patient TEXT REFERENCES patient ON DELETE CASCADE, PRIMARY KEY (circle, id));",
    );
    let (ada, ann) = (stage.ada.clone(), stage.hire("Ann"));
    let [old, new] = [(); 2].map(|()| stage.circle(&ann, &[&ada]));
    run(
        &ann,
        &format!("INSERT INTO patient VALUES ('p'); INSERT INTO med VALUES ('{old}', 'm', 'p')"),
    );
    stage.sync(&[&ann, &ada]);

    ann.move_row("med", &["m".into()], old.into(), new.into())
        .unwrap();
    let mut tries = 0;
    let overtake = |stage: &mut Stage, messages: &mut Vec<ToRelay>| {
        if (messages.iter()).any(|it| matches!(it, ToRelay::Submit { .. })) {
            tries += 1;
            assert!(tries < 20, "the move never gets a turn");
            run(
                &ada,
                &format!("INSERT INTO med VALUES ('{old}', '{tries}', 'p')"),
            );
            stage.follow(&ada, 8, |_, _| {});
        }
    };
    stage.sync_with(&ann, overtake).unwrap();
    assert!(tries > 1);
    let moved = column(&ann, "SELECT circle FROM med WHERE id = 'm'");
    assert_eq!(moved, [new.to_string().into()]);
}

#[test]
fn a_write_that_loses_with_a_move_stays_in_the_outbox_of_a_removed_author() {
    let (mut ward, ben) = crate::backups::Ward::new(false);
    let ada = ward.stage.ada.clone();
    let table =
        "CREATE TABLE med (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, drug TEXT,
                     remark TEXT, PRIMARY KEY (circle, id))";
    ada.migrate(table).unwrap();
    ward.stage.sync(&[&ada, &ben]);
    let [old, new] = [(); 2].map(|()| ward.stage.circle(&ada, &[&ben]));
    run(
        &ada,
        &format!("INSERT INTO med VALUES ('{old}', 'm', 'warfarin', '')"),
    );
    ward.stage.sync(&[&ada, &ben]);

    ben.move_row("med", &["m".into()], old.into(), new.into())
        .unwrap();
    let edit = ben
        .execute("UPDATE med SET remark = 'a rash'", &[])
        .unwrap()
        .write
        .unwrap();
    run(&ada, "UPDATE med SET drug = 'heparin'");
    ward.stage.sync(&[&ada, &ben, &ben]);
    assert_eq!(
        crate::backups::outcome(&ben, edit),
        "lost DependsOnLostWrite"
    );
    for circle in [old, new] {
        ada.remove_members(circle, &[ben.user().unwrap()]).unwrap();
    }
    ward.stage.sync(&[&ada, &ben, &ben]);

    assert_eq!(column(&ben, "SELECT id FROM med"), []);
    let content = ben.outbox_item(edit).unwrap().unwrap().content;
    assert!(content.contains("a rash"), "{content}");
    let others = "SELECT id FROM circlestore_outbox WHERE content LIKE '%warfarin%' OR content LIKE '%heparin%'";
    assert_eq!(column(&ben, others), []);
}

#[test]
fn what_a_write_has_read_of_a_row_whose_move_is_rejected_goes_with_the_circle() {
    let (mut ward, ben) = crate::backups::Ward::new(false);
    let ada = ward.stage.ada.clone();
    let table =
        "CREATE TABLE med (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, drug TEXT,
                     dose INTEGER, PRIMARY KEY (circle, id))";
    ada.migrate(table).unwrap();
    ward.stage.sync(&[&ada, &ben]);
    let [old, new] = [(); 2].map(|()| ward.stage.circle(&ada, &[&ben]));
    run(
        &ada,
        &format!("INSERT INTO med VALUES ('{old}', 'm', 'warfarin', 1)"),
    );
    ward.stage.sync(&[&ada, &ben]);

    ben.move_row("med", &["m".into()], old.into(), new.into())
        .unwrap();
    let edit = ben.transaction(|it| it.strict().and(it.execute("UPDATE med SET dose = 2", &[])));
    ada.remove_members(old, &[ben.user().unwrap()]).unwrap();
    ward.stage.sync(&[&ada, &ben, &ben]);
    let outcome = crate::backups::outcome(&ben, edit.unwrap().write.unwrap());
    assert_eq!(outcome, "lost DependsOnLostWrite");
    let kept = "SELECT count(*), total(instr(draft, CAST('warfarin' AS BLOB))) FROM circlestore__sent_writes";
    let folder = rusqlite::Connection::open(ward.path("ben")).unwrap();
    assert_eq!(
        folder.query_one(kept, [], |row| row.try_into()),
        Ok((1, 0.0))
    );
}
