"""What an app sees of a name that the schema lacks."""

from circlestore import CirclestoreError, Device

from .rig import ADD, RelayCase


class Names(RelayCase):
    def setUp(self):
        super().setUp()
        self.ada = self.enterContext(Device.create(self.folder / "ada", **self.store))
        self.ada.execute(ADD, ["gloves", 1])

    def test_a_migration_does_not_take_a_missing_column_for_a_string(self):
        self.assertRaises(CirclestoreError, self.ada.migrate, """DELETE FROM item WHERE "nmae" != 'gloves'""")
        self.ada.verdict(self.ada.migrate("""UPDATE "item" SET "value" = "name" || '"'"""))
        self.assertEqual(self.ada.query("SELECT value FROM item"), [{"value": 'gloves"'}])

    def test_no_white_space_lets_a_missing_column_pass_for_a_string(self):
        for space in " \t\n\v\f\r":
            with self.assertRaises(CirclestoreError.InvalidSql):
                self.ada.execute(f"""DELETE FROM item {space}WHERE "nmae" != 'gloves'""")

    def test_a_column_is_named_as_the_app_spelled_it(self):
        found = self.ada.query('SELECT count("name"), 2 AS "a""b", "value" + 1, 3 AS "name`" FROM item')
        self.assertEqual(found, [{'count("name")': 1, 'a"b': 2, '"value" + 1': 2, "name`": 3}])

    def test_a_live_query_goes_on_after_an_error(self):
        live = self.ada.watch("SELECT value FROM item")
        self.assertEqual(next(live), [{"value": 1}])
        self.ada.verdict(self.ada.migrate("ALTER TABLE item RENAME value TO amount"))
        self.assertRaises(CirclestoreError.InvalidSql, next, live)
        self.ada.verdict(self.ada.migrate("ALTER TABLE item RENAME amount TO value"))
        self.assertEqual(next(live), [{"value": 1}])
