-- The checked schema, serialised. At most one row.
CREATE TABLE IF NOT EXISTS circlestore__schema (body BLOB NOT NULL);

-- Each of its migrations, as its author signed it.
CREATE TABLE IF NOT EXISTS circlestore__originals (position INTEGER PRIMARY KEY, body BLOB);

-- The store's format from each position on. See formats.rs.
CREATE TABLE IF NOT EXISTS circlestore__formats (position INTEGER PRIMARY KEY, format INTEGER NOT NULL);

-- What lost or was set aside, one row for each row concerned. The same on every reader of the audience.
CREATE TABLE IF NOT EXISTS circlestore_conflicts (
  audience   TEXT NOT NULL,
  position   INTEGER NOT NULL,
  ordinal    INTEGER NOT NULL,
  write      TEXT NOT NULL,
  author     TEXT NOT NULL,
  error      TEXT NOT NULL,
  table_name TEXT,
  change     TEXT,
  content    TEXT NOT NULL,
  parents    TEXT,
  parts      INTEGER NOT NULL,
  PRIMARY KEY (audience, position, ordinal)
) WITHOUT ROWID;

-- This device's copies of the deleted store rows that those conflicts need. See deleted_parents.rs.
CREATE TABLE IF NOT EXISTS circlestore_parents (
  audience TEXT NOT NULL,
  position INTEGER NOT NULL,
  ordinal  INTEGER NOT NULL,
  parents  TEXT NOT NULL,
  PRIMARY KEY (audience, position, ordinal)
) WITHOUT ROWID;

-- What writes have deleted or nulled. See deletions/. `changed` is the position that last changed a record, for
-- delta checkpoints, and `is_undoing` says that an undecided write of this device has used it. `cleared` lists the
-- columns that such writes will take out of it.
CREATE TABLE IF NOT EXISTS circlestore__store_deletions (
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
CREATE INDEX IF NOT EXISTS circlestore__store_deletions_in_order
  ON circlestore__store_deletions (audience, position, ordinal, changed);
CREATE INDEX IF NOT EXISTS circlestore__store_deletions_by_age
  ON circlestore__store_deletions (audience, kept_from, position, noted_at, write, ordinal) WHERE ordinal = 0;
CREATE TABLE IF NOT EXISTS circlestore__circle_deletions (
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
CREATE INDEX IF NOT EXISTS circlestore__circle_deletions_in_order
  ON circlestore__circle_deletions (audience, position, ordinal, changed);
CREATE INDEX IF NOT EXISTS circlestore__circle_deletions_by_age
  ON circlestore__circle_deletions (audience, kept_from, position, noted_at, write, ordinal) WHERE ordinal = 0;
CREATE INDEX IF NOT EXISTS circlestore__store_deletions_by_row
  ON circlestore__store_deletions (audience, content) WHERE change = 'update';
CREATE INDEX IF NOT EXISTS circlestore__circle_deletions_by_row
  ON circlestore__circle_deletions (audience, content) WHERE change = 'update';
CREATE INDEX IF NOT EXISTS circlestore__store_deletions_by_key
  ON circlestore__store_deletions (audience, content) WHERE change = 'vacated';
CREATE INDEX IF NOT EXISTS circlestore__circle_deletions_by_key
  ON circlestore__circle_deletions (audience, content) WHERE change = 'vacated';
CREATE INDEX IF NOT EXISTS circlestore__missed_deletions
  ON circlestore__circle_deletions (audience, position, ordinal) WHERE change = 'missed';
CREATE INDEX IF NOT EXISTS circlestore__set_aside
  ON circlestore_conflicts (audience, position) WHERE error = 'ParentDeleted';
CREATE VIEW IF NOT EXISTS circlestore_deletions AS
  SELECT audience, position, write, author, noted_at, table_name, change, circlestore_deleted(content) AS content
  FROM (SELECT * FROM circlestore__store_deletions UNION ALL SELECT * FROM circlestore__circle_deletions)
  WHERE change IN ('delete', 'update', 'missed', 'parent', 'too long', 'retired') AND NOT is_undoing;
-- The files to which rows have been retired. See deletions/archives.rs.
CREATE INDEX IF NOT EXISTS circlestore__store_deletions_for_archives
  ON circlestore__store_deletions (change, audience, write) WHERE change = 'offer' OR change = 'archive' OR change = 'retired' OR change = 'copy';
CREATE INDEX IF NOT EXISTS circlestore__circle_deletions_for_archives
  ON circlestore__circle_deletions (change, audience, write) WHERE change = 'offer' OR change = 'archive' OR change = 'retired' OR change = 'copy';
CREATE VIEW IF NOT EXISTS circlestore_archives AS
  SELECT write AS id, audience, iif(change = 'offer', 'offered', 'retired') AS state, entry ->> 'rows' AS rows,
    datetime(entry ->> 'from', 'unixepoch') AS oldest, datetime(entry ->> 'to', 'unixepoch') AS newest,
    entry ->> 'file' AS file, author, entry ->> 'checked_by' AS checked_by, position
  FROM (
    SELECT *, CAST(content AS TEXT) AS entry FROM circlestore__store_deletions WHERE change = 'offer' OR change = 'archive'
    UNION ALL
    SELECT *, CAST(content AS TEXT) FROM circlestore__circle_deletions WHERE change = 'offer' OR change = 'archive'
  ) WHERE content NOT NULL;
-- The rows that a large undecided delete has taken out of their tables. See removed.rs.
CREATE TABLE IF NOT EXISTS circlestore__removed (id INTEGER PRIMARY KEY, audience TEXT NOT NULL, body BLOB NOT NULL);
-- How long the store's relays keep every write. At most one row.
CREATE TABLE IF NOT EXISTS circlestore__retention (id INTEGER PRIMARY KEY, seconds INTEGER NOT NULL);

-- How far each circle has come that is behind the store. Only a staging copy has any between transactions.
CREATE TABLE IF NOT EXISTS circlestore__lagging (
  circle   TEXT PRIMARY KEY,
  position INTEGER NOT NULL
) WITHOUT ROWID;

-- The parts that lost. A dishonest device can use one write id twice, so they are told apart by position.
CREATE TABLE IF NOT EXISTS circlestore__lost (
  audience TEXT NOT NULL,
  position INTEGER NOT NULL,
  length   INTEGER NOT NULL, -- Of the audience's chain of writes, with this one.
  device   BLOB NOT NULL,
  write    BLOB NOT NULL,
  loss     TEXT NOT NULL,
  PRIMARY KEY (audience, position)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS circlestore__lost_by_write ON circlestore__lost (audience, device, write);
CREATE INDEX IF NOT EXISTS circlestore__lost_by_length ON circlestore__lost (audience, length);
CREATE INDEX IF NOT EXISTS circlestore__lost_at_great_cost ON circlestore__lost (audience, device, position) WHERE loss = 'TooCostly';

-- The hash chain of an audience's lost parts: its last link that was pruned, and its last of all.
CREATE TABLE IF NOT EXISTS circlestore__lost_ends (
  audience       TEXT PRIMARY KEY,
  start_position INTEGER NOT NULL,
  start_length   INTEGER NOT NULL,
  start_hash     BLOB NOT NULL,
  head_position  INTEGER NOT NULL,
  head_length    INTEGER NOT NULL,
  head_hash      BLOB NOT NULL
) WITHOUT ROWID;

-- What an audience has had from each author, and a position by which it had. An author is named by where it enrolled.
CREATE TABLE IF NOT EXISTS circlestore__numbers (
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

-- The version of each row of the tables that keep them, under its key in sorting order. Under the empty
-- key, a table without an audience column has its retired key. See also born.rs.
CREATE TABLE IF NOT EXISTS circlestore__versions (
  audience TEXT NOT NULL,
  table_id INTEGER NOT NULL,
  key      BLOB NOT NULL,
  version  BLOB NOT NULL,
  PRIMARY KEY (audience, table_id, key)
) WITHOUT ROWID;
-- The same for circles. A purge writes this table again, and the store's may have a row for each of its own.
CREATE TABLE IF NOT EXISTS circlestore__circle_versions (
  audience TEXT NOT NULL,
  table_id INTEGER NOT NULL,
  key      BLOB NOT NULL,
  version  BLOB NOT NULL,
  PRIMARY KEY (audience, table_id, key)
) WITHOUT ROWID;

-- When each store value that circles may reference was born and died, as a hash chain of pages.
CREATE TABLE IF NOT EXISTS circlestore__reference_history (
  position INTEGER NOT NULL,
  ordinal  INTEGER NOT NULL,
  hash     BLOB NOT NULL,
  body     BLOB NOT NULL,
  PRIMARY KEY (position, ordinal)
) WITHOUT ROWID;

-- The last page that was pruned. At most one row.
CREATE TABLE IF NOT EXISTS circlestore__reference_history_start (position INTEGER NOT NULL, hash BLOB NOT NULL);

-- The audiences whose changed keys are noted, for writing checkpoints.
CREATE TABLE IF NOT EXISTS circlestore__tracked (
  audience TEXT PRIMARY KEY,
  since    INTEGER NOT NULL
) WITHOUT ROWID;

-- Those keys, in batches, each under the position of its last change.
CREATE TABLE IF NOT EXISTS circlestore__changes (
  audience TEXT NOT NULL,
  position INTEGER NOT NULL,
  keys     BLOB NOT NULL
);
CREATE INDEX IF NOT EXISTS circlestore__changes_in_order ON circlestore__changes (audience, position);
-- Without hashes, any row may have changed up to the position. An empty audience means all. See recent_changes.rs.
CREATE TABLE IF NOT EXISTS circlestore__recent_changes (
  bytes_so_far INTEGER PRIMARY KEY,
  audience TEXT NOT NULL,
  position INTEGER NOT NULL,
  hashes BLOB
, noted_at INTEGER NOT NULL DEFAULT 0);

-- The conflicts that were resolved meanwhile: by the write at which position, and from which.
CREATE TABLE IF NOT EXISTS circlestore__resolved (
  audience TEXT NOT NULL,
  position INTEGER NOT NULL,
  resolved INTEGER NOT NULL,
  PRIMARY KEY (audience, position, resolved)
) WITHOUT ROWID;

-- Rows that an import has taken out until their unique values are free. Empty between imports.
CREATE TABLE IF NOT EXISTS circlestore__lifted (edit BLOB NOT NULL);

-- The store's rows that do not yet fit a table which an import has rebuilt. Empty between imports. See displaced.rs.
CREATE TABLE IF NOT EXISTS circlestore__displaced (table_id INTEGER, key BLOB, row BLOB NOT NULL, PRIMARY KEY (table_id, key)) WITHOUT ROWID;

-- Pieces of the dictionaries of an import's runs, by the place of their columns. Empty between imports.
CREATE TABLE IF NOT EXISTS circlestore__dictionaries (run INTEGER NOT NULL, place INTEGER NOT NULL, cells BLOB NOT NULL);
CREATE INDEX IF NOT EXISTS circlestore__dictionaries_in_order ON circlestore__dictionaries (run, place);

-- The edits that an import owes to indexes, as sorted runs of blocks. Empty between imports. See index_edits.rs.
CREATE TABLE IF NOT EXISTS circlestore__index_edits (block BLOB NOT NULL);

-- Which of a capture's departures have not been rolled back. Empty between captures.
CREATE TABLE IF NOT EXISTS circlestore__departures (first INTEGER NOT NULL, last INTEGER NOT NULL);

-- Each audience's sum of its rows' hashes, with the latest few still apart. See digest.rs.
CREATE TABLE IF NOT EXISTS circlestore__digests (
  audience TEXT PRIMARY KEY,
  sum      BLOB NOT NULL
);

-- The search indexes of this device: FTS5's arguments, and the synced columns that fill them.
CREATE TABLE IF NOT EXISTS circlestore__searches (
  name      TEXT PRIMARY KEY COLLATE NOCASE,
  arguments TEXT NOT NULL,
  source    BLOB NOT NULL
) WITHOUT ROWID;

-- What a write has had a search index hold so far, for rows that it has changed. Empty between writes. See external_content.rs.
CREATE TABLE IF NOT EXISTS circlestore__indexed_early (name TEXT, id INTEGER, entry BLOB NOT NULL, PRIMARY KEY (name, id)) WITHOUT ROWID;

-- The tick of the last key that this device made for each table. See new_keys.rs.
CREATE TABLE IF NOT EXISTS circlestore__last_ticks (table_id INTEGER PRIMARY KEY, tick INTEGER NOT NULL);

-- The columns of local tables in which the app has kept this device's own rowids of a synced table. See kept_rowids.rs.
CREATE TABLE IF NOT EXISTS circlestore__kept_rowids (
  local_table TEXT NOT NULL,
  local_column TEXT NOT NULL,
  table_id INTEGER NOT NULL,
  PRIMARY KEY (local_table, local_column)
) WITHOUT ROWID;

-- The migrations that have taken circles' stored rows through new expressions or constraints.
CREATE TABLE IF NOT EXISTS circlestore_circle_migrations (
  position   INTEGER NOT NULL,
  table_name TEXT NOT NULL,
  destroys   INTEGER NOT NULL,
  statements TEXT NOT NULL,
  PRIMARY KEY (position, table_name)
);

-- The consumers of the change feed. See feed/.
CREATE TABLE IF NOT EXISTS circlestore__consumers (
  id       INTEGER PRIMARY KEY,
  name     TEXT NOT NULL,
  bytes    INTEGER NOT NULL,
  bound    INTEGER NOT NULL,
  revision INTEGER NOT NULL,
  marks    BLOB NOT NULL
);
CREATE VIEW IF NOT EXISTS circlestore_feeds AS SELECT name, bytes, bound, revision FROM circlestore__consumers;
-- What each has yet to acknowledge. `weight` counts against its bound, and a purge leaves no `body`.
CREATE TABLE IF NOT EXISTS circlestore__feed_records (
  consumer INTEGER NOT NULL,
  number   INTEGER NOT NULL,
  audience TEXT,
  weight   INTEGER NOT NULL,
  head     BLOB NOT NULL,
  body     BLOB,
  UNIQUE (consumer, number)
);
CREATE INDEX IF NOT EXISTS circlestore__feed_replacements ON circlestore__feed_records (consumer, audience) WHERE weight = 0;
-- The audiences whose rows must be replaced or hidden before any more of their changes are recorded.
CREATE TABLE IF NOT EXISTS circlestore__feed_stale (consumer INTEGER, audience TEXT, PRIMARY KEY (consumer, audience)) WITHOUT ROWID;
-- Those that a staging copy has changed. Empty in the database in use.
CREATE TABLE IF NOT EXISTS circlestore__feed_staged (audience TEXT PRIMARY KEY) WITHOUT ROWID;
