#!/usr/bin/env python3
"""Drives real devices while their cluster is backed up, lost, restored and restarted. judge_restore.py checks the record.

    restore.py PROGRAM RELAYS FOLDERS RECORD UNTIL BEGIN

BEGIN is that of servers.py with RESTORE=1, which makes the backup then and loses the cluster 40 s later. With SCALE=0.05 devices
keep every lost write. With SCALE=1 they cannot, so rows are restated. KEEPER=1 adds a keeper, which keeps all of the store's.
"""
import os, random, sys, threading, time
from driver import *

BEGIN = float(sys.argv[6])
SCHEMA = """
CREATE TABLE total (who TEXT PRIMARY KEY, made INTEGER NOT NULL /* merge: sum */, latest INTEGER NOT NULL);
CREATE TABLE item (token TEXT PRIMARY KEY, who TEXT, n INTEGER, body);
CREATE TABLE recent (who TEXT, n INTEGER, PRIMARY KEY (who, n));
CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT DEFAULT (uuid7()), token TEXT, PRIMARY KEY (circle, id));
CREATE TABLE counter (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, notes INTEGER NOT NULL /* merge: sum */, PRIMARY KEY (circle, id));
"""
# The admin is in the ward and outside the team, whose manager is Ben. The sleepers read nothing that the backup lacks.
FOLLOWERS, KILLED, SLEEPERS = ["ben", "w1", "w2", "plain1"], ["k1", "k2", "plain2"], ["z1", "plain3"]
WRITERS = FOLLOWERS + KILLED + SLEEPERS + ["pocket"]
EVERYONE = ["ada", "late", "gone"] + WRITERS + ["keeper"] * ("KEEPER" in os.environ)
circles, made, restarted = {}, {}, threading.Event()


def write(device):
    """Inserts, adds to sums, overwrites and deletes, so that a write that is lost, doubled or out of order shows in the end."""
    n, circle = made.get(device, 0) + 1, random.choice([None, None, "team", "ward"])
    sql = f"""INSERT INTO item (token, who, n, body) VALUES ('TOKEN', '{device}', {n}, hex(randomblob(100)));
      UPDATE total SET made = made + 1, latest = {n} WHERE who = '{device}'; UPDATE total SET made = made + 1 WHERE who = 'all';
      INSERT INTO recent VALUES ('{device}', {n}); DELETE FROM recent WHERE who = '{device}' AND n <= {n - 3};"""
    if circle:
        sql += f"""INSERT INTO note (circle, token) VALUES ('{circles[circle]}', 'TOKEN');
          UPDATE counter SET notes = notes + 1 WHERE circle = '{circles[circle]}';"""
    token = uuid.uuid4().hex
    reply = call(device, "sql", "--arrays", sql.replace("TOKEN", token) + f"SELECT who FROM total WHERE who IN ('all', '{device}')")
    if reply.get("write"):
        made[device] = n
        note("commit", device, token=token, write=reply["write"], n=n, circle=circle, updated=[it for it, in reply["rows"]])
    time.sleep(0.02 / SCALE)


def follower(device):
    follow(device, *["--background"] * (device == "pocket"))
    while going():
        write(device)
        rest(3 * (device == "pocket"))


def killed(device):
    """Is killed again and again, also while it goes back to the restored log and gives back what it has."""
    while going():
        sync, end = Syncing(device, "sync", "--follow"), time.time() + random.choice([0.05, 0.15, 0.4, 1.5]) * random.uniform(1, 2)
        write(device)
        rest(end - time.time())
        sync.kill()
        note("killed", device, after_restart=restarted.is_set())


def sleeper(device):
    """Is offline from before the backup until after the loss, and then writes to the restored relay, before the restart and after it."""
    while going():
        write(device)
        rest(0.3)
        if time.time() > BEGIN + 42 and device not in followers:
            follow(device)


def secret(device, circle):
    token = uuid.uuid4().hex
    insist(device, "sql", f"INSERT INTO note (circle, token) VALUES ('{circles[circle]}', '{token}')")
    note("secret", device, token=token, circle=circle)
    return token


def accept_the_furthest(admin: str) -> None:
    """A plain restart waits while a member's device has writes that nobody has said she will send again."""
    for source, in rows(admin, "SELECT device FROM circlestore_restart WHERE audience = 'store' AND reason = 'choice'"):
        insist(admin, "restart", "--from", source)


def operator(device):
    """Changes the rosters and the schema in the part that will be lost, and restarts the store afterwards."""
    rest(BEGIN + 12 - time.time())
    insist("late", "join", insist(device, "invite", "late")["code"])
    for manager, circle in (("ada", "ward"), ("ben", "team")):
        insist(manager, "sync")
        insist(manager, "circle", "add", circles[circle], "late")
        insist(manager, "circle", "remove", circles[circle], "gone")
        insist(manager, "sync")
    insist(device, "revoke", "shut")
    with open(folder("migration.sql"), "w") as file:
        file.write("ALTER TABLE item ADD COLUMN added INTEGER NOT NULL DEFAULT 7")
    insist(device, "migrate", folder("migration.sql"))
    insist("late", "sql", "INSERT INTO total VALUES ('late', 0, 0)")
    insist(device, "sync")
    insist("late", "sync")
    note("changed", device, in_time=time.time() < BEGIN + 40)
    late = threading.Thread(target=guarded, args=(follower, "late"))
    late.start()
    note("rolled-back", device, waited=waited_for(lambda: "RelayRolledBack" in followers[device].errors))
    time.sleep(random.uniform(1, 6))
    insist(device, "restart")
    restarted.set()
    note("restart", device)
    for _ in range(3):
        time.sleep(random.uniform(0.2, 2))
        followers[device].kill()
        follow(device)
    waited_for(lambda: accept_the_furthest(device) or all(call(it, "sync").get("pending") == 0 for it in ("ada", "ben")))
    note("resumed", device)
    secrets = [secret("ada", "ward"), secret("ben", "team")]
    late.join()
    insist("gone", "sync")
    waited_for(lambda: call("shut", "sync", expecting="Revoked").get("error") != "RelayUnreachable")
    for it in ("gone", "shut"):
        note("removed", it, leaked=any(holds(it, token) for token in secrets), circles=rows(it, "SELECT id FROM circlestore_circles"))
    note("revoked", "shut", revoked=call("shut", "status")["revoked"])


def found():
    make_key()
    with open(folder("schema.sql"), "w") as file:
        file.write(SCHEMA)
    insist("ada", "init", "--relay", RELAYS, "--schema", folder("schema.sql"), "--user", "ada")
    insist("ada", "creators", "everyone")
    urls = RELAYS.split(",")
    for number, device in enumerate(it for it in EVERYONE + ["shut"] if it not in ("ada", "late")):
        insist(device, "join", insist("ada", "invite", device)["code"])
        insist(device, "relays", *urls[number % len(urls):], *urls[:number % len(urls)])
    insist("ada", "sql", "INSERT INTO total VALUES " + ", ".join(f"('{it}', 0, 0)" for it in WRITERS + ["all"]))
    for manager, circle in (("ada", "ward"), ("ben", "team")):
        insist(manager, "sync")
        circles[circle] = insist(manager, "circle", "create", circle)["id"]
        insist(manager, "circle", "add", circles[circle], "gone", "shut", *[it for it in WRITERS if it != manager])
        insist(manager, "sql", f"INSERT INTO counter VALUES ('{circles[circle]}', 'all', 0)")
        insist(manager, "sync")
    if "keeper" in EVERYONE:
        insist("ada", "keeper", "trust", "keeper")
    for device in EVERYONE + ["shut"]:
        if device != "late":
            insist(device, "sync")


def record_ending(device):
    insist(device, "sync")
    tables = {it: it for it in ("total", "item", "recent", "circlestore_users")} | {"conflicts": "circlestore_conflicts WHERE audience = 'store'"}
    tables |= {f"{name} {it}": f"{it} WHERE circle = '{circle}'" for name, circle in circles.items() for it in ("note", "counter")}
    note("final", device, hashes={name: hash_of_rows(device, table) for name, table in tables.items()}, intact=call(device, "doctor").get("intact"),
         faults=inspect(device), circles=sorted(it for it, in rows(device, "SELECT name FROM circlestore_circles WHERE state = 'ready'")),
         outbox=rows(device, "SELECT id, kind, state, error FROM circlestore_outbox WHERE state != 'applied'"))


os.makedirs(FOLDERS, exist_ok=True)
found()
note("begin", "all", devices=len(EVERYONE) + 1, backup_at=BEGIN, lost_at=BEGIN + 40)
follow("ada")
if "keeper" in EVERYONE:
    followers["keeper"] = Syncing("keeper", "keeper")
together([(follower, it) for it in FOLLOWERS + ["pocket"]] + [(killed, it) for it in KILLED] + [(sleeper, it) for it in SLEEPERS] + [(operator, "ada")])
for _ in range(2):
    together([(lambda it: insist(it, "sync"), it) for it in EVERYONE])
insist("ada", "restart", "--end")
insist("ada", "sync")
for it in followers.values():
    it.kill()
insist("newcomer", "join", "--expect", "link", insist("w1", "link")["code"])
together([(record_ending, it) for it in EVERYONE + ["newcomer"]])
note("truth", "newcomer", **{name: rows("newcomer", sql) for name, sql in {
    "items": "SELECT token, added FROM item", "totals": "SELECT * FROM total", "recent": "SELECT * FROM recent",
    "notes": "SELECT token, name FROM note JOIN circlestore_circles c ON c.id = circle",
    "counters": "SELECT name, notes FROM counter JOIN circlestore_circles c ON c.id = circle",
    "conflicts": "SELECT error, table_name, change, count(*) FROM circlestore_conflicts GROUP BY 1, 2, 3"}.items()})
