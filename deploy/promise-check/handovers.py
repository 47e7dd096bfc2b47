"""A small store in which a member loses her circle while she has unsent writes, which her device hands over."""

from defaults import SCHEMA, DefaultStore

# As in defaults.py.
ANSWERS: dict[str, tuple[int, object]] = {
    "the writes of hers that a manager is handed": (246, 2),
    "their states in her outbox": (246, ["rejected", "rejected"]),
    "her changes that show before anyone accepts": (246, []),
    "who has a hand-over that is not for her": (247, []),
    "how often her write to the store and the circle has applied, on each device": (248, [1, 1, 1]),
    "a row that she and a later write have both set": (249, ["later"]),
}


class HandoverStore(DefaultStore):
    """Cleo and Ben manage the circle. Dan loses it. Eve has lost it just before, which Dan's device never read."""

    schema = SCHEMA + "CREATE TABLE tally (id TEXT PRIMARY KEY, count INTEGER NOT NULL /* merge: sum */);"

    def hand_over(self) -> None:
        ada, ben, cleo, dan, eve = self.ada, self.ben, self.cleo, self.enrol("dan"), self.enrol("eve")
        self.sync(cleo)
        self.decide(cleo, "circle", "add", self.circle, "ben", "--manager")
        self.decide(cleo, "circle", "add", self.circle, "dan", "eve")
        self.write(cleo, self.circle, "contested")
        cleo.call("sql", "INSERT INTO tally VALUES ('visits', 0)")
        self.sync(cleo, dan, eve)
        note = f"INSERT INTO memo (aud, label) VALUES ('{self.circle}', 'her note')"
        scripts = [f"UPDATE tally SET count = count + 1; {note}", "UPDATE memo SET label = 'hers' WHERE label = 'contested'"]
        writes = [dan.call("sql", it)["write"] for it in scripts]
        self.decide(cleo, "circle", "remove", self.circle, "eve")
        is_revoked = self.dice.random() < 0.5
        if is_revoked:
            self.sync(ada)
            self.decide(ada, "revoke", "dan")
        else:
            self.decide(cleo, "circle", "remove", self.circle, "dan")
        cleo.call("sql", "UPDATE memo SET label = 'later' WHERE label = 'contested'")
        self.sync(cleo, dan, dan, ada, ben, cleo, eve)
        handed = cleo.call("handover", "list")["handovers"]
        self.note("the writes of hers that a manager is handed", len(handed))
        states = [dan.rows(f"SELECT state FROM circlestore_outbox WHERE id = '{it}'")[0][0] for it in writes]
        self.note("their states in her outbox", states)
        self.note("her changes that show before anyone accepts", [it for it in self.labels(cleo) if it != "later"])
        outsiders = [it.name for it in (ada, eve) if it.call("handover", "list")["handovers"] or self.has(it, "her note")]
        self.note("who has a hand-over that is not for her", outsiders)

        # Both managers accept, and she may be let back in to retry. None of them knows of the others.
        rivals = [ben, cleo]
        if not is_revoked:
            self.decide(cleo, "circle", "add", self.circle, "dan")
            self.sync(dan)
            dan.call("retry", writes[0])
            rivals.append(dan)
        for manager in (ben, cleo):
            for it in handed:
                manager.call("handover", "accept", it["id"])
        self.sync(*self.dice.sample(rivals, len(rivals)), ada, ben, cleo)
        times = [ada.rows("SELECT count FROM tally")[0][0], *(self.labels(it).count("her note") for it in (ben, cleo))]
        self.note("how often her write to the store and the circle has applied, on each device", times)
        self.note("a row that she and a later write have both set", [it for it in self.labels(ben) if it != "her note"])
