import datetime
import sqlite3
import subprocess
import sys
from contextlib import closing, suppress

from circlestore import CirclestoreError, Device, dbapi

from .rig import ADD, PACKAGE, RelayCase


def story(module, connection):
    """What an app sees of some ordinary use, mistakes included."""
    seen = []

    def run(sql, parameters=()):
        try:
            cursor = connection.execute(sql, parameters)
            seen.append((cursor.fetchall(), cursor.description, cursor.rowcount, connection.in_transaction))
        except module.Error as error:
            seen.append(type(error).__name__)

    connection.execute("PRAGMA foreign_keys = ON")
    run(ADD, ["gloves", 1])
    run(ADD, ["gloves", 2])
    run("INSERT INTO item VALUES (:name || ':other', :name)", {"name": "masks", "unused": 1})
    run("SAVEPOINT mark")
    run("UPDATE item SET value = ?", [datetime.date(2027, 1, 2)])
    run("SELECT * FROM item ORDER BY name")
    run("ROLLBACK TO mark")
    connection.commit()
    seen.append(connection.executemany(ADD, ((name, b"\0") for name in "abc")).rowcount)
    cursor = connection.execute(
        "WITH names AS (SELECT replace(name, 'a', 'z') FROM item) SELECT * FROM names"
    )
    seen.append((cursor.fetchone(), cursor.fetchmany(2), list(cursor), cursor.fetchone()))
    connection.rollback()
    run("SELECT * FROM item ORDER BY name")
    run("SELECT * FROM missing")
    run("SELECT :absent", {})
    connection.row_factory = module.Row
    row = connection.execute("SELECT * FROM item ORDER BY name").fetchone()
    seen.append((row["NAME"], row[1], dict(row)))
    connection.close()
    run("SELECT 1")
    return seen


class DbApi(RelayCase):
    def setUp(self):
        super().setUp()
        Device.create(self.folder / "ada", **self.store).close()

    def connect(self, **options):
        return self.enterContext(closing(dbapi.connect(self.folder / "ada", **options)))

    def test_it_behaves_as_sqlite3_does(self):
        plain = sqlite3.connect(":memory:")
        plain.execute("CREATE TABLE item (name TEXT PRIMARY KEY, value BLOB)")
        expected, seen = story(sqlite3, plain), story(dbapi, self.connect())
        # For a savepoint, `sqlite3` gives no count where this gives 0.
        for at in 3, 6:
            expected[at], seen[at] = expected[at][3], seen[at][3]
        self.assertEqual(seen, expected)

    def test_a_transaction_is_one_write_and_other_connections_read_meanwhile(self):
        writer, reader = self.connect(), self.connect()
        writer.executemany(ADD, [("gloves", 1), ("masks", 2)])
        self.assertEqual(reader.execute("SELECT count(*) FROM item").fetchone(), (0,))
        writer.commit()
        self.assertEqual(reader.execute("SELECT count(*) FROM item").fetchone(), (2,))
        self.assertEqual(writer.device.verdict(writer.last_write).state, "applied")
        writes = "SELECT id FROM circlestore_outbox WHERE kind = 'write'"
        self.assertEqual(reader.execute(writes).fetchall(), [(writer.last_write,)])

    def test_after_begin_reads_have_one_snapshot_and_keep_no_writer_out(self):
        writer, reader = self.connect(), self.connect()
        writer.execute(ADD, ["gloves", 1])
        reader.execute("BEGIN")
        self.assertEqual(reader.execute("SELECT * FROM item").fetchall(), [])
        writer.commit()
        self.assertEqual(reader.execute("SELECT * FROM item").fetchall(), [])
        reader.commit()
        self.assertEqual(reader.execute("SELECT * FROM item").fetchall(), [("gloves", 1)])

    def test_a_write_after_begin_fails_only_if_what_was_read_has_changed(self):
        other, connection = self.connect(autocommit=True, online=False), self.connect(online=False)
        for read, added, error in ("gloves", "gloves", "Busy"), ("gloves", "masks", None):
            connection.execute("BEGIN")
            connection.execute("SELECT * FROM item WHERE name = ?", [read])
            other.execute(ADD, [added, 1])
            try:
                connection.execute("UPDATE item SET value = value + 1")
                connection.commit()
                self.assertIsNone(error)
            except dbapi.OperationalError as raised:
                self.assertEqual(raised.name, error)
                connection.rollback()
        self.assertEqual(other.execute("SELECT value FROM item").fetchall(), [(2,), (2,)])

    def test_no_timeout_read_or_closing_waits_for_another_connections_write(self):
        writer = self.connect(online=False)
        writer.device.execute(ADD, ["gloves", 1])
        writer.execute(ADD, ["masks", 1])
        # It has to record that it sends the first write, as soon as a relay has welcomed it.
        syncing = self.connect()
        self.assertRaises(CirclestoreError, syncing.device.sync, datetime.timedelta(seconds=1))
        self.assertEqual(syncing.execute("SELECT name FROM item").fetchall(), [("gloves",)])
        syncing.close()
        writer.commit()

    def test_a_statement_with_a_parameter_too_many_does_not_run(self):
        connection = self.connect()
        self.assertRaises(dbapi.Error, connection.execute, "INSERT INTO item VALUES (?, ';;;;;;;;;;')", ["gloves", 1])
        self.assertEqual(connection.execute("SELECT * FROM item").fetchall(), [])

    def test_a_failure_in_autocommit_leaves_no_transaction_open(self):
        connection = self.connect(autocommit=True)
        connection.execute(ADD, ["gloves", 1])
        with self.assertRaises(dbapi.IntegrityError) as raised:
            connection.execute(ADD, ["gloves", 2])
        self.assertEqual((raised.exception.name, connection.in_transaction), ("DuplicateKey", False))

    def test_a_forgotten_transaction_is_rolled_back_and_its_commit_says_so(self):
        connection = self.connect(idle_timeout=0)
        with self.assertRaises(dbapi.OperationalError) as raised:
            connection.execute(ADD, ["gloves", 1])
            # This waits for the transaction to end.
            self.assertEqual(connection.device.query("SELECT * FROM item"), [])
            connection.commit()
        self.assertEqual(raised.exception.name, "RolledBack")

    def test_a_scripts_changes_to_the_schema_are_one_migration(self):
        connection = self.connect()
        connection.executescript("""
            CREATE TABLE dose (id INTEGER PRIMARY KEY, drug TEXT REFERENCES drug);
            CREATE TABLE drug (name TEXT PRIMARY KEY);
            CREATE TRIGGER stock AFTER INSERT ON drug BEGIN INSERT INTO item VALUES (new.name, ';'); END;
            INSERT INTO drug VALUES ('Warfarin')""")
        self.assertEqual(connection.execute("SELECT * FROM item").fetchall(), [("Warfarin", ";")])
        self.assertEqual([item["kind"] for item in connection.device.outbox()][-2:], ["migrate", "write"])

    def test_a_change_to_the_schema_is_rolled_back_only_if_a_transaction_was_open(self):
        connection = self.connect()
        connection.execute("BEGIN")
        connection.execute("DROP TABLE item")
        connection.rollback()
        connection.execute("ALTER TABLE item RENAME TO supply")
        connection.close()
        self.assertEqual(self.connect().execute("SELECT * FROM supply").fetchall(), [])

    def test_a_commit_that_finds_no_relay_leaves_no_migration_behind(self):
        self.relay.kill()
        self.relay.wait()
        for online in True, False:
            connection = self.connect(migration_timeout=0.5, online=online)
            connection.execute("DROP TABLE item")
            self.assertRaises(dbapi.OperationalError, connection.commit)
            self.assertNotIn("migrate", [item["kind"] for item in connection.device.outbox()])

    def test_savepoints_begin_and_end_transactions_as_in_sqlite3(self):
        def steps(connection):
            for sql in "SAVEPOINT a|+|ROLLBACK TO a|+|SAVEPOINT b|+|RELEASE b|RELEASE SAVEPOINT A|-".split("|"):
                if sql == "-":
                    connection.rollback()
                else:
                    connection.execute(sql.replace("+", "INSERT INTO item SELECT count(*), 0 FROM item"))
                yield connection.in_transaction, connection.execute("SELECT count(*) FROM item").fetchall()

        for autocommit in True, dbapi.LEGACY_TRANSACTION_CONTROL:
            plain = sqlite3.connect(":memory:", isolation_level=None if autocommit is True else "")
            plain.execute("CREATE TABLE item (name TEXT PRIMARY KEY, value BLOB)")
            connection = self.connect(autocommit=autocommit)
            connection.executescript("DELETE FROM item")
            self.assertEqual(list(steps(connection)), list(steps(plain)))

    def test_a_change_to_the_schema_inside_a_savepoint_is_refused(self):
        connection = self.connect()
        connection.execute("SAVEPOINT a")
        self.assertRaises(dbapi.NotSupportedError, connection.execute, "DROP TABLE item")
        connection.execute("ROLLBACK TO a")

    def test_several_statements_in_one_call_are_refused(self):
        connection = self.connect()
        for first in "BEGIN", "PRAGMA foreign_keys = ON", "COMMIT":
            with self.assertRaises(dbapi.ProgrammingError):
                connection.execute(f"{first}; INSERT INTO item VALUES ('gloves', 1)")
        self.assertEqual(connection.execute("; SELECT ';' ; ; -- nothing more").fetchall(), [(";",)])

    def test_a_rollback_keeps_a_table_that_was_created_before_the_begin(self):
        connection = self.connect()
        for sql in "CREATE TABLE dose (id INTEGER PRIMARY KEY)", "BEGIN", "ROLLBACK":
            connection.execute(sql)
        self.assertEqual(connection.execute("SELECT * FROM dose").fetchall(), [])

    def test_an_isolation_level_of_none_commits_each_statement(self):
        connection = self.connect()
        connection.execute(ADD, ["gloves", 1])
        connection.isolation_level = None
        self.assertFalse(connection.in_transaction)
        connection.execute(ADD, ["masks", 1])
        connection.close()
        self.assertEqual(self.connect().execute("SELECT count(*) FROM item").fetchone(), (2,))

    def test_a_mode_outlasts_being_saved_and_set_again(self):
        for mode in dbapi.LEGACY_TRANSACTION_CONTROL, False:
            connection = self.connect(autocommit=mode)
            saved, connection.autocommit = connection.autocommit, True
            connection.autocommit = saved
            connection.execute("SELECT * FROM item")
            self.assertEqual(connection.in_transaction, mode is False)
        connection.isolation_level = None
        self.assertTrue(connection.in_transaction)

    def test_turning_autocommit_on_commits(self):
        connection = self.connect()
        connection.execute(ADD, ["gloves", 1])
        connection.autocommit = True
        connection.execute(ADD, ["masks", 1])
        connection.close()
        self.assertEqual(self.connect().execute("SELECT count(*) FROM item").fetchone(), (2,))

    def test_with_autocommit_false_queries_scripts_and_changes_to_the_schema_are_in_a_transaction(self):
        connection, other = self.connect(autocommit=False), self.connect(autocommit=True)
        connection.execute("SELECT * FROM item")
        other.execute(ADD, ["gloves", 1])
        with self.assertRaises(dbapi.OperationalError) as raised:
            connection.execute(ADD, ["masks", 1])
        self.assertEqual(raised.exception.name, "Busy")
        connection.rollback()
        for run, sql in (connection.execute, "DROP TABLE item"), (connection.executescript, "DELETE FROM item"):
            run(sql)
            connection.rollback()
            self.assertEqual(other.execute("SELECT name FROM item").fetchall(), [("gloves",)])

    def test_a_rollback_keeps_a_table_that_was_made_from_a_query_before_the_transaction(self):
        connection = self.connect()
        with connection:
            connection.execute(ADD, ["gloves", 1])
        connection.execute("CREATE TABLE archive AS SELECT * FROM item")
        with self.assertRaises(dbapi.IntegrityError), connection:
            connection.execute(ADD, ["gloves", 2])
        self.assertEqual(connection.execute("SELECT name FROM archive").fetchall(), [("gloves",)])

    def test_autocommit_must_be_true_or_false(self):
        self.assertRaises(dbapi.ProgrammingError, self.connect, autocommit="no")

    def test_a_rollback_after_a_script_undoes_what_it_does_in_sqlite3(self):
        add = "INSERT INTO item SELECT count(*), 0 FROM item"

        def outcome(module, connection, script):
            connection.executescript("DELETE FROM item")
            with suppress(module.OperationalError):
                connection.executescript(script.replace("+", add))
            was_open = connection.in_transaction
            connection.rollback()
            return was_open, connection.execute("SELECT count(*) FROM item").fetchone()

        plain, connection = sqlite3.connect(":memory:"), self.connect()
        plain.execute("CREATE TABLE item (name TEXT PRIMARY KEY, value BLOB)")
        for script in "+; BEGIN; +; ROLLBACK", "BEGIN; +", "+; WRONG", "+; BEGIN; +; WRONG", "+; SAVEPOINT a; +":
            with self.subTest(script):
                self.assertEqual(outcome(dbapi, connection, script), outcome(sqlite3, plain, script))

    def test_creating_what_exists_needs_no_relay_and_commits_nothing(self):
        script = """
            CREATE TABLE IF NOT EXISTS "Item" (name TEXT PRIMARY KEY, value BLOB);
            CREATE TABLE IF NOT EXISTS item$old (name TEXT PRIMARY KEY);
            CREATE INDEX IF NOT EXISTS by_value ON item (value);
            CREATE UNIQUE INDEX IF NOT EXISTS one_value ON item (value, name);
            CREATE VIEW IF NOT EXISTS names AS SELECT name FROM item$old;
            CREATE TRIGGER IF NOT EXISTS noted AFTER DELETE ON item BEGIN SELECT 1; END;"""
        self.connect().executescript(script).connection.close()
        connection = self.connect(online=False)
        connection.executescript(script)
        connection.execute(ADD, ["gloves", 1])
        connection.execute("CREATE TABLE IF NOT EXISTS item (name TEXT PRIMARY KEY)")
        connection.rollback()
        self.assertEqual(connection.execute("SELECT name FROM item UNION SELECT * FROM names").fetchall(), [])

    def test_a_change_to_the_schema_outlasts_a_connection_that_is_never_closed(self):
        program = """if True:
            import sys
            from circlestore import dbapi
            dbapi.connect(sys.argv[1]).execute("CREATE TABLE dropped (id INTEGER PRIMARY KEY)")
            kept = dbapi.connect(sys.argv[1])
            kept.execute("SELECT * FROM dropped")
            kept.execute("CREATE TABLE kept (id INTEGER PRIMARY KEY)")"""
        subprocess.run([sys.executable, "-c", program, self.folder / "ada"], cwd=PACKAGE, check=True)
        self.assertEqual(self.connect().execute("SELECT * FROM dropped, kept").fetchall(), [])

    def test_a_write_and_a_later_change_to_the_schema_are_kept_or_undone_together(self):
        for autocommit in True, dbapi.LEGACY_TRANSACTION_CONTROL:
            connection = self.connect(autocommit=autocommit)
            for end, rows in (connection.rollback, []), (connection.commit, [("gloves", 1, None)]):
                connection.executescript("DELETE FROM item; BEGIN; INSERT INTO item (name, value) VALUES ('gloves', 1)")
                connection.execute("ALTER TABLE item ADD other")
                self.assertTrue(connection.in_transaction)
                end()
                found = connection.execute("SELECT * FROM item")
                self.assertEqual((found.fetchall(), len(found.description)), (rows, 2 + len(rows)))
            connection.executescript("ALTER TABLE item DROP other")

    def test_a_rollback_undoes_a_change_to_the_schema_and_the_write_that_followed_it(self):
        connection = self.connect()
        for sql in "BEGIN", "ALTER TABLE item ADD other", "INSERT INTO item (name) VALUES ('gloves')":
            connection.execute(sql)
        connection.rollback()
        self.assertFalse(connection.in_transaction)
        found = connection.execute("SELECT * FROM item")
        self.assertEqual((found.fetchall(), len(found.description)), ([], 2))

    def test_a_transaction_may_read_then_rebuild_a_table_as_django_does_and_then_write(self):
        connection = self.connect(autocommit=True)
        connection.execute(ADD, ["gloves", None])
        connection.executescript("""
            BEGIN;
            SELECT count(*) FROM item;
            CREATE TABLE "new__item" ("name" TEXT PRIMARY KEY, "value" BLOB NOT NULL);
            INSERT INTO "new__item" ("name", "value") SELECT "name", coalesce("value", 0) FROM "item";
            DROP TABLE "item";
            ALTER TABLE "new__item" RENAME TO "item";
            CREATE INDEX "item_value" ON "item" ("value");
            INSERT INTO "item" VALUES ('masks', 1);
            COMMIT""")
        self.assertEqual(connection.execute("SELECT * FROM item ORDER BY 1").fetchall(), [("gloves", 0), ("masks", 1)])

    def test_a_script_may_create_and_fill_several_tables_in_one_transaction_as_a_dump_does(self):
        script = """
            BEGIN TRANSACTION;
            CREATE TABLE IF NOT EXISTS ward (id INTEGER PRIMARY KEY, name TEXT UNIQUE);
            INSERT OR IGNORE INTO "ward" VALUES (7, 'east');
            CREATE TABLE IF NOT EXISTS bed (id INTEGER PRIMARY KEY, ward INTEGER REFERENCES ward);
            INSERT OR IGNORE INTO bed(id, ward) VALUES (1, 7);
            CREATE INDEX IF NOT EXISTS bed_ward ON bed (ward);
            {};
            COMMIT"""
        connection = self.connect()
        self.assertRaises(dbapi.Error, connection.executescript, script.format("DROP TABLE missing"))
        connection.rollback()
        self.assertRaises(dbapi.Error, connection.execute, "SELECT * FROM ward")
        for _ in range(2):
            connection.executescript(script.format("INSERT INTO bed (ward) VALUES (7)"))
        beds = connection.execute("SELECT name FROM bed JOIN ward ON ward.id = ward")
        self.assertEqual(beds.fetchall(), [("east",)] * 3)

    def test_a_script_does_not_send_an_insert_as_a_migration_which_would_not_fire_its_trigger(self):
        script = """
            BEGIN;
            CREATE TABLE ward (name TEXT PRIMARY KEY);
            CREATE TRIGGER noted AFTER INSERT ON ward BEGIN INSERT INTO item (name) VALUES (new.name); END;
            INSERT INTO ward VALUES ('east');
            CREATE TABLE bed (name TEXT PRIMARY KEY);
            COMMIT"""
        connection = self.connect()
        self.assertRaises(dbapi.NotSupportedError, connection.executescript, script)
        connection.rollback()
        self.assertEqual(connection.execute("SELECT name FROM item").fetchall(), [])
        self.assertNotIn("migrate", [item["kind"] for item in connection.device.outbox()])
