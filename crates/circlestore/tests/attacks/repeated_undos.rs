//! An undo that is made on a device which has not read an earlier undo of the same delete.

use circlestore::{Allow, CheckpointRules, Device, SyncStatus, Value};
use circlestore_protocol::{Audience, WriteId, WriteKind, message::ToRelay};

use crate::stage::{Stage, column, eager, run};

const SCHEMA: &str = "CREATE TABLE claim (id TEXT PRIMARY KEY);
    CREATE TABLE ward (id TEXT PRIMARY KEY);
    CREATE TABLE chart (audience TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT,
        ward TEXT REFERENCES ward ON DELETE SET NULL, PRIMARY KEY (audience, id));";
const DELETE_THE_CHART: &str = "DELETE FROM chart WHERE id = 'c'";
const DELETE_THE_WARD: &str = "DELETE FROM ward";

/// Ann and Ben are in a circle, and Ada is not. All have read a delete.
struct Mistake {
    stage: Stage,
    ann: Device,
    ben: Device,
    /// Where the chart was, and the other audience.
    home: Audience,
    away: Audience,
    delete: WriteId,
}

/// What is done to the rows once they are back.
#[derive(Debug, Clone, Copy)]
enum Sequel {
    Move,
    Delete,
    Unlink,
}

impl Mistake {
    fn new(mut stage: Stage, is_in_the_store: bool, sql: &str) -> Self {
        let (ada, ann, ben) = (stage.ada.clone(), stage.hire("Ann"), stage.hire("Ben"));
        let team = stage.circle(&ann, &[&ben]).into();
        let (home, away) = match is_in_the_store {
            true => (Audience::Store, team),
            false => (team, Audience::Store),
        };
        let rows =
            format!("INSERT INTO ward VALUES ('w'); INSERT INTO chart VALUES ('{home}', 'c', 'w')");
        run(&ann, &rows);
        let delete = ann.execute(sql, &[]).unwrap().write.unwrap();
        // With the ward back, an undo only sets the reference.
        run(&ann, "INSERT OR IGNORE INTO ward VALUES ('w')");
        stage.sync(&[&ann, &ben, &ada]);
        Self {
            stage,
            ann,
            ben,
            home,
            away,
            delete,
        }
    }

    /// Each sequel, in the store and in a circle.
    fn all() -> impl Iterator<Item = (Self, Sequel)> {
        let cases = [
            (DELETE_THE_CHART, Sequel::Move),
            (DELETE_THE_CHART, Sequel::Delete),
            (DELETE_THE_WARD, Sequel::Unlink),
        ];
        cases.into_iter().flat_map(move |(sql, sequel)| {
            [true, false].map(|it| (Self::new(Stage::with_schema(SCHEMA), it, sql), sequel))
        })
    }

    fn undo_on(&self, device: &Device) -> WriteId {
        device
            .undo_delete_with(self.delete, None, circlestore::Onto::PresentRows)
            .unwrap()
            .writes[0]
    }

    /// Returns the charts that Ann then has. She sends nothing yet.
    fn ann_undoes_and_goes_on(&self, sequel: Sequel) -> Vec<Value> {
        self.undo_on(&self.ann);
        match sequel {
            Sequel::Move => {
                (self
                    .ann
                    .move_row("chart", &["c".into()], self.home, self.away))
                .unwrap();
            }
            Sequel::Delete => run(&self.ann, DELETE_THE_CHART),
            Sequel::Unlink => run(&self.ann, "UPDATE chart SET ward = NULL"),
        }
        charts(&self.ann)
    }

    /// Ben's sync is interrupted by Ann's, each time that one of his entries is on its way to the relay.
    fn sync_ben_behind_ann(&mut self, mut ann_writes: impl FnMut(&Device)) {
        let overtake = |stage: &mut Stage, messages: &mut Vec<ToRelay>| {
            if (messages.iter()).any(|it| matches!(it, ToRelay::Submit { .. })) {
                ann_writes(&self.ann);
                stage.sync(&[&self.ann]);
            }
        };
        self.stage.sync_with(&self.ben, overtake).unwrap();
    }

    #[track_caller]
    fn assert_that_bens_undo_has_lost(&mut self, undo: WriteId, expected: &[Value]) {
        let ada = self.stage.ada.clone();
        self.stage.sync(&[&self.ben, &self.ann, &ada]);
        assert_eq!(charts(&self.ann), expected);
        assert_eq!(charts(&self.ben), expected);
        let in_the_store = "SELECT * FROM chart WHERE audience = 'store'";
        assert_eq!(column(&ada, in_the_store), column(&self.ann, in_the_store));
        assert_eq!(outcome(&self.ben, undo), ["AlreadyResolved".into()]);
        assert_eq!(self.ben.conflicts().unwrap().rows.len(), 0);
    }
}

fn charts(device: &Device) -> Vec<Value> {
    column(device, "SELECT * FROM chart ORDER BY audience, id")
}

fn outcome(device: &Device, write: WriteId) -> Vec<Value> {
    let sql = format!("SELECT coalesce(error, state) FROM circlestore_outbox WHERE id = '{write}'");
    column(device, &sql)
}

#[test]
fn an_undo_that_was_made_before_another_was_read_loses() {
    for (mut it, sequel) in Mistake::all() {
        let late = it.undo_on(&it.ben);
        let expected = it.ann_undoes_and_goes_on(sequel);
        it.stage.sync(&[&it.ann]);
        it.assert_that_bens_undo_has_lost(late, &expected);
    }
}

#[test]
fn an_undo_that_another_overtakes_on_its_way_to_the_relay_loses() {
    for (mut it, sequel) in Mistake::all() {
        let late = it.undo_on(&it.ben);
        let expected = it.ann_undoes_and_goes_on(sequel);
        it.sync_ben_behind_ann(|_| {});
        it.assert_that_bens_undo_has_lost(late, &expected);
    }
}

#[test]
fn an_undo_loses_to_one_that_its_device_passes_over_in_a_checkpoint() {
    for is_in_the_store in [true, false] {
        let stage = Stage::with_schema(SCHEMA);
        let mut it = Mistake::new(stage, is_in_the_store, DELETE_THE_CHART);
        let (ada, late) = (it.stage.ada.clone(), it.undo_on(&it.ben));
        let expected = it.ann_undoes_and_goes_on(Sequel::Move);
        // With so many writes, Ben prefers the checkpoints to the log.
        for audience in [it.home, it.away].repeat(100) {
            run(
                &it.ann,
                &format!("INSERT INTO chart VALUES ('{audience}', 'x', NULL)"),
            );
            run(&it.ann, "DELETE FROM chart WHERE id = 'x'");
        }
        it.stage.sync(&[&it.ann]);
        it.stage.rules = CheckpointRules {
            keeper: true,
            ..eager()
        };
        it.stage.sync(&[&it.ann, &ada, &it.ann, &ada]);
        let mut has_loaded = false;
        let watch = |_: &mut Stage, messages: &mut Vec<ToRelay>| {
            has_loaded |= (messages.iter()).any(|it| matches!(it, ToRelay::GetChunk { .. }));
        };
        it.stage.sync_with(&it.ben, watch).unwrap();
        assert!(has_loaded);
        it.assert_that_bens_undo_has_lost(late, &expected);
    }
}

#[test]
fn a_second_undo_on_one_device_passes_over_what_an_undecided_one_has_brought_back() {
    for (it, sequel) in Mistake::all() {
        let expected = it.ann_undoes_and_goes_on(sequel);
        let again = it
            .ann
            .undo_delete_with(it.delete, None, circlestore::Onto::PresentRows);
        assert_eq!(charts(&it.ann), expected, "{sequel:?}");
        assert_eq!(again.unwrap_err().name(), "NothingToUndo");
    }
}

#[test]
fn an_undo_applies_behind_one_that_has_brought_back_another_row_with_its_key() {
    let mut stage = Stage::with_schema("CREATE TABLE bed (id TEXT PRIMARY KEY, name TEXT)");
    let ada = stage.ada.clone();
    let deletes = ["first", "second"].map(|name| {
        run(&ada, &format!("INSERT INTO bed VALUES ('b', '{name}')"));
        ada.execute("DELETE FROM bed", &[]).unwrap().write.unwrap()
    });
    stage.sync(&[&ada]);
    for delete in deletes {
        run(&ada, "DELETE FROM bed");
        ada.undo_delete(delete, None).unwrap();
    }
    stage.sync(&[&ada]);
    assert_eq!(column(&ada, "SELECT name FROM bed"), ["second".into()]);
}

#[test]
fn an_undo_applies_whatever_else_is_written_and_undone_meanwhile() {
    let mut it = Mistake::new(Stage::with_schema(SCHEMA), true, DELETE_THE_CHART);
    run(&it.ann, "INSERT INTO claim VALUES ('other')");
    let other = it.ann.execute("DELETE FROM claim", &[]).unwrap().write;
    it.stage.sync(&[&it.ann]);
    it.ann.undo_delete(other.unwrap(), None).unwrap();
    let undo = it.undo_on(&it.ben);
    let mut tries = 0;
    it.sync_ben_behind_ann(|ann| {
        tries += 1;
        run(ann, "INSERT INTO chart VALUES ('store', 'x', NULL)");
        run(ann, "DELETE FROM chart WHERE id = 'x'");
    });
    assert_eq!(tries, 1);
    assert_eq!(outcome(&it.ben, undo), ["applied".into()]);
    assert_eq!(column(&it.ben, "SELECT id FROM chart"), ["c".into()]);
}

#[test]
fn a_member_who_keeps_undoing_cannot_hold_up_her_own_revocation_behind_an_undo() {
    let mut it = Mistake::new(Stage::with_schema(SCHEMA), true, DELETE_THE_CHART);
    let (ada, ann) = (it.stage.ada.clone(), it.ann.clone());
    let undo = it.undo_on(&ada);
    ada.revoke(&[ann.user().unwrap()], &[]).unwrap();
    let (mut rounds, mut is_in) = (0, true);
    let overtake = |stage: &mut Stage, messages: &mut Vec<ToRelay>| {
        if is_in && (messages.iter()).any(|it| matches!(it, ToRelay::Submit { .. })) {
            run(&ann, "INSERT INTO claim VALUES ('again')");
            let delete = ann.execute("DELETE FROM claim", &[]).unwrap().write;
            is_in = matches!(stage.sync_with(&ann, |_, _| {}), Ok(SyncStatus::Current));
            if is_in {
                ann.undo_delete(delete.unwrap(), None).unwrap();
                run(&ann, "DELETE FROM claim");
                stage.sync(&[&ann]);
            }
            rounds += 1;
            assert!(rounds < 40, "she is still a member");
        }
    };
    it.stage.sync_with(&ada, overtake).unwrap();
    assert_eq!(outcome(&ada, undo), ["applied".into()]);
}

#[test]
fn a_lost_undo_can_be_repeated_for_the_rest_and_the_edits_behind_it_are_kept() {
    for is_in_the_store in [true, false] {
        let mut it = Mistake::new(Stage::with_schema(SCHEMA), is_in_the_store, DELETE_THE_WARD);
        let home = it.home;
        run(
            &it.ann,
            &format!("INSERT INTO chart VALUES ('{home}', 'd', NULL)"),
        );
        it.delete = (it.ann.execute("DELETE FROM chart", &[]).unwrap().write).unwrap();
        it.stage.sync(&[&it.ann, &it.ben]);
        let late = it.undo_on(&it.ben);
        run(&it.ben, "UPDATE chart SET ward = 'w' WHERE id = 'd'");
        // Ann's undo passes over one row, since its key is in use just then.
        run(
            &it.ann,
            &format!("INSERT INTO chart VALUES ('{home}', 'd', 'w')"),
        );
        it.undo_on(&it.ann);
        run(&it.ann, "DELETE FROM chart");
        it.stage.sync(&[&it.ann, &it.ben]);
        assert_eq!(outcome(&it.ben, late), ["AlreadyResolved".into()]);

        assert_eq!(it.ben.undo_delete(it.delete, None).unwrap().left, Some(0));
        let edit = column(&it.ben, "SELECT write FROM circlestore_conflicts");
        let [Value::Text(edit)] = &edit[..] else {
            panic!("{edit:?}");
        };
        it.ben
            .restore_conflicts(edit.parse().unwrap(), None)
            .unwrap();
        it.stage.sync(&[&it.ben, &it.ann]);
        let charts = column(&it.ann, "SELECT id, ward FROM chart");
        assert_eq!(charts, ["d".into(), "w".into()]);
    }
}

#[test]
fn an_undo_whose_answer_was_lost_is_not_withdrawn_for_its_own_rows() {
    for is_in_the_store in [true, false] {
        for steps in 1..8 {
            let mut it = Mistake::new(
                Stage::with_schema(SCHEMA),
                is_in_the_store,
                DELETE_THE_CHART,
            );
            let undo = it.undo_on(&it.ben);
            it.stage.crash_after(&it.ben, steps, |_, _| {});
            it.stage.sync(&[&it.ben, &it.ann]);
            assert_eq!(outcome(&it.ben, undo), ["applied".into()]);
            assert_eq!(column(&it.ann, "SELECT id FROM chart"), ["c".into()]);
        }
    }
}

#[test]
fn a_write_that_is_rejected_after_many_failed_guards_gets_its_notice() {
    let stage = Stage::with_schema(&SCHEMA.replace("SET NULL", "CASCADE"));
    let mut it = Mistake::new(stage, true, DELETE_THE_CHART);
    it.undo_on(&it.ben);
    it.stage.sync(&[&it.ben]);
    let (team, ben) = (it.away, it.ben.user().unwrap());
    let write = (it.ben.move_row("chart", &["c".into()], it.home, team)).unwrap();
    let mut tries = 0;
    it.sync_ben_behind_ann(|ann| {
        tries += 1;
        if tries < 20 {
            run(ann, "INSERT INTO ward VALUES ('x')");
            run(ann, "DELETE FROM ward WHERE id = 'x'");
        } else if tries == 20 {
            ann.add_read_only(team.circle().unwrap(), &[ben]).unwrap();
        }
    });
    assert!(tries >= 20);
    assert_eq!(outcome(&it.ben, write), ["NotPermitted".into()]);
    let log = it.stage.engine.full_records(it.ben.store());
    let mut writes = log.iter().filter_map(|it| it.record.entry.write());
    assert!(writes.any(|it| it.kind == WriteKind::RejectionNotice));
}

#[test]
fn an_undo_of_a_large_row_loses_to_another_across_a_drop() {
    let mut stage =
        Stage::with_schema("CREATE TABLE scan (id TEXT PRIMARY KEY, front TEXT, back TEXT)");
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    run(
        &ada,
        "INSERT INTO scan (id, front) VALUES ('s', printf('%.*c', 1500000, 'a'))",
    );
    run(&ada, "UPDATE scan SET back = printf('%.*c', 1000000, 'b')");
    let delete = ada.execute("DELETE FROM scan", &[]).unwrap().write.unwrap();
    stage.sync(&[&ada, &ben]);
    assert_eq!(ben.undo_delete(delete, None).unwrap().writes.len(), 1);
    (ada.migrate_with("ALTER TABLE scan DROP COLUMN back", Allow { destroy: true })).unwrap();
    stage.sync(&[&ada]);
    assert_eq!(ada.undo_delete(delete, None).unwrap().writes.len(), 1);
    run(&ada, "DELETE FROM scan");
    stage.sync(&[&ada, &ben, &ada]);
    assert_eq!(column(&ada, "SELECT id FROM scan"), []);
}

/// Ben's undo waits while Ada undoes the same delete, deletes the row again, and migrates before or after that.
fn undo_twice_across(ddl: &str, migrates_first: bool) {
    let mut stage = Stage::with_schema("CREATE TABLE bed (id TEXT PRIMARY KEY, name TEXT)");
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    run(&ada, "INSERT INTO bed VALUES ('b', 'first')");
    let delete = ada.execute("DELETE FROM bed", &[]).unwrap().write.unwrap();
    stage.sync(&[&ada, &ben]);
    ben.undo_delete(delete, None).unwrap();
    for migrates in [migrates_first, !migrates_first] {
        if migrates {
            ada.migrate_with(ddl, Allow { destroy: true }).unwrap();
        } else {
            ada.undo_delete(delete, None).unwrap();
            run(&ada, "DELETE FROM bed");
        }
        stage.sync(&[&ada]);
    }
    stage.sync(&[&ben, &ada]);
    let beds = column(&ada, "SELECT id FROM bed");
    assert_eq!(beds, [], "it has come back twice across {ddl}");
}

#[test]
fn an_undo_loses_to_another_across_a_migration() {
    for ddl in [
        "ALTER TABLE bed DROP COLUMN name",
        "ALTER TABLE bed ADD COLUMN size INTEGER NOT NULL DEFAULT 2",
        "ALTER TABLE bed ADD COLUMN size TEXT DEFAULT 2; UPDATE bed SET name = upper(name)",
        "ALTER TABLE bed RENAME COLUMN name TO label",
        "UPDATE bed SET name = name || '!'",
    ] {
        undo_twice_across(ddl, true);
        undo_twice_across(ddl, false);
    }
}

const RELABEL: &str = "ALTER TABLE bed ADD COLUMN label TEXT; UPDATE bed SET label = name; ALTER TABLE bed DROP COLUMN name";

#[test]
fn an_undo_loses_to_another_across_a_migration_that_fills_a_column_from_one_that_it_drops() {
    undo_twice_across(RELABEL, false);
}

#[test]
fn an_undo_loses_to_another_across_a_rebuild_of_its_table() {
    undo_twice_across(
        "CREATE TABLE new (id TEXT PRIMARY KEY, label TEXT NOT NULL); INSERT INTO new SELECT id, upper(name) FROM bed;
         DROP TABLE bed; ALTER TABLE new RENAME TO bed",
        false,
    );
}

#[test]
fn an_undo_that_loses_behind_a_migration_can_be_made_again() {
    let mut stage = Stage::with_schema("CREATE TABLE bed (id TEXT PRIMARY KEY, name TEXT)");
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    run(&ada, "INSERT INTO bed VALUES ('b', 'west')");
    let delete = ada.execute("DELETE FROM bed", &[]).unwrap().write.unwrap();
    stage.sync(&[&ada, &ben]);
    let undo = ben.undo_delete(delete, None).unwrap().writes[0];
    run(&ada, "INSERT INTO bed VALUES ('b', 'east')");
    ada.migrate_with(RELABEL, Allow { destroy: true }).unwrap();
    stage.sync(&[&ada, &ben, &ada]);
    assert_eq!(outcome(&ben, undo), ["DuplicateKey".into()]);
    run(&ben, "DELETE FROM bed");
    stage.sync(&[&ben]);
    ben.undo_delete(delete, None).unwrap();
    assert_eq!(column(&ben, "SELECT label FROM bed"), ["west".into()]);
}

#[test]
fn an_undo_applies_behind_one_of_another_row_across_a_migration() {
    let mut stage =
        Stage::with_schema("CREATE TABLE bed (id TEXT PRIMARY KEY, name TEXT, size INTEGER)");
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let [first, second] = [1, 2].map(|size| {
        run(
            &ada,
            &format!("INSERT INTO bed VALUES ('b', 'east', {size})"),
        );
        ada.execute("DELETE FROM bed", &[]).unwrap().write.unwrap()
    });
    stage.sync(&[&ada, &ben]);
    ben.undo_delete(second, None).unwrap();
    ada.undo_delete(first, None).unwrap();
    run(&ada, "DELETE FROM bed");
    ada.migrate_with(RELABEL, Allow { destroy: true }).unwrap();
    stage.sync(&[&ada, &ben, &ada]);
    assert_eq!(
        column(&ada, "SELECT label, size FROM bed"),
        ["east".into(), 2.into()]
    );
}

#[test]
fn an_undo_applies_behind_one_of_another_row_that_differs_only_in_what_a_migration_converts() {
    let mut stage = Stage::with_schema("CREATE TABLE bed (id TEXT PRIMARY KEY, name TEXT)");
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let [first, second] = ["east", "west"].map(|name| {
        run(&ada, &format!("INSERT INTO bed VALUES ('b', '{name}')"));
        ada.execute("DELETE FROM bed", &[]).unwrap().write.unwrap()
    });
    stage.sync(&[&ada, &ben]);
    ben.undo_delete(second, None).unwrap();
    ada.undo_delete(first, None).unwrap();
    run(&ada, "DELETE FROM bed");
    ada.migrate_with(RELABEL, Allow { destroy: true }).unwrap();
    stage.sync(&[&ada, &ben, &ada]);
    assert_eq!(column(&ada, "SELECT label FROM bed"), ["west".into()]);
}

#[test]
fn a_removed_member_keeps_no_row_of_an_undo_that_has_lost() {
    for has_read_the_verdict in [true, false] {
        let mut it = Mistake::new(Stage::with_schema(SCHEMA), false, DELETE_THE_CHART);
        let Audience::Circle(circle) = it.home else {
            panic!()
        };
        let undo = it.undo_on(&it.ben);
        let kept = format!(
            "SELECT 1 FROM circlestore_outbox, json_each(content) WHERE circlestore_outbox.id = '{undo}' AND value ->> 'table' = 'chart'
             UNION ALL SELECT 1 FROM circlestore_deletions"
        );
        it.undo_on(&it.ann);
        it.stage.sync(&[&it.ann]);
        if has_read_the_verdict {
            it.stage.sync(&[&it.ben]);
        }
        it.stage.sync(&[&it.ann]);
        it.ann
            .remove_members(circle, &[it.ben.user().unwrap()])
            .unwrap();
        it.stage.sync(&[&it.ann]);
        it.stage.sync(&[&it.ben]);
        assert_eq!(column(&it.ben, &kept), []);
    }
}

#[test]
fn an_undo_counts_a_row_that_was_set_aside_and_then_deleted_as_left() {
    let mut stage = Stage::with_schema(&SCHEMA.replace("SET NULL", "CASCADE"));
    let (ann, ben) = (stage.hire("Ann"), stage.hire("Ben"));
    let team = stage.circle(&ann, &[&ben]);
    run(&ann, "INSERT INTO ward VALUES ('w')");
    let insert = format!("INSERT INTO chart VALUES ('{team}', 'c', 'w'), ('{team}', 'd', 'w')");
    run(&ann, &insert);
    stage.sync(&[&ann, &ben]);
    let first = ann.execute(DELETE_THE_WARD, &[]).unwrap().write.unwrap();
    let second = ben.execute(DELETE_THE_CHART, &[]).unwrap().write.unwrap();
    for device in [&ann, &ben, &ann] {
        stage.sync(&[device]);
    }

    let ids = "SELECT id FROM chart ORDER BY id";
    assert_eq!(ann.undo_delete(first, None).unwrap().left, Some(1));
    stage.sync(&[&ann, &ben]);
    assert_eq!(column(&ben, ids), ["d".into()]);

    assert_eq!(ann.undo_delete(second, None).unwrap().left, Some(0));
    stage.sync(&[&ann, &ben]);
    assert_eq!(column(&ben, ids), ["c".into(), "d".into()]);
}

const SET_THE_WARD: &str = "INSERT INTO ward VALUES ('x'); UPDATE chart SET ward = 'x'";
const CLEAR_THE_WARD: &str = "UPDATE chart SET ward = NULL";

#[test]
fn an_undo_leaves_a_reference_that_an_undecided_write_has_cleared_or_inserted() {
    for (is_in_the_store, replaces) in [(true, false), (true, true), (false, false), (false, true)]
    {
        let it = Mistake::new(Stage::with_schema(SCHEMA), is_in_the_store, DELETE_THE_WARD);
        let insert = format!("INSERT INTO chart VALUES ('{}', 'c', NULL)", it.home);
        let writes = match replaces {
            true => [DELETE_THE_CHART, &insert],
            false => [SET_THE_WARD, CLEAR_THE_WARD],
        };
        writes.iter().for_each(|sql| run(&it.ben, sql));
        let refusal = it.ben.undo_delete(it.delete, None).unwrap_err();
        assert_eq!(refusal.name(), "NothingToUndo");
    }
}

fn ben_only_reads(it: &mut Mistake) {
    it.stage.sync(&[&it.ann]);
    let _unfinished = it.stage.sync_with(&it.ben, |_, messages| {
        messages.retain(|it| !matches!(it, ToRelay::Submit { .. }))
    });
}

#[test]
fn a_queued_undo_stops_showing_a_reference_once_its_device_reads_that_it_was_cleared() {
    for is_in_the_store in [true, false] {
        let mut it = Mistake::new(Stage::with_schema(SCHEMA), is_in_the_store, DELETE_THE_WARD);
        let ward = |device: &Device| column(device, "SELECT ward FROM chart");
        let undo = it.undo_on(&it.ben);
        assert_eq!(ward(&it.ben), ["w".into()]);
        run(&it.ann, SET_THE_WARD);
        run(&it.ann, CLEAR_THE_WARD);
        ben_only_reads(&mut it);
        assert_eq!(outcome(&it.ben, undo), ["pending".into()]);
        assert_eq!(ward(&it.ben), [Value::Null]);
        it.stage.sync(&[&it.ben, &it.ann]);
        assert_eq!(
            [ward(&it.ben), ward(&it.ann)],
            [[Value::Null], [Value::Null]]
        );
    }
}

#[test]
fn a_queued_undo_shows_what_the_log_will_give_once_a_write_beneath_it_clears_the_reference() {
    let mut it = Mistake::new(Stage::with_schema(SCHEMA), true, DELETE_THE_WARD);
    it.undo_on(&it.ann);
    it.stage.sync(&[&it.ann, &it.ben]);
    // Ben's update changes nothing after the next delete, until Ann sets the reference again. It counts all the same.
    run(&it.ben, CLEAR_THE_WARD);
    it.delete = it.ann.execute(DELETE_THE_WARD, &[]).unwrap().write.unwrap();
    let ward = |device| column(device, "SELECT ward FROM chart");
    let ben = it.ben.clone();
    ben_only_reads(&mut it);
    it.undo_on(&ben);
    assert_eq!(ward(&ben), [Value::Null]);
    run(&it.ann, SET_THE_WARD);
    ben_only_reads(&mut it);
    assert_eq!(ward(&ben), [Value::Null]);
    it.stage.sync(&[&ben]);
    assert_eq!(ward(&ben), [Value::Null]);
}

#[test]
fn an_undo_loses_with_the_write_that_had_cleared_its_reference_and_can_be_repeated() {
    let mut it = Mistake::new(Stage::with_schema(SCHEMA), true, DELETE_THE_WARD);
    run(&it.ann, DELETE_THE_WARD);
    it.stage.sync(&[&it.ann, &it.ben]);
    run(&it.ann, "INSERT INTO claim VALUES ('a'), ('b')");
    it.stage.sync(&[&it.ann]);
    for (claim, sql) in [("a", SET_THE_WARD), ("b", CLEAR_THE_WARD)] {
        run(
            &it.ben,
            &format!("INSERT INTO claim VALUES ('{claim}'); {sql}"),
        );
    }
    let first = it.undo_on(&it.ben);
    assert_eq!(column(&it.ben, "SELECT ward FROM chart"), [Value::Null]);
    it.stage.sync(&[&it.ben]);
    assert_eq!(outcome(&it.ben, first), ["DependsOnLostWrite".into()]);
    it.undo_on(&it.ben);
    it.stage.sync(&[&it.ben, &it.ann]);
    assert_eq!(column(&it.ann, "SELECT ward FROM chart"), ["w".into()]);
}
