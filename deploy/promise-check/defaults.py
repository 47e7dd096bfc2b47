"""Small stores that change no setting, on the same servers and under the same faults. The large store lets everyone create circles, and each admin act alone."""
import random
import time
from typing import TYPE_CHECKING

from wire import Wire

if TYPE_CHECKING:
    from record import Phone, Run

SCHEMA = "CREATE TABLE memo (aud TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT NOT NULL DEFAULT (uuid7()), label TEXT, PRIMARY KEY (aud, id));"
# Each step's promise, and the answer that the guides give.
ANSWERS: dict[str, tuple[int, object]] = {
    "a member creates a circle": (140, "NotPermitted"),
    "a named creator creates a circle": (140, None),
    "an admin stands the other down": (141, ["rejected", "NeedsConsent"]),
    "an admin turns consent off": (141, ["rejected", "NeedsConsent"]),
    "an admin appoints a third": (141, ["rejected", "NeedsConsent"]),
    "the admins afterwards": (60, ["ada", "ben"]),
    "a suspended device syncs": (142, "Suspended"),
    "a suspended device is queried": (142, "Suspended"),
    "a suspended device's files have a later write": (142, False),
    "an admin's rows during the suspension": (142, ["meanwhile"]),
    "a reinstated device's rows": (143, ["diary pending", "diary saved", "meanwhile", "store pending"]),
    "an admin's rows after the suspension": (143, ["meanwhile", "store pending"]),
    "the only device with a circle's newest key syncs after its revocation": (142, "Suspended"),
    "a reinstated member's rows of that circle": (143, ["while she was out"]),
    "a device whose circle has another member is revoked": (52, True),
    "it keeps a row": (52, False),
    "a paper key on hold enrols": (144, None),
    "a device on hold makes a link": (144, "Unconfirmed"),
    "later writes that a device on hold has": (144, []),
    "it syncs while a circle has not confirmed it": (36, "Unconfirmed"),
    "later writes that it has once an admin has confirmed it": (144, ["later in the store"]),
    "its rows once the manager has confirmed it": (55, ["earlier in the team", "later in the store", "later in the team"]),
}


class DefaultStore:
    """Ada and Ben are its admins. Cleo manages its one circle."""

    schema = SCHEMA

    def __init__(self, run: "Run", dice: random.Random, phone: type["Phone"]) -> None:
        self.run, self.dice, self.wire = run, dice, Wire(run.servers.relays)
        self.new_phone = lambda user: phone(run, user, self.wire, False)
        self.ada = ada = self.new_phone("ada")
        # Several stores are founded at once, so each has its own file.
        (schema := run.root / f"{ada.name}.sql").write_text(self.schema)
        reply = ada.insist("init", "--relay", ",".join(self.wire.urls), "--schema", schema, "--user", "ada")
        assert "store" in reply, reply
        self.ben, self.cleo = self.enrol("ben"), self.enrol("cleo")
        self.note("a member creates a circle", self.cleo.call("circle", "create", "own").get("error"))
        self.before_the_second_admin()
        self.sync(ada)
        self.decide(ada, "creators", "add", "cleo")
        self.decide(ada, "admin", "add", "ben")
        self.sync(self.cleo, self.ben)
        reply = self.cleo.call("circle", "create", "own")
        self.note("a named creator creates a circle", reply.get("error"))
        self.circle: str = reply["id"]

    def before_the_second_admin(self) -> None:
        """What Ada does while she is the only one."""

    def note(self, step: str, answer: object) -> None:
        self.run.note("default", step=step, answer=answer, founder=self.ada.name)

    def join(self, phone: "Phone", code: str, kind: str) -> dict:
        return phone.insist("join", code, "--expect", kind, "--relay", ",".join(self.wire.urls))

    def enrol(self, user: str) -> "Phone":
        code = self.ada.insist("invite", user)["code"]
        # An invite that is made in an outage works only once its device has synced.
        self.ada.insist("sync")
        reply = self.join(phone := self.new_phone(user), code, "invite")
        assert "error" not in reply, reply
        return phone

    def sync(self, *phones: "Phone") -> None:
        for phone in phones:
            phone.call("sync", kill_after=self.dice.uniform(0.02, 0.5))
            reply = phone.insist("sync")
            assert "error" not in reply, f"{phone.name}: {reply}"

    def decide(self, phone: "Phone", *words: object) -> list:
        """Queues a change, and returns the state and the error that it ends with."""
        reply = phone.call(*words)
        if "error" in reply:
            return ["rejected", reply["error"]]
        self.sync(phone)
        return phone.rows(f"SELECT state, error FROM circlestore_outbox WHERE id = '{reply['id']}'")[0]

    def write(self, phone: "Phone", aud: str, label: str) -> None:
        reply = phone.call("sql", stdin=f"INSERT INTO memo (aud, label) VALUES ('{aud}', '{label}')")
        assert "error" not in reply, reply

    def labels(self, phone: "Phone") -> list[str]:
        return [it for it, in phone.rows("SELECT label FROM memo ORDER BY label")]

    def has(self, phone: "Phone", label: str) -> bool:
        return label in self.labels(phone) or any(label.encode() in it.read_bytes() for it in phone.folder.glob("*") if it.is_file())

    def wait(self) -> None:
        """At times for longer than a short retention."""
        time.sleep(self.dice.choice([0, 2, 12]))

    def reinstate(self, admin: "Phone") -> None:
        self.decide(admin, "reinstate", admin.rows("SELECT max(id) FROM circlestore_proposals")[0][0])

    def act_alone(self) -> None:
        ada = self.ada
        self.note("an admin stands the other down", self.decide(ada, "admin", "remove", "ben"))
        self.note("an admin turns consent off", self.decide(ada, "consent", "off"))
        self.note("an admin appoints a third", self.decide(ada, "admin", "add", "cleo"))
        self.sync(self.cleo)
        self.note("the admins afterwards", [it for it, in self.cleo.rows("SELECT name FROM circlestore_members WHERE role = 'admin' ORDER BY name")])

    def suspend(self) -> None:
        """One admin revokes a circle's only member, who has unsent writes. Either admin reinstates her."""
        ada, cleo = self.ada, self.cleo
        self.write(cleo, self.circle, "diary saved")
        self.sync(cleo, ada)
        self.write(cleo, self.circle, "diary pending")
        self.write(cleo, "store", "store pending")
        self.decide(ada, "revoke", "cleo", *self.dice.choice([[], ["--destroy"]]))
        self.write(ada, "store", "meanwhile")
        self.sync(ada)
        self.wait()
        self.note("a suspended device syncs", cleo.insist("sync").get("error"))
        self.note("a suspended device is queried", cleo.call("sql", stdin="SELECT * FROM memo").get("error"))
        self.note("a suspended device's files have a later write", self.has(cleo, "meanwhile"))
        self.sync(admin := self.dice.choice([ada, self.ben]))
        self.note("an admin's rows during the suspension", self.labels(admin))
        self.reinstate(admin)
        self.sync(cleo, ada)
        self.note("a reinstated device's rows", self.labels(cleo))
        self.note("an admin's rows after the suspension", self.labels(ada))

    def suspend_in_turn(self) -> None:
        """A circle gets a new key while one of its two members is suspended. The other is revoked before she has that."""
        ada, cleo, dan = self.ada, self.cleo, self.enrol("dan")
        self.sync(cleo)
        shared = cleo.call("circle", "create", "shared")["id"]
        self.decide(cleo, "circle", "add", shared, "dan")
        self.sync(ada)
        self.decide(ada, "revoke", "cleo")
        self.sync(dan)
        self.write(dan, shared, "while she was out")
        self.sync(dan)
        self.wait()
        self.reinstate(ada)
        self.decide(ada, "revoke", "dan")
        self.note("the only device with a circle's newest key syncs after its revocation", dan.insist("sync").get("error"))
        self.reinstate(ada)
        # She asks for the key, and he answers.
        cleo.insist("sync")
        self.sync(dan, cleo)
        self.note("a reinstated member's rows of that circle", self.labels(cleo))

    def hold(self) -> None:
        """A user's last device is revoked, and her paper key is used after others have written."""
        ada, cleo, dan = self.ada, self.cleo, self.enrol("dan")
        self.sync(cleo)
        self.decide(cleo, "circle", "add", self.circle, "dan")
        self.write(cleo, self.circle, "earlier in the team")
        self.sync(cleo, dan)
        paper = dan.insist("paper-key")["code"]
        dan.insist("sync")
        self.sync(ada)
        self.decide(ada, "revoke", "--device", dan.call("status")["device"])
        later = {"store": "later in the store", self.circle: "later in the team"}
        for aud, label in later.items():
            self.write(cleo, aud, label)
        self.sync(cleo)
        self.wait()
        self.note("a device whose circle has another member is revoked", dan.insist("sync").get("revoked"))
        self.note("it keeps a row", self.has(dan, "earlier in the team"))
        reply = self.join(new := self.new_phone("dan"), paper, "paper")
        self.note("a paper key on hold enrols", reply.get("error"))
        self.sync(cleo, ada)
        new.call("sync", "--timeout", 5)
        self.note("a device on hold makes a link", new.insist("link").get("error"))
        self.note("later writes that a device on hold has", [it for it in later.values() if self.has(new, it)])
        self.decide(ada, "circle", "confirm", "dan", "--safety-number", reply["safety_number"])
        self.sync(cleo)
        self.note("it syncs while a circle has not confirmed it", new.insist("sync").get("error"))
        self.note("later writes that it has once an admin has confirmed it", [it for it in later.values() if self.has(new, it)])
        self.decide(cleo, "circle", "confirm", "dan", "--safety-number", reply["safety_number"])
        self.sync(new)
        self.note("its rows once the manager has confirmed it", self.labels(new))
