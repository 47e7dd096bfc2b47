"""Drives real devices through the binary, and records what each was told to do and what it answered. It judges nothing."""
import functools
import gzip
import itertools
import json
import os
import random
import re
import select
import shutil
import signal
import sqlite3
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

import scenes
from defaults import DefaultStore
from disks import Disks
from files import FileStore
from handovers import HandoverStore
from hosting import HostedStore
from model import CODES, STORE_PARENTS, reference
from old_apps import OldAppStore
from retiring import RetiringStore
from servers import Cluster, Embedded
from sign_in import SignInStore
from wire import Wire

HERE = Path(__file__).parent
STOCK, SCANS, ACCOUNTS = 2500, 1500, 6
# With --behind, each device takes this many steps between the last moment at which all are current and the loss of the relay.
STEPS = 20
WATCHED = "SELECT (SELECT sum(balance) FROM account), (SELECT count(*) FROM tick)"
PARENTS = {"patient": "patient", "visit": "visit", "med": "med", "task": "task"}
INDEXED = ("task", "med", "chart")
# No write touches it, so a migration that changes wards always changes a row.
FIXED_WARD = "k99"
NOT_COPIED = shutil.ignore_patterns("*.listener", "*.doorbell", "*.new")


def definition(extra):
    parent, action = reference(extra)
    key = f"FOREIGN KEY ({'' if parent in STORE_PARENTS else 'aud, '}{parent}) REFERENCES {parent} ON DELETE {'CASCADE' if action == 'cascade' else 'SET NULL'}"
    return f"aud TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL, {parent} TEXT, slot TEXT, level INTEGER NOT NULL, label TEXT, PRIMARY KEY (aud, id), {key}"


def quote(value):
    return "NULL" if value is None else str(value) if isinstance(value, int) else f"'{value}'"


class Phone:
    """One life of one folder. A restored backup, a clone and a replacement are each another Phone."""
    EVENTS = "events"

    def __init__(self, run, user, wire, keyed, parent=None):
        self.run, self.user, self.wire, self.keyed = run, user, wire, keyed
        self.name = f"{user}~{next(run.lives)}"
        self.folder, self.follower, self.made, self.is_revoked = run.root / "devices" / self.name, None, 0, False
        self.events = open(run.root / self.EVENTS / self.name, "a")
        self.view, self.looked, self.second = parent and parent.view, -99, None
        self.has_own_disk = user.startswith("u") and int(user[1:]) % 3 == 0 and run.disks.mount(self.folder)
        self.mode = None
        # Not all, since a device with a consumer catches up in another way.
        self.has_consumer = self.EVENTS == "events" and (user == "boss" or user.startswith("u") and int(user[1:]) % 4 == 0)
        self.cursor = parent and parent.cursor
        self.environment = dict(os.environ, RUST_LOG="circlestore=info", RUST_BACKTRACE="1", **run.disks.environment(self.folder, self.folder))
        self.note("born", user=user, keyed=keyed, parent=parent and parent.name)

    def note(self, kind, /, **fields):
        self.run.note(kind, phone=self.name, **fields)

    def spawn(self, *words, **options):
        key = ["--key-file", self.run.root / "key"] if self.keyed else []
        return subprocess.Popen(list(map(str, [self.run.binary, "--json", "-C", self.folder, *key, *words])), text=True, stderr=self.events, env=self.environment, **options)

    def call(self, *words, stdin="", kill_after=None):
        began = self.run.now()
        process = self.spawn(*words, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        try:
            text = process.communicate(stdin, timeout=kill_after or 400)[0]
        except subprocess.TimeoutExpired:
            process.kill()
            process.communicate()
            if kill_after:
                self.note("fault", on="device", what=f"kill {words[0]}")
                return {"error": "(killed)"}
            text = '{"error": "(hung)"}'
        try:
            reply = json.loads(text)
        except ValueError:
            reply = {"error": "(crashed)", "message": f"exit code {process.returncode}"}
        if "error" in reply:
            self.note("error", began=began, words=[str(it)[:100] for it in words], error=reply["error"], message=reply.get("message"))
        return reply

    def ask_app(self, script, strict, kill_after):
        """As `call("sql")`, by way of the SDK in the app that is following."""
        began, app = self.run.now(), self.follower
        try:
            print(json.dumps({"script": script, "strict": strict}), file=app.stdin, flush=True)
        except BrokenPipeError:
            pass
        if select.select([app.stdout], [], [], kill_after or 400)[0]:
            reply = json.loads(app.stdout.readline() or '{"error": "(crashed)"}')
        else:
            self.stop(both=False)
            if kill_after:
                self.note("fault", on="device", what="kill sql")
                return {"error": "(killed)"}
            reply = {"error": "(hung)"}
        if "error" in reply:
            self.note("error", began=began, words=["sql", "in the app"], error=reply["error"], message=reply.get("message"))
        return reply

    def insist(self, *words, seconds=300):
        deadline = time.monotonic() + seconds
        while (reply := self.call(*words)).get("error") in ("RelayUnreachable", "SyncTimeout", "WaitTimeout") and time.monotonic() < deadline:
            time.sleep(0.3)
        return reply

    def rows(self, sql):
        return self.call("sql", "--arrays", stdin=sql).get("rows") or []

    def sync(self, seconds=20, kill_after=None):
        began = self.run.now()
        reply = self.call("sync", "--timeout", seconds, kill_after=kill_after)
        if "error" not in reply:
            self.note("sync", began=began, **{it: reply[it] for it in ("position", "pending", "revoked", "copied")})
            self.is_revoked = reply["revoked"]
        return reply

    def settle(self, seconds=300):
        deadline = time.monotonic() + seconds
        while "error" in (reply := self.sync(min(seconds, 60))) and time.monotonic() < deadline:
            time.sleep(0.5)
        return "error" not in reply

    def follow(self, mode):
        if self.follower and self.follower.poll() is not None:
            self.is_revoked = self.call("status").get("revoked")
            self.note("follower-exit", code=self.follower.returncode, revoked=self.is_revoked)
            self.follower = None
            time.sleep(0.5)
        self.mode = mode
        if not self.follower and not self.is_revoked and mode == "app":
            given = {"root": str(self.run.root), "phone": self.name, "keyed": self.keyed, "began": self.run.began, "watched": WATCHED}
            self.follower = subprocess.Popen([sys.executable, "-B", HERE / "app.py", json.dumps(given)], text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=self.events, env=self.environment)
        elif not self.follower and not self.is_revoked:
            words = {"follow": ["sync", "--follow"], "pocket": ["sync", "--follow", "--background"], "keeper": ["keeper"], "watch": ["watch", "--arrays", WATCHED]}[mode]
            with open(self.run.root / "watches" / self.name if mode == "watch" else os.devnull, "a") as out:
                self.follower = self.spawn(*words, stdin=subprocess.DEVNULL, stdout=out)

    def follow_twice(self):
        """A second process follows in the same folder, and takes over if the first is killed."""
        self.second = self.second or self.spawn("sync", "--follow", stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)

    def tidy_outbox(self):
        """As an app does that has just shown its user a failure."""
        failed = "state IN ('lost', 'rejected')"
        if ids := [it for it, in self.rows(f"SELECT id FROM circlestore_outbox WHERE {failed} AND (SELECT {failed} FROM circlestore_outbox ORDER BY seq DESC)")]:
            self.look()
            self.note("dismissed", ids=ids)
            self.call("dismiss", *ids)

    def retry(self, dice: random.Random) -> None:
        """Makes the oldest rejected writes again, mostly to circles that it has again, and one of them twice."""
        is_back = "content LIKE '%tick%' AND EXISTS (SELECT 1 FROM circlestore_circles c WHERE instr(content, c.id))" if dice.random() < 0.8 else "1"
        ids = [it for it, in self.rows(f"SELECT id FROM circlestore_outbox WHERE kind = 'write' AND state = 'rejected' AND {is_back} ORDER BY seq")]
        first = dice.choice([0, dice.randrange(len(ids) + 1)])
        for id in ids[first:first + 3] + ids[first:first + 1]:
            began = self.run.now()
            reply = self.call("retry", id)
            self.note("retry", began=began, original=id, id=reply.get("write"), error=reply.get("error"))

    def stop(self, both=True):
        if self.second and both:
            self.second.kill()
            self.second.wait()
            self.second = None
        if self.follower:
            self.follower.kill()
            self.follower.wait()
            self.follower = None

    def join(self, code, kind, dice=None):
        words = ["join", code, "--expect", kind, "--relay", ",".join(self.wire.urls)]
        reply = {"error": None}
        for _ in range(dice.choice([0, 1, 3]) if dice else 0):
            if "error" in reply:
                reply = self.call(*words, kill_after=dice.uniform(0.02, 0.6))
        if "error" in reply:
            reply = self.insist(*words)
        self.note("join", code_kind=kind, reply=reply)
        if "error" not in reply:
            self.ready()
        return reply

    def ready(self):
        self.call("local", "CREATE TABLE IF NOT EXISTS local__journal (token TEXT PRIMARY KEY, saw TEXT);"
                  + "".join(f"CREATE VIRTUAL TABLE IF NOT EXISTS search__{it} USING fts5(label, content = {it});" for it in INDEXED if self.run.has_indexes))
        self.look()

    def look(self, final=False):
        """One export: rows, conflicts, outbox and position, all of one moment. The load also chooses its next writes from it."""
        path, began = self.run.root / "views" / f"{next(self.run.looks)}.db", self.run.now()
        self.looked = began
        is_fed = self.has_consumer and self.read_feed()
        if "error" in self.call("export", path):
            return
        database = sqlite3.connect(path)
        ask = lambda sql: database.execute(sql).fetchall()
        device, position = ask("SELECT device, position FROM circlestore_export")[0]
        self.note("look", began=began, file=path.name, final=final, device=device, position=position)
        if is_fed:
            self.read_feed(path.name)
        names = [it for it, in ask("SELECT name FROM sqlite_master WHERE type = 'table' AND name NOT GLOB 'circlestore*' AND name NOT GLOB 'local*'")]
        view = {"columns": {it: [c[1] for c in ask(f"PRAGMA table_info({it})")] for it in names}, "keys": {}}
        for name in set(names) - {"tick", "stock", "scan"}:
            place = "aud" if "aud" in view["columns"][name] else "'store'"
            for aud, key in ask(f"SELECT {place}, id FROM {name}"):
                view["keys"].setdefault((name, aud), []).append(key)
        view["keys"]["ward", "store"] = [it for it in view["keys"].get(("ward", "store"), []) if it != FIXED_WARD]
        view["circles"] = [it for it, in ask("SELECT id FROM circlestore_circles")]
        view["conflicts"] = ask("SELECT DISTINCT write, audience, error = 'ParentDeleted' FROM circlestore_conflicts ORDER BY position DESC LIMIT 60")
        view["deletions"] = ask("SELECT DISTINCT write FROM circlestore_deletions ORDER BY position DESC LIMIT 12")
        # A name is NULL while the device lacks the key that sealed it. This list only chooses whom to add or remove, by name.
        view["members"] = ask("SELECT audience, name, role FROM circlestore_members WHERE name NOT NULL")
        view["waiting"] = [it for it, in ask("SELECT DISTINCT name FROM circlestore_waiting WHERE reason = 'keys-changed'")]
        database.close()
        if self.run.has_indexes and random.random() < 0.3:
            sides = [(f"SELECT '{it}', aud, id, label FROM {it}", f"SELECT '{it}', aud, id, label FROM search__{it}") for it in INDEXED]
            self.note("indexes", differences=self.rows(" UNION ALL ".join(f"SELECT * FROM ({a} EXCEPT {b})" for it in sides for a, b in (it, it[::-1]))))
        path.with_suffix(".db.gz").write_bytes(gzip.compress(path.read_bytes(), 1))
        path.unlink()
        self.view = view

    def read_feed(self, view: str | None = None) -> bool:
        """Acknowledges the last batches, and reads the next. If there are none, the consumer's copy is of the moment of that view."""
        batches = self.call("feed", "copy", *["--ack", self.cursor] * bool(self.cursor)).get("batches")
        if batches:
            self.cursor, file = batches[-1]["cursor"], f"{next(self.run.looks)}.json.gz"
            (self.run.root / "views" / file).write_bytes(gzip.compress(json.dumps(batches).encode(), 1))
            self.note("feed", file=file, view=None)
        elif batches is not None and view:
            self.note("feed", file=None, view=view)
        return batches is not None

    def search(self):
        """Whose ticks, of which audiences, are anywhere in the bytes of its files. Nothing has the folder open."""
        found = set()
        for path in self.folder.glob("*"):
            if path.is_file():
                found.update(re.findall(rb"zt(store|[0-9a-f]{24})-([a-z0-9]+)~\d+\.\d+;", path.read_bytes()))
        status = self.call("status")
        self.note("search", found=sorted((a.decode(), b.decode()) for a, b in found), status=status)

    def fill_disk(self, dice):
        """It goes on writing and syncing with little room or none."""
        self.note("fault", on="device", what="full disk")
        began = self.run.now()
        print(json.dumps({"event": "disk", "is_full": True}), file=self.events, flush=True)
        with self.run.disks.full(self.folder, dice.choice([0, 0, 16, 128])):
            for _ in range(dice.choice([2, 8])):
                write_something(self, dice, may_kill=False)
                time.sleep(0.3) if self.follower else self.sync(2)
        time.sleep(1)
        print(json.dumps({"event": "disk", "is_full": False}), file=self.events, flush=True)
        self.note("full", began=began)

    def fail_syncs(self, dice):
        """It goes on writing and syncing while its disk fails every sync, or just one of each command's. Its follower may be killed before the disk is well again."""
        self.note("fault", on="device", what="failing syncs")
        began = self.run.now()
        print(json.dumps({"event": "disk", "is_failing": True}), file=self.events, flush=True)
        self.environment.update(dice.choice([{}, {"FAULT_ONLY": "1"}, {"FAULT_ONLY": "2"}]))
        with self.run.disks.failing(self.folder):
            for _ in range(dice.choice([1, 4])):
                write_something(self, dice, may_kill=False)
                time.sleep(0.3) if self.follower else self.sync(2)
            if dice.random() < 0.3:
                self.stop()
        self.environment.pop("FAULT_ONLY", None)
        time.sleep(1)
        print(json.dumps({"event": "disk", "is_failing": False}), file=self.events, flush=True)
        self.note("failing", began=began)

    def token(self):
        self.made += 1
        return f"{self.name}.{self.made}"

    def commit(self, shape, token, changes, strict=False, kill_after=None, wait=False):
        """Each change is (insert | update | delete | new key, table, audience, row). The transaction first notes what it sees of each row and parent."""
        changes = changes + [("insert", "tick", it, {"label": f"zt{it}-{token};"}) for it in sorted({it[2] for it in changes})]
        reads, statements = [], []
        for change, table, aud, row in changes:
            columns = self.view["columns"][table]
            place = f" AND aud = '{aud}'" if "aud" in columns else ""
            where = f"WHERE id = {quote(row.get('id'))}{place}"
            whole = ", ".join(f"'{it}', {it}" for it in columns if it != "aud" and not it.startswith("added"))
            parent = next((it for it in PARENTS if row.get(it)), None)
            born = f"(SELECT born FROM {parent} WHERE id = '{row[parent]}'{place if parent in ('med', 'task') else ''})" if parent else "NULL"
            if table == "locker":
                # Its place is taken by the number of times that the table's key had changed.
                born = "(SELECT rekeyings FROM meta)"
            parent, parent_label = reference(table)[0], "NULL"
            if parent in row:
                parent_label = f"(SELECT label FROM {parent} WHERE id = {quote(row[parent])}{place * (parent not in STORE_PARENTS)})"
            if table not in ("tick", "stock", "scan"):
                children = f", json((SELECT json_group_array(json_object('id', id, 'med', med, 'label', label)) FROM intake WHERE '{table}' = 'med' AND aud = '{aud}' AND med = '{row.get('id')}'))"
                reads.append(f"json_array(json((SELECT json_object({whole}) FROM {table} {where})), {born}, {parent_label}{children * (change == 'new key')})")
            values = {name: f"{name} + {it['add']}" if isinstance(it, dict) else f"{it * 1000} + (SELECT version FROM meta)" if name == "level"
                      else f"{quote(it)} || (SELECT coalesce(suffix, '') FROM meta)" if name in CODES else quote(it) for name, it in row.items()}
            if change == "insert":
                values.update({"aud": quote(aud)} if place else {"twin": values["id"]} if table == "locker" else {})
                merge = " ON CONFLICT DO UPDATE SET balance = balance + excluded.balance, label = excluded.label" if table == "basket" else ""
                statements.append(f"INSERT INTO {table} ({', '.join(values)}) VALUES ({', '.join(values.values())}){merge}")
            elif change == "update":
                statements.append(f"UPDATE {table} SET {', '.join(f'{name} = {it}' for name, it in values.items() if name != 'id')} {where}")
            elif change == "new key":
                statements.append(f"UPDATE {table} SET id = {values['to']}, label = {values['label']} {where}")
            else:
                statements.append(f"DELETE FROM {table} {where}")
        recall = f"SELECT saw FROM local__journal WHERE token = '{token}'"
        script = ";\n".join([f"INSERT INTO local__journal VALUES ('{token}', json_array({', '.join(reads)}))", *statements, recall])
        began = self.run.now()
        if self.mode == "app" and self.follower and self.follower.poll() is None:
            reply = self.ask_app(script, strict, kill_after)
        else:
            reply = self.call("sql", "--arrays", *["--strict"] * strict, stdin=script, kill_after=kill_after)
        if reply.get("error") == "(killed)":
            last = "SELECT id FROM circlestore_outbox WHERE kind = 'write' ORDER BY seq DESC LIMIT 1"
            for saw, write in self.rows(f"SELECT saw, ({last}) FROM ({recall})"):
                reply = {"rows": [[saw]], "write": write}
        self.note("write", began=began, shape=shape, token=token, changes=changes, strict=strict, id=reply.get("write"), error=reply.get("error"),
                  saw=json.loads(reply["rows"][0][0]) if "rows" in reply else None)
        if "error" not in reply:
            for change, table, aud, row in changes:
                keys = self.view["keys"].setdefault((table, aud), [])
                if change == "insert" and "id" in row and table not in ("stock", "scan"):
                    keys.append(row["id"])
                elif change == "delete" and row["id"] in keys:
                    keys.remove(row["id"])
        return reply

    def order(self, shape, *words, meanwhile=lambda: None):
        """A command that queues items: a restore, a dismissal, an undo, a move, a migration or a change of members.

        A scene passes `meanwhile` to do what a follower can do between the call and the recorder's next read."""
        began, named = self.run.now(), {}
        # The log does not show which deleted rows a write names. They are those that the call takes off its device's list.
        listed = lambda: self.rows(f"SELECT audience, position, change, table_name, content ->> 'id' FROM circlestore_deletions WHERE write = '{words[2 if shape == 'restore' else 1]}'")
        before = listed() if shape in ("restore", "undo") else []
        reply = self.call(*words)
        ids = reply.get("writes") or [it["id"] for it in reply.get("circles", [])] or [reply.get("id")] if "error" not in reply else []
        if ids and shape in ("restore", "undo"):
            meanwhile()
            after = listed()
            contents = self.rows(f"SELECT id, content FROM circlestore_outbox WHERE id IN ({', '.join(map(quote, ids))}) ORDER BY seq")
            named = {"taken": [it for it in before if it not in after], "still_listed": after, "contents": {id: json.loads(it) for id, it in contents}}
        self.note("order", began=began, shape=shape, words=list(map(str, words)), ids=[] if shape == "create" else [it for it in ids if it], error=reply.get("error"), reply=reply, **named)
        return reply


class SmallStorePhone(Phone):
    """A device of a store that the model does not follow. Only its errors are recorded."""
    EVENTS = "logs"

    def note(self, kind: str, /, **fields: object) -> None:
        if kind == "error":
            super().note(kind, **fields)


def write_something(phone, dice, may_kill=True):
    """Few keys, so that devices compete for them."""
    view, token = phone.view, phone.token()
    circles = view["circles"]
    circle = dice.choice(circles) if circles else None
    anywhere = dice.choice(["store", circle or "store"])
    label = {"label": token}
    keys = lambda table, aud="store": view["keys"].get((table, aud), [])
    old = lambda table, aud="store": dice.choice(keys(table, aud) or ["none"])
    fresh = lambda table, aud="store", among=40: dice.choice([it for it in (f"k{n}" for n in range(among)) if it not in keys(table, aud)][:phone.run.choices] or ["k0"])
    slot = lambda among=90: dice.choice([None, f"s{dice.randrange(among)}"])
    insert = lambda table, aud="store", among=40, **row: ("insert", table, aud, {"id": fresh(table, aud, among), **label, **row})
    update = lambda table, aud="store", **row: ("update", table, aud, {"id": old(table, aud), **(row or label)})
    delete = lambda table, aud="store": ("delete", table, aud, {"id": old(table, aud)})
    new_key = lambda table, aud, among: ("new key", table, aud, {"id": old(table, aud), "to": fresh(table, aud, among), **label})
    note = lambda aud, visit: ("insert", "note", aud, {"visit": visit, **label})
    level, amount = dice.randrange(1, 10**6), dice.randint(1, 60)
    giver, taker = dice.sample(range(ACCOUNTS), 2)
    pay = lambda table, aud, key, sum: ("update", table, aud, {"id": f"k{key}", "balance": {"add": sum}})
    extra = dice.choice([it for it in view["columns"] if it.startswith("extra")] or ["chart"])
    parent = reference(extra)[0]
    widened = dice.choice([(t, c) for t in ("patient", "task") for c in view["columns"][t] if c.startswith("added")] or [("patient", "room")])
    visit, patient, med, ward = old("visit"), fresh("patient"), fresh("med", circle), fresh("ward")
    many = lambda table, aud, among: [("update", table, aud, {"id": f"k{n}", "label": f"{token} {n} " + "x" * 60}) for n in dice.sample(range(among), dice.choice([5, 40, 250]))]
    shapes = [
        (6, "claim", lambda: [insert("patient", born=token, slot=slot())]),
        (3, "reclaim", lambda: [update("patient", slot=f"s{dice.randrange(90)}", **label)]),
        (3, "edit", lambda: [update("patient", **{dice.choice(["label", "room"]): token}), update("visit")]),
        (1.5, "delete patient", lambda: [delete("patient")]),
        (6, "visit", lambda: [insert("visit", among=60, born=token, patient=old("patient"))]),
        (3, "first", lambda: [update("visit", carer=token)]),
        (1, "delete visit", lambda: [delete("visit")]),
        (2, "trolley", lambda: [dice.choice([insert("trolley", among=200, patient=old("patient")), update("trolley", patient=old("patient"), **label), delete("trolley")])]),
        (1, "bill", lambda: [dice.choice([insert("bill", among=4, patient=old("patient")), delete("bill")])]),
        (5, "transfer", lambda: [pay("account", "store", giver, -amount), pay("account", "store", taker, amount)]),
        (2, "upsert", lambda: [dice.choice([("insert", "basket", "store", {"id": f"k{giver}", "balance": amount, **label})] * 3 + [delete("basket")])]),
        (4 if ("store", phone.user, "admin") in view["members"] else 0.2, "price", lambda: [dice.choice([insert("price"), update("price"), delete("price")])]),
        (1.5, "stock", lambda: many("stock", "store", STOCK)),
        (1.5, "heavy", lambda: [("update", "scan" if anywhere != "store" else "stock", anywhere, {"id": "k0", "label": token + " heavy" * 7000})]),
        (3, "dose", lambda: [dice.choice([insert("dose", among=400, level=level), update("dose", level=level), delete("dose")])]),
        (3, "task", lambda: [insert("task", anywhere, 400, born=token, patient=dice.choice([None, old("patient")]))]),
        (3, "step", lambda: [dice.choice([insert("step", anywhere, 900, task=old("task", anywhere), id=token), update("task", anywhere), update("step", anywhere)])]),
        (1.5, "delete task", lambda: [delete("task", anywhere)]),
        (2, "ward", lambda: [dice.choice([insert("ward", id=ward, code=ward)] * 3 + [update("ward"), delete("ward")])]),
        (2.5, "bed", lambda: [dice.choice([insert("bed", among=200, ward=old("ward")), update("bed", ward=old("ward"), **label)])]),
        (3, "locker", lambda: dice.choice([[insert("locker", id=token)]] * 2 + [[update("locker"), update("visit")], [delete("locker")]])),
        (2, "added column", lambda: [update(widened[0], anywhere if widened[0] == "task" else "store", **{widened[1]: token}, **label)]),
    ]
    if circle:
        shapes += [
            (5, "med", lambda: [insert("med", circle, born=token, patient=old("patient"), slot=slot(30))]),
            (3, "circle first", lambda: [update("med", circle, carer=token)]),
            (3, "intake", lambda: [insert("intake", circle, 300, med=old("med", circle))]),
            (1, "delete med", lambda: [delete("med", circle)]),
            (2, "note", lambda: [note(circle, visit)]),
            (5, "clock in", lambda: [("update", "visit", "store", {"id": visit, **label}), note(circle, visit)]),
            (2, "two circles", lambda: [note(it, visit) for it in dice.sample(circles, min(2, len(circles)))]),
            (3, "admit", lambda: [insert("patient", id=patient, born=token, slot=slot()), insert("med", circle, id=med, born=token, patient=patient, slot=slot(30))]),
            (3, "guarded", lambda: [update("patient"), insert("med", circle, born=token, patient=old("patient"), slot=slot(30))]),
            (3, "spend", lambda: [dice.choice([pay("purse", circle, 0, dice.choice([amount, -amount])), insert("purse", circle, 1, balance=100)])
                                  if keys("purse", circle) else ("insert", "purse", circle, {"id": "k0", "balance": 100}),
                                  pay("account", "store", giver, -1), pay("account", "store", taker, 1)]),
            (3, "chart", lambda: [insert("dose", among=400, level=level), insert("chart", circle, 200, level=level, patient=dice.choice([None, old("patient")]))]),
            (9, "extra", lambda: [insert(extra, circle, 200, level=level, **{parent: dice.choice([None] + [old(parent, circle if parent == "med" else "store")] * 4)},
                                        **({"slot": slot(60)} if extra != "chart" else {}))] + [update("patient")] * (dice.random() < 0.3)),
            (2, "edit extra", lambda: [dice.choice([update(extra, circle, level=level), update(extra, circle), delete(extra, circle)])]),
            (2.5, "new key", lambda: [dice.choice([new_key("med", circle, 40)] * 3 + [new_key("intake", circle, 300), new_key("bill", "store", 4)])]),
            (3, "cot", lambda: [dice.choice([insert("cot", circle, 200, ward=old("ward"))] * 2 + [update("cot", circle, ward=old("ward"), **label)])] + [update("ward")] * (dice.random() < 0.3)),
            (0.5, "discharge", lambda: [delete("patient"), update("task", circle)]),
        ]
        if circle in phone.run.large_circles:
            shapes.append((2, "scan", lambda: many("scan", circle, SCANS)))
    # Each seed favours other shapes, and a table that fills up is deleted from more often.
    crowded = {"delete patient": len(keys("patient")) / 12, "delete visit": len(keys("visit")) / 20, "delete med": len(keys("med", circle)) / 12}
    _, shape, make = dice.choices(shapes, [weight * phone.run.liking(name) * crowded.get(name, 1) for weight, name, _ in shapes])[0]
    changes = make()
    if shape == "heavy" and anywhere not in ("store", *phone.run.first_circles):
        return
    if shape == "new key" and changes[0][3]["id"] == changes[0][3]["to"]:
        return
    if shape == "spend" and changes[0][0] == "insert":
        changes[0] = ("insert", "purse", circle, {"id": "k0", "balance": 100})
    is_strict = shape in ("edit", "delete visit", "delete med", "step") and dice.random() < 0.3
    phone.commit(shape, token, changes, is_strict, dice.uniform(0.002, 0.03) if dice.random() < 0.03 and may_kill else None)


def resolve_something(phone, dice):
    view = phone.view
    what = dice.choice(["restore", "restore", "restore", "dismiss", "dismiss", "undo", "undo", "move", "move"])
    if what in ("restore", "dismiss") and view["conflicts"]:
        write, aud, _ = dice.choices(view["conflicts"], [1 + 4 * it[2] for it in view["conflicts"]])[0]
        phone.order(what, "conflicts", what, write, *(["--in", aud] if dice.random() < 0.3 else []))
    elif what == "undo" and view["deletions"]:
        phone.order(what, "undo", dice.choice(view["deletions"])[0])
    elif what == "move" and view["circles"]:
        source, target = dice.sample(["store", *view["circles"]], 2)
        table = "task" if "store" in (source, target) else dice.choice(["task", "med"] + [it for it in view["columns"] if it.startswith("extra")][:1])
        free = [it for it in view["keys"].get((table, source), []) if it not in view["keys"].get((table, target), [])]
        if free:
            phone.order(what, "row", "move", table, dice.choice(free), "--from", source, "--to", target)


def change_members(phone, dice):
    """The boss and the witness stay in every circle, so that each has a manager and its log can be read."""
    members = phone.view["members"]
    managed = [aud for aud, name, role in members if name == phone.user and role == "manager"]
    if not managed:
        return
    circle = dice.choice(managed)
    ordinary = lambda aud: [name for it, name, _ in members if it == aud and name.startswith("u") and name != phone.user]
    inside = ordinary(circle)
    outside = [it for it in ordinary("store") if it not in inside]
    roll = dice.random()
    if roll < 0.03:
        phone.order("close", "circle", "close", circle)
        if dice.random() < 0.7:
            phone.sync(3)
        phone.order("close", "circle", "reopen", circle)
    elif roll < 0.06:
        # The boss has every key, so his reset may give up none. Anyone else's must be refused if it would.
        phone.order("reset", "reset", circle, *["--destroy"] * (phone.user == "boss"))
    elif roll < 0.085 and phone.user != "boss":
        phone.order("remove", "circle", "leave", circle)
    elif inside and roll < 0.15:
        phone.order("role", "circle", "add", circle, dice.choice(inside), *dice.choice([["--read-only"], ["--manager"], []]))
    elif inside and roll < 0.1 + len(inside) / 22:
        user = dice.choice(inside)
        phone.order("remove", "circle", "remove", circle, user)
        if dice.random() < 0.4:
            if dice.random() < 0.5:
                phone.sync(3)
            phone.order("add", "circle", "add", circle, user)
    elif outside:
        phone.order("add", "circle", "add", circle, dice.choice(outside), *["--manager"] * (dice.random() < 0.2))


class Run:
    def __init__(self, root, binary, node_program, embedded, options):
        seed, seconds, control, pace, storm, restore = options.seed, options.seconds, options.control, options.pace, options.storm, options.restore
        self.resets, self.has_apps, self.only_keys = options.reset, options.sdk, options.keys
        self.falls_behind, self.is_trimmed, self.has_mirror = options.behind, options.trimmed, options.mirror
        self.root, self.binary, self.node_program, self.seed, self.seconds = root, binary, node_program, seed, seconds
        self.storm = {"migrations": 3, "churn": 5, "resolving": 3, "new lives": 2, "heavy": 4, "extra": 2, "delete patient": 2} if storm else {}
        self.is_embedded, self.control, self.pace, self.dice = embedded, control, pace, random.Random(seed)
        for name in ("devices", "events", "views", "watches", "logs", "data"):
            (root / name).mkdir(parents=True)
        (root / "key").write_text(os.urandom(32).hex())
        self.record, self.began, self.until = os.open(root / "record.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT), time.monotonic(), None
        self.lives, self.looks, self.numbers, self.circles_made = (itertools.count(1) for _ in range(4))
        self.phones, self.wires, self.large_circles, self.office, self.is_auditing = {}, [], [], threading.Lock(), True
        self.disks, self.passes, self.restores, self.has_old_backup = Disks(root), {}, restore, False
        self.first_circles, self.invited, self.witnessed, self.choices = [], [], 0, self.dice.choice([3, 10, 30])
        self.has_custodian, self.is_imported, self.has_indexes, self.dismisses = (self.dice.random() < 0.5 for _ in range(4))
        self.file_store: FileStore | None = None
        self.plays_scenes, self.redirects = options.scenes, options.redirects

    @functools.cache
    def liking(self, what):
        return self.storm.get(what) or random.Random(f"{self.seed} {what}").choice([0.2, 1, 1, 1, 3])

    def now(self):
        return time.monotonic() - self.began

    def note(self, kind, /, **fields):
        os.write(self.record, (json.dumps({"t": self.now(), "kind": kind, **fields}) + "\n").encode())

    def is_going(self):
        return self.until is not None and self.now() < self.until

    def rest(self, seconds):
        time.sleep(max(0, min(seconds, self.until - self.now())))
        return self.is_going()

    def phone(self, user, keyed, wire=None, parent=None):
        if not wire:
            self.wires.append(wire := Wire(self.servers.relays))
        phone = Phone(self, user, wire, keyed, parent)
        self.phones[phone.name] = phone
        return phone

    def retire(self, phone, why):
        phone.stop()
        phone.note("retired", why=why)
        del self.phones[phone.name]
        if not os.environ.get("KEEP_FOLDERS"):
            self.disks.unmount(phone.folder)
            shutil.rmtree(phone.folder, ignore_errors=True)

    def code(self, *words):
        with self.office:
            return self.admin.insist(*words).get("code")

    def enrol(self, user, keyed, wire=None, dice=None):
        phone = self.phone(user, keyed, wire)
        code = self.code("invite", user)
        if dice and dice.random() < 0.7:
            # She is put in a circle before she joins, and must ask its members for the key.
            self.invited.append(user)
            self.rest(dice.uniform(1, 5))
        assert "error" not in phone.join(code, "invite", dice), f"{phone.name} could not join"
        return phone

    def thread(self, name, work, *arguments):
        def guarded():
            try:
                work(random.Random(f"{self.seed} {name}"), *arguments)
            except Exception:
                self.note("recorder-failed", thread=name, trace=traceback.format_exc())
        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def go(self):
        retention = self.dice.choice(["10s", "10s", "10s", "20s", "7d"])
        self.retention = retention = "8s" if self.is_trimmed or self.plays_scenes else "7d" if self.control or self.restores else "8s" if self.storm else retention
        flags = ["--retention", retention, "--least-saving-bytes", self.dice.choice([1, 1, 30000]), "--write-cost-bytes", self.dice.choice([300, 3000])]
        self.loss_window = 30_000_000 if self.plays_scenes else self.dice.choice([30_000_000] * 3 + [300])
        self.note("settings", mirror=self.has_mirror, dismisses=self.dismisses, custodian=self.has_custodian, loss_window=self.loss_window, seed=self.seed, seconds=self.seconds, embedded=self.is_embedded, flags=flags, wall=time.time() - self.now())
        self.servers = (Embedded if self.is_embedded else Cluster)(self, flags)
        try:
            assert self.servers.await_whole(), "the servers did not start"
            self.found()
            self.until = self.now() + self.seconds
            self.note("load")
            if self.plays_scenes:
                scenes.play(self)
            else:
                self.load()
            self.finish()
            if self.restores:
                self.restore()
            if self.resets:
                self.give_up_a_key()
        finally:
            for phone in list(self.phones.values()):
                phone.stop()
            self.servers.down()
            self.disks.close()

    def load(self) -> None:
        threads = [self.thread(f"server {n}", it) for n, it in enumerate(self.servers.tormentors())]
        threads += [self.thread(it.name, self.live, it, mode) for it, mode in self.crowd]
        threads += [self.thread(it.name, self.keep, it) for it in self.keepers]
        threads += [self.thread("admin", self.administer), self.thread("boss", self.manage)]
        threads += [self.thread("defaults", self.use_defaults), self.thread("hosting", self.host_stores), self.thread("files", self.share_files)] if not self.control else []
        stories = {HandoverStore: HandoverStore.hand_over, RetiringStore: RetiringStore.retire_meanwhile, OldAppStore: OldAppStore.stay_behind, SignInStore: SignInStore.sign_in}
        threads += [self.thread(kind.__name__, self.tell, kind, [[story]]) for kind, story in stories.items() if not self.control]
        threads += [self.thread("old backup", self.back_up_early)] if self.restores and not self.is_trimmed else []
        for thread in threads:
            thread.join()

    def found(self):
        self.admin = admin = self.phone("admin", False)
        (self.root / "schema.sql").write_text(f"PRAGMA circlestore_loss_window = {self.loss_window};\n" + (HERE / "schema.sql").read_text())
        row = lambda table, aud, key, **values: ("insert", table, aud, {"id": f"k{key}", **values})
        first = ([row("meta", "store", 0, version=0), ("insert", "ward", "store", {"id": FIXED_WARD, "code": FIXED_WARD})] + [row("account", "store", n, balance=100) for n in range(ACCOUNTS)]
                 + [row("stock", "store", n, label="new") for n in range(STOCK)])
        more = ["--custodian", "witness"] * self.has_custodian
        if self.is_imported:
            with sqlite3.connect(self.root / "old-app.db") as source:
                source.executescript((HERE / "schema.sql").read_text())
                for _, table, _, values in first:
                    source.execute(f"INSERT INTO {table} ({', '.join(values)}) VALUES (?, ?)", list(values.values()))
            self.note("imported", rows=first)
            more += ["--from", self.root / "old-app.db"]
        reply = admin.insist("init", "--relay", ",".join(admin.wire.urls), "--schema", self.root / "schema.sql", "--user", "admin", *more)
        assert "store" in reply, reply
        admin.ready()
        if self.has_custodian:
            self.witness = self.phone("witness", False)
            self.witness.join(reply["custodian"], "paper")
        else:
            self.witness = self.enrol("witness", False)
        self.auditor = self.thread("auditor", self.audit)
        self.boss, self.deputy = self.enrol("boss", True), self.enrol("deputy", False)
        self.keepers = [self.enrol(f"keeper{n}", n == 1) for n in range(self.dice.choice([1, 2]))]
        modes = ["follow"] * 5 + ["watch"] * 2 + ["pocket"] * 3 + ["sometimes"] * 4 + ["away"] * 3
        modes[:5] = ["app"] * 5 if self.has_apps else modes[:5]
        self.crowd = [(self.enrol(f"u{next(self.numbers)}", n % 2 == 0), mode) for n, mode in enumerate(modes)]
        if self.restores:
            # It sleeps until the relay has been restored, and so has read no further than the backup.
            self.sleeper = self.phones.pop(self.enrol("sleeper", False).name)
        admin.settle()
        admin.order("grant", "creators", "everyone")
        admin.order("grant", "consent", "off")
        admin.order("grant", "admin", "add", "deputy")
        for keeper in self.keepers:
            admin.order("keeper", "keeper", "trust", keeper.user)
        if not self.is_imported:
            admin.commit("first rows", admin.token(), first)
        admin.settle()
        self.boss.settle()
        for n in range(4):
            circle = self.boss.order("create", "circle", "create", f"team{n}")["id"]
            self.boss.order("add", "circle", "add", circle, *["witness"] * (not self.has_custodian), *[it.user for it, _ in self.dice.sample(self.crowd, 8)])
            self.first_circles.append(circle)
            if n < 2:
                self.large_circles.append(circle)
            self.boss.commit("first rows", self.boss.token(), [row("scan", circle, key, label="new") for key in range(SCANS if n < 2 else 1)])
        for phone in [self.boss, *self.phones.values()]:
            phone.settle()
            phone.look()

    def use_defaults(self, dice: random.Random) -> None:
        self.tell(dice, DefaultStore, [[DefaultStore.suspend, DefaultStore.act_alone], [DefaultStore.suspend_in_turn], [DefaultStore.hold]])

    def host_stores(self, dice: random.Random) -> None:
        """A relay with a mirror loses its folder too often to keep a restriction."""
        self.tell(dice, HostedStore, [[HostedStore.restrict] * (not self.has_mirror) + [HostedStore.suspend_among_three], [HostedStore.follow_a_directory, HostedStore.outlast_a_thief]])

    def share_files(self, dice: random.Random) -> None:
        self.file_store = FileStore(self, dice, SmallStorePhone)
        self.file_store.share()

    def read_files(self, _: random.Random) -> None:
        if self.file_store:
            self.file_store.read_all()
            self.file_store.search_servers()

    def tell(self, dice: random.Random, kind: type[DefaultStore], stories: list[list]) -> None:
        """Goes through each story at least once, and on for as long as the faults last."""
        for number, steps in enumerate(itertools.cycle(dice.sample(stories, len(stories)))):
            if number >= len(stories) and not self.is_going():
                return
            store = kind(self, dice, SmallStorePhone)
            for step in steps:
                step(store)

    def audit(self, _):
        """Reads each audience's writes and roster before it is trimmed. The witness is never harmed, and writes nothing."""
        witness, readers = self.witness, {}

        def read(_, aud, kind, pause, *words):
            after, is_last = 0, False
            while not is_last:
                is_last, through = not self.is_auditing, self.witnessed
                reply = (witness.insist if is_last else witness.call)("log", *words, "--after", after, "--limit", 10**6, *(["--circle", aud] if aud != "store" else []))
                if "error" not in reply:
                    self.note(kind, aud=aud, asked=after, through=through, **reply)
                    after = max([after] + [it["position"] for it in reply["entries"]])
                time.sleep(0 if is_last else pause)

        while self.is_auditing:
            witness.follow("follow")
            status = witness.call("status")
            self.witnessed = status.get("position", self.witnessed)
            for aud, it in status.get("audiences", {}).items():
                if it["state"] == "ready" and aud not in readers:
                    readers[aud] = self.thread(f"auditor of {aud}", read, aud, "audit", 1.5)
                    readers[aud, "roster"] = self.thread(f"auditor of the roster of {aud}", read, aud, "roster", 2.5, "--roster")
            if self.now() > witness.looked + 8:
                witness.look()
            time.sleep(0.7)
        for reader in readers.values():
            reader.join()

    def keep(self, dice, keeper):
        while self.is_going():
            keeper.follow("keeper")
            self.rest(dice.uniform(5, 40))
            keeper.look()
            if dice.random() < 0.5 and self.is_going():
                keeper.note("fault", on="device", what="kill keeper")
                keeper.stop()
                self.rest(dice.choice([0, 0, 5]))

    def manage(self, dice):
        boss = self.boss
        while self.rest(dice.uniform(0.3, 2.5)):
            boss.sync(5) if self.has_custodian else boss.follow("follow")
            if self.now() > boss.looked + 4:
                boss.look()
                for user in boss.view["waiting"]:
                    boss.order("confirm", "circle", "confirm", user, "--unverified")
                for circle, in boss.rows("SELECT id FROM circlestore_circles WHERE closed"):
                    boss.order("close", "circle", "reopen", circle)
            change_members(boss, dice)
            while self.invited:
                user = self.invited.pop()
                boss.sync(3)
                reply = boss.order("add", "circle", "add", dice.choice(self.first_circles), user, *["--manager"] * (dice.random() < 0.5))
                self.passes.update({user: it for it in reply.get("passes", {}).values()})
            write_something(boss, dice)

    def administer(self, dice):
        """The admin is in no circle. She makes one migration at a time, at times with her deputy, and goes on from the schema that its verdict leaves."""
        admin, text = self.admin, (HERE / "schema.sql").read_text()
        tables = {name: re.sub(r"/\*.*?\*/", "", body) for name, body in re.findall(r"CREATE TABLE (\w+) \((.*)\);", text)}
        indexes, added, numbers = {}, [], itertools.count(1)

        def rebuild(name, raise_level):
            columns = admin.view["columns"][name]
            body = tables[name].replace("label TEXT", f"label TEXT CHECK (label != 'never {next(numbers)}')", 1)
            values = ", ".join("level + 1" if it == "level" and raise_level else it for it in columns)
            index = f"CREATE UNIQUE INDEX one_{next(numbers)} ON {name} (aud, slot);" if indexes.get(name.split("_")[0]) else ""
            return f"CREATE TABLE new_{name} ({body}); INSERT INTO new_{name} ({', '.join(columns)}) SELECT {values} FROM {name}; DROP TABLE {name}; ALTER TABLE new_{name} RENAME TO {name}; {index}\n"

        due = self.now() + 3
        while self.rest(dice.uniform(0.5, 2)):
            with self.office:
                admin.follow("follow")
                if self.now() > admin.looked + 6 or self.now() > due:
                    admin.look()
                write_something(admin, dice)
                if dice.random() < 0.1 and (inside := [it for it in admin.view["members"] if it[0] != "store" and it[1].startswith("u")]):
                    admin.order("remove", "circle", "remove", *dice.choice(inside)[:2])
                users = [it[1:] for it in admin.view["members"] if it[0] == "store" and it[1].startswith("u")]
                if dice.random() < 0.06:
                    deputies = [name for name, role in users if role == "admin"]
                    admin.order("grant", "admin", *(["remove", dice.choice(deputies)] if len(deputies) > 1 else ["add", dice.choice(users)[0]]))
                elif dice.random() < 0.01:
                    admin.order("reset", "reset", "store", "--destroy")
                elif dice.random() < 0.02:
                    for word in ("distrust", "trust"):
                        admin.order("keeper", "keeper", word, self.keepers[0].user)
                        admin.sync(5)
                if self.now() < due:
                    continue
                extras, n = [it for it in admin.view["columns"] if it.startswith("extra")], next(numbers)
                added = [(t, c) for t in ("patient", "task") for c in admin.view["columns"][t] if c.startswith("added")]
                tables.update({it: definition(it) for it in extras})
                kinds = ["convert", "convert", "rebuild", "delete"] + ["create"] * (0, 3, 9)[(len(extras) < 4) + (not extras)] + ["widen"] * (len(added) < 2) + ["narrow"] * bool(added)
                kinds = [] if self.only_keys else kinds + (["rename", "unique", "drop"] if extras else [])
                kind = dice.choice(kinds + ["recode", "recode", "rekey", "rekey", "recode half", "update key"])
                if self.has_old_backup and kind not in ("create", "widen"):
                    # Rows cannot be restated across a migration that rewrites a table.
                    continue
                table, column = dice.choice(extras or [None]), None
                if kind == "convert":
                    ddl = "".join(rebuild(it, True) for it in ["dose", "chart", *extras]) + "UPDATE meta SET version = version + 1;"
                elif kind == "rebuild":
                    ddl = rebuild(table := dice.choice(["visit", "med", "trolley", "intake", "purse", "step"]), False)
                elif kind == "create":
                    ddl = f"CREATE TABLE {(table := f'extra{n * 7 + dice.randrange(7)}')} ({definition(table)});"
                elif kind == "delete":
                    table = dice.choice(["visit", "trolley", "dose"])
                    ddl = f"DELETE FROM {table} WHERE id = '{(column := dice.choice(admin.view['keys'].get((table, 'store')) or ['k0']))}';"
                elif kind == "recode":
                    ddl = "".join(f"UPDATE {it} SET {name} = {name} || '+';" for it, name in dice.sample([("ward", "code"), ("bed", "ward"), ("cot", "ward")], 3))
                    ddl += "UPDATE meta SET suffix = coalesce(suffix, '') || '+';"
                elif kind in ("recode half", "update key"):
                    ddl = "UPDATE ward SET code = code || '+';" if kind == "recode half" else "UPDATE ward SET id = id || 'x';"
                elif kind == "rekey":
                    key = "id" if admin.rows("SELECT rekeyings % 2 FROM meta") == [[1]] else "id, twin"
                    ddl = (f"CREATE TABLE new_locker (id TEXT NOT NULL, twin TEXT NOT NULL, label TEXT, PRIMARY KEY ({key})); INSERT INTO new_locker SELECT id, twin, label FROM locker;"
                           "DROP TABLE locker; ALTER TABLE new_locker RENAME TO locker; UPDATE meta SET rekeyings = coalesce(rekeyings, 0) + 1;")
                elif kind == "widen":
                    table, column = dice.choice(["patient", "task"]), f"added{n}"
                    ddl = f"ALTER TABLE {table} ADD COLUMN {column} TEXT;"
                elif kind == "narrow":
                    table, column = dice.choice(added)
                    ddl = f"ALTER TABLE {table} DROP COLUMN {column};"
                else:
                    ddl = {"rename": f"ALTER TABLE {table} RENAME TO {table.split('_')[0]}_{n};", "drop": f"DROP TABLE {table};",
                           "unique": f"CREATE UNIQUE INDEX one_{n} ON {table} (aud, slot);"}[kind]
                (self.root / "migration.sql").write_text(ddl)
                # Two admins may queue one migration, and just one of them must apply.
                authors = [admin, self.deputy] if dice.random() < 0.3 and "error" not in self.deputy.sync(5) else [admin]
                authors.reverse()
                for author in authors:
                    seen = author.call("status").get("position")
                    reply = author.order("migrate", "migrate", self.root / "migration.sql", "--destroy")
                    self.note("migration", id=reply.get("id"), what=kind, table=table, column=column, ddl=ddl, seen=seen, is_raced=len(authors) > 1)
                    if author is not admin:
                        admin.stop()
                if kind == "unique" and "id" in reply:
                    indexes[table.split("_")[0]] = True
                for author in dice.sample(authors, len(authors)) + [admin]:
                    author.settle(20 if self.control else 300)
                admin.look()
                due = self.now() + dice.uniform(3, 12) / self.liking("migrations")

    def copy_of(self, phone, wire=None):
        phone.stop()
        copy = self.phone(phone.user, phone.keyed, wire, phone)
        shutil.copytree(phone.folder, copy.folder, ignore=NOT_COPIED, dirs_exist_ok=True)
        return copy

    def change_life(self, phone, dice, backup):
        """Something that ends or doubles a device. Returns the device and the backup with which its owner goes on."""
        what = "restore" if backup and dice.random() < 0.7 else dice.choice(["backup", "backup", "backup", "clone", "link", "paper", "replace", "revoke", "rekey"])
        phone.wire.mend()
        phone.note("fault", on="life", what=what)
        if what == "backup":
            if backup:
                self.retire(backup, "backup never used")
            if dice.random() < 0.5:
                phone.stop()
                for _ in range(3):
                    write_something(phone, dice)
            return phone, self.copy_of(phone, phone.wire)
        if what == "restore":
            phone.look()
            self.retire(phone, "restored from a backup")
            backup.look()
            return backup, None
        if what == "clone":
            twin = self.copy_of(phone, phone.wire)
            for _ in range(4):
                for it in dice.sample([phone, twin], 2):
                    write_something(it, dice)
                    if dice.random() < 0.5:
                        it.sync(5)
        elif what == "rekey":
            phone.stop()
            if "error" not in phone.call("rekey", *(["--decrypt"] if phone.keyed else ["--new-key-file", self.root / "key"])):
                phone.keyed = not phone.keyed
                phone.note("rekeyed", keyed=phone.keyed)
        elif what == "revoke":
            with self.office:
                self.admin.order("revoke", "revoke", phone.user, "--destroy")
            self.write_on(phone, dice)
            return self.enrol(f"u{next(self.numbers)}", phone.keyed, phone.wire, dice), self.retire(backup, "its user was revoked") if backup else None
        else:
            code = self.code("invite", "--replace", phone.user) if what == "replace" else phone.insist({"link": "link", "paper": "paper-key"}[what]).get("code")
            if not code:
                return phone, backup
            kind, new = "replacement" if what == "replace" else what, self.phone(phone.user, dice.random() < 0.5, phone.wire)
            if "error" in new.join(code, kind, dice):
                self.retire(new, "could not join")
                return phone, backup
            again = Phone(self, phone.user, phone.wire, False)
            again.note("reuse", reply=again.insist("join", code, "--expect", kind, "--relay", ",".join(phone.wire.urls)))
            if what != "replace":
                new.order("revoke", "revoke", "--device", phone.call("status")["device"])
                new.sync(5)
            self.write_on(phone, dice)
            return new, self.retire(backup, "its device was revoked") if backup else None
        return phone, backup

    def enter(self, phone, dice):
        """She shows her pass, whose key may have been replaced. While she waits for the new one, she may try a reset."""
        phone.look()
        reply = phone.order("enter", "circle", "enter", self.passes[phone.user])
        if "error" not in reply:
            del self.passes[phone.user]
            phone.sync(kill_after=dice.uniform(0.05, 0.5))
            for it in reply["circles"]:
                phone.order("reset", "reset", it["circle"])
            phone.look()

    def write_on(self, phone, dice):
        """A device that is being shut out has not heard of it yet. It may not sync again until the faults have stopped."""
        for _ in range(dice.choice([0, 3, 8])):
            write_something(phone, dice)
        phone.stop()
        if dice.random() < 0.6 and phone.sync(10).get("revoked"):
            phone.look()
            phone.search()

    def live(self, dice, phone, mode):
        gap = {"follow": 0.25, "app": 0.25, "watch": 0.4, "pocket": 1.5, "sometimes": 0.3, "away": 0.6}[mode] / self.pace
        away = lambda: dice.uniform(1, 7) if mode == "sometimes" else dice.uniform(25, 70) / (2 if self.storm else 1)
        backup, mended, synced = None, None, self.now() + away()
        harmed, changed = self.now() + dice.uniform(2, 20), self.now() + dice.uniform(5, 60)
        while self.rest(dice.expovariate(1 / gap)):
            if mode in ("follow", "app", "watch", "pocket"):
                phone.follow(mode)
            elif self.now() > synced:
                for _ in range(dice.choice([0, 0, 1, 4])):
                    if phone.sync(kill_after=dice.uniform(0.01, 0.5)).get("error") != "(killed)":
                        break
                    phone.look()
                    write_something(phone, dice)
                if "error" not in phone.sync(8) and dice.random() < 0.4:
                    phone.search()
                synced, phone.looked = self.now() + away(), -99
            if phone.is_revoked:
                phone, backup = self.enrol(f"u{next(self.numbers)}", phone.keyed, phone.wire, dice), None
            if self.now() > phone.looked + (15 if mode == "away" else 5):
                phone.look()
            if mended and self.now() > mended:
                mended = phone.wire.mend(late=dice.random() < 0.5)
            if self.now() > harmed and not self.control:
                harmed, what = self.now() + dice.uniform(4, 25), dice.choice(["kill", "pause", "up", "down", "down", "both", "refuse", "sync"])
                if what == "sync":
                    phone.sync(5)
                elif what not in ("kill", "pause"):
                    phone.note("fault", on="device", what=f"cut {what}")
                    phone.wire.cut(*(["up", "down"] if what == "both" else [what]))
                    mended = self.now() + dice.choice([0.5, 2, 5, 12])
                elif phone.follower:
                    phone.note("fault", on="device", what=f"{what} follower")
                    if what == "pause":
                        phone.follower.send_signal(signal.SIGSTOP)
                        self.rest(dice.choice([1, 4, 15]))
                        phone.follower.send_signal(signal.SIGCONT)
                    else:
                        phone.stop(both=dice.random() < 0.3)
                    if mode in ("follow", "app") and dice.random() < 0.5:
                        time.sleep(0.1)
                        phone.follow_twice()
            if self.now() > changed and not self.control:
                phone, backup = self.change_life(phone, dice, backup)
                changed = self.now() + (dice.uniform(3, 30) if backup else dice.uniform(30, 100) / self.liking("new lives"))
            if phone.user in self.passes and dice.random() < 0.3:
                self.enter(phone, dice)
            elif phone.has_own_disk and dice.random() < 0.02 and not self.control:
                phone.fill_disk(dice)
            elif dice.random() < 0.012 and not self.control:
                phone.fail_syncs(dice)
            elif dice.random() < 0.12 * self.liking("resolving"):
                resolve_something(phone, dice)
            elif dice.random() < 0.03 * self.liking("churn"):
                change_members(phone, dice)
            elif dice.random() < 0.15:
                phone.retry(dice)
            elif dice.random() < 0.2 * self.dismisses:
                phone.tidy_outbox()
            elif dice.random() < 0.004 and next(self.circles_made) <= 3:
                circle = phone.order("create", "circle", "create", "own").get("id")
                # A custodian is in every circle anyway, and vouches for nothing. So such a circle is left to its own members.
                for words in [["witness"], ["boss", "--manager"]] if circle and not self.has_custodian else []:
                    phone.order("add", "circle", "add", circle, *words)
                phone.look()
            else:
                write_something(phone, dice)
        if backup and dice.random() < 0.5:
            self.retire(backup, "backup never used")

    def finish(self):
        """The faults stop. Every device that still exists must now become current by itself."""
        for wire in self.wires:
            wire.mend()
        self.servers.await_whole()
        self.note("calm")
        patience = 10 if self.control else 150
        for keeper in self.keepers:
            keeper.follow("keeper")
        everyone = lambda work: [it.join() for it in [self.thread(it.name, work, it) for it in list(self.phones.values())]]
        everyone(lambda _, phone: phone.settle(patience))
        self.servers.restart_relays()
        self.servers.await_whole()
        file_reader = self.thread("last reads of files", self.read_files)
        code = self.witness.insist("link").get("code", "none")
        if not self.control and (address := self.servers.relay_from_backup("stopped")):
            visitor = self.phone("witness", False, Wire([address]))
            visitor.note("join-while-stopped", reply=visitor.insist("join", code, "--expect", "link", "--relay", *visitor.wire.urls, seconds=30))
            self.retire(visitor, "its store is stopped")
        if not self.control and (address := self.servers.relay_from_backup("spare", "--nothing-lost")):
            visitor = self.phone("witness", False, Wire([address]))
            visitor.join(code, "link")
            visitor.note("from-backup", circles=visitor.view and visitor.view["circles"], wanted=self.witness.rows("SELECT id FROM circlestore_circles"))
            self.retire(visitor, "it is on a copy of the log")
        newcomer = self.phone("witness", True)
        newcomer.join(code, "link")
        everyone(lambda _, phone: phone.settle(patience / 3))
        everyone(lambda _, phone: phone.note("settled", done=phone.settle(patience / 3)))
        self.witnessed = self.witness.call("status")["position"]
        self.is_auditing = False
        self.auditor.join()
        for aud in newcomer.call("status").get("audiences", {}):
            place = ["--circle", aud] if aud != "store" else []
            self.note("last-audit", aud=aud, reply=newcomer.insist("log", "--limit", 10**6, *place, seconds=patience))
            self.note("last-roster", aud=aud, after=newcomer.insist("log", "--roster", "--limit", 10**6, *place, seconds=patience).get("after", 0))
        time.sleep(1)

        def last_look(_, phone):
            if phone.follower and phone.mode in ("watch", "app"):
                phone.note("watching")
            phone.stop()
            phone.sync(patience / 3)
            phone.look(final=True)
            phone.search()
            phone.note("doctor", reply=phone.call("doctor"))
        everyone(last_look)
        # Devices have gone on logging that deleted rows are forgotten. The model must reach their last views.
        self.witness.sync(patience / 3)
        status = self.witness.call("status")
        for aud in status.get("audiences", {}) if not self.control else ():
            reply = self.witness.insist("log", "--after", self.witnessed, "--limit", 10**6, *(["--circle", aud] if aud != "store" else []))
            self.note("audit", aud=aud, asked=self.witnessed, through=status["position"], **reply)
        self.note_digests("last", list(self.phones.values()))
        file_reader.join()
        clear = subprocess.run(["grep", "-rlaE", "-D", "skip", r"zt(store|[0-9a-f]{24})-[a-z0-9]+~|CREATE TABLE trolley", self.root / "data", self.root / "logs", *[self.root / "mirror"] * self.has_mirror], capture_output=True, text=True)
        self.note("servers-searched", files=clear.stdout.split())

    def note_digests(self, stage: str, phones: list[Phone]) -> None:
        """Devices log by themselves that deleted rows are forgotten, which changes digests. So all sync until they are at one position."""
        statuses, deadline = {}, self.now() + (0 if self.control else 90)

        def read(_: random.Random, phone: Phone) -> None:
            phone.call("sync", "--timeout", 20)
            statuses[phone.name] = phone.call("status")
        while not statuses or len({it.get("position") for it in statuses.values()}) > 1 and self.now() < deadline:
            for thread in [self.thread(it.name, read, it) for it in phones if not it.is_revoked]:
                thread.join()
        self.note("digests", stage=stage, statuses=statuses)

    def back_up_early(self, dice):
        self.rest(self.seconds - dice.choice([2, 8, 25]))
        with self.office:
            self.has_old_backup = True
            for _ in range(100):
                if self.servers.transfer("backup", self.root / "old-backup", *self.servers.logs()):
                    break
                time.sleep(0.3)

    def begin_ending(self, kind, phones):
        """What follows is judged apart, since it takes saved writes out of the log that the model has folded."""
        self.note(kind)
        for phone in phones:
            phone.events = open(self.root / "logs" / f"{phone.name}.{kind}", "a")

    def give_up_a_key(self):
        """A new manager lacks a circle's latest key while all its members are away, and resets it. They come back, and one writes the voided rows back."""
        phones, boss, circle = [it for it in self.phones.values() if not it.is_revoked], self.boss, self.dice.choice(self.first_circles)
        everyone = lambda work: [it.join() for it in [self.thread(f"{it.name} {work.__name__}", work, it) for it in phones]]
        self.begin_ending("giving-up", phones)
        code = self.code("invite", "heir")
        boss.settle()
        passes = boss.order("add", "circle", "add", circle, "heir", "--manager")["passes"]
        for words in (["reopen", circle], ["add", circle, "deputy"], ["remove", circle, "deputy"]):
            boss.call("circle", *words)
            boss.settle()

        def write_under_the_new_key(dice, phone):
            phone.settle()
            phone.view["circles"] = [it for it in phone.view["circles"] if it == circle]
            for _ in range(30 if phone is boss else 8 * len(phone.view["circles"])):
                write_something(phone, dice, may_kill=False)
            phone.settle()

        def take_stock(stage):
            def work(_, phone):
                phone.note("settled", done=phone.settle(60))
                phone.look()
                phone.note("stock", stage=stage, circle=circle, voided=phone.call("voided").get("voided"), status=phone.call("status"))
            everyone(lambda _, phone: phone.settle(60))
            everyone(work)
            self.note_digests(stage, phones)

        def come_back(dice, phone):
            label = f"after {phone.name}"
            if circle in phone.view["circles"] and "error" not in phone.call("sql", stdin=f"INSERT INTO tick (aud, label) VALUES ('{circle}', '{label}')"):
                phone.note("tick", aud=circle, label=label)
            time.sleep(dice.uniform(0, 5))
            for _ in range(dice.choice([0, 2, 6])):
                phone.sync(kill_after=dice.uniform(0.03, 0.6))
            phone.settle(60)

        everyone(write_under_the_new_key)
        take_stock("before")
        heir = self.phone("heir", self.dice.random() < 0.5)
        self.begin_ending("heir", [heir])
        heir.join(code, "invite")
        heir.call("circle", "enter", *passes.values())
        heir.sync(5)
        heir.note("unforced-reset", status=heir.call("status"), reply=heir.call("reset", circle))
        reset = heir.call("reset", circle, "--destroy").get("id")
        # She may go on lacking the keys that a trim point rests on, so her sync need not succeed.
        is_applied = lambda: heir.sync(10) and heir.rows(f"SELECT state FROM circlestore_outbox WHERE id = '{reset}'") == [["applied"]]
        assert any(is_applied() for _ in range(10)), "the reset did not apply"
        phones.append(heir)
        self.until = self.now() + 12
        tormentor = self.thread("server after the reset", self.servers.tormentors()[0])
        everyone(come_back)
        tormentor.join()
        take_stock("voided")
        boss.note("written-back", reply=boss.call("voided", "restore", circle))
        take_stock("restored")

    def fall_behind(self, phones):
        """All write on, and one after another loses touch with the relay. Some are lost with it. Returns those that are left, and the admin's that has read furthest."""
        observer = [it for it in phones if it.user == "witness"][-1]
        has_late_backup, has_churn = self.dice.random() < 0.3 or self.is_trimmed, self.dice.random() < 0.5
        if self.is_trimmed:
            # Devices keep entries for the retention, and a real restore comes well within that.
            self.servers.relay.line[self.servers.relay.line.index("--retention") + 1] = "7d"
            self.servers.restart_relays()
            self.servers.await_whole()
        leaders, start = [self.admin, self.deputy, self.boss], observer.call("status")["position"]
        lost = self.dice.sample([it for it in phones if it.user.startswith("u")], self.dice.choice([0, 3]))
        revoked, revoked_at = lost and self.dice.random() < 0.7 and lost[0].user, self.dice.randrange(STEPS)
        lost += [it for it in phones if it.user == revoked and it not in lost]
        touch = {it: self.dice.choice([self.dice.uniform(0.4 if it in leaders else -0.1, 1)] * 3 + [1]) for it in phones}
        self.note("falling-behind", position=start, late_backup=has_late_backup, churn=has_churn)

        def work(dice, phone, steps):
            for step in steps:
                is_in_touch = step / STEPS < touch[phone]
                if is_in_touch:
                    phone.sync(5)
                elif touch[phone] > -1:
                    # Its last writes may be saved without its hearing of that.
                    touch[phone] = -1
                    if dice.random() < 0.4:
                        phone.follow("follow")
                        time.sleep(1)
                        phone.wire.cut("down")
                    else:
                        phone.note("out-of-touch")
                if step % 5 == 0:
                    phone.look()
                if phone is self.admin and revoked and step == revoked_at:
                    phone.order("revoke", "revoke", revoked, "--destroy")
                elif phone is self.boss and has_churn and dice.random() < 0.4:
                    circle, user = dice.choice(self.first_circles), dice.choice([it.user for it in phones if it.user.startswith("u") and it.user != revoked])
                    if (circle, user) not in asked:
                        word = "remove" if any(it[:2] == (circle, user) for it in phone.view["members"]) else "add"
                        asked.add((circle, user))
                        phone.order(word, "circle", word, circle, user)
                elif phone.user != "witness" and dice.random() < 0.7:
                    write_something(phone, dice, may_kill=False)
                time.sleep(dice.uniform(0, 0.5))

        asked, early = set(), STEPS * 3 // 10
        for steps in (range(early), range(early, STEPS)):
            for thread in [self.thread(f"{it.name} falling behind from {steps.start}", work, it, steps) for it in phones if it is not observer]:
                thread.join()
            if has_late_backup and not steps.start:
                shutil.rmtree(self.root / "old-backup", ignore_errors=True)
                assert self.servers.transfer("backup", self.root / "old-backup", *self.servers.logs())
                self.boss.commit("stock", self.boss.token(), [("update", "stock", "store", {"id": "k0", "label": "after the backup"})])
                for phone in reversed(leaders):
                    phone.settle(30)
        for phone in phones:
            phone.stop()
        for wire in self.wires:
            wire.mend(late=False)
        # The observer reads the end of the log for the judge, and is then lost too.
        time.sleep(1)
        assert observer.settle(60)
        for aud in observer.call("status")["audiences"]:
            self.note("lost-log", aud=aud, **observer.insist("log", "--after", start, "--limit", 10**6, *(["--circle", aud] if aud != "store" else [])))
        for phone in [observer, *lost]:
            self.retire(phone, "lost with the relay")
        left = [it for it in phones if it is not observer and it not in lost]
        for phone in left:
            phone.look()
        restarter = max(leaders[:2], key=lambda it: it.call("status")["position"])
        self.note("loss", restarter=restarter.name)
        return left, restarter

    def restore(self):
        """The relay is lost, when all devices are current unless they are to fall behind. Some report, an admin restarts the store, and they come back in any order, with a new write each."""
        phones = [it for it in self.phones.values() if not it.is_revoked]
        everyone = lambda work: [it.join() for it in [self.thread(f"{it.name} after the restore", work, it) for it in phones]]
        old_boss = self.copy_of(self.boss, self.boss.wire)
        self.begin_ending("restored", [*phones, self.sleeper, old_boss])
        phones, admin = self.fall_behind(phones) if self.falls_behind else (phones, self.admin)
        self.servers.relay.kill()
        shutil.rmtree(self.servers.relay.data)
        assert self.servers.transfer("restore", self.root / "old-backup", "--data", self.servers.relay.data)
        self.servers.relay.start()
        self.servers.await_whole()
        write = self.sleeper.call("sql", stdin="INSERT INTO tick (aud, label) VALUES ('store', 'at the gate')")["write"]
        self.sleeper.note("tick", aud="store", label="at the gate")
        self.sleeper.note("gate", error=self.sleeper.sync(30).get("error"), state=self.sleeper.rows(f"SELECT state FROM circlestore_outbox WHERE id = '{write}'"))
        for phone in [self.boss, admin]:
            phone.note("rolled-back", error=phone.sync(30).get("error"))
            phone.look()
        # Some devices return only after the restart has ended. Of the others, about half report in time.
        late = self.dice.sample([it for it in phones if it.user.startswith("u")], self.dice.choice([0, 3])) if self.falls_behind else []
        self.note("late", phones=[it.name for it in late])
        phones = [it for it in phones if it not in late]
        everyone(lambda dice, phone: (phone.user in ("admin", "deputy") or dice.random() < 0.5) and phone.note("reported", error=phone.sync(30).get("error")))
        is_anyone_further = max(it.call("status")["position"] for it in phones) > admin.call("status")["position"]

        def give_up_writes() -> None:
            """The store then continues from its best keeper, so that the limits of a restore are judged too."""
            assert self.falls_behind and is_anyone_further, "a plain restart is held up, although no device had read further than its admin's"
            self.note("restart-destroys")
            assert "error" not in admin.call("restart", "--destroy")

        def see_the_restart_through(deadline: float) -> None:
            while "error" in admin.sync(5) and time.monotonic() < deadline:
                waiting = {it["reason"]: it for it in admin.call("restart", "--status").get("waiting", []) if it["audience"] == "store"}
                if "loss" in waiting:
                    return give_up_writes()
                # By then every author who returns in time has synced.
                if "choice" in waiting and time.monotonic() > deadline - 40:
                    self.note("restart-from", reply=admin.call("restart", "--from", waiting["choice"]["device"]))
                    return
                time.sleep(0.5)

        if refusal := admin.call("restart").get("error"):
            assert refusal == "WouldDestroy", refusal
            give_up_writes()

        def come_back(dice, phone):
            places = ["store"] + [aud for aud, name, role in phone.view["members"] if name == phone.user and aud != "store" and role in ("member", "manager")][:1]
            labels = {aud: f"after {phone.name} {aud}" for aud in places}
            if "error" not in phone.call("sql", stdin=";".join(f"INSERT INTO tick (aud, label) VALUES ('{aud}', '{it}')" for aud, it in labels.items())):
                for aud, label in labels.items():
                    phone.note("tick", aud=aud, label=label)
            time.sleep(0 if phone is admin else dice.uniform(0, 8))
            phone.note("returning")
            for _ in range(dice.choice([0, 1, 4])):
                phone.sync(kill_after=dice.uniform(0.05, 1))
            deadline = time.monotonic() + 60
            if phone is admin and not refusal:
                see_the_restart_through(deadline)
            phone.settle(max(1, round(deadline - time.monotonic())))
            if phone is admin:
                phone.note("restarted")
        everyone(come_back)
        self.sleeper.settle(60)
        for _ in range(2):
            everyone(lambda _, phone: phone.settle(30))
        admin.call("restart", "--end")
        admin.settle(30)
        everyone(lambda _, phone: phone.settle(30))
        for thread in [self.thread(f"{it.name} after the restart", come_back, it) for it in late]:
            thread.join()
        phones += late
        everyone(lambda _, phone: phone.settle(30))

        def last_look(_, phone):
            phone.note("settled", done=phone.settle(10))
            phone.look(final=True)
            phone.search()
            phone.note("voided", rows=phone.call("voided").get("voided"))
            phone.note("still-waiting", rows=phone.rows("SELECT audience, reason FROM circlestore_restart"))
        everyone(last_look)
        # A manager goes back to a backup from before the restart. That must hold up no write.
        old_boss.settle(30)
        old_boss.call("sql", stdin=f"INSERT INTO tick (aud, label) VALUES ('{self.first_circles[0]}', 'from a backup')")
        old_boss.note("late-backup", error=old_boss.sync(30).get("error"))
