"""A transaction that changes the schema is one migration, or fails by name and changes nothing."""

import asyncio
import random
import sqlite3
from contextlib import closing, suppress

from circlestore import Device, aio, dbapi, tables_read

from .rig import RelayCase

SCHEMA = """
CREATE TABLE dose (id INTEGER PRIMARY KEY, grams, label TEXT);
CREATE TABLE given (id INTEGER PRIMARY KEY, dose INTEGER REFERENCES dose DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE named (name TEXT PRIMARY KEY);
CREATE TRIGGER no_name BEFORE INSERT ON named WHEN new.name = '' BEGIN SELECT RAISE(ROLLBACK, 'no name'); END;
"""
NOTES = "CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, id TEXT, body TEXT, PRIMARY KEY (circle, id))"
SEARCH = "CREATE VIRTUAL TABLE IF NOT EXISTS found USING fts5(label);"
REBUILD = [
    "CREATE TABLE new (id INTEGER PRIMARY KEY, grams NOT NULL, label TEXT)",
    "INSERT OR IGNORE INTO new SELECT id, grams, label FROM dose",
    "SELECT count(*) FROM new",
    "DROP TABLE dose",
    "ALTER TABLE new RENAME TO dose",
]


class Migrations(RelayCase):
    """Ada's connection syncs only when it sends a migration, so it is behind whatever Bo has done."""

    def setUp(self):
        super().setUp()
        with Device.create(self.folder / "ada", **self.store | {"schema": SCHEMA + NOTES}) as ada:
            ada.execute("INSERT INTO dose VALUES (1, 2, 'morning')")
            ada.saved((invitation := ada.invite("Bo", admin=True)).id)
            ada.sync()
            self.bo = self.enterContext(Device.join(self.folder / "bo", invitation.code))
        self.ada = self.enterContext(closing(dbapi.connect(self.folder / "ada", online=False)))
        device, sync = self.ada.device, self.ada.device.sync

        def sync_once(*timeout):
            device.set_online(True)
            sync(*timeout)
            device.set_online(False)

        device.sync = sync_once

    def commit(self, *statements):
        with self.ada:
            for sql in statements:
                self.ada.execute(sql)

    def bo_writes(self, sql):
        self.assertEqual(self.bo.verdict(self.bo.execute(sql).write).state, "applied")

    def bo_reads(self, sql):
        self.bo.set_online(True)
        self.bo.sync()
        return self.bo.query_arrays(sql).rows

    def assert_refused(self, name, work, *arguments):
        before = self.bo_reads("SELECT sql FROM sqlite_schema"), self.bo_reads("SELECT * FROM dose")
        with self.assertRaises(dbapi.Error) as raised:
            work(*arguments)
        self.assertEqual(raised.exception.name, name)
        self.ada.rollback()
        self.ada.device.sync()
        self.assertEqual((self.bo_reads("SELECT sql FROM sqlite_schema"), self.bo_reads("SELECT * FROM dose")), before)

    def test_a_constraint_on_circles_rows_needs_a_comment_that_may_stand_alone(self):
        index = "CREATE UNIQUE INDEX one ON note (circle, body)"
        self.assert_refused("WouldDestroy", self.commit, "BEGIN", index)
        self.commit("BEGIN", "/* sets aside: rows */", index)
        self.assertEqual(len(self.bo_reads("SELECT 1 FROM sqlite_schema WHERE name = 'one'")), 1)

    def test_a_rebuild_does_not_erase_a_column_that_the_connection_had_not_seen(self):
        self.ada.execute("PRAGMA table_info(dose)")
        self.bo.verdict(self.bo.migrate("ALTER TABLE dose ADD allergy TEXT"))
        self.ada.device.sync()
        self.assert_refused("SchemaChanged", self.ada.executescript, ";".join(REBUILD))

    def test_an_update_before_a_drop_reaches_rows_that_the_device_had_not_read(self):
        self.bo_writes("INSERT INTO dose VALUES (2, 5, 'night')")
        self.commit("UPDATE dose SET label = label || grams", "ALTER TABLE dose DROP grams")
        self.assertEqual(self.bo_reads("SELECT * FROM dose"), [[1, "morning2"], [2, "night5"]])

    def test_a_rebuild_with_a_read_in_the_middle_copies_rows_that_the_device_had_not_read(self):
        self.bo_writes("INSERT INTO dose VALUES (2, 5, 'night')")
        self.commit(*REBUILD)
        self.assertEqual(self.bo_reads("SELECT id FROM dose"), [[1], [2]])

    def test_a_script_rebuilds_as_a_whole_in_autocommit_too(self):
        self.ada.autocommit = True
        self.bo_writes("INSERT INTO dose VALUES (2, 5, 'night')")
        self.ada.executescript(";".join(REBUILD))
        self.assertEqual(self.bo_reads("SELECT id FROM dose"), [[1], [2]])

    def test_an_offline_write_goes_through_a_rename_and_its_conversion(self):
        self.bo.set_online(False)
        self.bo.execute("INSERT INTO dose VALUES (2, 5, 'night')")
        self.ada.execute("ALTER TABLE dose RENAME grams TO milligrams")
        self.assertEqual(self.ada.execute("UPDATE dose SET milligrams = milligrams * ?", [1000]).rowcount, 1)
        self.assertEqual(self.ada.execute("SELECT milligrams FROM dose").fetchall(), [(2000,)])
        self.ada.commit()
        self.assertEqual(self.bo_reads("SELECT milligrams FROM dose"), [[2000], [5000]])

    def test_a_backfill_reaches_a_circle_that_its_author_is_not_in(self):
        self.bo_writes(f"INSERT INTO note VALUES ('{self.bo.create_circle('North')}', 'a', 'Fell')")
        self.ada.execute("ALTER TABLE note ADD kind TEXT")
        self.ada.execute("UPDATE note SET kind = ? WHERE kind IS NULL", ["visit"])
        self.ada.commit()
        self.assertEqual(self.bo_reads("SELECT kind FROM note"), [["visit"]])

    def test_values_for_single_rows_of_circles_do_not_go_into_a_migration(self):
        for rest, values in ("? WHERE id = ?", ["fall", "a"]), ("? WHERE body = 'a'", ["fall"]), ("1 WHERE id = 'a'", []):
            self.ada.executescript("BEGIN; ALTER TABLE note ADD kind TEXT")
            self.assert_refused("SqlNotAllowed", self.ada.execute, f"UPDATE note SET kind = {rest}", values)

    def test_ordinary_writes_after_an_addition_stay_ordinary(self):
        self.commit("ALTER TABLE dose ADD unit", "UPDATE dose SET unit = 'g' WHERE id = 1")
        self.commit("CREATE TABLE price (id TEXT PRIMARY KEY)", "INSERT INTO price VALUES ('a') ON CONFLICT DO UPDATE SET id = id")
        self.assertEqual([it["kind"] for it in self.ada.device.outbox()][-4:], ["migrate", "write"] * 2)

    def test_a_key_that_the_migration_would_change_cannot_be_used(self):
        self.ada.execute("ALTER TABLE dose DROP label")
        key = self.ada.execute("INSERT INTO dose (grams) SELECT 1").lastrowid
        self.assert_refused("SqlNotAllowed", self.commit, f"UPDATE dose SET grams = 2 WHERE id = {key}")

    def test_a_drop_is_refused_if_a_stale_read_has_found_nothing_to_save(self):
        self.bo_writes("UPDATE dose SET grams = 3")
        self.assert_refused("Busy", self.commit, "BEGIN", "SELECT 1 FROM dose WHERE grams = 3", "ALTER TABLE dose DROP grams")

    def test_values_that_were_computed_from_a_stale_read_are_refused(self):
        self.bo_writes("UPDATE dose SET grams = 3")
        self.ada.execute("BEGIN")
        for key, grams in self.ada.execute("SELECT id, grams FROM dose").fetchall():
            self.ada.execute("UPDATE dose SET label = ? WHERE id = ?", [f"{grams} g", key])
        self.assert_refused("Busy", self.commit, "ALTER TABLE dose DROP grams")

    def label_doses_while_bo_writes(self, sql):
        """Bo's write is saved after the commit's first sync, and so just ahead of the migration."""
        device, sync = self.ada.device, self.ada.device.sync

        def sync_and_fall_behind(*timeout):
            sync(*timeout)
            device.sync = sync
            self.bo_writes(sql)

        self.ada.execute("BEGIN")
        for key, grams in self.ada.execute("SELECT id, grams FROM dose").fetchall():
            self.ada.execute("UPDATE dose SET label = ? WHERE id = ?", [f"{grams} g", key])
        device.sync = sync_and_fall_behind
        self.commit("ALTER TABLE dose DROP grams")

    def test_computed_values_lose_to_a_write_that_arrives_during_the_commit(self):
        with self.assertRaises(dbapi.Error) as raised:
            self.label_doses_while_bo_writes("UPDATE dose SET grams = 3")
        self.assertEqual(raised.exception.name, "Busy")
        self.assertEqual(self.bo_reads("SELECT grams, label FROM dose"), [[3, "morning"]])
        self.ada.rollback()
        self.label_doses_while_bo_writes("INSERT INTO named VALUES ('in a table that it has not read')")
        self.assertEqual(self.bo_reads("SELECT * FROM dose"), [[1, "3 g"]])

    def test_values_that_were_read_before_the_transaction_erase_no_later_write(self):
        def convert():
            for key, grams in self.ada.execute("SELECT id, grams FROM dose").fetchall():
                self.ada.execute("UPDATE dose SET amount = ? WHERE id = ?", [f"{grams} g", key])
            self.commit("ALTER TABLE dose DROP grams")

        self.commit("ALTER TABLE dose ADD amount")
        self.bo_reads("SELECT 1")
        self.bo_writes("UPDATE dose SET grams = 3")
        self.assert_refused("Busy", convert)
        convert()
        self.assertEqual(self.bo_reads("SELECT amount FROM dose"), [["3 g"]])

    def test_the_sync_that_sends_an_addition_does_not_hide_a_stale_read(self):
        self.bo_writes("UPDATE dose SET grams = 3")
        conversion = "ALTER TABLE dose ADD amount", "UPDATE dose SET amount = '2 g' WHERE id = 1"
        with self.assertRaises(dbapi.Error) as raised:
            self.commit("SELECT grams FROM dose", *conversion, "ALTER TABLE dose DROP grams")
        self.assertEqual((raised.exception.name, self.bo_reads("SELECT grams FROM dose")), ("Busy", [[3]]))

    def test_a_read_that_syncing_overtook_before_the_migration_began_is_stale(self):
        self.ada.execute("SELECT grams FROM dose WHERE id = ?", [1])
        for name in range(300):
            self.ada.execute("SELECT * FROM named WHERE name = ?", [name])
        self.bo_writes("UPDATE dose SET grams = 3")
        self.ada.device.sync()
        self.assert_refused("Busy", self.commit, "UPDATE dose SET label = '2 g' WHERE id = 1", "ALTER TABLE dose DROP grams")

    def test_a_table_that_was_found_empty_is_not_dropped_with_a_row_that_has_come_since(self):
        self.bo_writes("INSERT INTO named VALUES ('new')")
        self.assertEqual(self.ada.execute("SELECT count(*) FROM named").fetchone(), (0,))
        self.assert_refused("Busy", self.commit, "DROP TABLE named")
        self.commit("DROP TABLE named")

    def test_an_earlier_query_guards_a_drop_through_additions_views_and_rebuilds(self):
        self.commit("CREATE VIEW heavy AS SELECT id FROM dose WHERE grams > 2")
        for grams, drop in enumerate((["DROP VIEW heavy", "ALTER TABLE dose DROP grams"], ["DROP VIEW heavy", *REBUILD]), 3):
            self.commit("SELECT * FROM heavy", f"ALTER TABLE named ADD extra{grams}", "SELECT * FROM named")
            self.bo_writes(f"UPDATE dose SET grams = {grams}")
            self.ada.device.sync()
            self.assert_refused("Busy", self.commit, *drop)

    def test_a_query_that_varies_by_itself_keeps_no_drop_back(self):
        self.commit("SELECT random(), id FROM dose", "SELECT strftime('%f')", "ALTER TABLE dose DROP label")
        self.assertEqual(self.bo_reads("SELECT * FROM dose"), [[1, 2]])

    def test_a_count_of_a_whole_copy_must_hold_if_it_may_be_stored(self):
        copy = "BEGIN", "CREATE TABLE new (id INTEGER PRIMARY KEY)", "INSERT INTO new SELECT id FROM dose"
        self.bo_writes("INSERT INTO dose VALUES (2, 5, 'night')")
        self.assert_refused("Busy", self.commit, *copy, "SELECT count(*) FROM new", "INSERT INTO named VALUES (1)")
        self.commit(*copy[:2], copy[2] + " WHERE label IS DISTINCT FROM 'night'", "SELECT count(*) FROM new", "DROP TABLE named")
        self.assertEqual(self.bo_reads("SELECT id FROM new"), [[1]])

    def test_a_read_outlasts_its_savepoint(self):
        self.bo_writes("UPDATE dose SET grams = 3")
        read = "BEGIN", "SAVEPOINT a", "SELECT grams FROM dose", "ROLLBACK TO a", "RELEASE a"
        self.assert_refused("Busy", self.commit, *read, "ALTER TABLE dose DROP grams")

    def test_the_first_of_very_many_lookups_is_checked_too(self):
        convert = "UPDATE dose SET label = '2 g' WHERE id = 1", "ALTER TABLE dose DROP grams"

        def look_up(keys):
            for key in keys:
                self.ada.execute(f"SELECT grams FROM dose WHERE id = {key}")

        for grams, (before, after) in enumerate(((300, 300), (10_100, 10_100), (300, 10_100)), 3):
            look_up(range(1, before))
            self.bo_writes(f"UPDATE dose SET grams = {grams}")
            self.ada.device.sync()
            look_up(range(before, after))
            self.assert_refused("Busy", self.commit, *convert)
        look_up(range(1, 10_100))
        self.bo_writes("INSERT INTO named VALUES ('in a table that it has not read')")
        self.commit(*convert)
        self.assertEqual(self.bo_reads("SELECT * FROM dose"), [[1, "2 g"]])

    def test_a_query_that_uses_the_time_or_chance_is_checked_too(self):
        for grams, rest in enumerate(("WHERE date('now') > '2000'", "ORDER BY random()"), 3):
            self.ada.execute(f"SELECT grams FROM dose {rest}")
            self.bo_writes(f"UPDATE dose SET grams = {grams}")
            self.ada.device.sync()
            self.assert_refused("Busy", self.commit, "ALTER TABLE dose DROP grams")

    def test_a_check_after_a_copy_is_repeated_if_the_copy_leaves_a_row_behind(self):
        for key, check in enumerate(("SELECT count(*) FROM dose", "SELECT id FROM dose EXCEPT SELECT id FROM new"), 2):
            self.bo_writes(f"INSERT INTO dose VALUES ({key}, NULL, 'night')")
            self.assert_refused("Busy", self.commit, "BEGIN", *REBUILD[:2], check, *REBUILD[3:])

    def test_a_migration_replaces_no_row_that_has_taken_one_of_its_keys(self):
        key = self.ada.execute("INSERT OR REPLACE INTO dose (grams) VALUES (7)").lastrowid
        self.ada.execute("CREATE INDEX i ON dose (label)")
        self.bo_writes(f"INSERT INTO dose VALUES ({key}, 5, 'night')")
        self.assert_refused("Busy", self.ada.commit)
        replace = "INSERT OR REPLACE INTO dose (id, grams) VALUES (1, 8)", "INSERT OR IGNORE INTO dose VALUES (NULL, 9, '')"
        self.commit(*replace, "CREATE INDEX i ON dose (label)")
        self.assertEqual(self.bo_reads("SELECT grams FROM dose ORDER BY 1"), [[5], [8], [9]])

    def test_no_app_gets_a_rowid_that_the_migration_replaces(self):
        insert, index = "INSERT INTO dose (grams) SELECT 1", "CREATE INDEX i ON dose (label)"
        self.assertIsNotNone(self.ada.execute(insert).lastrowid)
        self.assert_refused("SqlNotAllowed", self.commit, index)
        cursor = self.ada.execute(insert)
        self.commit(index)
        self.assertIsNone(cursor.lastrowid)

    def test_rows_that_a_delete_has_returned_count_as_read(self):
        self.bo_writes("INSERT INTO dose VALUES (2, 5, 'night')")
        self.ada.executescript("BEGIN; CREATE TABLE archive (id INTEGER PRIMARY KEY)")
        self.ada.executemany("INSERT INTO archive VALUES (?)", self.ada.execute("DELETE FROM dose RETURNING id").fetchall())
        self.assert_refused("Busy", self.ada.commit)

    def test_a_count_of_changed_rows_that_the_app_has_read_must_still_hold(self):
        sql = "DELETE FROM dose WHERE grams > ?"
        for key, delete in enumerate((lambda: self.ada.execute(sql, [1]), lambda: self.ada.executemany(sql, [[1], [0]])), 2):
            for statements in (["BEGIN", "ALTER TABLE dose ADD unit"], []):
                self.bo_writes(f"INSERT INTO dose VALUES ({key}{len(statements)}, 5, 'night')")
                for it in statements:
                    self.ada.execute(it)
                self.assertGreater(delete().rowcount, 0)
                self.ada.execute("CREATE INDEX by_label ON dose (label)")
                self.assert_refused("Busy", self.ada.commit)

    def test_a_count_that_still_holds_or_was_not_read_keeps_no_migration_back(self):
        self.bo_writes("INSERT INTO dose VALUES (2, 5, 'night')")
        self.ada.execute("ALTER TABLE dose ADD unit")
        self.ada.execute("UPDATE dose SET unit = 'g'")
        self.assertEqual(self.ada.execute("UPDATE dose SET grams = 3 WHERE label = 'morning'").rowcount, 1)
        self.ada.commit()
        self.assertEqual(self.bo_reads("SELECT grams, unit FROM dose ORDER BY id"), [[3, "g"], [5, "g"]])

    def test_each_inserts_subquery_sees_the_rows_before_it(self):
        insert = "INSERT INTO dose (grams) VALUES ((SELECT max(grams) + 1 FROM dose))"
        self.commit("ALTER TABLE dose DROP label", insert, insert, insert)
        self.assertEqual(self.bo_reads("SELECT grams FROM dose ORDER BY 1"), [[2], [3], [4], [5]])

    def test_merged_inserts_keep_within_a_statements_length(self):
        self.ada.execute("ALTER TABLE dose DROP label")
        self.ada.executemany("INSERT INTO dose (grams) VALUES (?)", [[-1]] * 1500)
        self.ada.commit()
        self.assertEqual(self.bo_reads("SELECT count(*) FROM dose"), [[1501]])

    def test_adding_what_exists_fails_at_once_and_alone(self):
        self.ada.execute("ALTER TABLE dose ADD unit")
        for sql in "ALTER TABLE dose ADD COLUMN Label", "ALTER TABLE dose ADD unit", "CREATE TABLE dose (id PRIMARY KEY)":
            self.assertRaises(dbapi.OperationalError, self.ada.execute, sql)
        self.assertEqual(self.ada.execute("SELECT unit FROM dose").fetchall(), [(None,)])

    def test_no_statement_of_a_migration_singles_out_a_circles_row(self):
        self.commit("CREATE UNIQUE INDEX one ON note (circle, body) /* sets aside: rows */")
        for rest, values in (
            ("'fall' WHERE body = 'Rosa'", []),
            ("CASE id WHEN 'a' THEN 'fall' END", []),
            ("? ->> id", ['{"a": "fall"}']),
        ):
            self.ada.executescript("BEGIN; ALTER TABLE note ADD kind TEXT")
            self.assert_refused("SqlNotAllowed", self.ada.execute, f"UPDATE note SET kind = {rest}", values)
        self.commit("BEGIN", "ALTER TABLE note ADD kind TEXT", "UPDATE note SET kind = 'N-' || id WHERE body IS NOT NULL")
        self.commit("ALTER TABLE note ADD short TEXT", "UPDATE note SET short = substr(id, 1, 8)")

    def write_a_note(self):
        circle = self.ada.device.create_circle("Rosa")
        with self.ada:
            self.ada.execute("INSERT INTO note VALUES (?, 'a', 'a fall')", [circle])

    def test_a_value_that_came_from_a_circle_is_not_bound_into_a_backfill(self):
        self.write_a_note()
        self.ada.executescript("BEGIN; ALTER TABLE note ADD kind TEXT")
        secret = self.ada.execute("SELECT body FROM note").fetchone()
        self.assert_refused("SqlNotAllowed", self.ada.execute, "UPDATE note SET kind = ?", secret)

    def test_no_way_to_read_a_circle_lets_a_value_into_a_later_migration(self):
        self.write_a_note()
        self.commit("CREATE VIEW shown AS SELECT body FROM note", "CREATE VIEW again AS SELECT * FROM shown")
        for read in (
            "SELECT body FROM again",
            'SELECT body FROM dose JOIN given ON 0 OR 1, (main."Note")',
            "SELECT (SELECT body FROM note), name FROM sqlite_schema",
            "UPDATE note SET body = body RETURNING body",
            "SELECT name FROM circlestore_circles",
        ):
            tables_read.by_user.clear()
            with self.subTest(read), closing(dbapi.connect(self.folder / "ada", online=False)) as connection:
                connection.execute(read)
                connection.commit()
                with self.assertRaisesRegex(dbapi.NotSupportedError, "mark_public"):
                    connection.execute("ALTER TABLE dose ADD kind DEFAULT 'a fall'")

    def test_a_read_by_another_connection_or_device_of_the_process_counts_too(self):
        self.write_a_note()
        folder = self.folder / "ada"

        def by_a_connection():
            with closing(dbapi.connect(folder, online=False)) as other:
                other.execute("SELECT body FROM note")

        def by_a_device(*queries):
            with Device.open(folder, online=False) as other:
                for sql in queries:
                    other.query(sql)

        async def by_asyncio():
            async with await aio.Device.open(folder, online=False) as other, other.transaction() as transaction:
                await transaction.query("SELECT body FROM note")

        for name, read in {
            "connection": by_a_connection,
            "device": lambda: by_a_device("SELECT body FROM note"),
            "many queries": lambda: by_a_device(*(f"SELECT {n}" for n in range(1000)), "SELECT body FROM note"),
            "asyncio": lambda: asyncio.run(by_asyncio()),
        }.items():
            tables_read.by_user.clear()
            read()
            with (
                self.subTest(name),
                closing(dbapi.connect(folder, online=False)) as connection,
                self.assertRaisesRegex(dbapi.NotSupportedError, "mark_public"),
            ):
                connection.execute("ALTER TABLE dose ADD kind DEFAULT 'a fall'")

    def test_a_read_by_the_connections_device_counts_too(self):
        self.write_a_note()
        self.ada.execute("ALTER TABLE note ADD kind TEXT")
        [[secret]] = self.ada.device.query_arrays("SELECT body FROM note").rows
        with self.assertRaisesRegex(dbapi.NotSupportedError, "mark_public"):
            self.ada.execute("UPDATE note SET kind = ?", [secret])

    def test_after_a_read_of_a_circle_no_statement_of_a_migration_has_an_unmarked_value(self):
        self.write_a_note()
        self.ada.execute("SELECT body FROM note")
        add = "ALTER TABLE note ADD kind VARCHAR(20)"
        for program in (
            [add, "UPDATE note SET kind = length(body) WHERE body = 'a fall'"],
            [add, "UPDATE note SET kind = .5"],
            [add, "INSERT INTO named VALUES ('a fall')"],
            ["INSERT INTO named VALUES ('a fall')", add],
            ["CREATE TABLE kind (name TEXT PRIMARY KEY CHECK (name IN ('a fall')))"],
        ):
            self.assert_refused("SqlNotAllowed", self.commit, "BEGIN", *program)
        self.ada.mark_public("visit", -1.5)
        self.commit("BEGIN", add, "UPDATE note SET kind = 'visit' || -1.50")
        self.assertEqual(self.ada.execute("SELECT kind FROM note").fetchall(), [("visit-1.5",)])

    def test_values_need_no_mark_before_a_circle_is_read_or_if_the_schema_has_them(self):
        self.commit("ALTER TABLE dose ADD note TEXT DEFAULT 'none'", "SELECT id, note FROM dose ORDER BY id, note")
        self.commit("BEGIN", "INSERT INTO given VALUES (7, 1)", "SELECT * FROM note", "ALTER TABLE given ADD note DEFAULT 'none'")
        self.assertEqual(self.bo_reads("SELECT * FROM given"), [[7, 1, "none"]])

    def test_a_migration_is_refused_if_its_delete_actions_would_differ_from_those_that_the_app_saw(self):
        self.commit("CREATE TABLE taken (id INTEGER PRIMARY KEY, dose INTEGER REFERENCES dose ON DELETE CASCADE)")
        self.commit("BEGIN", "REPLACE INTO dose (id) VALUES (1)", "CREATE INDEX while_childless ON dose (grams)")
        self.commit("INSERT INTO taken VALUES (1, 1)")
        delete, insert, index = "DELETE FROM dose", "INSERT INTO dose (id) VALUES (1)", "CREATE INDEX i ON dose (label)"
        for program in (
            [delete, insert, index],
            [delete, index, insert],
            [index, "REPLACE INTO dose (id) VALUES (1)"],
            [index, delete, "INSERT INTO dose VALUES (2, (SELECT count(*) FROM taken), '')"],
            [index, delete, "INSERT INTO named SELECT id FROM taken"],
            [index, delete, "DELETE FROM named WHERE name IN (SELECT id FROM taken)"],
        ):
            self.assert_refused("SqlNotAllowed", self.commit, "BEGIN", *program)
        self.commit("BEGIN", delete, "INSERT INTO dose (id) VALUES (2)", index)
        self.assertEqual(self.bo_reads("SELECT id FROM dose UNION ALL SELECT id FROM taken"), [[2]])

    def test_no_rowid_that_the_migration_would_replace_can_be_stored(self):
        self.commit("CREATE TABLE keyless (body)")
        for insert in "INSERT INTO keyless VALUES ('a')", "INSERT INTO dose SELECT NULL, 1, ''":
            self.ada.executescript("BEGIN; CREATE INDEX i ON dose (label)")
            key = self.ada.execute(insert).lastrowid
            self.assert_refused("SqlNotAllowed", self.commit, f"INSERT INTO named VALUES ({key})")

    def create_twice(self, script):
        self.ada.executescript(script)
        self.ada.commit()
        self.ada.device.sync = lambda *_: self.fail("it has made a migration")
        self.ada.executescript(script)
        self.ada.commit()

    def test_creating_a_search_that_exists_needs_no_relay(self):
        self.create_twice(SEARCH.replace("label", "label, content = dose") + "CREATE TABLE IF NOT EXISTS main.dose (id PRIMARY KEY)")

    def test_creating_a_searchs_trigger_that_exists_needs_no_relay(self):
        feed = "BEGIN INSERT INTO found (rowid, label) VALUES (new.id, new.label); END"
        self.create_twice(SEARCH + "CREATE TRIGGER IF NOT EXISTS feed AFTER INSERT ON dose " + feed)

    def test_a_searchs_trigger_exists_until_it_is_dropped_and_stands_for_no_other(self):
        feed = "CREATE TRIGGER {} AFTER INSERT ON dose BEGIN INSERT INTO found (rowid, label) VALUES (new.id, new.label); END"
        self.commit(SEARCH.rstrip("; "), feed.format('"Feed"'))
        self.assertRaisesRegex(dbapi.Error, "already exists", self.ada.execute, feed.format("feed"))
        self.commit(feed.format("IF NOT EXISTS second"))
        self.commit("DROP TRIGGER feed")
        self.commit(feed.format("IF NOT EXISTS feed"))
        self.commit("DROP TRIGGER second")
        self.bo.set_online(True)
        self.bo.sync()
        self.bo_writes("INSERT INTO dose (id, label) VALUES (7, 'aspirin')")
        self.assertEqual(self.bo_reads("SELECT rowid FROM found WHERE found MATCH 'aspirin'"), [[7]])

    def test_a_failed_change_of_rows_leaves_nothing_of_the_change_before_it(self):
        self.assert_refused("InvalidSql", self.commit, "ALTER TABLE dose RENAME grams TO mg", "UPDATE dose SET grams = 1")

    def test_an_addition_outside_a_transaction_outlasts_a_failed_backfill_as_in_sqlite3(self):
        self.assertRaises(dbapi.Error, self.commit, "ALTER TABLE dose ADD unit", "UPDATE dose SET unit = missing")
        self.assertEqual(self.bo_reads("SELECT unit FROM dose"), [[None]])

    def test_a_loop_over_rows_does_not_use_up_the_stores_statements(self):
        self.ada.execute("ALTER TABLE dose DROP label")
        self.ada.executemany("INSERT INTO dose (id, grams) VALUES (?, 0)", [[it] for it in range(2, 1000)])
        self.ada.commit()
        self.assertEqual(self.bo_reads("SELECT count(*) FROM dose"), [[999]])
        self.ada.execute("ALTER TABLE dose RENAME grams TO unit")
        self.ada.executemany("UPDATE dose SET unit = 'g' WHERE id = ?", [[it] for it in range(1000)])
        self.assert_refused("SqlNotAllowed", self.ada.commit)

    def test_parameters_and_made_keys_arrive_as_the_app_saw_them(self):
        values = [None, -(2**63), 2**63 - 1, 0.1, -1e300, float("inf"), "'; --\r\n?", "a\0b", "é", b"\0\xff", b""]
        self.ada.execute("ALTER TABLE dose DROP label")
        keys = [self.ada.execute("INSERT INTO dose (grams) VALUES (:it)", {"it": it}).lastrowid for it in values]
        self.ada.execute("INSERT INTO given VALUES (NULL, ?2 -?1)", [-1, keys[0] - 1])
        (given,) = self.ada.execute("SELECT * FROM given").fetchall()
        self.ada.commit()
        self.assertEqual(self.bo_reads("SELECT * FROM dose WHERE id > 1"), sorted(map(list, zip(keys, values))))
        self.assertEqual(self.bo_reads("SELECT * FROM given"), [[given[0], keys[0]]])

    def test_no_commit_succeeds_for_a_transaction_that_a_failed_commit_has_undone(self):
        self.ada.execute("INSERT INTO given VALUES (1, 2)")
        self.assertRaises(dbapi.IntegrityError, self.ada.commit)
        self.assertRaises(dbapi.OperationalError, self.ada.execute, "INSERT INTO dose (id) VALUES (2)")
        self.assert_refused("RolledBack", self.ada.commit)
        self.commit("INSERT INTO dose (id) VALUES (2)")

    def test_a_script_keeps_its_statements_before_a_missing_parent_and_a_trigger_ends_a_transaction(self):
        script = "INSERT INTO dose (id) VALUES (2); INSERT INTO given VALUES (1, 9)"
        self.assertRaises(dbapi.IntegrityError, self.ada.executescript, script)
        self.assertRaises(dbapi.IntegrityError, self.ada.execute, "INSERT INTO named VALUES ('')")
        self.assertEqual(self.ada.execute("SELECT id FROM dose").fetchall(), [(1,), (2,)])

    def test_a_script_whose_comment_hides_its_next_lines_is_refused(self):
        for script in "-- all\rDELETE FROM dose;\r", "BEGIN -- all\r;DELETE FROM dose;", "DELETE FROM dose -- one\rWHERE 0":
            self.assert_refused("InvalidSql", self.ada.executescript, script)

    def test_generated_programs_end_as_in_sqlite3(self):
        plain = sqlite3.connect(":memory:")
        plain.executescript(SCHEMA + "INSERT INTO dose VALUES (1, 2, 'morning')")
        dice = random.Random(1)
        for number in range(300):
            last = plain.execute("SELECT * FROM dose").description[-1][0]
            sql, values = dice.choice(
                [
                    (f"ALTER TABLE dose ADD c{number} DEFAULT {number}", []),
                    (f"ALTER TABLE dose RENAME {last} TO r{number}", []),
                    (f"CREATE INDEX i{number} ON dose ({last})", []),
                    (f"INSERT INTO dose (id, {last}) VALUES (?, ?)", [number + 2, str(number)]),
                    (f"UPDATE dose SET {last} = id * ? WHERE id % 3 = ?", [number, number % 3]),
                    ("DELETE FROM dose WHERE id % 7 = ?", [number % 7]),
                    ("SELECT * FROM dose ORDER BY id", []),
                    ("COMMIT", []),
                    ("ROLLBACK", []),
                ]
            )
            answers = []
            for connection in plain, self.ada:
                if not connection.in_transaction:
                    connection.execute("BEGIN")
                cursor = connection.execute(sql, values)
                answers.append((cursor.fetchall(), cursor.rowcount))
            self.assertEqual(*answers, f"{number}: {sql}")
        for connection in plain, self.ada:
            connection.commit()
        self.ada.device.sync()
        rows = "SELECT * FROM dose ORDER BY id"
        self.assertEqual(self.bo_reads(rows), list(map(list, plain.execute(rows))))

    def test_a_dormant_connection_keeps_its_last_rowid(self):
        self.ada.device.set_on_screen(False)
        self.commit("INSERT INTO dose (id) VALUES (7)")
        with suppress(dbapi.IntegrityError):
            self.commit("INSERT INTO given VALUES (1, last_insert_rowid())")
        self.assertEqual(self.ada.execute("SELECT dose FROM given").fetchall(), [(7,)])
