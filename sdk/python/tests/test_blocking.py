import math
import re
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

from circlestore import CirclestoreError, Connection, Device, Event, LogLevel

from .rig import ADD, PACKAGE, RelayCase


class Blocking(RelayCase):
    def setUp(self):
        super().setUp()
        self.ada = self.enterContext(Device.create(self.folder / "ada", **self.store))

    def join(self, name, **options):
        invitation = self.ada.invite(name, valid_for=timedelta(hours=1))
        self.ada.saved(invitation.id)
        return self.enterContext(Device.join(self.folder / name, invitation.code, **options))

    def test_a_store_can_start_from_an_existing_database(self):
        plain = sqlite3.connect(self.folder / "app.db")
        plain.executescript("CREATE TABLE page (body); INSERT INTO page VALUES ('kept')")
        plain.close()
        store = {"relays": [self.url], "database": self.folder / "app.db", "user": "Cy"}
        with Device.create_from(self.folder / "cy", **store) as self.ada:
            self.assertEqual(self.join("Di").query("SELECT * FROM page"), [{"body": "kept"}])

    def test_values_come_back_with_their_type(self):
        for value in [None, 2**63 - 1, -(2**63), 1.0, -math.inf, "", "a\0🩺", b"", b"\0\xff"]:
            [row] = self.ada.query("SELECT ? AS value", [value])
            self.assertEqual((row["value"], type(row["value"])), (value, type(value)))

    def test_no_form_of_a_row_loses_a_column(self):
        sql = "SELECT 1 AS a, 2 AS a, 3 AS 'a:1'"
        done = self.ada.execute(sql)
        with self.ada.transaction() as transaction:
            rows, arrays = [transaction.query(sql)], [transaction.query_arrays(sql)]
        rows += [done.rows, self.ada.query(sql), next(self.ada.watch(sql))]
        arrays += [(done.columns, done.arrays), self.ada.query_arrays(sql), next(self.ada.watch_arrays(sql))]
        self.assertEqual(rows, [[{"a": 1, "a:2": 2, "a:1": 3}]] * 4)
        self.assertEqual(arrays, [(["a", "a", "a:1"], [[1, 2, 3]])] * 4)

    def test_an_insert_tells_the_key_that_it_gave(self):
        self.ada.verdict(self.ada.migrate("CREATE TABLE patient (id INTEGER PRIMARY KEY)"))
        done = self.ada.execute("INSERT INTO patient DEFAULT VALUES RETURNING id")
        self.assertEqual(done.arrays, [[done.last_insert_rowid]])

    def test_a_verdict_arrives_although_another_handle_does_the_syncing(self):
        self.ada.set_online(False)
        with Device.open(self.folder / "ada", online=False) as other, ThreadPoolExecutor() as pool:
            waiting = pool.submit(other.verdict, other.execute("INSERT INTO item VALUES (1, 1)").write)
            self.ada.set_online(True)
            self.assertEqual(waiting.result(60).state, "applied")

    def test_one_call_runs_any_number_of_statements(self):
        self.assertEqual(self.ada.execute("REPLACE INTO item VALUES (1, 1);" * 50_000).changes, 50_000)

    def test_a_value_that_sql_cannot_hold_is_refused(self):
        for parameters in [[2**63], [math.nan], [object()], "a"]:
            self.assertRaises(CirclestoreError.BadArgument, self.ada.query, "SELECT ?", parameters)

    def test_every_error_name_of_the_typescript_sdk_is_a_class(self):
        names = re.findall(r'"(\w+)"', (PACKAGE / "../typescript/src/error.ts").read_text())
        self.assertIn("DuplicateKey", names)
        self.assertEqual([name for name in names if not hasattr(CirclestoreError, name)], [])

    def test_every_call_of_the_typescript_sdk_is_here(self):
        source = (PACKAGE / "../typescript/src/device.ts").read_text()
        calls = re.findall(r"^  (?:async |get )?(?!constructor)(\w+)[(<]", source, re.MULTILINE)
        names = [re.sub("[A-Z]", lambda letter: "_" + letter[0].lower(), call) for call in calls]
        self.assertIn("add_members", names)
        self.assertEqual([name for name in names if not hasattr(Device, name)], [])

    def test_an_interrupted_transaction_changes_nothing(self):
        with self.assertRaises(KeyboardInterrupt), self.ada.transaction() as transaction:
            transaction.execute(ADD, ["gloves", 1])
            raise KeyboardInterrupt
        self.assertEqual(self.ada.query("SELECT * FROM item"), [])
        self.assertRaises(CirclestoreError.RolledBack, transaction.execute, ADD, ["masks", 1])

    def test_using_the_device_inside_a_transaction_rolls_it_back_and_does_not_hang(self):
        with self.assertRaises(CirclestoreError.RolledBack), self.ada.transaction() as transaction:
            transaction.execute(ADD, ["gloves", 1])
            self.assertEqual(self.ada.query("SELECT * FROM item"), [])

    def test_a_write_on_the_device_inside_a_transaction_does_not_apply_without_it(self):
        for write in lambda: self.ada.execute(ADD, ["credit", 1]), lambda: self.ada.create_circle("Nights"):
            before = self.ada.outbox()
            with self.assertRaises(CirclestoreError.RolledBack), self.ada.transaction() as transaction:
                transaction.execute(ADD, ["debit", -1])
                write()
            self.assertEqual(self.ada.outbox(), before)

    def test_transactions_from_many_threads_take_turns(self):
        def count_one(_):
            with self.ada.transaction() as transaction:
                [row] = transaction.query("SELECT value FROM item")
                transaction.execute("UPDATE item SET value = ?", [row["value"] + 1])

        self.ada.execute(ADD, ["count", 0])
        bo = self.join("Bo")
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(count_one, range(200)))
        self.ada.sync()
        bo.sync()
        self.assertEqual(bo.query("SELECT value FROM item"), [{"value": 200}])

    def test_closing_ends_live_queries_events_and_waits(self):
        self.ada.set_online(False)
        write = self.ada.execute(ADD, ["gloves", 1]).write
        live, events = self.ada.watch("SELECT name FROM item"), self.ada.subscribe()
        self.assertEqual(next(live), [{"name": "gloves"}])
        with ThreadPoolExecutor() as threads:
            rest, waiting = threads.submit(list, live), threads.submit(self.ada.verdict, write)
            self.ada.close()
            self.assertEqual((rest.result(), list(events)), ([], []))
            self.assertRaises(CirclestoreError.Closed, waiting.result)
        self.assertRaises(CirclestoreError.Closed, self.ada.status)

    def test_an_encrypted_device_opens_only_with_its_key(self):
        self.join("Bo", key=b"k" * 32).close()
        self.assertRaises(CirclestoreError.WrongKey, Device.open, self.folder / "Bo", key=b"x" * 32)
        self.assertRaises(CirclestoreError.BadArgument, Device.open, self.folder / "Bo", key=b"short")
        with Device.open(self.folder / "Bo", key=b"k" * 32, online=False) as bo:
            self.assertEqual(bo.connection, Connection.OFFLINE)
            self.assertRaises(CirclestoreError.RelayUnreachable, bo.sync)

    def test_a_strict_write_that_lost_can_be_restored(self):
        self.ada.execute(ADD, ["gloves", 1])
        bo = self.join("Bo", online=False)
        with bo.transaction(strict=True) as transaction:
            transaction.execute("UPDATE item SET value = 2")
        self.ada.verdict(self.ada.execute("UPDATE item SET value = 3").write)
        bo.set_online(True)
        self.assertEqual(bo.verdict(transaction.write).error, "ChangedSinceRead")
        self.assertEqual([conflict["write"] for conflict in bo.conflicts()], [transaction.write])
        self.assertEqual(bo.verdict(bo.restore_conflicts(transaction.write)).state, "applied")
        self.assertEqual((bo.query("SELECT value FROM item"), bo.conflicts()), ([{"value": 2}], []))

    def test_a_rejected_write_is_retried_once(self):
        bo = self.join("Bo", online=False)
        self.ada.sync()
        team = self.ada.create_circle("Team")
        self.ada.saved(self.ada.add_members(team, ["Bo"]))
        bo.set_online(True)
        bo.sync()
        bo.set_online(False)
        write = bo.execute("INSERT INTO note VALUES (?, 'a', 'Slept well')", [team]).write
        self.ada.remove_members(team, ["Bo"])
        self.ada.saved(self.ada.add_members(team, ["Bo"]))
        bo.set_online(True)
        bo.sync()
        self.assertEqual(bo.verdict(write).error, "AccessLost")
        self.assertEqual(bo.verdict(bo.retry(write)).state, "applied")
        self.assertRaises(CirclestoreError.UnknownItem, bo.retry, write)

    def test_a_removed_members_writes_are_handed_over(self):
        bo = self.join("Bo", online=False)
        self.ada.sync()
        team = self.ada.create_circle("Team")
        self.ada.saved(self.ada.add_members(team, ["Bo"]))
        bo.set_online(True)
        bo.sync()
        bo.set_online(False)
        kept, dismissed = (bo.execute("INSERT INTO note VALUES (?, ?, 'Slept well')", [team, it]).write for it in "ab")
        self.ada.saved(self.ada.remove_members(team, ["Bo"]))
        bo.set_online(True)
        bo.sync()
        self.ada.forbid_handovers(users=["Bo"])
        self.ada.sync()
        self.assertEqual(self.ada.query("SELECT id FROM circlestore_handovers"), [{"id": kept}, {"id": dismissed}])
        self.assertEqual(self.ada.verdict(self.ada.accept_handover(kept)).state, "applied")
        self.ada.verdict(self.ada.dismiss_handover(dismissed))
        self.assertEqual(self.ada.query("SELECT id FROM note"), [{"id": "a"}])
        self.assertRaises(CirclestoreError.NoSuchHandover, self.ada.accept_handover, "0" * 16)

    def test_a_delete_is_undone(self):
        self.ada.execute(ADD, ["gloves", 1])
        delete = self.ada.execute("DELETE FROM item").write
        self.ada.verdict(delete)
        undone = self.ada.undo_delete(delete)
        self.assertEqual(([self.ada.verdict(write).state for write in undone.writes], undone.left), (["applied"], 0))
        self.assertEqual(self.ada.query("SELECT value FROM item"), [{"value": 1}])

    def test_old_rows_are_retired_queried_and_restored(self):
        self.ada.verdict(self.ada.migrate("CREATE TABLE shift (day TEXT PRIMARY KEY) /* keep: 9 days by day */"))
        self.ada.execute("INSERT INTO shift VALUES ('2020-03-01'), ('2020-04-01'), (date())")
        told = []
        self.assertEqual(self.ada.retire(on_progress=lambda *counts: told.append(counts)).retired, 2)
        self.assertEqual((told[-1], len(self.ada.query("SELECT * FROM shift"))), ((2, 2), 1))
        self.assertEqual(self.ada.query_archives("SELECT * FROM shift", end="2020-03-31"), [{"day": "2020-03-01"}])
        [archive] = self.ada.query("SELECT id FROM circlestore_archives")
        self.ada.verdict(self.ada.restore_archive(archive["id"]).writes[0])
        self.assertEqual(len(self.ada.query("SELECT * FROM shift")), 3)
        self.assertRaises(CirclestoreError.UnknownArchive, self.ada.restore_archive, archive["id"])

    def test_a_reader_gets_a_moved_row_and_hears_of_its_removal(self):
        heard = []
        bo = self.join("Bo", on_event=heard.append)
        self.ada.sync()
        first, second = self.ada.create_circle("First"), self.ada.create_circle("Second")
        self.ada.execute("INSERT INTO note VALUES (?, 'a', 'Slept well')", [first])
        self.ada.add_read_only("Second", ["Bo"])
        self.ada.verdict(self.ada.move_row("note", ["a"], first, second))
        bo.sync()
        self.assertEqual(bo.query("SELECT circle FROM note"), [{"circle": second}])
        self.assertRaises(CirclestoreError.NotPermitted, bo.execute, "DELETE FROM note")
        self.ada.saved(self.ada.remove_members(second, ["Bo"]))
        bo.sync()
        bo.close()
        self.assertIn(Event.ACCESS_LOST(second), heard)

    def test_a_local_table_stays_here_and_a_migration_reaches_everyone(self):
        bo = self.join("Bo")
        self.ada.declare_local("CREATE TABLE local__draft (body TEXT)")
        self.assertIsNone(self.ada.execute("INSERT INTO local__draft VALUES ('Slept')").write)
        migration = self.ada.verdict(self.ada.migrate("ALTER TABLE item ADD COLUMN unit TEXT"))
        self.assertIn(migration.id, [item["id"] for item in self.ada.outbox()])
        bo.sync()
        self.assertEqual(bo.query("SELECT unit FROM item"), [])
        self.assertRaises(CirclestoreError.InvalidSql, bo.query, "SELECT * FROM local__draft")

    def test_what_would_destroy_a_circles_data_needs_destroy(self):
        self.ada.create_circle("Solo")
        self.assertRaises(CirclestoreError.WouldDestroy, self.ada.leave_circle, "Solo")
        self.assertRaises(CirclestoreError.WouldDestroy, self.ada.migrate, "DROP TABLE note")
        for item in self.ada.leave_circle("Solo", destroy=True), self.ada.migrate("DROP TABLE note", destroy=True):
            self.assertEqual(self.ada.verdict(item).state, "applied")

    def test_the_diagnostic_log_comes_at_the_level_that_was_asked_for(self):
        heard = []
        with self.join("Bo", log_level=LogLevel.INFO, on_event=heard.append) as bo:
            bo.verdict(bo.execute(ADD, ["gloves", 1]).write)
        self.assertIn(Event.LOGGED(LogLevel.INFO, "a relay has welcomed the device"), heard)
        self.assertNotIn(LogLevel.DEBUG, [event.level for event in heard if isinstance(event, Event.LOGGED)])

    def test_the_custodian_refills_a_circle_whose_only_member_was_replaced(self):
        paper = self.ada.name_custodian("Vault")
        bo = self.join("Bo")
        with self.assertRaisesRegex(CirclestoreError.NotPermitted, "creators add"):
            bo.create_circle("Own")
        self.ada.verdict(self.ada.set_circle_creator("Bo"))
        bo.sync()
        bo.create_circle("Own")
        bo.sync()
        replacement = self.ada.invite_replacement("Bo")
        self.ada.saved(replacement.id)
        new = self.enterContext(Device.join(self.folder / "new", replacement.code, expect="replacement"))
        vault = self.enterContext(Device.join(self.folder / "vault", paper.code, expect="paper"))
        self.assertEqual(vault.verdict(vault.confirm_user("Bo", unverified=True)).state, "applied")
        new.sync()
        self.assertEqual(new.query("SELECT name FROM circlestore_circles"), [{"name": "Own"}])

    def test_someone_who_is_invited_again_by_her_external_id_keeps_her_user_id(self):
        self.ada.verdict(self.ada.invite("Cy", external_id="7").id)
        [person] = self.ada.query("SELECT id FROM circlestore_people WHERE external_id = '7'")
        self.ada.verdict(self.ada.revoke(users=["Cy"]))
        invite = self.ada.invite("Cy", external_id="7")
        self.ada.saved(invite.id)
        cy = self.enterContext(Device.join(self.folder / "cy", invite.code))
        self.assertEqual(cy.query("SELECT circlestore_user() AS id"), [person])

    def test_a_person_who_is_added_before_she_joins_enters_with_the_managers_pass(self):
        self.ada.limit_circle_creators(False)
        bo = self.join("Bo")
        invite = self.ada.invite("Cy")
        self.ada.saved(invite.id)
        bo.sync()
        bo.verdict(bo.add_members(bo.create_circle("Own"), ["Cy"]))
        cy = self.enterContext(Device.join(self.folder / "cy", invite.code))
        self.assertEqual(cy.query("SELECT name FROM circlestore_circles"), [])
        self.assertEqual(cy.verdict(cy.enter_with(bo.pass_for("Cy"))).state, "applied")
        cy.sync()
        self.assertEqual(cy.query("SELECT name FROM circlestore_circles"), [{"name": "Own"}])

    def test_an_admin_begins_and_ends_a_restart(self):
        for step in [self.ada.restart_store, self.ada.end_restart]:
            self.assertEqual(self.ada.verdict(step()).state, "applied")

    def test_a_revoked_device_knows_it(self):
        bo = self.join("Bo")
        self.ada.sync()
        self.ada.saved(self.ada.revoke(devices=[bo.id]))
        bo.sync()
        self.assertTrue(bo.status().revoked)
