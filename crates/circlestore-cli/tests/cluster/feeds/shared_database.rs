//! The copy stays true while other people restore, index, guard and read its database.

use super::{ALL_ROWS, Agency, Nodes, SCHEMA, Target, play};
use crate::rig::eventually;

#[test]
fn the_copy_stays_true_in_a_database_that_others_use() {
    play(&[
        a_restore_under_an_idle_feed_is_noticed,
        a_refused_step_leaves_a_state_that_the_rows_had,
        a_unique_value_passes_between_rows,
        a_new_key_keeps_indexes_and_policies,
        a_change_of_type_waits_for_a_report,
        a_step_outlasts_a_timeout_and_stops_if_it_keeps_failing,
        a_suspension_empties_the_copy,
        forced_row_security_stops_the_copy_and_keeps_no_deleted_row,
        a_replaced_column_keeps_its_unique_index_and_no_swap_cascades,
        a_row_that_is_too_large_is_kept_apart,
        no_replacement_cascades_into_another_table,
        copying_again_keeps_views_indexes_and_unused_foreign_keys,
        tables_that_a_restored_layout_does_not_match_are_copied_again,
        an_index_outlasts_a_new_key_behind_an_unread_migration,
        indexes_outlast_replacements_behind_an_unread_migration,
        indexes_outlast_replacements_behind_an_unread_rename,
        a_change_of_type_fires_no_trigger_and_stops_at_a_foreign_key,
        columns_are_added_converted_and_widened_in_one_run,
        no_commit_has_half_of_a_write_while_a_circle_reloads,
    ]);
}

#[test]
fn the_copy_leaves_a_frozen_primary() {
    play(&[|target| {
        let agency = Agency::new(SCHEMA, &[]);
        let mut feed = target.follow(&agency.ben);
        agency.add(1);
        target.await_equal(&mut feed, &agency.ben, ALL_ROWS);
        target.nodes.tell("pause", &[target.node]);
        agency.add(2);
        agency.ben.sync();
        feed.await_text("it does not answer");
        eventually("a standby leads", || {
            target.nodes.leader("postgres") != target.node
        });
        eventually("the write has been copied", || {
            agency.ben.rows("SELECT bytes FROM circlestore_feeds") == ["0"]
        });
    }]);
}

fn a_restore_under_an_idle_feed_is_noticed(target: &Target) {
    let agency = Agency::new(SCHEMA, &[]);
    let mut feed = target.start(&agency.ben, &["copy", "--bound", "4000000000"]);
    agency.add(1);
    target.await_equal(&mut feed, &agency.ben, ALL_ROWS);
    target.rows(
        "CREATE TABLE old_item AS TABLE item; CREATE TABLE old_feed AS TABLE circlestore_feed",
    );
    agency.add(2);
    target.await_equal(&mut feed, &agency.ben, ALL_ROWS);
    for restore in [
        "UPDATE circlestore_feed SET cursor = (SELECT cursor FROM old_feed); DELETE FROM item; INSERT INTO item TABLE old_item",
        "DROP TABLE item; ALTER TABLE old_item RENAME TO item; ALTER TABLE item ADD PRIMARY KEY (circlestore_row), OWNER TO circlestore",
    ] {
        target.rows(restore);
        target.await_equal(&mut feed, &agency.ben, ALL_ROWS);
    }
    assert_eq!(
        agency.ben.rows("SELECT bound FROM circlestore_feeds"),
        ["4000000000"]
    );
}

fn a_refused_step_leaves_a_state_that_the_rows_had(target: &Target) {
    let agency = Agency::new(
        "CREATE TABLE shift (id INTEGER PRIMARY KEY, hours INTEGER, remark TEXT)",
        &[],
    );
    agency.write("INSERT INTO shift VALUES (1, 8, '')");
    target.once(&agency.ben).ok();
    target.rows("CREATE VIEW total AS SELECT sum(hours) FROM shift");
    (0..5).for_each(|_| agency.write("UPDATE shift SET remark = hex(randomblob(100000))"));
    agency.migrate("ALTER TABLE shift DROP COLUMN hours");
    assert_eq!(target.once(&agency.ben).error(), "PostgresUnusable");
    assert_eq!(target.rows("TABLE total"), ["8"]);
}

fn a_unique_value_passes_between_rows(target: &Target) {
    let agency = Agency::new(
        "CREATE TABLE carer (id INTEGER PRIMARY KEY, locker INTEGER UNIQUE)",
        &[],
    );
    agency.write("INSERT INTO carer VALUES (1, 1), (2, 2)");
    target.once(&agency.ben).ok();
    target.rows("CREATE UNIQUE INDEX ON carer (locker)");
    for (id, locker) in [(1, 3), (2, 1), (1, 2)] {
        agency.write(&format!(
            "UPDATE carer SET locker = {locker} WHERE id = {id}"
        ));
    }
    target.once(&agency.ben).ok();
    assert_eq!(
        target.rows("SELECT locker FROM carer ORDER BY id"),
        ["2", "1"]
    );
}

fn a_new_key_keeps_indexes_and_policies(target: &Target) {
    let agency = Agency::new(
        "CREATE TABLE patient (id INTEGER PRIMARY KEY, branch TEXT, spare)",
        &[],
    );
    agency.write("INSERT INTO patient VALUES (1, 'north', 0), (2, 'south', 0)");
    target.once(&agency.ben).ok();
    target.rows(
        "CREATE INDEX by_branch ON patient (branch); ALTER TABLE patient ENABLE ROW LEVEL SECURITY;
         CREATE POLICY north ON patient USING (branch = 'north')",
    );
    agency.migrate(
        "CREATE TABLE new (branch TEXT, id TEXT PRIMARY KEY); INSERT INTO new SELECT branch, 'p' || id FROM patient;
         DROP TABLE patient; ALTER TABLE new RENAME TO patient",
    );
    target.once(&agency.ben).ok();
    assert_eq!(
        target.rows("SELECT id, branch FROM patient ORDER BY 1"),
        ["p1|north", "p2|south"]
    );
    assert_eq!(
        target.rows("SELECT polname, to_regclass('by_branch') FROM pg_policy WHERE polrelid = 'patient'::regclass"),
        ["north|by_branch"]
    );
    agency.migrate("CREATE TABLE client (name TEXT PRIMARY KEY); INSERT INTO client SELECT branch || id FROM patient; DROP TABLE patient");
    assert_eq!(target.once(&agency.ben).error(), "PostgresUnusable");
}

/// A query that has a row while this target's copy waits for snapshots.
fn copy_waits(target: &Target) -> String {
    format!(
        "SELECT 1 FROM pg_stat_activity JOIN pg_locks USING (pid) WHERE application_name = 'circlestore feed'
         AND query LIKE '%backend_xmin%' AND locktype = 'advisory' AND objid = hashtext('\"{}\"')::oid",
        target.schema
    )
}

fn a_change_of_type_fires_no_trigger_and_stops_at_a_foreign_key(target: &Target) {
    let agency = about_to_change_a_type(target);
    target.rows(
        "CREATE TABLE heard (id bigint); ALTER TABLE heard OWNER TO circlestore;
         CREATE FUNCTION hear() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO heard VALUES (new.id); RETURN new; END';
         CREATE TRIGGER hear AFTER INSERT ON shift FOR EACH ROW EXECUTE FUNCTION hear();
         CREATE TABLE invoice (shift bytea REFERENCES shift)",
    );
    assert_eq!(target.once(&agency.ben).error(), "PostgresUnusable");
    target.rows("DROP TABLE invoice");
    target.once(&agency.ben).ok();
    assert_eq!(target.rows("SELECT id FROM heard"), ["2"]);
    assert_eq!(target.rows("SELECT sum(hours) FROM shift"), ["15.5"]);
}

fn columns_are_added_converted_and_widened_in_one_run(target: &Target) {
    let agency = about_to_change_a_type(target);
    agency.migrate(
        "ALTER TABLE shift RENAME hours TO length; ALTER TABLE shift ADD pay INTEGER DEFAULT 3",
    );
    agency.write("UPDATE shift SET pay = 'a\tb\\' WHERE id = 2");
    agency.migrate(
        "CREATE TABLE new (id INTEGER PRIMARY KEY, length REAL, pay INTEGER DEFAULT 3);
         INSERT INTO new SELECT id, length, pay FROM shift; DROP TABLE shift; ALTER TABLE new RENAME TO shift",
    );
    target.once(&agency.ben).ok();
    assert_eq!(
        target.rows("SELECT length, pg_typeof(length), pay FROM shift ORDER BY id"),
        ["8|double precision|3", "7.5|double precision|a\tb\\"]
    );
}

fn indexes_outlast_replacements_behind_an_unread_migration(target: &Target) {
    let agency = Agency::new(
        "CREATE TABLE bed (id INTEGER PRIMARY KEY, ward TEXT, spare TEXT); CREATE TABLE van (plate TEXT PRIMARY KEY)",
        &[],
    );
    agency.write("INSERT INTO bed VALUES (1, 'a', ''); INSERT INTO van VALUES ('old')");
    target.once(&agency.ben).ok();
    target.rows("CREATE UNIQUE INDEX by_ward ON bed (ward); CREATE INDEX by_plate ON van (plate)");
    agency.migrate("CREATE TABLE other (id INTEGER PRIMARY KEY)");
    agency.write("INSERT INTO bed VALUES (2, 'b', ''), (3, 'c', '')");
    agency.migrate(
        "ALTER TABLE bed DROP spare; ALTER TABLE bed DROP ward; ALTER TABLE bed ADD ward TEXT; UPDATE bed SET ward = 'w' || id;
         DROP TABLE van; CREATE TABLE van (plate TEXT PRIMARY KEY); INSERT INTO van VALUES ('new')",
    );
    target.once(&agency.ben).ok();
    assert_eq!(
        target.rows(
            "SELECT to_jsonb(bed) - 'circlestore_row', plate, to_regclass('by_ward'), to_regclass('by_plate')
             FROM bed, van WHERE id = 2"
        ),
        [r#"{"id": 2, "ward": "w2"}|new|by_ward|by_plate"#]
    );
}

fn indexes_outlast_replacements_behind_an_unread_rename(target: &Target) {
    let agency = Agency::new(
        "CREATE TABLE bed (id INTEGER PRIMARY KEY, room TEXT); CREATE TABLE car (plate TEXT PRIMARY KEY)",
        &[],
    );
    agency.write("INSERT INTO bed VALUES (1, 'a'); INSERT INTO car VALUES ('old')");
    target.once(&agency.ben).ok();
    target.rows("CREATE INDEX by_ward ON bed (room); CREATE INDEX by_plate ON car (plate)");
    agency.migrate("ALTER TABLE bed RENAME room TO ward; ALTER TABLE car RENAME TO van");
    agency.migrate(
        "ALTER TABLE bed DROP ward; ALTER TABLE bed ADD room TEXT; ALTER TABLE bed ADD ward TEXT; UPDATE bed SET ward = 'w';
         DROP TABLE van; CREATE TABLE van (plate TEXT PRIMARY KEY); INSERT INTO van VALUES ('new')",
    );
    target.once(&agency.ben).ok();
    assert_eq!(
        target.rows(
            "SELECT to_jsonb(bed) - 'circlestore_row', plate, pg_get_indexdef(to_regclass('by_ward'), 1, false),
               to_regclass('by_plate') FROM bed, van"
        ),
        [r#"{"id": 1, "room": null, "ward": "w"}|new|ward|by_plate"#]
    );
}

fn a_change_of_type_waits_for_a_report(target: &Target) {
    let agency = Agency::new(
        "CREATE TABLE carer (id INTEGER PRIMARY KEY); CREATE TABLE shift (id INTEGER PRIMARY KEY, hours INTEGER)",
        &[],
    );
    agency.write("INSERT INTO shift VALUES (1, 8)");
    target.once(&agency.ben).ok();
    agency.write("INSERT INTO shift VALUES (2, 7.5)");
    let locks = "FROM pg_locks WHERE relation = 'carer'::regclass";
    // It goes on once the copy waits for it, or has rewritten the table.
    let report = format!(
        "BEGIN ISOLATION LEVEL REPEATABLE READ;
         DO $$ DECLARE file oid = pg_relation_filenode('shift'); BEGIN PERFORM FROM carer;
           WHILE file = pg_relation_filenode('shift') AND NOT EXISTS ({waits}) LOOP
             PERFORM pg_sleep(0.05), pg_relation_size('shift'), pg_stat_clear_snapshot();
           END LOOP;
         END $$;
         SELECT sum(hours) FROM shift",
        waits = copy_waits(target)
    );
    std::thread::scope(|scope| {
        let report =
            scope.spawn(|| target.rows(&format!("SET statement_timeout = '2min'; {report}")));
        eventually("the report has begun", || {
            !target.rows(&format!("SELECT 1 {locks}")).is_empty()
        });
        target.once(&agency.ben).ok();
        assert_eq!(report.join().unwrap(), ["8"]);
    });
    assert_eq!(target.rows("SELECT sum(hours) FROM shift"), ["15.5"]);
}

fn a_step_outlasts_a_timeout_and_stops_if_it_keeps_failing(target: &Target) {
    let target = &Target {
        url: format!("{}%20-cstatement_timeout%3D1000", target.url),
        schema: target.schema.clone(),
        authority: target.authority.clone(),
        ..*target
    };
    let on_insert = |body: &str| {
        target.rows(&format!(
            "CREATE OR REPLACE FUNCTION act() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {body}; RETURN new; END';
             CREATE OR REPLACE TRIGGER act AFTER INSERT ON item FOR EACH ROW EXECUTE FUNCTION act()"
        ))
    };
    let agency = Agency::new(SCHEMA, &[]);
    target.once(&agency.ben).ok();
    on_insert("PERFORM pg_sleep(1.5)");
    agency.add(1);
    target.once(&agency.ben).ok();
    on_insert("RAISE query_canceled");
    agency.add(2);
    assert_eq!(
        target.follow(&agency.ben).wait().error(),
        "PostgresUnusable"
    );
}

fn a_suspension_empties_the_copy(target: &Target) {
    let agency = Agency::new(SCHEMA, &[]);
    agency.add(1);
    agency.ada.change(&["creators", "add", "ben"]);
    agency.ben.sync();
    agency.ben.circle("own", &[]);
    target.once(&agency.ben).ok();
    agency.ada.sync();
    agency.ada.change(&["revoke", "ben"]);
    assert_eq!(target.once(&agency.ben).error(), "Suspended");
    assert_eq!(target.rows(ALL_ROWS), [""; 0]);
}

fn forced_row_security_stops_the_copy_and_keeps_no_deleted_row(target: &Target) {
    let agency = Agency::new(SCHEMA, &[]);
    agency.add(1);
    target.once(&agency.ben).ok();
    target.rows(
        "ALTER TABLE item ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
         CREATE POLICY reading ON item FOR SELECT USING (true)",
    );
    agency.write("DELETE FROM item");
    assert_eq!(target.once(&agency.ben).error(), "PostgresUnusable");
    target.rows("ALTER TABLE item NO FORCE ROW LEVEL SECURITY");
    target.once(&agency.ben).ok();
    assert_eq!(target.rows(ALL_ROWS), [""; 0]);
}

fn a_row_that_is_too_large_is_kept_apart(target: &Target) {
    let agency = Agency::new(SCHEMA, &[]);
    agency.add(1);
    target.once(&agency.ben).ok();
    target.rows("CREATE INDEX ON item (body)");
    agency.write("UPDATE item SET body = hex(randomblob(9000))");
    (2..5).for_each(|id| agency.add(id));
    assert_eq!(target.once(&agency.ben).error(), "PostgresUnusable");
    assert_eq!(
        target.rows("SELECT id FROM item ORDER BY 1"),
        ["2", "3", "4"]
    );
    agency.migrate(
        "ALTER TABLE item RENAME COLUMN body TO words; ALTER TABLE item ADD COLUMN stars DEFAULT 3",
    );
    assert_eq!(target.once(&agency.ben).error(), "PostgresUnusable");
    assert_eq!(
        target.rows("SELECT table_name, length(content ->> 'words'), content ->> 'stars' FROM circlestore_oversize"),
        ["item|18000|3"]
    );
    agency.write("UPDATE item SET words = 'short' WHERE id = 1");
    target.once(&agency.ben).ok();
    assert_eq!(
        target.rows("SELECT words FROM item WHERE id = 1"),
        ["short"]
    );
}

fn a_replaced_column_keeps_its_unique_index_and_no_swap_cascades(target: &Target) {
    let agency = Agency::new(SCHEMA, &[]);
    agency.write("INSERT INTO item VALUES (1, 'a'), (2, 'b')");
    target.once(&agency.ben).ok();
    target.rows(
        "CREATE UNIQUE INDEX ON item (body); CREATE TABLE remark (item bytea REFERENCES item ON DELETE CASCADE);
         INSERT INTO remark SELECT circlestore_row FROM item",
    );
    agency.migrate(
        "ALTER TABLE item DROP COLUMN body; ALTER TABLE item ADD COLUMN body TEXT DEFAULT 'b';
         UPDATE item SET body = 'c' WHERE id = 2",
    );
    target.once(&agency.ben).ok();
    assert_eq!(target.rows("SELECT body FROM item ORDER BY id"), ["b", "c"]);
    agency.write("UPDATE item SET body = iif(id = 1, 'c', 'b')");
    assert_eq!(target.once(&agency.ben).error(), "PostgresUnusable");
    assert_eq!(target.rows("SELECT count(*) FROM remark"), ["2"]);
}

fn no_replacement_cascades_into_another_table(target: &Target) {
    let agency = Agency::new(SCHEMA, &[]);
    agency.add(1);
    target.once(&agency.ben).ok();
    target.rows(
        "CREATE TABLE invoice (note bytea REFERENCES note ON DELETE CASCADE); INSERT INTO invoice SELECT circlestore_row FROM note",
    );
    for change in ["remove", "add"] {
        agency.ada.change(&["circle", change, "team", "ben"]);
    }
    assert_eq!(target.once(&agency.ben).error(), "PostgresUnusable");
    agency.ben.ok(&["feed", "copy", "--drop"]);
    assert_eq!(target.once(&agency.ben).error(), "PostgresUnusable");
    assert_eq!(target.rows("SELECT count(*) FROM invoice"), ["1"]);
}

fn copying_again_keeps_views_indexes_and_unused_foreign_keys(target: &Target) {
    let agency = Agency::new(
        "CREATE TABLE shift (id INTEGER PRIMARY KEY, hours INTEGER, note TEXT)",
        &[],
    );
    agency.write("INSERT INTO shift VALUES (1, 7.5, '')");
    target.once(&agency.ben).ok();
    target.rows(
        "CREATE VIEW total AS SELECT sum(hours) FROM shift; CREATE INDEX by_note ON shift (note);
         CREATE TABLE invoice (shift bytea REFERENCES shift ON DELETE CASCADE)",
    );
    agency.migrate("ALTER TABLE shift RENAME note TO remark");
    agency.ben.ok(&["feed", "copy", "--drop"]);
    target.once(&agency.ben).ok();
    assert_eq!(
        target.rows("SELECT *, to_regclass('by_note') FROM total"),
        ["7.5|by_note"]
    );
}

fn tables_that_a_restored_layout_does_not_match_are_copied_again(target: &Target) {
    let agency = Agency::new(SCHEMA, &[]);
    agency.add(1);
    target.once(&agency.ben).ok();
    target.rows("CREATE TABLE old_feed AS TABLE circlestore_feed");
    agency.migrate("CREATE TABLE extra (id INTEGER PRIMARY KEY); INSERT INTO extra VALUES (7); ALTER TABLE item ADD n INTEGER DEFAULT 3");
    target.once(&agency.ben).ok();
    target.rows(
        "DELETE FROM circlestore_feed; INSERT INTO circlestore_feed TABLE old_feed; ALTER TABLE item DROP body",
    );
    target.once(&agency.ben).ok();
    assert_eq!(
        target.rows("SELECT extra.id, body, n + 1 FROM extra, item"),
        ["7|new|4"]
    );
}

fn an_index_outlasts_a_new_key_behind_an_unread_migration(target: &Target) {
    let agency = Agency::new("CREATE TABLE bed (id INTEGER PRIMARY KEY, code TEXT)", &[]);
    agency.write("INSERT INTO bed VALUES (1, 'a')");
    target.once(&agency.ben).ok();
    target.rows("CREATE INDEX by_code ON bed (code)");
    agency.migrate("CREATE TABLE other (id INTEGER PRIMARY KEY)");
    agency.migrate(
        "CREATE TABLE new (code TEXT PRIMARY KEY); INSERT INTO new SELECT code FROM bed;
         DROP TABLE bed; ALTER TABLE new RENAME TO bed",
    );
    target.once(&agency.ben).ok();
    assert_eq!(
        target.rows("SELECT code, to_regclass('by_code') FROM bed"),
        ["a|by_code"]
    );
}

fn no_commit_has_half_of_a_write_while_a_circle_reloads(target: &Target) {
    let agency = Agency::new(SCHEMA, &[]);
    agency.add(1);
    target.once(&agency.ben).ok();
    target.rows(
        "CREATE TABLE half (id bigint); ALTER TABLE half OWNER TO circlestore;
         CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS
           'BEGIN INSERT INTO half SELECT 1 FROM note WHERE item IS NOT NULL; RETURN NULL; END';
         CREATE CONSTRAINT TRIGGER at_commit AFTER UPDATE ON item INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION look()",
    );
    agency.ada.change(&["circle", "remove", "team", "ben"]);
    agency.write("UPDATE item SET body = 'freed'; UPDATE note SET item = NULL");
    for first in [10_000, 20_000, 30_000] {
        agency.write(&format!(
            "WITH RECURSIVE n (i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n LIMIT 10000)
             INSERT INTO note SELECT '$team', i, NULL FROM n"
        ));
    }
    agency.ada.change(&["circle", "add", "team", "ben"]);
    let _feed = target.follow(&agency.ben);
    eventually("the circle has been copied", || {
        target.rows("SELECT count(*) FROM note") == ["30001"]
    });
    assert_eq!(target.rows("SELECT count(*) FROM half"), ["0"]);
}

/// The copy has one shift, and its next run must widen a column.
fn about_to_change_a_type(target: &Target) -> Agency {
    let agency = Agency::new(
        "CREATE TABLE shift (id INTEGER PRIMARY KEY, hours INTEGER)",
        &[],
    );
    agency.write("INSERT INTO shift VALUES (1, 8)");
    target.once(&agency.ben).ok();
    agency.write("INSERT INTO shift VALUES (2, 7.5)");
    agency
}

fn await_advisory_lock(target: &Target) {
    eventually("the advisory lock is taken", || {
        !target
            .rows("SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND objid = 7")
            .is_empty()
    });
}

#[test]
fn a_report_that_has_yet_to_read_the_copy_outlasts_a_change_of_type() {
    let nodes = Nodes::start();
    let primary = nodes.leader("postgres");
    let target = Target::new(&nodes, &primary, 0);
    let agency = about_to_change_a_type(&target);
    // It goes on once the table has been rewritten, or the copy has spent two seconds waiting for snapshots.
    let report = "SET statement_timeout = '2min'; BEGIN ISOLATION LEVEL REPEATABLE READ;
         DO $$ DECLARE file oid = pg_relation_filenode('shift'); looks int = 0; BEGIN PERFORM pg_advisory_xact_lock(7);
           WHILE file = pg_relation_filenode('shift') AND looks < 40 LOOP
             PERFORM pg_sleep(0.05), pg_relation_size('shift'), pg_stat_clear_snapshot();
             looks = looks + count(*) FROM pg_stat_activity WHERE application_name = 'circlestore feed' AND query LIKE '%backend_xmin%';
           END LOOP;
         END $$;
         SELECT count(*) FROM shift";
    let found = std::thread::scope(|scope| {
        let report = scope.spawn(|| target.rows(report));
        await_advisory_lock(&target);
        target.once(&agency.ben).ok();
        report.join().unwrap()
    });
    assert_eq!(found, ["1"], "the report has found the table empty");
    assert_eq!(target.rows("SELECT sum(hours) FROM shift"), ["15.5"]);
}

#[test]
fn a_report_that_begins_during_a_change_of_type_finds_its_rows() {
    let nodes = Nodes::start();
    let primary = nodes.leader("postgres");
    let target = Target::new(&nodes, &primary, 0);
    let agency = about_to_change_a_type(&target);
    let report = |lock: u32, until: &str| {
        target.rows(&format!(
            "SET statement_timeout = '2min'; BEGIN ISOLATION LEVEL REPEATABLE READ;
             DO $$ DECLARE file oid = pg_relation_filenode('shift'); BEGIN PERFORM pg_advisory_xact_lock({lock});
               WHILE NOT ({until}) LOOP PERFORM pg_sleep(0.05), pg_relation_size('shift'); END LOOP;
             END $$;
             SELECT count(*), sum(hours) FROM shift"
        ))
    };
    // The older report holds the copy up until the later one has its snapshot.
    let later_has_begun = "EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 8)";
    std::thread::scope(|scope| {
        let older = scope.spawn(|| report(7, later_has_begun));
        await_advisory_lock(&target);
        let copy = target.start(&agency.ben, &["copy", "--once"]);
        eventually("the copy waits", || {
            !target.rows(&copy_waits(&target)).is_empty()
        });
        let later = report(8, "file <> pg_relation_filenode('shift')");
        assert_eq!([older.join().unwrap(), later], [["1|8"], ["1|8"]]);
        copy.wait().ok();
    });
    assert_eq!(target.rows("SELECT sum(hours) FROM shift"), ["15.5"]);
}

#[test]
fn reports_that_never_all_end_do_not_keep_a_type_from_changing() {
    let nodes = Nodes::start();
    let primary = nodes.leader("postgres");
    let target = Target::new(&nodes, &primary, 0);
    let agency = about_to_change_a_type(&target);
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                eventually("the write has been copied", || {
                    target.rows("SELECT count(*), pg_sleep(3) FROM shift") == ["2|"]
                })
            });
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
        target.once(&agency.ben).ok();
    });
}
