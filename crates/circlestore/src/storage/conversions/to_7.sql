-- From format 6 to format 7.

-- The record of progress loses its last field, the wanted format, which is one byte.
UPDATE circlestore__meta SET value = substr(value, 1, length(value) - 1) WHERE name = 'progress';
DELETE FROM circlestore__meta WHERE name = 'first format';

-- The outbox.
CREATE TABLE circlestore__ended AS SELECT * FROM circlestore__finished;
DROP VIEW circlestore_outbox;
DROP TABLE circlestore__finished;
CREATE TABLE circlestore__finished (
  seq         INTEGER PRIMARY KEY,
  id          TEXT NOT NULL,
  kind        TEXT NOT NULL,
  state       TEXT NOT NULL,
  error       TEXT,
  in_question INTEGER NOT NULL, -- see questioned.rs
  content     TEXT NOT NULL
);
CREATE INDEX circlestore__finished_by_id ON circlestore__finished (id);
INSERT INTO circlestore__finished SELECT seq, id, kind, state, error, FALSE, content FROM circlestore__ended;
DROP TABLE circlestore__ended;
CREATE VIEW circlestore_outbox AS
  SELECT seq, id, kind,
    CASE WHEN in_question THEN 'pending' WHEN error IN ('DeviceCopied', 'WriteIncomplete') THEN 'unknown' ELSE state END AS state,
    iif(in_question, NULL, error) AS error, content FROM circlestore__finished
  UNION ALL
  SELECT seq, id, kind, iif(saved < x'01', 'pending', 'saved'),
    iif(saved < x'01' AND over_budget, 'OverBudget', NULL), content FROM circlestore__queue
  ORDER BY seq;

-- Authors' numbers.
CREATE TABLE circlestore__counted AS SELECT * FROM circlestore__numbers;
DROP TABLE circlestore__numbers;
CREATE TABLE circlestore__numbers (
  audience TEXT NOT NULL,
  author   INTEGER NOT NULL,
  number   INTEGER NOT NULL,
  write_sequence   INTEGER NOT NULL,
  writes   INTEGER NOT NULL,
  writes_hash      INTEGER NOT NULL,
  -- The latest time at which any of those writes was made. The second is in no checkpoint: see `Sequences::may_have`.
  made     INTEGER NOT NULL,
  made_unchecked   INTEGER NOT NULL,
  position INTEGER NOT NULL,
  spanned  INTEGER NOT NULL, -- see `Sequences::spans_store_after`
  PRIMARY KEY (audience, author)
) WITHOUT ROWID;
INSERT INTO circlestore__numbers SELECT audience, author, number, write_sequence, writes, writes_hash, made, made_unchecked,
  position, position FROM circlestore__counted;
DROP TABLE circlestore__counted;

-- Migrations and late writes.

-- Deleted rows.
CREATE TABLE circlestore__noted AS
  SELECT *, 0 AS is_missed FROM circlestore__store_deletions
  UNION ALL
  SELECT *, change = 'delete' AND EXISTS (SELECT 1 FROM circlestore_conflicts AS c WHERE c.audience = d.audience
      AND c.position < d.position AND c.error = 'ParentDeleted' AND c.content = d.content)
    FROM circlestore__circle_deletions AS d WHERE change NOT IN ('roles', 'claimed')
  UNION ALL
  -- A large parent of rows that were set aside is now kept by their circle.
  SELECT c.audience, position, write, author, noted_at, table_name, 'parent', content, 1 << 62, 0
    FROM circlestore__store_deletions JOIN (SELECT DISTINCT audience, position FROM circlestore_conflicts
      WHERE error = 'ParentDeleted' AND audience <> 'store') AS c USING (position)
    WHERE change = 'delete' AND octet_length(content) > 8 << 20;
DROP VIEW circlestore_deletions;
DROP TABLE circlestore__store_deletions;
DROP TABLE circlestore__circle_deletions;
CREATE TABLE circlestore__store_deletions (
  audience   TEXT NOT NULL,
  position   INTEGER NOT NULL,
  ordinal    INTEGER NOT NULL,
  write      TEXT NOT NULL,
  author     TEXT NOT NULL,
  noted_at   INTEGER NOT NULL,
  kept_from  INTEGER NOT NULL,
  changed    INTEGER NOT NULL,
  is_state   INTEGER NOT NULL,
  is_undoing INTEGER NOT NULL DEFAULT 0,
  cleared    BLOB,
  table_name TEXT NOT NULL,
  change     TEXT NOT NULL,
  content
);
CREATE INDEX circlestore__store_deletions_in_order
  ON circlestore__store_deletions (audience, position, ordinal, changed);
CREATE INDEX circlestore__store_deletions_by_age
  ON circlestore__store_deletions (audience, kept_from, position, noted_at, write, ordinal) WHERE ordinal = 0;
CREATE TABLE circlestore__circle_deletions (
  audience   TEXT NOT NULL,
  position   INTEGER NOT NULL,
  ordinal    INTEGER NOT NULL,
  write      TEXT NOT NULL,
  author     TEXT NOT NULL,
  noted_at   INTEGER NOT NULL,
  kept_from  INTEGER NOT NULL,
  changed    INTEGER NOT NULL,
  is_state   INTEGER NOT NULL,
  is_undoing INTEGER NOT NULL DEFAULT 0,
  cleared    BLOB,
  table_name TEXT NOT NULL,
  change     TEXT NOT NULL,
  content
);
CREATE INDEX circlestore__circle_deletions_in_order
  ON circlestore__circle_deletions (audience, position, ordinal, changed);
CREATE INDEX circlestore__circle_deletions_by_age
  ON circlestore__circle_deletions (audience, kept_from, position, noted_at, write, ordinal) WHERE ordinal = 0;
CREATE INDEX circlestore__store_deletions_by_row
  ON circlestore__store_deletions (audience, content) WHERE change = 'update';
CREATE INDEX circlestore__circle_deletions_by_row
  ON circlestore__circle_deletions (audience, content) WHERE change = 'update';
CREATE INDEX circlestore__missed_deletions
  ON circlestore__circle_deletions (audience, position, ordinal) WHERE change = 'missed';
CREATE INDEX circlestore__set_aside
  ON circlestore_conflicts (audience, position) WHERE error = 'ParentDeleted';
CREATE VIEW circlestore_deletions AS
  SELECT audience, position, write, author, noted_at, table_name, change, circlestore_deleted(content) AS content
  FROM (SELECT * FROM circlestore__store_deletions UNION ALL SELECT * FROM circlestore__circle_deletions)
  WHERE change IN ('delete', 'update', 'missed', 'parent', 'too long') AND NOT is_undoing;
INSERT INTO circlestore__circle_deletions
  SELECT audience, position, row_number() OVER (PARTITION BY audience, position ORDER BY ordinal) - 1, write, author,
    noted_at, position, position, 0, 0, NULL, table_name,
    CASE WHEN is_missed THEN 'missed' WHEN change = 'relinked' THEN 'returned' ELSE change END,
    iif(is_missed AND ordinal < 0, json_set(content, '$."#judged"', 1), content)
  FROM circlestore__noted WHERE length(author) = 16 AND unhex(author) NOT NULL;
INSERT INTO circlestore__store_deletions SELECT * FROM circlestore__circle_deletions WHERE audience = 'store';
DELETE FROM circlestore__circle_deletions WHERE audience = 'store';
DROP TABLE circlestore__noted;
CREATE TABLE circlestore__removed (id INTEGER PRIMARY KEY, audience TEXT NOT NULL, body BLOB NOT NULL);
-- What an undecided write has done ends with three more lists, all empty.
UPDATE circlestore__queue SET undo = unhex(hex(undo) || '000000') WHERE length(undo) > 0;
INSERT INTO circlestore__undo_pieces SELECT seq, max(piece) + 1, x'000000' FROM circlestore__undo_pieces GROUP BY seq;

-- Recovery.
CREATE TABLE circlestore__sent_writes (
  seq            INTEGER PRIMARY KEY,
  id             TEXT NOT NULL,
  write_sequence INTEGER NOT NULL,
  position       INTEGER NOT NULL,
  noted_at       INTEGER NOT NULL,
  in_question    INTEGER NOT NULL,
  former_ids     INTEGER NOT NULL, -- how many ids the device had left behind
  error          TEXT, -- why it lost
  audiences      TEXT NOT NULL,
  hashes_before  BLOB NOT NULL, -- of its author's earlier writes, 8 bytes for each part
  made_at        INTEGER NOT NULL,
  losses_seen    BLOB NOT NULL,
  task           BLOB NOT NULL,
  draft          BLOB NOT NULL,
  content        TEXT -- a write has it only once it is in question
);
CREATE TABLE circlestore__stamped_changes (
  position INTEGER PRIMARY KEY,
  audience TEXT NOT NULL,
  noted_at INTEGER NOT NULL,
  change   BLOB NOT NULL
);
CREATE TABLE circlestore__missing_authors (
  audience    TEXT NOT NULL,
  author      INTEGER NOT NULL,
  writes      INTEGER NOT NULL,
  writes_hash BLOB NOT NULL,
  position    INTEGER NOT NULL,
  is_gone     INTEGER NOT NULL,
  is_listed   INTEGER NOT NULL,
  device      TEXT,
  user        TEXT,
  PRIMARY KEY (audience, author, writes, writes_hash)
) WITHOUT ROWID;
CREATE VIEW circlestore_voided_authors AS
  SELECT DISTINCT audience, device, user FROM circlestore__missing_authors WHERE is_listed;
CREATE TABLE circlestore_restart (
  audience TEXT NOT NULL,
  reason   TEXT NOT NULL,
  device   TEXT,
  user     TEXT,
  position INTEGER
);
CREATE TABLE circlestore__unconverted (
  kind     TEXT NOT NULL,
  audience TEXT NOT NULL,
  number   INTEGER NOT NULL,
  body     BLOB NOT NULL
);
CREATE TABLE IF NOT EXISTS circlestore__former_rows (audience, table_id, key, row);
CREATE TABLE IF NOT EXISTS circlestore__former_authors (audience, device, write_sequence, writes);
-- A kept write starts with its author's id, and the record of progress with the user's.
INSERT INTO circlestore__unconverted
  SELECT 'write', audience, position, body
  FROM (SELECT * FROM circlestore__kept_store_writes UNION ALL SELECT * FROM circlestore__kept_circle_writes)
  WHERE lower(hex(substr(body, 1, 8))) IN (SELECT id FROM circlestore_devices
    WHERE user = (SELECT lower(hex(substr(value, 2, 8))) FROM circlestore__meta WHERE name = 'progress'))
  UNION ALL SELECT 'owed write', audience, position, body FROM circlestore__owed_writes
  UNION ALL SELECT 'change', audience, position, body FROM circlestore__kept_changes
  UNION ALL SELECT 'key', audience, epoch, key FROM circlestore__former_keys
  UNION ALL SELECT 'row', audience, table_id, row FROM circlestore__former_rows WHERE table_id >= -1
  UNION ALL SELECT 'author', audience, writes, device FROM circlestore__former_authors
  UNION ALL SELECT 'record', 'store', 0, value FROM circlestore__meta WHERE name = 'recovery';
DROP TABLE circlestore__kept_store_writes;
DROP TABLE circlestore__kept_circle_writes;
DROP TABLE circlestore__kept_changes;
DROP TABLE circlestore__owed_writes;
DROP TABLE circlestore__owed_changes;
DROP TABLE circlestore__former_keys;
DROP TABLE circlestore__former_rows;
DROP TABLE circlestore__former_authors;
DROP TABLE IF EXISTS circlestore__former_news;
DELETE FROM circlestore__meta WHERE name GLOB 'write marks*' OR name GLOB 'spare wraps *' OR name IN (
  'restating writes by audience', 'corrections left to others', 'signed before rewind', 'own writes restated',
  'forgotten ids', 'forgotten members', 'witnessed writes', 'former readers', 'lapses', 'outlived periods',
  'former meanings', 'former circle migrations', 'former items', 'removals in a restart', 'lost from',
  'own writes lost from', 'own writes back whole', 'former deletes', 'rewound as no admin', 'kept out',
  'former managers', 'first order', 'forgotten authors', 'restatings');

-- What an import keeps while it runs.
CREATE TABLE IF NOT EXISTS circlestore__displaced (table_id INTEGER, key BLOB, row BLOB NOT NULL, PRIMARY KEY (table_id, key)) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS circlestore__dictionaries (run INTEGER NOT NULL, place INTEGER NOT NULL, cells BLOB NOT NULL);
CREATE INDEX IF NOT EXISTS circlestore__dictionaries_in_order ON circlestore__dictionaries (run, place);

-- Copies of a device.

-- The users who have come back with a paper key, and whom the store or a circle has yet to confirm.
CREATE TABLE circlestore__holds (
  audience TEXT NOT NULL,
  user     TEXT NOT NULL,
  role     TEXT NOT NULL,
  PRIMARY KEY (audience, user)
) WITHOUT ROWID;
-- A change that names someone is checked for namesakes before it is sent.
CREATE INDEX circlestore__users_by_name ON circlestore_users (name) WHERE name IS NOT NULL;
CREATE INDEX circlestore__invites_by_name ON circlestore_codes (name) WHERE kind = 'invite';
CREATE INDEX circlestore__circles_by_name ON circlestore_circles (name) WHERE name IS NOT NULL;
DROP VIEW circlestore_waiting;
CREATE VIEW circlestore_waiting AS
  SELECT circle, member.user, role, waiting AS reason, coalesce(known.name, invite.name) AS name
  FROM circlestore__members AS member
  LEFT JOIN circlestore_users AS known ON known.id = member.user
  LEFT JOIN circlestore_codes AS invite ON invite.id = member.user
  WHERE waiting IS NOT NULL
  UNION ALL
  SELECT audience, user, role, 'keys-changed', name FROM circlestore__holds JOIN circlestore_users ON id = user;

-- The change feed.
CREATE TABLE circlestore__consumers (
  id       INTEGER PRIMARY KEY,
  name     TEXT NOT NULL,
  bytes    INTEGER NOT NULL,
  bound    INTEGER NOT NULL,
  revision INTEGER NOT NULL,
  marks    BLOB NOT NULL
);
CREATE VIEW circlestore_feeds AS SELECT name, bytes, bound, revision FROM circlestore__consumers;
CREATE TABLE circlestore__feed_records (
  consumer INTEGER NOT NULL,
  number   INTEGER NOT NULL,
  audience TEXT,
  weight   INTEGER NOT NULL,
  head     BLOB NOT NULL,
  body     BLOB,
  UNIQUE (consumer, number)
);
CREATE INDEX circlestore__feed_replacements ON circlestore__feed_records (consumer, audience) WHERE weight = 0;
CREATE TABLE circlestore__feed_stale (consumer INTEGER, audience TEXT, PRIMARY KEY (consumer, audience)) WITHOUT ROWID;
CREATE TABLE circlestore__feed_staged (audience TEXT PRIMARY KEY) WITHOUT ROWID;

-- The files that this device has, wants or has claimed. See file_store/.
CREATE TABLE circlestore__files (
  slot       INTEGER PRIMARY KEY,
  id         BLOB UNIQUE, -- NULL for a draft
  state      TEXT NOT NULL, -- 'draft', 'pending', 'kept' or 'cached'
  draft_key  BLOB,
  reference  TEXT, -- NULL if the device has no use for the key
  is_pinned  INTEGER NOT NULL DEFAULT FALSE,
  used_at    INTEGER NOT NULL DEFAULT 0,
  unsent     INTEGER, -- how many chunks relays still lack, if known
  check_at   INTEGER,
  kept_until INTEGER,
  newness    INTEGER
);
CREATE INDEX circlestore__files_to_check ON circlestore__files (check_at) WHERE check_at IS NOT NULL;
CREATE TABLE circlestore__file_chunks (
  slot   INTEGER NOT NULL,
  number INTEGER NOT NULL,
  hash   BLOB NOT NULL,
  bytes  BLOB NOT NULL,
  PRIMARY KEY (slot, number)
);
CREATE TABLE circlestore__file_audiences (
  slot     INTEGER NOT NULL,
  audience TEXT NOT NULL,
  claim    TEXT, -- this device's: 'owed', 'made', 'ignored' or none
  PRIMARY KEY (slot, audience)
) WITHOUT ROWID;
CREATE TABLE circlestore__file_wants (
  slot    INTEGER NOT NULL,
  first   INTEGER NOT NULL,
  last    INTEGER NOT NULL,
  outcome BLOB,
  PRIMARY KEY (slot, first, last)
) WITHOUT ROWID;
