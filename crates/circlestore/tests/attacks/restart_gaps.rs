//! What devices hold of a lost log, where no device can give its entries back.

use circlestore::{CheckpointRules, CircleId, Device, Invitation, Value, WriteId};
use circlestore_protocol::{
    Audience, CoveredWrites, Intent, ReturnedWrite, SnapshotTerms, Submission, WriteKind,
    message::{ToDevice, ToRelay},
};

use crate::{
    mallory::Mallory,
    restarts::{LEFT, NOTES, TAKE, failure, note, restart, restore, with_code, with_team},
    script::force,
    stage::{Stage, column, eager, run},
};

const MASKS: &str = "INSERT INTO stock VALUES ('masks', 'Masks', 5);";
const STOCK: &str = "SELECT id || ' ' || count FROM stock ORDER BY id";
const VOIDED: &str = "SELECT content FROM circlestore_voided_rows ORDER BY content";
const LISTED_MASKS: &str = r#"{"id":"masks","name":"Masks","count":5}"#;

pub fn end_restart(stage: &mut Stage) {
    let ada = stage.ada.clone();
    ada.end_restart().unwrap();
    stage.sync(&[&ada]);
}

/// Leaves a device no room to keep its roster changes so far beyond the retention.
pub fn crowd_out_old_changes(stage: &mut Stage, device: &Device) {
    let circle = stage.circle(device, &[]);
    for number in 0..250 {
        let name = format!("{number:0256}");
        device.rename_circle(circle, &name).unwrap();
        stage.sync(&[device]);
    }
}

/// Writes more to the store than other devices keep as context, and leaves the rows as they were.
pub fn crowd_out_context(stage: &mut Stage, writer: &Device) {
    let large = "INSERT INTO stock (id, name) VALUES ('large', hex(randomblob(300000)))";
    stage.sync(&[writer]);
    run(writer, large);
    run(writer, "DELETE FROM stock WHERE id = 'large'");
    stage.sync(&[writer]);
}

/// Makes a device forget the writes that it has kept, as it does once the retention has passed.
pub fn let_the_retention_pass(stage: &mut Stage, device: &Device) {
    let_the_retention_pass_at(stage, device, "UPDATE stock SET name = name || '!'");
}

/// The same, where this is the write that the device makes meanwhile.
pub fn let_the_retention_pass_at(stage: &mut Stage, device: &Device, sql: &str) {
    std::thread::sleep(std::time::Duration::from_millis(2));
    stage.lie = Box::new(|message| {
        if let ToDevice::Welcome { retention_s, .. } = message {
            *retention_s = 0;
        }
    });
    run(device, sql);
    stage.sync(&[device]);
    stage.lie = Box::new(|_| {});
}

#[test]
fn a_row_that_nobody_gives_back_stays_on_the_device_that_had_read_it() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let gone = stage.hire("Dan");
    let backup = stage.engine.backup();
    run(&gone, MASKS);
    crowd_out_context(&mut stage, &gone);
    stage.sync(&[&cleo]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&cleo]);
    // A row that has changed since is not missing.
    run(&ben, TAKE);
    stage.sync(&[&ben, &cleo]);
    assert_eq!(column(&cleo, VOIDED), []);

    let mut steps = 0;
    stage.follow(&cleo, 200, |stage, _| {
        steps += 1;
        if steps == 200 {
            end_restart(stage);
        }
    });
    assert_eq!(column(&cleo, VOIDED), [Value::from(LISTED_MASKS)]);
    cleo.restore_voided_rows(Audience::Store).unwrap();
    stage.sync(&[&cleo, &ada]);
    assert_eq!(
        column(&ada, STOCK),
        ["gloves 9", "masks 5"].map(Value::from)
    );
}

#[test]
fn no_row_is_listed_if_its_author_returns_before_the_restart_ends() {
    let (mut stage, [_, _, cleo], _) = with_team();
    let [dan, eve] = ["Dan", "Eve"].map(|name| stage.hire(name));
    let backup = stage.engine.backup();
    run(&dan, MASKS);
    stage.sync(&[&dan]);
    crowd_out_context(&mut stage, &eve);
    stage.sync(&[&cleo]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&cleo]);
    run(&dan, "DELETE FROM stock");
    stage.sync(&[&dan]);
    end_restart(&mut stage);
    stage.sync(&[&cleo, &dan]);
    assert_eq!([&cleo, &dan].map(|it| column(it, VOIDED)), [[], []]);
}

#[test]
fn the_rows_of_a_table_whose_migration_never_comes_back_keep_their_names() {
    let (mut stage, [ada, _, cleo], _) = with_team();
    let gone = stage.link(&ada);
    stage.sync(&[&gone, &ada]);
    let backup = stage.engine.backup();
    gone.migrate("CREATE TABLE van (plate TEXT PRIMARY KEY)")
        .unwrap();
    stage.sync(&[&gone]);
    run(&gone, "INSERT INTO van VALUES ('K 17')");
    stage.sync(&[&gone, &cleo]);
    restore(&mut stage, &backup);
    ada.migrate("CREATE TABLE room (door INTEGER PRIMARY KEY, floor)")
        .unwrap();
    restart(&mut stage);
    end_restart(&mut stage);
    stage.sync(&[&cleo]);
    let listed = "SELECT table_name || content FROM circlestore_voided_rows";
    assert_eq!(
        column(&cleo, listed),
        [Value::from(r#"van{"plate":"K 17"}"#)]
    );
}

#[test]
fn an_admin_who_has_followed_anothers_restart_can_still_restate_the_store() {
    let (mut stage, [ada, ben, gone], _) = with_team();
    ada.set_admin(ben.user().unwrap(), true).unwrap();
    let keeper = stage.link(&ada);
    stage.sync(&[&keeper, &ben, &ada]);
    let backup = stage.engine.backup();
    run(&gone, MASKS);
    run(&gone, TAKE);
    stage.sync(&[&gone]);
    // Ben gets those writes from a checkpoint, and Ada not at all.
    let rules = stage.rules;
    stage.rules = CheckpointRules {
        keeper: true,
        ..eager()
    };
    stage.sync(&[&keeper]);
    stage.rules = rules;
    stage.sync(&[&ben]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben]);
    assert_eq!(column(&ben, STOCK), [Value::from("gloves 10")]);

    ben.restart_store().unwrap();
    stage.sync(&[&ben, &ada]);
    assert_eq!(
        column(&ada, STOCK),
        ["gloves 9", "masks 5"].map(Value::from)
    );
}

#[test]
fn the_rows_of_a_circle_whose_creation_cannot_come_back_stay_on_its_members_device() {
    let (mut stage, [_, ben, _], _) = with_team();
    let backup = stage.engine.backup();
    let circle = stage.circle(&ben, &[]);
    run(&ben, &note(circle, "dose"));
    stage.sync(&[&ben]);
    crowd_out_old_changes(&mut stage, &ben);
    let_the_retention_pass(&mut stage, &ben);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben]);
    end_restart(&mut stage);
    stage.sync(&[&ben]);
    let listed = "SELECT content ->> 'body' FROM circlestore_voided_rows WHERE table_name = 'note'";
    assert_eq!(column(&ben, listed), [Value::from("dose")]);
}

#[test]
fn a_member_who_was_added_again_in_the_lost_part_keeps_her_writes_until_that_is_back() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let user = [cleo.user().unwrap()];
    ben.remove_members(circle, &user).unwrap();
    stage.sync(&[&ben, &cleo, &ada]);
    let backup = stage.engine.backup();
    ben.add_members(circle, &user, false).unwrap();
    stage.sync(&[&ben, &cleo]);
    run(&cleo, &note(circle, "saved"));
    stage.sync(&[&cleo]);
    run(&cleo, &note(circle, "queued"));
    restore(&mut stage, &backup);
    restart(&mut stage);
    let _ = stage.sync_with(&cleo, |_, _| {});
    stage.sync(&[&ben, &cleo, &ben]);
    assert_eq!(column(&ben, NOTES), ["queued", "saved"].map(Value::from));
}

#[test]
fn a_member_whose_second_add_never_comes_back_keeps_the_last_copy_of_her_writes() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let user = [cleo.user().unwrap()];
    ben.remove_members(circle, &user).unwrap();
    stage.sync(&[&ben, &cleo, &ada]);
    let backup = stage.engine.backup();
    ben.add_members(circle, &user, false).unwrap();
    stage.sync(&[&ben, &cleo]);
    run(&cleo, &note(circle, "saved"));
    stage.sync(&[&cleo]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    end_restart(&mut stage);
    stage.sync(&[&cleo, &ben]);
    ben.add_members(circle, &user, false).unwrap();
    stage.sync(&[&ben, &cleo]);
    cleo.restore_voided_rows(circle.into()).unwrap();
    stage.sync(&[&cleo, &ben]);
    assert_eq!(column(&ben, NOTES), [Value::from("saved")]);
}

#[test]
fn a_lost_write_outlasts_the_lost_removal_of_the_only_member_who_has_it() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&cleo, &note(circle, "saved"));
    stage.sync(&[&cleo]);
    ada.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[&ada]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&cleo, &ben]);
    let copies = [column(&ben, NOTES), column(&cleo, VOIDED)].concat();
    assert_eq!(copies.len(), 1, "no device has the note");
}

pub const VOIDED_NOTES: &str = "SELECT content ->> 'body' FROM circlestore_voided_rows";

#[test]
fn a_removed_member_keeps_her_own_lost_changes_and_nothing_else() {
    for (is_removal_lost, has_ben_read_them) in [(true, false), (false, false), (true, true)] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        run(&cleo, &note(circle, "in the backup"));
        stage.sync(&[&cleo, &ben]);
        let backup = stage.engine.backup();
        run(&cleo, &note(circle, "hers"));
        stage.sync(&[&cleo]);
        run(&ben, &(note(circle, "his") + &note(circle, "edited")));
        stage.sync(&[&ben, &cleo]);
        run(
            &cleo,
            "UPDATE note SET stock = 'gloves' WHERE body = 'edited'",
        );
        stage.sync(&[&cleo]);
        if has_ben_read_them {
            stage.sync(&[&ben]);
        }
        let remove = |stage: &mut Stage| {
            ada.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
            stage.sync(&[&ada]);
        };
        if is_removal_lost {
            remove(&mut stage);
        }
        restore(&mut stage, &backup);
        restart(&mut stage);
        if !is_removal_lost {
            remove(&mut stage);
        }
        stage.sync(&[&ben, &cleo]);
        end_restart(&mut stage);
        stage.sync(&[&cleo]);
        assert_eq!(column(&cleo, NOTES), []);
        assert_eq!(
            column(&cleo, VOIDED_NOTES),
            ["hers", "edited"].map(Value::from)
        );
        assert!(cleo.dismiss_voided_rows(circle.into()).unwrap());
        stage.sync(&[&cleo]);
        assert_eq!(column(&cleo, VOIDED), []);
    }
}

#[test]
fn a_removed_member_keeps_no_row_that_her_lost_write_had_only_copied() {
    let mut kept = Vec::new();
    for how in ["move", "undo", "restore", "delete"] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let other = stage.circle(&ben, &[&cleo]);
        let home = if how == "move" { other } else { circle };
        run(
            &ben,
            &format!("INSERT INTO note VALUES ('{home}', 'his', 'gloves')"),
        );
        stage.sync(&[&ben, &cleo]);
        let delete = match how {
            "undo" => ben.execute("DELETE FROM note", &[]).unwrap().write,
            "restore" => ben.execute("DELETE FROM stock", &[]).unwrap().write,
            _ => None,
        };
        stage.sync(&[&ben, &cleo]);
        let backup = stage.engine.backup();
        let (key, to) = (["his".into()], circle.into());
        match how {
            "move" => _ = cleo.move_row("note", &key, home.into(), to).unwrap(),
            "undo" => _ = cleo.undo_delete(delete.unwrap(), None).unwrap(),
            "restore" => _ = cleo.restore_conflicts(delete.unwrap(), None).unwrap(),
            _ => run(&cleo, "DELETE FROM note"),
        }
        run(&cleo, &note(circle, "hers"));
        stage.sync(&[&cleo]);
        for circle in [circle, other] {
            ada.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
        }
        stage.sync(&[&ada]);
        restore(&mut stage, &backup);
        restart(&mut stage);
        stage.sync(&[&ben, &cleo]);
        assert_eq!(column(&cleo, NOTES), []);
        assert!(column(&cleo, VOIDED_NOTES).contains(&"hers".into()));
        let his = "SELECT content FROM circlestore_voided_rows WHERE content LIKE '%gloves%'";
        if !column(&cleo, his).is_empty() {
            kept.push(how);
        }
    }
    assert!(kept.is_empty(), "she keeps Ben's row after: {kept:?}");
}

#[test]
fn a_removed_member_keeps_no_more_of_a_row_from_her_lost_edit_than_from_a_rejected_one() {
    let schema = "
        CREATE TABLE chart (
            audience TEXT NOT NULL REFERENCES circlestore_audiences,
            id TEXT NOT NULL, drug TEXT, seen INTEGER, nurse TEXT /* merge: first */,
            PRIMARY KEY (audience, id));
        CREATE TABLE dose (
            audience TEXT NOT NULL REFERENCES circlestore_audiences,
            chart TEXT NOT NULL, drug TEXT,
            PRIMARY KEY (audience, chart),
            FOREIGN KEY (audience, chart) REFERENCES chart ON UPDATE CASCADE ON DELETE CASCADE);";
    let edits = [
        "UPDATE chart SET id = 'hers'",
        "UPDATE chart SET drug = 'none', nurse = 'Cleo'",
        "UPDATE chart SET drug = drug, seen = 1",
        "INSERT INTO chart (audience, id) SELECT audience, id FROM chart WHERE true ON CONFLICT DO UPDATE SET seen = 1",
        "REPLACE INTO chart (audience, id, seen) SELECT audience, id, 1 FROM chart",
        "DELETE FROM chart",
    ];
    let kept = |edit: &str, is_lost: bool| {
        let mut stage = Stage::with_schema(schema);
        let (ada, cleo) = (stage.ada.clone(), stage.hire("Cleo"));
        let circle = stage.circle(&ada, &[&cleo]);
        let rows = format!(
            "INSERT INTO chart (audience, id, drug) VALUES ('{circle}', 'his', 'warfarin');
             INSERT INTO dose VALUES ('{circle}', 'his', 'warfarin')"
        );
        run(&ada, &rows);
        stage.sync(&[&ada, &cleo]);
        let backup = stage.engine.backup();
        run(&cleo, edit);
        if is_lost {
            stage.sync(&[&cleo]);
        }
        ada.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
        stage.sync(&[&ada]);
        if is_lost {
            restore(&mut stage, &backup);
            restart(&mut stage);
        }
        stage.sync(&[&cleo]);
        let left = "SELECT content FROM circlestore_voided_rows UNION ALL SELECT content FROM circlestore_outbox";
        format!("{:?}", column(&cleo, left))
            .matches("warfarin")
            .count()
    };
    for edit in edits {
        assert!(kept(edit, true) <= kept(edit, false), "{edit}");
    }
}

#[test]
fn a_removed_member_keeps_no_value_that_her_lost_undo_had_filled_in() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let scan = "CREATE TABLE scan (
        audience TEXT NOT NULL REFERENCES circlestore_audiences,
        id TEXT NOT NULL, front BLOB, back BLOB,
        PRIMARY KEY (audience, id))";
    ada.migrate(scan).unwrap();
    stage.sync(&[&ada, &ben]);
    // The row is too large for one write, so an undo fills one value in afterwards.
    let side = format!(
        "zeroblob({})",
        circlestore_protocol::limits::WRITE_BYTES * 3 / 5
    );
    run(
        &ben,
        &format!("INSERT INTO scan VALUES ('{circle}', 'his', {side}, NULL)"),
    );
    run(&ben, &format!("UPDATE scan SET back = {side}"));
    let delete = ben.execute("DELETE FROM scan", &[]).unwrap().write.unwrap();
    stage.sync(&[&ben, &cleo]);
    let backup = stage.engine.backup();
    assert_eq!(cleo.undo_delete(delete, None).unwrap().writes.len(), 2);
    stage.sync(&[&cleo]);
    ada.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[&ada]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben, &cleo]);
    let large = "SELECT table_name FROM circlestore_voided_rows WHERE length(content) > 1000";
    assert_eq!(column(&cleo, large), [], "she keeps a value of Ben's");
}

#[test]
fn a_removed_member_lists_her_changes_to_a_table_that_a_lost_migration_had_made() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    let memo = "CREATE TABLE memo (
        audience TEXT NOT NULL REFERENCES circlestore_audiences,
        body TEXT NOT NULL,
        PRIMARY KEY (audience, body))";
    ada.migrate(memo).unwrap();
    stage.sync(&[&ada, &cleo]);
    run(
        &cleo,
        &format!("INSERT INTO memo VALUES ('{circle}', 'hers')"),
    );
    stage.sync(&[&cleo]);
    let allow = circlestore::Allow { destroy: true };
    ada.migrate_with("DROP TABLE memo", allow).unwrap();
    stage.sync(&[&ada, &cleo]);
    ada.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[&ada]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben, &cleo]);
    assert_eq!(column(&cleo, VOIDED_NOTES), [Value::from("hers")]);
}

#[test]
fn a_member_who_has_given_her_lost_write_back_keeps_nothing_when_she_is_removed() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&cleo, &note(circle, "saved"));
    stage.sync(&[&cleo]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&cleo]);
    ada.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[&ada, &cleo, &ben]);
    assert_eq!(column(&ben, NOTES), [Value::from("saved")]);
    assert_eq!(column(&cleo, VOIDED), []);
}

#[test]
fn a_removed_members_lost_write_is_kept_although_the_log_had_passed_its_position_before_the_restart()
 {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&cleo, &note(circle, "saved"));
    stage.sync(&[&cleo]);
    ada.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[&ada]);
    restore(&mut stage, &backup);
    run(&ben, TAKE);
    stage.sync(&[&ben]);
    restart(&mut stage);
    stage.sync(&[&cleo, &ben]);
    let copies = [column(&ben, NOTES), column(&cleo, VOIDED)].concat();
    assert_eq!(copies.len(), 1, "no device has the note");
}

#[test]
fn a_removed_member_keeps_none_of_her_writes_that_the_backup_has() {
    for has_been_given_back in [false, true] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let first_backup = stage.engine.backup();
        run(&cleo, &note(circle, "in the backup"));
        stage.sync(&[&cleo, &ben, &ada]);
        // It is then in an entry of Ben's, later than her own last one.
        if has_been_given_back {
            restore(&mut stage, &first_backup);
            restart(&mut stage);
            stage.sync(&[&ben, &cleo]);
            end_restart(&mut stage);
            stage.sync(&[&cleo]);
        }
        let backup = stage.engine.backup();
        run(&cleo, &note(circle, "lost"));
        stage.sync(&[&cleo]);
        ada.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
        stage.sync(&[&ada]);
        restore(&mut stage, &backup);
        run(&ben, TAKE);
        stage.sync(&[&ben]);
        restart(&mut stage);
        stage.sync(&[&cleo]);
        assert_eq!(column(&cleo, VOIDED_NOTES), [Value::from("lost")]);
    }
}

#[test]
fn a_queued_removal_of_a_member_who_was_added_in_the_lost_part_takes_effect() {
    let (mut stage, [ada, ben, _], circle) = with_team();
    let backup = stage.engine.backup();
    let [dan, eve] = ["Dan", "Eve"].map(|name| stage.hire(name));
    let user = [dan.user().unwrap()];
    stage.sync(&[&ben]);
    ben.add_members(circle, &user, false).unwrap();
    stage.sync(&[&ben, &dan, &ada]);
    ben.remove_members(circle, &user).unwrap();
    run(&ben, &note(circle, "about Dan"));
    ada.revoke(&[eve.user().unwrap()], &[]).unwrap();
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben, &dan]);
    assert_eq!(column(&dan, NOTES), []);
    let former = "SELECT name FROM circlestore_former_users";
    assert_eq!(column(&ben, former), [Value::from("Eve")]);
}

#[test]
fn a_second_restore_from_the_same_backup_loses_nothing_and_repeats_nothing() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    for round in ["first", "second"] {
        run(&cleo, &(note(circle, round) + TAKE));
        stage.sync(&[&cleo, &ben]);
        restore(&mut stage, &backup);
        restart(&mut stage);
        stage.sync(&[&ben, &cleo, &ada]);
    }
    end_restart(&mut stage);
    stage.sync(&[&ben, &cleo]);
    assert_eq!(column(&ada, LEFT), [Value::from(8)]);
    assert_eq!(column(&ben, NOTES), ["first", "second"].map(Value::from));
    assert_eq!([&ben, &cleo].map(|it| column(it, VOIDED)), [[], []]);
}

/// Cleo's insert of the masks reaches the log that is lost, and she gets no receipt. `next` stays in her outbox.
/// Ada passes over the insert with a checkpoint, so it comes back only as restated rows.
fn restate_an_unanswered_insert(stage: &mut Stage, cleo: &Device, next: &str) {
    let ada = stage.ada.clone();
    let keeper = stage.link(&ada);
    stage.sync(&[&keeper, &ada]);
    let backup = stage.engine.backup();
    run(&keeper, TAKE);
    stage.sync(&[&keeper]);
    let mut is_sent = false;
    stage.lie = Box::new(move |message| {
        is_sent |= matches!(message, ToDevice::Saved(_));
        if is_sent {
            *message = ToDevice::Wait;
        }
    });
    run(cleo, next);
    // Only the first of her writes gets through.
    let mut is_first = true;
    let _ = stage.sync_with(cleo, |_, sent| {
        sent.retain(|it| !matches!(it, ToRelay::Submit { .. }) || std::mem::take(&mut is_first))
    });
    stage.lie = Box::new(|_| {});
    let rules = stage.rules;
    stage.rules = CheckpointRules {
        keeper: true,
        ..eager()
    };
    stage.sync(&[&keeper]);
    stage.rules = rules;
    stage.sync(&[&ada]);
    restore(stage, &backup);
    restart(stage);
    stage.sync(&[cleo, &ada]);
}

#[test]
fn a_spanning_write_applies_although_the_insert_that_it_builds_on_came_back_as_restated_rows() {
    let (mut stage, [ada, _, cleo], circle) = with_team();
    run(&cleo, MASKS);
    let next = note(circle, "dose") + "UPDATE stock SET count = count - 1 WHERE id = 'masks'";
    restate_an_unanswered_insert(&mut stage, &cleo, &next);
    assert_eq!(
        column(&ada, STOCK),
        ["gloves 9", "masks 4"].map(Value::from)
    );
    assert_eq!(column(&cleo, NOTES), [Value::from("dose")]);
}

#[test]
fn a_write_loses_if_the_insert_that_it_builds_on_had_lost_before_its_rows_were_restated() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    run(&cleo, MASKS);
    run(&ben, "INSERT INTO stock VALUES ('masks', 'Visors', 50)");
    stage.sync(&[&ben]);
    restate_an_unanswered_insert(&mut stage, &cleo, "DELETE FROM stock WHERE id = 'masks'");
    let stock = ["gloves 9", "masks 50"].map(Value::from);
    assert_eq!(column(&ada, STOCK), stock, "it lands on the winner's row");
}

pub fn sign_snapshot(stage: &mut Stage, signer: &mut Mallory, audience: Audience) {
    let terms = SnapshotTerms::default();
    // A relay would wait for more changes.
    let snapshot = signer.change(stage, &Intent::Snapshot { audience, terms });
    force(stage, snapshot.entry);
}

#[test]
fn a_newcomer_starts_from_snapshots_whose_signers_rights_were_given_back() {
    for has_ended in [false, true] {
        let (mut stage, [ada, ben, cleo], _) = with_team();
        let backup = stage.engine.backup();
        let mut signer = Mallory::hired(&mut stage);
        let user = signer.device.user().unwrap();
        ada.set_admin(user, true).unwrap();
        stage.sync(&[&ada, &ben]);
        let circle = stage.circle(&ben, &[&cleo]);
        ben.add_members(circle, &[user], true).unwrap();
        run(&ben, &note(circle, "dose"));
        stage.sync(&[&ben, &ada, &cleo]);
        restore(&mut stage, &backup);
        restart(&mut stage);
        stage.sync(&[&ben]);
        if has_ended {
            end_restart(&mut stage);
        }
        sign_snapshot(&mut stage, &mut signer, Audience::Store);
        sign_snapshot(&mut stage, &mut signer, circle.into());

        // Cleo's device, too, first hears of the restart from a snapshot.
        stage.sync(&[&cleo]);
        let phone = stage.link(&cleo);
        stage.sync(&[&phone]);
        for device in [&cleo, &phone] {
            assert_eq!(column(device, NOTES), [Value::from("dose")]);
            assert_eq!(column(device, VOIDED), []);
        }
    }
}

#[test]
fn a_removal_that_only_a_manager_has_seen_holds_although_she_returns_after_the_end_and_a_snapshot()
{
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let mut signer = Mallory::hired(&mut stage);
    stage.sync(&[&ben]);
    ben.add_members(circle, &[signer.device.user().unwrap()], true)
        .unwrap();
    stage.sync(&[&ben, &ada]);
    let backup = stage.engine.backup();
    ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    run(&ben, &note(circle, "saved"));
    stage.sync(&[&ben]);
    run(&ben, &note(circle, "queued"));
    restore(&mut stage, &backup);
    restart(&mut stage);
    end_restart(&mut stage);
    sign_snapshot(&mut stage, &mut signer, circle.into());
    stage.sync(&[&ben, &cleo]);
    assert_eq!(column(&cleo, NOTES), []);
    assert_eq!(column(&ben, NOTES), ["queued", "saved"].map(Value::from));
}

#[test]
fn a_revoked_device_keeps_none_of_the_rows_that_were_listed() {
    let (mut stage, [ada, ben, _], _) = with_team();
    let backup = stage.engine.backup();
    let circle = stage.circle(&ben, &[]);
    run(&ben, &note(circle, "dose"));
    stage.sync(&[&ben]);
    crowd_out_old_changes(&mut stage, &ben);
    let_the_retention_pass(&mut stage, &ben);
    restore(&mut stage, &backup);
    restart(&mut stage);
    end_restart(&mut stage);
    stage.sync(&[&ben]);
    assert_ne!(column(&ben, VOIDED), []);
    ada.revoke(&[ben.user().unwrap()], &[]).unwrap();
    stage.sync(&[&ada]);
    let _ = stage.sync_with(&ben, |_, _| {});
    assert_eq!(column(&ben, VOIDED), []);
}

#[test]
fn a_restored_relay_takes_no_write_for_a_removed_member_before_the_restart() {
    let (mut stage, [_, ben, cleo], circle) = with_team();
    let sleeper = stage.link(&ben);
    stage.sync(&[&sleeper]);
    let backup = stage.engine.backup();
    ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[&ben]);
    restore(&mut stage, &backup);
    run(&sleeper, &note(circle, "about Cleo"));
    for device in [&ben, &sleeper, &cleo] {
        let _ = stage.sync_with(device, |_, _| {});
    }
    assert_eq!(column(&cleo, NOTES), [], "the removed member reads it");
}

#[test]
fn a_device_goes_on_although_its_lost_invite_is_older_than_the_retention() {
    let (mut stage, [ada, ..], _) = with_team();
    let backup = stage.engine.backup();
    let code = ada.invite("Dan", false, Invitation::WEEK).unwrap().code;
    stage.sync(&[&ada]);
    let dan = with_code(&code);
    stage.sync(&[&dan, &ada]);
    let_the_retention_pass(&mut stage, &ada);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&dan]);
}

// Known issue review-7.
#[test]
#[should_panic(expected = "RelayRolledBack")]
fn a_device_goes_on_although_hundreds_of_changes_have_followed_its_lost_invite() {
    let (mut stage, [ada, ..], _) = with_team();
    let backup = stage.engine.backup();
    let dan = stage.hire("Dan");
    crowd_out_old_changes(&mut stage, &ada);
    let_the_retention_pass(&mut stage, &ada);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&dan]);
}

#[test]
fn a_circle_comes_back_although_its_lost_creation_is_older_than_the_retention() {
    let (mut stage, [_, ben, cleo], _) = with_team();
    let backup = stage.engine.backup();
    let circle = stage.circle(&ben, &[&cleo]);
    run(&ben, &note(circle, "dose"));
    stage.sync(&[&ben]);
    let_the_retention_pass(&mut stage, &ben);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben, &cleo]);
    assert_eq!(column(&cleo, NOTES), [Value::from("dose")]);
}

/// Mallory's entry that gives back a write which has only just been signed.
fn as_if_lost(
    stage: &Stage,
    mallory: &mut Mallory,
    signed: &Submission,
    audience: Audience,
) -> Submission {
    let header = ReturnedWrite {
        author: signed.entry.author,
        proof: signed.entry.prove_sequence(stage.ada.store()).unwrap(),
        withdrawn: false,
    };
    mallory.notice(stage, audience, WriteKind::Returned(header.into()), vec![])
}

// Known issue review-8.
#[test]
#[should_panic(expected = "the relay takes it")]
fn a_device_that_is_revoked_during_a_restart_cannot_have_a_member_give_back_new_writes() {
    let (mut stage, [ada, ..], _) = with_team();
    let [mut stolen, mut carrier] = [(); 2].map(|()| Mallory::hired(&mut stage));
    restart(&mut stage);
    let body = [(Audience::Store, vec![])].into();
    let signed = stolen.write(&stage, WriteId(rand::random()), body);
    ada.revoke(&[stolen.device.user().unwrap()], &[]).unwrap();
    run(&ada, TAKE);
    stage.sync(&[&ada]);
    let returned = as_if_lost(&stage, &mut carrier, &signed, Audience::Store);
    let outcome = carrier.submit(&mut stage, returned);
    assert!(outcome.is_err(), "the relay takes it");
}

// Known issue review-8.
#[test]
#[should_panic(expected = "the relay takes it")]
fn a_member_cannot_write_to_a_closed_circle_during_a_restart() {
    let (mut stage, [_, ben, _], circle) = with_team();
    let mut mallory = Mallory::hired(&mut stage);
    stage.sync(&[&ben]);
    ben.add_members(circle, &[mallory.device.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&ben]);
    let (audience, void) = (circle.into(), Vec::new());
    let signed = mallory.write(&stage, WriteId(rand::random()), [(audience, vec![])].into());
    ben.close_circle(circle).unwrap();
    stage.sync(&[&ben]);
    restart(&mut stage);
    mallory.make(&mut stage, &Intent::Open { audience, void });
    let returned = as_if_lost(&stage, &mut mallory, &signed, audience);
    let outcome = mallory.submit(&mut stage, returned);
    assert!(outcome.is_err(), "the relay takes it");
}

// Known issue review-8.
#[test]
#[should_panic(expected = "the earlier write is shut out")]
fn a_member_cannot_shut_out_anothers_lost_write_by_giving_back_a_later_one_first() {
    let (mut stage, ..) = with_team();
    let [mut author, mut carrier] = [(); 2].map(|()| Mallory::hired(&mut stage));
    let backup = stage.engine.backup();
    let [earlier, later] = [(); 2].map(|()| {
        let body = [(Audience::Store, vec![])].into();
        let signed = author.write(&stage, WriteId(rand::random()), body);
        author.submit(&mut stage, signed.clone()).unwrap();
        signed
    });
    restore(&mut stage, &backup);
    restart(&mut stage);
    let [_, outcome] = [later, earlier].map(|signed| {
        let returned = as_if_lost(&stage, &mut carrier, &signed, Audience::Store);
        carrier.submit(&mut stage, returned)
    });
    assert!(outcome.is_ok(), "the earlier write is shut out");
}

// Known issue review-8.
#[test]
#[should_panic(expected = "the relay takes it")]
fn a_member_cannot_enrol_a_device_with_an_expired_code_during_a_restart() {
    let (mut stage, [ada, ..], _) = with_team();
    let mut carrier = Mallory::hired(&mut stage);
    let hour = std::time::Duration::from_secs(3600);
    let code = ada.invite("Dan", false, hour).unwrap().code;
    stage.sync(&[&ada]);
    let mut join = None;
    stage.crash_after(&with_code(&code), 50, |_, sent| {
        if let Some(ToRelay::Enrol { submission, .. }) = sent.last() {
            join = Some(submission.entry.clone());
            sent.clear();
        }
    });
    restart(&mut stage);
    stage.relay.advance(2 * hour);
    assert_eq!(failure(&mut stage, &with_code(&code)), "InviteEnded");
    let returned = carrier.give_back(&stage, &join.unwrap());
    let outcome = carrier.submit(&mut stage, returned);
    assert!(outcome.is_err(), "the relay takes it");
}

// Known issue review-8.
#[test]
#[should_panic(expected = "the relay takes it")]
fn a_member_cannot_give_back_a_write_that_a_relay_has_refused() {
    let (mut stage, [_, ben, _], circle) = with_team();
    let [mut author, mut carrier] = [(); 2].map(|()| Mallory::hired(&mut stage));
    let users = [&author, &carrier].map(|it| it.device.user().unwrap());
    stage.sync(&[&ben]);
    ben.add_members(circle, &users, false).unwrap();
    stage.sync(&[&ben]);
    let audience = circle.into();
    let signed = author.write(&stage, WriteId(rand::random()), [(audience, vec![])].into());
    ben.remove_members(circle, &users[..1]).unwrap();
    run(&ben, &note(circle, "under the next key"));
    stage.sync(&[&ben]);
    author.submit(&mut stage, signed.clone()).unwrap_err();
    restart(&mut stage);
    let returned = as_if_lost(&stage, &mut carrier, &signed, audience);
    let outcome = carrier.submit(&mut stage, returned);
    assert!(outcome.is_err(), "the relay takes it");
}

#[test]
fn an_admin_cannot_silence_a_device_by_claiming_to_restate_writes_that_it_has_yet_to_make() {
    let (mut stage, [ada, _, cleo], _) = with_team();
    let mut admin = Mallory::hired(&mut stage);
    ada.set_admin(admin.device.user().unwrap(), true).unwrap();
    stage.sync(&[&ada]);
    restart(&mut stage);
    let mut claim = |stage: &mut Stage, write_sequence| {
        let covered = CoveredWrites {
            author: cleo.id(),
            write_sequence,
            count: 1000,
        };
        let kind = WriteKind::Restated(vec![covered]);
        let claim = admin.notice(stage, Audience::Store, kind, vec![]);
        admin.submit(stage, claim)
    };
    let outcome = claim(&mut stage, i64::MAX.cast_unsigned());
    assert!(outcome.is_err(), "she is left no number");
    claim(&mut stage, 1000).unwrap();
    stage.sync(&[&cleo]);
    run(&cleo, TAKE);
    stage.sync(&[&cleo, &ada]);
    assert_eq!(column(&ada, LEFT), [Value::from(9)]);

    // The same while she is connected.
    let mut steps = 0;
    stage.follow(&cleo, 100, |stage, _| {
        steps += 1;
        match steps {
            50 => drop(claim(stage, 2000).unwrap()),
            100 => run(&cleo, TAKE),
            _ => {}
        }
    });
    stage.sync(&[&cleo, &ada]);
    assert_eq!(column(&ada, LEFT), [Value::from(8)]);
}

/// Dan writes to the store, and then to the store and the circle. Only Cleo reads those, and he never returns.
/// Returns her device once the restart has ended.
fn lose_a_spanning_write(is_member_throughout: bool) -> (Stage, Device, CircleId) {
    let (mut stage, [_, ben, cleo], circle) = with_team();
    let gone = stage.hire("Dan");
    stage.sync(&[&ben]);
    let (backup, user) = (stage.engine.backup(), [gone.user().unwrap()]);
    ben.add_members(circle, &user, false).unwrap();
    if is_member_throughout {
        stage.sync(&[&ben]);
    }
    run(&gone, TAKE);
    stage.sync(&[&gone]);
    if !is_member_throughout {
        crowd_out_context(&mut stage, &gone);
        stage.sync(&[&ben, &gone]);
    }
    run(&gone, &(note(circle, "dose") + MASKS));
    stage.sync(&[&gone, &cleo]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&cleo, &ben, &cleo]);
    end_restart(&mut stage);
    stage.sync(&[&cleo]);
    (stage, cleo, circle)
}

#[test]
fn in_a_quiet_store_a_spanning_write_comes_back_although_only_a_plain_member_had_read_it() {
    let (_, cleo, _) = lose_a_spanning_write(true);
    assert_eq!(column(&cleo, NOTES), [Value::from("dose")]);
    assert_eq!(column(&cleo, VOIDED), []);
}

// Known issue sim-7.
#[test]
#[should_panic(expected = "the spanning write is not back")]
fn a_spanning_write_comes_back_although_nobody_has_kept_its_authors_write_before_it() {
    let (_, cleo, _) = lose_a_spanning_write(false);
    let notes = column(&cleo, NOTES);
    assert_eq!(notes, ["dose".into()], "the spanning write is not back");
}

#[test]
fn the_rows_of_a_spanning_write_that_cannot_come_back_can_be_restored() {
    let (mut stage, cleo, circle) = lose_a_spanning_write(false);
    for audience in [Audience::Store, circle.into()] {
        cleo.restore_voided_rows(audience).unwrap();
    }
    stage.sync(&[&cleo]);
    assert_eq!(column(&cleo, NOTES), [Value::from("dose")]);
    assert!(column(&cleo, STOCK).contains(&"masks 5".into()));
}

#[test]
fn a_device_that_has_believed_a_false_position_or_receipt_goes_on_with_its_outbox_after_a_restart()
{
    let false_position = |message: &mut ToDevice| {
        if let ToDevice::Block(block) = message {
            block.through.position.0 += 1000;
        }
    };
    let false_receipt = |message: &mut ToDevice| {
        if let ToDevice::Saved(receipt) = message {
            receipt.position.0 += 1000;
        }
    };
    for lie in [false_position, false_receipt] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        // The dishonest relay has a copy of the log, and passes nothing on.
        let honest = stage.engine.backup();
        stage.lie = Box::new(lie);
        run(&cleo, &(note(circle, "believed") + TAKE));
        let _ = stage.sync_with(&cleo, |_, _| {});
        stage.lie = Box::new(|_| {});
        restore(&mut stage, &honest);
        run(&cleo, &(note(circle, "queued") + TAKE));
        assert_eq!(failure(&mut stage, &cleo), "RelayRolledBack");

        restart(&mut stage);
        stage.sync(&[&cleo, &ben, &ada]);
        assert_eq!(column(&ben, NOTES), ["believed", "queued"].map(Value::from));
        assert_eq!(column(&ada, LEFT), [Value::from(8)]);
    }
}

#[test]
fn a_claim_that_had_applied_still_does_after_its_row_has_been_restated() {
    let schema =
        "CREATE TABLE shift (id TEXT PRIMARY KEY, carer TEXT /* merge: first */, notes TEXT)";
    let mut stage = Stage::with_schema(schema);
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let backup = stage.engine.backup();
    run(&ada, "INSERT INTO shift (id) VALUES ('monday')");
    // Ada has no room to keep these writes, so she will restate the store.
    for _ in 0..2 {
        run(&ada, "UPDATE shift SET notes = hex(randomblob(300000))");
    }
    stage.sync(&[&ada, &ben]);
    run(&ben, "UPDATE shift SET carer = 'Ben'");
    stage.sync(&[&ben]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben, &ada]);
    assert_eq!(
        column(&ada, "SELECT id FROM shift"),
        [Value::from("monday")]
    );
    let errors = column(&ada, "SELECT error FROM circlestore_conflicts");
    assert_eq!(errors, [], "the claim has lost");
    assert_eq!(
        column(&ada, "SELECT carer FROM shift"),
        [Value::from("Ben")]
    );
}

/// Ben takes a glove and notes that, and the relay loses the write. Cleo, who has not read it, is back first
/// with a note under the same key. Returns how many gloves are left, and the conflicts that Ben has.
fn meet_a_lost_spanning_write(has_the_admin_read_it: bool) -> (Vec<Value>, Vec<Value>) {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(
        &ben,
        &(note(circle, "first") + "UPDATE stock SET name = 'Blue gloves'"),
    );
    run(&ben, &(note(circle, "taken") + TAKE));
    stage.sync(&[&ben]);
    if has_the_admin_read_it {
        stage.sync(&[&ada]);
    }
    run(&cleo, &note(circle, "taken"));
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&cleo, &ben, &cleo, &ada]);
    assert_eq!(column(&cleo, NOTES), ["first", "taken"].map(Value::from));
    assert_eq!(
        column(&ada, "SELECT name FROM stock"),
        [Value::from("Blue gloves")]
    );
    let conflicts =
        "SELECT table_name || ' ' || error || ' ' || parts FROM circlestore_conflicts ORDER BY 1";
    (column(&ada, LEFT), column(&ben, conflicts))
}

#[test]
fn a_lost_spanning_write_loses_whole_if_a_new_write_has_taken_its_key_in_the_circle() {
    let (left, conflicts) = meet_a_lost_spanning_write(false);
    assert_eq!(left, [Value::from(10)], "half of the write has applied");
    let whole = ["note DuplicateKey 2", "stock AnotherPartLost 2"];
    assert_eq!(conflicts, whole.map(Value::from));
}

// Known issue watch-2.
#[test]
#[should_panic(expected = "half of the write has applied")]
fn a_lost_spanning_write_stays_whole_although_its_store_part_is_back_before_its_key_is_taken() {
    let (left, conflicts) = meet_a_lost_spanning_write(true);
    let has_applied = left == [Value::from(9)];
    assert_eq!(
        has_applied,
        conflicts.is_empty(),
        "half of the write has applied"
    );
}

/// The relay saves what the device has queued, and the device hears nothing from then on.
pub fn send_without_a_receipt(stage: &mut Stage, device: &Device) {
    let mut is_sent = false;
    stage.lie = Box::new(move |message| {
        is_sent |= matches!(message, ToDevice::Saved(_));
        if is_sent {
            *message = ToDevice::Wait;
        }
    });
    let _ = stage.sync_with(device, |_, _| {});
    stage.lie = Box::new(|_| {});
}

#[test]
fn a_removed_members_write_is_not_called_rejected_if_another_member_may_give_it_back() {
    // Her device rewinds only if it had read further than the backup.
    for has_read_further in [false, true] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let backup = stage.engine.backup();
        if has_read_further {
            run(&ben, TAKE);
            stage.sync(&[&ben, &cleo]);
        }
        let write = |body| {
            cleo.execute(&note(circle, body), &[])
                .unwrap()
                .write
                .unwrap()
        };
        let sent = write("sent");
        send_without_a_receipt(&mut stage, &cleo);
        let unsent = write("unsent");
        ben.remove_members(circle, &[cleo.user().unwrap()]).unwrap();
        stage.sync(&[&ben, &ada]);
        restore(&mut stage, &backup);
        restart(&mut stage);
        stage.sync(&[&ben, &cleo]);

        assert_eq!(column(&ben, NOTES), [Value::from("sent")]);
        let state = |id| cleo.outbox_item(id).unwrap().unwrap().state.name();
        assert_eq!([sent, unsent].map(state), ["unknown", "rejected"]);
        let kept = "SELECT count(*) FROM circlestore_outbox WHERE content LIKE '%sent%'";
        assert_eq!(column(&cleo, kept), [Value::from(2)]);
    }
}

#[test]
fn no_correction_brings_in_a_write_that_its_author_has_sent_again_and_that_has_lost() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    stage.sync(&[&ben]);
    ben.add_members(circle, &[dan.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&ben, &dan, &cleo, &ada]);
    let backup = stage.engine.backup();
    let both = note(circle, "dose") + &note(circle, "taken");
    let write = cleo.execute(&both, &[]).unwrap().write.unwrap();
    send_without_a_receipt(&mut stage, &cleo);
    stage.sync(&[&ben]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    run(&dan, &note(circle, "taken"));
    stage.sync(&[&dan, &cleo, &ben, &cleo]);

    assert_eq!(
        cleo.outbox_item(write).unwrap().unwrap().state.name(),
        "lost"
    );
    assert_eq!(column(&cleo, NOTES), [Value::from("taken")]);
}

#[test]
fn a_member_whose_removal_is_behind_a_snapshot_can_be_added_again_after_a_restart() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let (her, mut signer) = ([cleo.user().unwrap()], Mallory::hired(&mut stage));
    stage.sync(&[&ben]);
    ben.add_members(circle, &[signer.device.user().unwrap()], true)
        .unwrap();
    run(&ben, &note(circle, "dose"));
    ben.remove_members(circle, &her).unwrap();
    stage.sync(&[&ben, &cleo, &ada, &signer.device]);
    sign_snapshot(&mut stage, &mut signer, circle.into());
    let backup = stage.engine.backup();
    run(&cleo, TAKE);
    stage.sync(&[&cleo]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&ben, &cleo]);
    ben.add_members(circle, &her, false).unwrap();
    stage.sync(&[&ben, &cleo, &ben, &cleo]);
    assert_eq!(
        column(&cleo, NOTES),
        [Value::from("dose")],
        "she has removed herself"
    );
}
