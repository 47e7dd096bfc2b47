"""More stories of small stores: one that its operator restricts, admins who suspend each other, and a staff directory."""
import time

from defaults import DefaultStore

# As in defaults.py.
ANSWERS: dict[str, tuple[int, object]] = {
    "a write to a suspended store": (151, ["StoreSuspended", "pending"]),
    "a write to a full store": (151, ["StoreFull", "pending"]),
    "a newcomer to a restricted store has the earlier write, and the refused one": (152, [True, False]),
    "a revocation in a restricted store": (152, ["applied", None]),
    "writes that are not there once after the restriction": (151, []),
    "an admin suspends a second admin": (153, ["rejected", "NeedsConsent"]),
    "the three admins sync once the third has stepped in": (153, ["Suspended", None, None]),
    "a suspended admin's rows by her early paper key": (153, ["after the theft"]),
    "the thief is shut out once her victim is back, and has a later write": (153, [True, False]),
    "a thief who is an admin for less than a retention is revoked": (240, True),
    "memberships in which a store and its directory differ": (154, []),
    "users in which a store and its directory differ": (154, []),
    "what a repeated directory changes": (154, []),
}


class HostedStore(DefaultStore):
    def before_the_second_admin(self) -> None:
        self.early_key: str = self.ada.insist("paper-key")["code"]

    def device_of(self, name: str) -> str:
        return getattr(self, name).call("status")["device"]

    def restrict(self) -> None:
        """The operator suspends the store, or gives it a quota that it has used up."""
        ada, ben, store = self.ada, self.ben, self.ada.call("status")["store"]
        state, begin, end = self.dice.choice([("suspended", ["suspend", store], ["reinstate", store]), ("full", ["quota", store, 1], ["quota", store, "none"])])
        self.write(ben, "store", (labels := ["earlier"])[0])
        self.sync(ben)
        folder = self.run.servers.new_folders
        is_restricted = lambda: folder == self.run.servers.new_folders
        self.run.servers.restrict(*begin)
        # A relay that is paused or cut off follows late, so he writes until one refuses.
        deadline, error = time.monotonic() + 120, None
        while not error and is_restricted() and time.monotonic() < deadline:
            time.sleep(1)
            labels.append(f"write {len(labels)}")
            self.write(ben, "store", labels[-1])
            error = ben.insist("sync").get("error")
        dan = self.enrol("dan")
        self.sync(dan)
        if is_restricted():
            self.note(f"a write to a {state} store", [error, *ben.rows("SELECT state FROM circlestore_outbox WHERE kind = 'write' ORDER BY seq DESC")[0]])
            # A relay takes a full store's writes for a second after its start.
            self.note("a newcomer to a restricted store has the earlier write, and the refused one", [self.has(dan, "earlier"), state == "suspended" and labels[-1] in self.labels(dan)])
        self.sync(ada)
        self.note("a revocation in a restricted store", self.decide(ada, "revoke", "dan"))
        self.run.servers.restrict(*end)
        deadline = time.monotonic() + 120
        while "error" in ben.insist("sync") and time.monotonic() < deadline:
            time.sleep(0.5)
            # The order may have gone to a dead relay's folder, just before a copy with the restriction replaced that.
            if not is_restricted() and self.run.servers.is_restricted(store):
                self.run.servers.restrict(*end)
        self.sync(ada)
        arrived = self.labels(ada)
        self.note("writes that are not there once after the restriction", [it for it in labels if arrived.count(it) != 1])

    def suspend_among_three(self) -> None:
        """A thief has Ada's phone, and tries to suspend both other admins."""
        ada, ben, cleo = self.ada, self.ben, self.cleo
        for admin in (ada, ben):
            self.sync(admin)
            self.decide(admin, "admin", "add", "cleo")
        self.sync(ada)
        self.decide(ada, "revoke", "--device", self.device_of("ben"))
        self.note("an admin suspends a second admin", self.decide(ada, "revoke", "--device", self.device_of("cleo")))
        self.sync(cleo)
        proposals = cleo.rows("SELECT min(id) FROM circlestore_proposals")
        self.decide(cleo, "revoke", "--device", self.device_of("ada"))
        self.decide(cleo, "reinstate", proposals[0][0])
        self.note("the three admins sync once the third has stepped in", [it.insist("sync").get("error") for it in (ada, ben, cleo)])

    def outlast_a_thief(self) -> None:
        """A thief has Ben's phone. Ada printed a paper key before she appointed him."""
        ben, stolen = self.ben, self.device_of("ben")
        self.decide(ben, "revoke", "--device", self.device_of("ada"))
        self.write(ben, "store", "after the theft")
        self.sync(ben)
        self.wait()
        self.join(back := self.new_phone("ada"), self.early_key, "paper")
        self.sync(back)
        self.note("a suspended admin's rows by her early paper key", self.labels(back))
        self.decide(back, "revoke", "--device", stolen)
        self.write(back, "store", "after her return")
        self.sync(back)
        reply = ben.insist("sync")
        is_revoked = reply.get("revoked") is True
        has_later = any(b"after her return" in it.read_bytes() for it in ben.folder.glob("*") if it.is_file())
        self.note("the thief is shut out once her victim is back, and has a later write", [is_revoked or reply.get("error") == "Suspended", has_later])
        # Her key is senior, so it revokes a new admin outright. With a short retention he may be established, and is then only suspended.
        if self.run.retention == "7d":
            self.note("a thief who is an admin for less than a retention is revoked", is_revoked)

    def follow_a_directory(self) -> None:
        """Ada applies three days' files, and most runs are killed. Ben sees what has come of it."""
        ada, dice, path = self.ada, self.dice, self.run.root / f"{self.ada.name}.csv"
        draw = lambda: {f"ward{it}": dice.choice(["member", "manager", "read-only"]) for it in dice.sample(range(6), 2)}
        staff = {f"p{it}": draw() for it in range(24)}
        for day in range(3):
            wanted = {(name, circle, role) for name, its in staff.items() for circle, role in its.items()}
            path.write_text("id,name,circle,role\n" + "".join(f"{name},{name},{circle},{role}\n" for name, circle, role in sorted(wanted)))
            words = "directory", "apply", path, "--revoke", "--grace", "0"
            for _ in range(3):
                ada.call(*words, kill_after=dice.uniform(0.02, 0.6))
            reply = ada.insist(*words)
            assert "error" not in reply, reply
            for it in reply["invited"][:2]:
                assert "error" not in self.join(self.new_phone(it["name"]), it["code"], "invite")
            self.sync(self.ben)
            names = dict(ada.rows("SELECT id, name FROM circlestore_circles"))
            places = "SELECT name, audience, role FROM circlestore_members UNION ALL SELECT name, circle, role FROM circlestore_waiting"
            found = [(name, names.get(aud), role) for name, aud, role in self.ben.rows(places) if aud != "store" and name.startswith("p")]
            self.note("memberships in which a store and its directory differ", [it for it in {*found, *wanted} if found.count(it) != (it in wanted)])
            users = [it for it, in self.ben.rows("SELECT name FROM circlestore_users UNION ALL SELECT name FROM circlestore_codes") if it.startswith("p")]
            self.note("users in which a store and its directory differ", [it for it in {*users, *staff} if users.count(it) != (it in staff)])
            # `in_doubt` describes the store, and counts no change.
            self.note("what a repeated directory changes", [name for name, it in ada.insist(*words).items() if it and name != "in_doubt"])
            leaver, mover = dice.sample(sorted(staff), 2)
            del staff[leaver]
            staff[mover], staff[f"p{100 + day}"] = draw(), draw()
