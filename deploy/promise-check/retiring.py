"""A small store whose old rows are retired while others write, and the check that each row is in exactly one place."""

import json
from collections import Counter
from typing import TYPE_CHECKING

from defaults import DefaultStore

if TYPE_CHECKING:
    from judge import Judge
    from record import Phone

OLD, NEW = "date('now', '-100 days')", "date('now')"
ROUNDS = 6


class RetiringStore(DefaultStore):
    """Ada and Ben retire the store's rows. Cleo and Dan manage the circle, and retire its rows. No app deletes any."""

    schema = """
    CREATE TABLE visit ( /* keep: 40 days by day */ id TEXT PRIMARY KEY, day TEXT, label TEXT);
    CREATE TABLE step (id TEXT PRIMARY KEY, visit TEXT NOT NULL REFERENCES visit ON DELETE CASCADE, label TEXT);
    CREATE TABLE memo ( /* keep: 40 days by day */ aud TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL,
      visit TEXT REFERENCES visit ON DELETE CASCADE, day TEXT, label TEXT, PRIMARY KEY (aud, id));
    """

    def retire_meanwhile(self) -> None:
        ada, ben, cleo, dan = self.ada, self.ben, self.cleo, self.enrol("dan")
        self.sync(cleo)
        self.decide(cleo, "circle", "add", self.circle, "dan", "--manager")
        phones = [ada, ben, cleo, dan]
        self.sync(*phones)
        self.made: list[str] = []
        for _ in range(ROUNDS):
            for phone in self.dice.sample(phones, len(phones)):
                self.add_rows(phone, phone in (cleo, dan))
                if self.dice.random() < 0.6:
                    self.sync(phone)
                    phone.call("retire", kill_after=self.dice.choice([0.05, 0.15, 0.4, 20]))
        # An archive needs a second user's vouch, and a circle's turn comes after the store's.
        self.sync(*phones)
        for phone in 4 * phones:
            self.sync(phone)
            phone.insist("retire")
        eve = self.enrol("eve")
        self.sync(cleo)
        self.decide(cleo, "circle", "add", self.circle, "eve")
        self.wait()
        self.sync(*phones, eve)
        for phone in (*phones, eve):
            self.find_rows(phone, phone not in (ada, ben))
        self.decide(cleo, "circle", "remove", self.circle, "dan")
        self.sync(dan)
        self.find_rows(dan, False)

    def add_rows(self, phone: "Phone", is_member: bool) -> None:
        """Visits have few keys, so that a retired one's is used again. A label says whether its row may be retired."""
        age, day = self.dice.choice([("old", OLD), ("old", OLD), ("new", NEW)])
        visit = f"k{self.dice.randrange(12)}"
        parent = f"(SELECT id FROM visit ORDER BY id < '{visit}', id LIMIT 1)"
        rows = {f"{age} visit": f"visit VALUES ('{visit}', {day}", "step": f"step VALUES (uuid7(), {parent}"}
        if is_member:
            rows[f"{age} memo"] = f"memo VALUES ('{self.circle}', uuid7(), {parent}, {day}"
        for kind, row in rows.items():
            label = f"{kind} {len(self.made)};"
            if "error" not in phone.call("sql", f"INSERT INTO {row}, '{label}')"):
                self.made.append(label)

    def find_rows(self, phone: "Phone", is_member: bool) -> None:
        places: dict[str, list[str]] = {"live": [], "archived": []}
        for table, flags in {"visit": [], "step": [], "memo": ["--circle", self.circle]}.items():
            query = f"SELECT label FROM {table}"
            places["live"] += [it for (it,) in phone.rows(query)]
            places["archived"] += [it["label"] for it in phone.insist("archive", "sql", query, *flags).get("rows", [])]
        places["conflict"] = [json.loads(it)["label"] for (it,) in phone.rows("SELECT content FROM circlestore_conflicts")]
        hidden = [it for it in self.made if "memo" in it and not is_member]
        self.run.note(
            "places of rows",
            reader=phone.name,
            due=[it for it in self.made if it not in hidden],
            places=places,
            traces=[it for it in hidden if any(it.encode() in path.read_bytes() for path in phone.folder.rglob("*") if path.is_file())],
        )


def check(judge: "Judge") -> None:
    for it in judge.of["places of rows"]:
        found = Counter(label for labels in it["places"].values() for label in labels)
        archived = it["places"]["archived"]
        judge.counts["rows read from archives"] += len(archived)
        for label in it["due"]:
            judge.check(250, found[label] == 1, f"{it['reader']} has {label} in {found[label]} places".__str__)
        foreign = sorted(set(found) - set(it["due"])) + it["traces"]
        judge.check(251, not foreign, f"{it['reader']} has {foreign}".__str__)
        early = [label for label in archived if label.startswith("new")]
        late = [label for label in it["places"]["live"] if label.startswith("old")]
        judge.check(252, not early and not late, f"{it['reader']} has {early} in archives, and {late} live".__str__)
