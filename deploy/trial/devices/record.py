#!/usr/bin/env python3
"""Drives real devices through the command line while their relays fail, and records every call. judge.py checks the record.

    record.py PROGRAM RELAYS FOLDERS RECORD UNTIL [--power]

UNTIL is a Unix time. Run again with the same arguments after a loss of power, it goes on. With --power only the roles that can
do so take part, and devices are frozen, so that the power fails in the middle of a load, a merge, a commit or an import.
SCALE=0.4 in the environment makes the load lighter. With UPGRADE=NEW-PROGRAM,FROM,TO each device is updated between those two Unix
times, and the store's format is then raised.
"""
import hashlib, json, os, random, shutil, signal, sqlite3, time, uuid
from driver import *
from membership import absentees, dozer, passes
from workload import *

STEADY, RETURNERS, QUEUES = ["s1", "s2", "s3", "s4"], ["r1", "r2", "r3", "r4"], ["q1", "q2", "q3"]
TEAM = STEADY + RETURNERS + QUEUES + ["pocket", "restored", "m1", "m2", "d1", "d2", "large", "editor", "b1", "b2", "b3", "manager", "worn", "laggard"]
OTHERS = ["keeper", "awake", "asleep", "away", "deputy", "dozer", "extra"]
def steady(device):
    follow(device)
    for turn in range(10**9):
        if not going():
            return
        count_a_write(device)
        if turn % 20 == 0:
            claim(device)
        if turn % 150 == 0:
            look(device)
        time.sleep(0.01 / SCALE)


def pocket(device):
    follow(device, "--background")
    while going():
        rest(random.uniform(2, 25))
        look(device)
        count_a_write(device)


def returner(device):
    """Stays away, clocks in at visits of which one was deleted meanwhile, and is killed again and again as it catches up."""
    while going():
        visits = [uuid.uuid4().hex for _ in range(2)]
        if not has_staging_copy(device):
            commit(device, "visits", f"INSERT INTO visit VALUES ('{visits[0]}', 'planned'), ('{visits[1]}', 'planned')")
            insist(device, "sync")
            insist("ada", "sync")
            call("ada", "sql", f"DELETE FROM visit WHERE id = '{visits[1]}'")
            insist("ada", "sync")
            rest(random.uniform(15, 40))
            for visit, shape in zip(visits, ("clock-in", "doomed")):
                commit(device, shape, f"""UPDATE visit SET status = 'TOKEN' WHERE id = '{visit}'; INSERT INTO mark VALUES ('TOKEN', NULL);
                  INSERT INTO note (circle, token, visit) VALUES ('{team()}', 'TOKEN', '{visit}')""")
            frozen = POWER and random.random() < 0.8
        else:
            frozen = False
        life, inside = 0.05, random.uniform(0.005, 0.05)
        while going():
            count_a_write(device)
            sync, end, is_inside = Syncing(device, "sync", "--follow"), time.time() + life, False
            while time.time() < end:
                if not is_inside and has_staging_copy(device):
                    end, is_inside = time.time() + (random.uniform(0, 0.4) if frozen else inside), True
                time.sleep(0.002)
            if is_inside and not frozen and random.random() < 0.3:
                count_a_write(device)
            if frozen and has_staging_copy(device):
                sync.process.send_signal(signal.SIGSTOP)
                note("frozen", device, in_load=has_staging_copy(device))
                rest(45)
                note("thawed", device)
                frozen = False
            sync.kill()
            note("killed", device, in_load=has_staging_copy(device))
            life, inside = (life, inside * 1.6) if is_inside else (life * 1.6, inside)
            look(device)
            if pending(device) == 0 and not has_staging_copy(device):
                note("inspected", device, faults=inspect(device))
                break


def queue(device):
    """Sends a long queue just before a tenth second, which is when servers.py does its harm."""
    while going():
        made = 0
        while going() and made < 1200 * SCALE:
            count_a_write(device)
            made += 1
        claim(device)
        rest(10 - (time.time() + random.uniform(0.03, 0.35)) % 10)
        note("queue", device, length=made)
        sync = Syncing(device, "sync", "--follow")
        if random.random() < 0.3:
            rest(random.uniform(0.1, 1))
            sync.kill()
            note("killed", device, in_load=has_staging_copy(device))
            sync = Syncing(device, "sync", "--follow")
        while going() and pending(device) != 0:
            look(device)
            time.sleep(0.5)
        sync.kill()
        note("queue-sent", device)


def restored(device):
    """Goes back to a backup that holds queued writes, and is killed again and again as it becomes a new device."""
    backup = folder("backup")
    for turn in range(80):
        if not going():
            return
        for _ in range(3):
            count_a_write(device, f"old{turn}")
        shutil.rmtree(backup, ignore_errors=True)
        shutil.copytree(folder(device), backup, ignore=SOCKETS)
        for _ in range(3):
            count_a_write(device, f"old{turn}")
        insist(device, "sync")
        note("outbox", device, rows=rows(device, "SELECT id, state, error FROM circlestore_outbox"))
        rest(random.uniform(0, 15))
        shutil.rmtree(folder(device))
        os.rename(backup, folder(device))
        note("restored", device)
        life = 0.03
        while life < 1:
            count_a_write(device, f"new{turn}")
            sync = Syncing(device, "sync", "--follow")
            time.sleep(life)
            sync.kill()
            life *= random.uniform(1.2, 2.5)
        insist(device, "sync")
        look(device)


def removals(_):
    """Removes three members, who are on screen, off screen and offline, and revokes a fourth, and then writes secrets."""
    follow("awake")
    follow("asleep", "--background")
    for turn in range(10**9):
        if not going():
            return
        guest, victims = f"guest{turn}", ["awake", "asleep", "away"]
        insist(guest, "join", insist("ada", "invite", guest + uuid.uuid4().hex[:4])["code"])
        ward = insist("ada", "circle", "create", f"ward{turn}")["id"]
        insist("ada", "sync")
        insist("ada", "circle", "add", ward, *victims, "s1", call(guest, "status")["user"])
        write = lambda device, shape: commit(device, shape, f"INSERT INTO note (circle, token) VALUES ('{ward}', 'TOKEN')")
        before = write("ada", "ward")
        insist("ada", "sync")
        for device in victims + [guest]:
            insist(device, "sync")
        note("member", "ada", saw={it: holds(it, before) for it in victims + [guest]})
        leaving = Syncing(guest, "sync", "--follow", *["--background"] * (turn % 2))
        rest(random.uniform(1, 5))
        insist("ada", "circle", "remove", ward, *victims)
        insist("ada", "revoke", call(guest, "status")["user"])
        for device in ("awake", "away"):
            write(device, "racing")
        insist("ada", "sync")
        secrets = [write("ada", "ward"), commit("ada", "secret", "INSERT INTO mark VALUES ('TOKEN', NULL)")]
        insist("ada", "sync")
        insist("away", "sync")
        for device in victims:
            waited = waited_for(lambda: rows(device, f"SELECT 1 FROM circlestore_circles WHERE id = '{ward}'") == [])
            note("removed", device, waited=waited, leaked=holds(device, secrets[0]),
                 purged=waited_for(lambda: not holds(device, before)))
        waited = waited_for(lambda: not leaving.is_running())
        leaving.kill()
        note("removed", guest, waited=waited if call(guest, "status")["revoked"] else None,
             leaked=any(holds(guest, it) for it in secrets), purged=None if holds(guest, before) else 0)
        shutil.rmtree(folder(guest))


def merger(device):
    """Joins and leaves a circle, so that its page file is merged for the purge, and is interrupted in that merge."""
    def join(state):
        state["ward"] = insist("ada", "circle", "create", uuid.uuid4().hex)["id"]
        insist("ada", "circle", "add", state["ward"], device)
        commit("ada", "ward", f"INSERT INTO note (circle, token) VALUES ('{state['ward']}', 'TOKEN')")
        insist("ada", "sync")
        insist(device, "sync")
    def leave(state):
        call("ada", "circle", "remove", state["ward"], device, expecting="NotAMember")
        insist("ada", "sync")
    def merge(_):
        count_a_write(device)
        look(device)
        interrupt(device, "a merge", ["sync"], lambda: os.path.exists(folder(device) + "/circlestore.db.pages-next"), 0.08)
    def finish(state):
        look(device)
        count_a_write(device)
        insist(device, "sync")
        left = rows(device, f"SELECT 1 FROM note WHERE circle = '{state['ward']}'")
        note("inspected", device, faults=inspect(device) + ["a row of a circle that it has left"] * len(left))
        rest(2)
    in_steps(device, join, leave, merge, finish)


def large(device):
    """Is interrupted while a commit of several frames is being appended to its page file."""
    size = lambda: os.path.getsize(folder(device) + "/circlestore.db.pages")
    for _ in range(1 if POWER else 8):
        insist(device, "sync")
        count_a_write(device)
        token, before = uuid.uuid4().hex, size()
        note("intent", device, token=token, shape="scan")
        interrupt(device, "a large commit", ["sql", f"""WITH RECURSIVE k (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM k WHERE i < {SCAN_ROWS})
          INSERT INTO scan SELECT '{token}', i, zeroblob(3000) FROM k"""], lambda: size() > before, 0.002)
        look(device)
        rest(20)


def doser(device):
    """Writes the gauge's level while offline. Each rebuild raises both, so the two differ if a write misses one or meets it twice."""
    while going():
        for _ in range(random.randint(1, 20)):
            commit(device, "dose", f"""INSERT INTO dose SELECT 'TOKEN', level FROM gauge;
              INSERT INTO chart SELECT '{team()}', 'TOKEN', level FROM gauge""")
            rest(0.4)
        interrupt(device, "a sync past rebuilds", ["sync"], within=0.15)
        look(device)
        insist(device, "sync")
        look(device)


def editor(device):
    """Updates indexed columns and moves unique values to other rows, so that loads have to edit indexes as well as extend them."""
    while going():
        commit(device, "edit", """UPDATE stock SET amount = random() % 1000 WHERE id IN (SELECT id FROM stock ORDER BY random() LIMIT 120);
          REPLACE INTO stock SELECT abs(random() / 4096), upper(name), amount FROM stock ORDER BY random() LIMIT 40;
          INSERT INTO mark VALUES ('TOKEN', NULL)""")
        if random.random() < 0.5:
            insist(device, "sync")
        rest(1)


def booker(device):
    """Books slots in the circle that others want too, together with a row in the store. Only a guard keeps such a write whole."""
    if device != "b3":
        follow(device)
    while going():
        for _ in range(random.randint(1, 8)):
            slot = int(time.time() * 2) + random.randint(0, 2)
            commit(device, "booking", f"INSERT INTO booked VALUES ('TOKEN'); INSERT INTO booking VALUES ('{team()}', '{slot}', 'TOKEN')", "DuplicateKey")
            time.sleep(random.uniform(0, 0.6))
        if device == "b3":
            interrupt(device, "a sync of guarded writes", ["sync"], within=0.2)
        seen = rows(device, f"""SELECT (SELECT count(*) FROM booked), (SELECT count(*) FROM booking), (SELECT count(*) FROM booking JOIN booked USING (token)),
          (SELECT state FROM circlestore_circles WHERE id = '{team()}')""")
        if seen is not None:
            note("bookings", device, row=seen[0])
        if device == "b3":
            insist(device, "sync")


def worn(device):
    """Has one block of its page file overwritten while it holds unsent writes. Parity must rebuild the block."""
    path, size = folder(device) + "/circlestore.db.pages", 4096
    while going():
        insist(device, "sync")
        count_a_write(device)
        with open(path, "r+b", buffering=0) as file:
            # The last 18 blocks have a parity of their own, and the newest writes.
            blocks = -(-os.path.getsize(path) // size)
            at = random.randrange(random.choice([4, max(4, blocks - 18)]), blocks) * size
            before = os.pread(file.fileno(), size, at)
            noise = random.choice([os.urandom, bytes])(len(before))
            os.pwrite(file.fileno(), noise, at)
            look(device)
            note("inspected", device, faults=inspect(device))
            count_a_write(device)
            call(device, "doctor")
            note("damaged", device, rebuilt=os.pread(file.fileno(), len(before), at) == before)
            # A block that nothing reads stays damaged, and a second one in its group would be too many.
            if os.pread(file.fileno(), len(noise), at) == noise:
                os.pwrite(file.fileno(), before, at)
        rest(1)


def raiser(device):
    """Raises the store's format, once all devices but the laggard have been updated."""
    rest(UPDATES_TO - time.time())
    for it in [device] + TEAM + OTHERS:
        waited_for(lambda: it in held_back or pending(it) is not None and it in updated)
    waited_for(lambda: all(it.process.args[0] == NEW_PROGRAM for it in list(syncs)))
    # The power may have failed after the raise, so the format before it is kept beside the record.
    if not os.path.exists(path := RECORD + ".format"):
        with open(path, "w") as file:
            file.write(str(store_format(device)))
    before = int(open(path).read())
    insist(device, "upgrade")
    waited = waited_for(lambda: insist(device, "sync") and store_format(device) > before)
    note("raised", device, waited=waited, to=store_format(device))


def store_format(device):
    return int(rows(device, "SELECT value FROM circlestore_settings WHERE name = 'format'")[0][0])


def laggard(device):
    """Keeps its old app until the raise stops it, goes on writing, and is then updated."""
    while time.time() < UNTIL + 60 and (error := call(device, "sync", expecting="UpdateNeeded").get("error")) != "UpdateNeeded":
        count_a_write(device)
        time.sleep(1)
    for _ in range(20):
        count_a_write(device)
    look(device)
    note("stopped", device, error=error, pending=pending(device))
    held_back.clear()
    insist(device, "sync")
    look(device)


def rebuilder(device):
    def rebuild(table, columns, values):
        return f"""CREATE TABLE new_{table} ({columns}); INSERT INTO new_{table} SELECT {values} FROM {table};
          DROP TABLE {table}; ALTER TABLE new_{table} RENAME TO {table};"""
    while going():
        level = f"level INTEGER NOT NULL CHECK (level > -{random.randint(1, 10**6)})"
        with open(folder("rebuild.sql"), "w") as file:
            file.write(rebuild("dose", f"token TEXT PRIMARY KEY, {level}", "token, level + 1")
                       + rebuild("chart", f"circle TEXT NOT NULL REFERENCES circlestore_circles, token TEXT NOT NULL, {level}, PRIMARY KEY (circle, token)",
                                 "circle, token, level + 1")
                       + rebuild("stock", f"{STOCK_COLUMNS} CHECK (amount < {random.randint(1000, 10**6)})", "*") + STOCK_INDEXES
                       + "UPDATE gauge SET level = level + 1")
        note("rebuilding", device)
        insist(device, "migrate", folder("rebuild.sql"), "--destroy")
        note("rebuild", device)
        insist(device, "sync")
        rest(random.uniform(3, 12))


def deputy(device):
    """Writes to a table for admins as one, and again while offline after she has been stood down. She also tries to alter a signature."""
    while going():
        insist(device, "sync")
        insist("ada", "admin", "add", device)
        insist("ada", "sync")
        insist(device, "sync")
        commit(device, "price", "INSERT INTO price VALUES ('TOKEN')")
        signed = commit(device, "signature", "INSERT INTO signature (token) VALUES ('TOKEN')")
        commit(device, "forged", f"DELETE FROM signature WHERE token = '{signed}'; INSERT INTO mark VALUES ('TOKEN', NULL)", "NotPermitted")
        insist(device, "sync")
        insist("ada", "admin", "remove", device)
        insist("ada", "sync")
        commit(device, "late price", "INSERT INTO price VALUES ('TOKEN'); INSERT INTO mark VALUES ('TOKEN', NULL)")
        rest(random.uniform(0, 6))


def recoverer(kind):
    """A user loses her phone and comes back by a replacement code or a paper key, and is interrupted as she joins."""
    notes = lambda state: sorted(it for it, in rows(state["new"], "SELECT token FROM note"))
    write = lambda device, state: commit(device, "ward", f"INSERT INTO note (circle, token) VALUES ('{state['ward']}', 'TOKEN')")
    def invite(state):
        name = uuid.uuid4().hex[:12]
        state.update(old="lost" + name, new="found" + name, code=insist("ada", "invite", "lost" + name)["code"])
    def join(state):
        state.update(insist(state["old"], "join", state["code"]))
        insist("ada", "sync")
        state["ward"] = insist("ada", "circle", "create", uuid.uuid4().hex)["id"]
        insist("ada", "circle", "add", state["ward"], state["user"])
        insist("ada", "sync")
        insist(state["old"], "sync")
    def lose(state):
        state["before"] = write(state["old"], state)
        insist(state["old"], "sync")
        state["code"] = (insist(state["old"], "paper-key") if kind == "paper" else insist("ada", "invite", "--replace", state["user"], "--destroy"))["code"]
    def come_back(state):
        insist(state["new"], "join", "--expect", kind, state["code"])
        insist(state["new"], "sync")
        state["early"] = notes(state) if kind == "replacement" else []
    def confirm(state):
        insist("ada", "sync")
        if kind == "paper":
            insist(state["new"], "revoke", "--device", state["device"])
            insist(state["new"], "sync")
        elif rows("ada", f"SELECT 1 FROM circlestore_waiting WHERE circle = '{state['ward']}'"):
            insist("ada", "circle", "confirm", state["user"], "--unverified")
        insist("ada", "sync")
    def check(state):
        secret = write("ada", state)
        insist("ada", "sync")
        waited = waited_for(lambda: insist(state["new"], "sync") and {secret, state["before"]} <= set(notes(state)))
        call(state["old"], "sync", expecting="Revoked")
        while (again := call("again" + kind, "join", "--expect", kind, state["code"], expecting="InviteEnded")).get("error") == "RelayUnreachable":
            time.sleep(0.3)
        note("recovered", state["new"], how=kind, waited=waited, early=state["early"], again=again.get("error"),
             revoked=call(state["old"], "status")["revoked"], leaked=holds(state["old"], secret), kept=holds(state["old"], state["before"]))
        note("inspected", state["new"], faults=inspect(state["new"]))
    def tidy(state):
        for device in (state["old"], state["new"], "again" + kind):
            shutil.rmtree(folder(device), ignore_errors=True)
        rest(3)
    in_steps(kind, invite, join, lose, lambda state: interrupt(state["new"], "a recovery", ["join", "--expect", kind, state["code"]], within=0.6),
             come_back, confirm, check, tidy)


def make_database(path, sql):
    """Returns a hash of its legacy rows."""
    if os.path.exists(path):
        os.remove(path)
    database = sqlite3.connect(path)
    database.executescript(sql)
    made = hash_of(database.execute("SELECT * FROM legacy ORDER BY id").fetchall())
    database.close()
    return made


def hash_of(legacy):
    return hashlib.sha256(json.dumps([(id, name, float(score)) for id, name, score in legacy]).encode()).hexdigest()


def importer(device):
    """Imports a database into a new store, is interrupted, and runs the command again. A second device must then load the same rows."""
    words = ["init", "--relay", RELAYS, "--from", folder("legacy.db"), "--user", device]
    def make(state):
        for it in (device, "reader"):
            shutil.rmtree(folder(it), ignore_errors=True)
        state["hash"] = make_database(folder("legacy.db"), LEGACY % 40_000)
    def finish(state):
        insist(device, *words)
        state["code"] = insist(device, "invite", uuid.uuid4().hex)["code"]
    def check(state):
        insist("reader", "join", state["code"])
        insist("reader", "sync")
        note("imported", device, source=state["hash"], hashes=[hash_of(rows(it, "SELECT * FROM legacy ORDER BY id")) for it in (device, "reader")])
        note("inspected", "reader", faults=inspect("reader"))
        rest(5)
    in_steps(device, make, lambda _: interrupt(device, "an import", words, within=0.4), finish,
             lambda state: interrupt("reader", "a first load", ["join", state["code"]], within=0.3), check)


def found():
    make_key()
    note("source", "ada", hash=make_database(folder("first.db"), SCHEMA + LEGACY % 5000))
    insist("ada", "init", "--relay", RELAYS, "--from", folder("first.db"), "--user", "ada")
    insist("ada", "creators", "everyone")
    urls = RELAYS.split(",")
    for number, device in enumerate(TEAM + OTHERS):
        insist(device, "join", insist("ada", "invite", device)["code"])
        insist(device, "relays", *urls[number % len(urls):], *urls[:number % len(urls)])
    insist("ada", "sync")
    insist("ada", "consent", "off")
    insist("ada", "keeper", "trust", "keeper")
    insist("ada", "circle", "create", "team")
    insist("ada", "circle", "add", "team", *TEAM)
    for device in ["ada"] + TEAM + OTHERS:
        insist(device, "sync")


def record_ending(device):
    """Records hashes of the device's rows that owe nothing to the library's own digests."""
    insist(device, "sync")
    # A page file does not show its staging copy, but a further sync would find one that is left.
    logged, began = "", time.time()
    while True:
        again = run(device, "sync")
        logged += again.stderr
        if again.returncode == 0:
            break
        assert time.time() < began + 150, (device, again.stdout)
        time.sleep(0.3)
    (staging.add if "resumes in its staging copy" in logged else staging.discard)(device)
    look(device)
    tables = {it: it for it in ("total", "item", "visit", "mark", "dose", "gauge", "price", "signature", "scan", "stock", "chart", "booking", "booked")}
    tables |= {"note": f"note WHERE circle = '{team()}'", "conflicts": "circlestore_conflicts WHERE audience = 'store'",
               "team conflicts": f"circlestore_conflicts WHERE audience = '{team()}'", "users": "circlestore_users",
               "members": "circlestore_members WHERE audience = 'store'", "team members": f"circlestore_members WHERE audience = '{team()}'"}
    hashes = {name: hash_of_rows(device, table) for name, table in tables.items()}
    note("outbox", device, rows=rows(device, "SELECT id, state, error FROM circlestore_outbox"), is_final=True)
    note("inspected", device, faults=inspect(device))
    note("final", device, legacy=hash_of(rows(device, "SELECT * FROM legacy ORDER BY id")), hashes=hashes, in_team=device not in OTHERS, doctor=call(device, "doctor"),
         notes=rows(device, "SELECT count(*) FROM note")[0][0], staging=has_staging_copy(device),
         format=store_format(device) if NEW_PROGRAM else None)


os.makedirs(FOLDERS, exist_ok=True)
if NEW_PROGRAM and not POWER:
    held_back.add("laggard")
if not os.path.exists(folder("ada")):
    found()
else:
    note("power", "all")
note("begin", "all", rows_each=ROWS, devices=len(TEAM + OTHERS) + 2, is_mixed=bool(NEW_PROGRAM), loses_power=POWER)
together([(look, it) for it in TEAM])
followers["keeper"] = Syncing("keeper", "keeper")
follow("ada")
together([(steady, it) for it in STEADY] + [(returner, it) for it in RETURNERS] + [(queue, it) for it in QUEUES] + [(pocket, "pocket")]
         + [(merger, "m1"), (merger, "m2"), (large, "large"), (doser, "d1"), (doser, "d2"), (rebuilder, "ada"), (deputy, "deputy")]
         + [(recoverer, "paper"), (recoverer, "replacement"), (importer, "importer"), (editor, "editor")]
         + [(booker, it) for it in ("b1", "b2", "b3")] + [(raiser, "ada")] * bool(NEW_PROGRAM) + [(laggard, it) for it in held_back]
         + ([] if POWER else [(restored, "restored"), (removals, "ada"), (passes, "manager"), (absentees, "manager"), (dozer, "dozer"), (worn, "worn")]))
for device, follower in followers.items():
    note("follower", device, alive=follower.is_running(), waited=waited_for(lambda: pending(device) == 0))
together([(lambda it: insist(it, "sync"), it) for it in TEAM + OTHERS])
for follower in followers.values():
    follower.kill()
insist("newcomer", "join", "--expect", "link", insist("ada", "link")["code"])
together([(record_ending, it) for it in ["ada", "newcomer"] + TEAM + OTHERS])
note("truth", "newcomer", items=rows("newcomer", "SELECT token, who, n, count(*) FROM item GROUP BY who, n, token"),
     marks=rows("newcomer", "SELECT token FROM mark"), notes=rows("newcomer", "SELECT token FROM note"),
     doses=rows("newcomer", "SELECT token FROM dose"), charts=rows("newcomer", "SELECT token FROM chart"),
     ruled=rows("newcomer", "SELECT token FROM price UNION ALL SELECT token FROM signature"), level=rows("newcomer", "SELECT level FROM gauge")[0][0],
     bookings=rows("newcomer", "SELECT token FROM booking"), booked=rows("newcomer", "SELECT token FROM booked"),
     visits=rows("newcomer", "SELECT status FROM visit"), conflicts=rows("newcomer", "SELECT DISTINCT write, error FROM circlestore_conflicts"))
