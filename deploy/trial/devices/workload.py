"""The schema of record.py's store, and the writes and queries that most of its roles share."""
import functools, random, time
from driver import commit, note, rows

ROWS = 12
SCHEMA = """
CREATE TABLE total (who TEXT PRIMARY KEY, made INTEGER NOT NULL /* merge: sum */, notes INTEGER NOT NULL /* merge: sum */);
CREATE TABLE item (who TEXT, n INTEGER, k INTEGER, token TEXT, body, PRIMARY KEY (who, n, k));
CREATE INDEX item_by_body ON item (body);
CREATE TABLE visit (id TEXT PRIMARY KEY, status TEXT);
CREATE TABLE mark (token TEXT PRIMARY KEY, slot TEXT UNIQUE);
CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT DEFAULT (uuid7()), who TEXT, token TEXT,
  visit TEXT REFERENCES visit ON DELETE CASCADE, PRIMARY KEY (circle, id));
CREATE INDEX note_by_who ON note (who);
CREATE INDEX note_by_visit ON note (visit);
CREATE TABLE gauge (id INTEGER PRIMARY KEY, level INTEGER NOT NULL);
CREATE TABLE dose (token TEXT PRIMARY KEY, level INTEGER NOT NULL);
CREATE TABLE chart (circle TEXT NOT NULL REFERENCES circlestore_circles, token TEXT NOT NULL, level INTEGER NOT NULL, PRIMARY KEY (circle, token));
CREATE TABLE price (/* write: admins */ token TEXT PRIMARY KEY);
CREATE TABLE signature (/* write: append */ /* write: author(nurse) */ token TEXT PRIMARY KEY, nurse TEXT NOT NULL REFERENCES circlestore_users);
CREATE TABLE scan (token TEXT, k INTEGER, body BLOB, PRIMARY KEY (token, k));
CREATE TABLE booking (circle TEXT NOT NULL REFERENCES circlestore_circles, slot TEXT NOT NULL, token TEXT, PRIMARY KEY (circle, slot));
CREATE TABLE booked (token TEXT PRIMARY KEY);
INSERT INTO gauge VALUES (1, 0);
"""
SCAN_ROWS, STOCK_ROWS = 400, 4000
STOCK_COLUMNS = "id INTEGER PRIMARY KEY, name TEXT COLLATE NOCASE UNIQUE, amount INTEGER"
STOCK_INDEXES = """CREATE INDEX stock_by_amount ON stock (amount DESC, name) WHERE amount > 0;
CREATE INDEX stock_by_digit ON stock (abs(amount) % 10);"""
SCHEMA += f"""CREATE TABLE stock ({STOCK_COLUMNS}); {STOCK_INDEXES}
WITH RECURSIVE k (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM k WHERE i < {STOCK_ROWS}) INSERT INTO stock SELECT i, 'name' || i, 0 FROM k;"""
LEGACY = """
CREATE TABLE legacy (id INTEGER PRIMARY KEY, name TEXT COLLATE NOCASE UNIQUE, score REAL);
CREATE INDEX legacy_by_score ON legacy (score DESC, name) WHERE score > 0;
WITH RECURSIVE k (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM k WHERE i < %d)
INSERT INTO legacy SELECT i, hex(randomblob(12)), random() %% 1000 / 4.0 FROM k;
"""


@functools.cache
def team():
    return rows("ada", "SELECT id FROM circlestore_circles WHERE name = 'team'")[0][0]


def count_a_write(device, who=None):
    """Numbers itself from the device's own rows, so a gap, a repeat or a part of it shows on any reader."""
    who, spans = who or device, int(random.random() < 0.3)
    # A circle that is reloading takes no writes.
    ready = f"(SELECT state FROM circlestore_circles WHERE id = '{team()}') IS 'ready'"
    sql = f"""INSERT INTO mark SELECT 'TOKEN', NULL WHERE NOT {ready};
      INSERT INTO total SELECT '{who}', 1, {spans} WHERE {ready} ON CONFLICT DO UPDATE SET made = made + 1, notes = notes + {spans};
      WITH RECURSIVE k (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM k WHERE i < {ROWS})
      INSERT INTO item SELECT who, made, i, 'TOKEN', hex(randomblob(8)) FROM k, total WHERE who = '{who}' AND {ready};"""
    if spans:
        sql += f"INSERT INTO note (circle, who, token) SELECT '{team()}', '{who}', 'TOKEN' WHERE {ready}"
    commit(device, "count", sql, who=who)


def claim(device):
    """Claims this second as a unique value, as other devices may too."""
    commit(device, "claim", f"INSERT INTO mark VALUES ('TOKEN', '{int(time.time())}')")


def look(device):
    """Records, from one query, what the device's app is shown of each author."""
    seen = rows(device, f"""SELECT who, made, notes, (SELECT count(*) FROM item WHERE who = t.who),
      (SELECT max(n) FROM item WHERE who = t.who), (SELECT count(*) FROM note WHERE who = t.who),
      (SELECT state FROM circlestore_circles WHERE id = '{team()}') FROM total t""")
    if seen is not None:
        note("view", device, rows=seen)
    seen = rows(device, f"""SELECT (SELECT count(*) FROM dose WHERE level != g.level), (SELECT count(*) FROM chart WHERE level != g.level),
      (SELECT count(*) FROM dose) - (SELECT count(*) FROM chart), (SELECT state FROM circlestore_circles WHERE id = '{team()}'),
      (SELECT count(*) FROM (SELECT 1 FROM scan GROUP BY token HAVING count(*) != {SCAN_ROWS})) + abs((SELECT count(*) FROM stock) - {STOCK_ROWS})
      FROM gauge g""")
    if seen is not None:
        note("levels", device, row=seen[0])
