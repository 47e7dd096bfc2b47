"""A small store in which one device runs last month's app, while a migration changes a column's unit."""

from typing import TYPE_CHECKING

from defaults import SCHEMA, DefaultStore

if TYPE_CHECKING:
    from record import Phone

# As in defaults.py.
ANSWERS: dict[str, tuple[int, object]] = {
    "an old app's doses": (253, [1, 2, 3]),
    "an old app's doses, as others read them": (254, [1000, 2000, 3000]),
    "the states of an old app's writes": (254, ["applied"]),
    "an old app's device has a circle that it has lost": (255, False),
    "its doses once the app is updated": (254, [1000, 2000, 3000]),
}


class OldAppStore(DefaultStore):
    schema = "PRAGMA user_version = 1;" + SCHEMA + "CREATE TABLE dose (id TEXT PRIMARY KEY, amount INTEGER NOT NULL);"

    def doses(self, phone: "Phone", *flags: object) -> list[int]:
        return [it["amount"] for it in phone.call("sql", "SELECT amount FROM dose ORDER BY amount", *flags).get("rows", [])]

    def stay_behind(self) -> None:
        ada, cleo, dan = self.ada, self.cleo, self.enrol("dan")
        old = "--schema", 1

        def sync_old() -> None:
            dan.call("sync", *old, kill_after=self.dice.uniform(0.02, 0.5))
            dan.insist("sync", *old)

        self.sync(cleo)
        self.decide(cleo, "circle", "add", self.circle, "dan")
        self.write(cleo, self.circle, "for the team")
        self.sync(cleo, dan)
        dan.call("sql", "INSERT INTO dose VALUES ('before', 1)", *old)
        (migration := self.run.root / f"{ada.name}.sql").write_text("PRAGMA user_version = 2; UPDATE dose SET amount = amount * 1000")
        self.sync(ada)
        self.decide(ada, "migrate", migration)
        for sql in ("INSERT INTO dose VALUES ('after', 2), ('corrected', 9)", "UPDATE dose SET amount = 3 WHERE id = 'corrected'"):
            sync_old()
            dan.call("sql", sql, *old)
        self.decide(cleo, "circle", "remove", self.circle, "dan")
        self.wait()
        sync_old()
        self.sync(ada)
        self.note("an old app's doses", self.doses(dan, *old))
        self.note("an old app's doses, as others read them", self.doses(ada))
        states = dan.call("sql", "SELECT DISTINCT state FROM circlestore_outbox WHERE kind = 'write'", *old)["rows"]
        self.note("the states of an old app's writes", [it["state"] for it in states])
        self.note("an old app's device has a circle that it has lost", any(b"for the team" in it.read_bytes() for it in dan.folder.glob("*") if it.is_file()))
        self.sync(dan)
        self.note("its doses once the app is updated", self.doses(dan))
