-- From format 7 to format 8.

-- Files. A claim whose write is still queued now waits for that write, and `saved` needs `unsent` to be 0.
ALTER TABLE circlestore__files ADD COLUMN cut_off TEXT;
CREATE INDEX circlestore__files_cut_off ON circlestore__files (state) WHERE cut_off IS NOT NULL;
CREATE TABLE circlestore__file_mentions (
  seq           INTEGER NOT NULL,
  slot          INTEGER NOT NULL,
  audience      TEXT NOT NULL,
  survives_loss INTEGER NOT NULL,
  PRIMARY KEY (seq, slot, audience)
) WITHOUT ROWID;
CREATE INDEX circlestore__mentions_by_file ON circlestore__file_mentions (slot);
CREATE TABLE circlestore__file_writers (
  id       INTEGER PRIMARY KEY,
  audience TEXT NOT NULL,
  file     BLOB NOT NULL,
  writer   BLOB NOT NULL -- a user, and the position of her write
);
CREATE INDEX circlestore__writers_by_file ON circlestore__file_writers (audience, file);
CREATE TABLE circlestore__file_reclaims (
  id       INTEGER PRIMARY KEY,
  audience TEXT NOT NULL,
  file     BLOB NOT NULL,
  due_at   INTEGER NOT NULL,
  tries    INTEGER NOT NULL
);
CREATE INDEX circlestore__reclaims_due ON circlestore__file_reclaims (due_at);
CREATE TABLE circlestore__erased_files (slot INTEGER PRIMARY KEY);
INSERT INTO circlestore__file_mentions
  SELECT seq, slot, audience, FALSE FROM circlestore__file_audiences JOIN circlestore__files USING (slot)
  JOIN circlestore__queue ON instr(content, reference) AND (kind = 'migrate' OR instr(content, audience)) WHERE claim = 'owed';
DELETE FROM circlestore__file_audiences WHERE (slot, audience) IN (SELECT slot, audience FROM circlestore__file_mentions);
UPDATE circlestore__file_mentions AS mention SET survives_loss = TRUE
  WHERE seq = (SELECT min(seq) FROM circlestore__file_mentions WHERE slot = mention.slot)
    AND seq IN (SELECT seq FROM circlestore__queue WHERE kind = 'write')
    AND slot IN (SELECT slot FROM circlestore__files WHERE state <> 'cached' EXCEPT SELECT slot FROM circlestore__file_audiences);
UPDATE circlestore__files AS file SET unsent = iif(coalesce(check_at, 2) > 1 AND
    (SELECT count(*) FROM circlestore__file_chunks WHERE slot = file.slot) =
    (SELECT length(bytes) / 32 + 1 FROM circlestore__file_chunks WHERE slot = file.slot AND number = 0), 0, NULL),
  check_at = min(coalesce(check_at, 2), 2) WHERE state IN ('kept', 'cached');

-- Rows that are listed already stay uncompared.
DROP VIEW circlestore_voided_rows;
ALTER TABLE circlestore__held_over RENAME TO circlestore__held_over_7;
CREATE TABLE circlestore__held_over (
  id         INTEGER PRIMARY KEY,
  audience   TEXT NOT NULL,
  position   INTEGER NOT NULL,
  is_voided  INTEGER NOT NULL,
  table_name TEXT NOT NULL,
  content    TEXT NOT NULL,
  error      TEXT,
  -- See lost_changes.rs.
  change      TEXT,
  before      TEXT,
  compared_at INTEGER,
  obstacle    TEXT,
  -- See lost_migrations.rs.
  needs         BLOB,
  earlier_table TEXT,
  earlier_form  TEXT
);
INSERT INTO circlestore__held_over SELECT *, NULL, NULL, NULL, NULL, NULL, NULL, NULL FROM circlestore__held_over_7;
DROP TABLE circlestore__held_over_7;
CREATE INDEX circlestore__held_over_by_audience ON circlestore__held_over (audience);
CREATE VIEW circlestore_voided_rows AS
  SELECT audience, position, table_name, content, error, change, before, obstacle FROM circlestore__held_over WHERE is_voided;
DROP VIEW circlestore_voided_authors;
ALTER TABLE circlestore__missing_authors RENAME TO circlestore__missing_authors_7;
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
  last_write  INTEGER NOT NULL, -- its sequence number
  PRIMARY KEY (audience, author, writes, writes_hash)
) WITHOUT ROWID;
INSERT INTO circlestore__missing_authors SELECT *, 0 FROM circlestore__missing_authors_7;
DROP TABLE circlestore__missing_authors_7;
CREATE VIEW circlestore_voided_authors AS
  SELECT DISTINCT audience, device, user FROM circlestore__missing_authors WHERE is_listed;
-- The changes to sums in the lost writes that have come back, until the list has taken them in. See returned_sums.rs.
CREATE TABLE circlestore__returned_sums (
  audience   TEXT NOT NULL,
  position   INTEGER NOT NULL,
  table_name TEXT NOT NULL,
  content    TEXT NOT NULL
);
CREATE TABLE circlestore__recent_changes (
  bytes_so_far INTEGER PRIMARY KEY,
  audience TEXT NOT NULL,
  position INTEGER NOT NULL,
  hashes BLOB
);
INSERT INTO circlestore__recent_changes SELECT 0, '', coalesce(max(position), 0), NULL FROM circlestore__numbers;
CREATE INDEX circlestore__sent_in_question ON circlestore__sent_writes (id) WHERE in_question;
CREATE INDEX circlestore__finished_in_question ON circlestore__finished (seq) WHERE in_question;

CREATE TABLE circlestore__kept_rowids (
  local_table TEXT NOT NULL,
  local_column TEXT NOT NULL,
  table_id INTEGER NOT NULL,
  PRIMARY KEY (local_table, local_column)
) WITHOUT ROWID;

-- The keys that rows have left.
CREATE INDEX circlestore__store_deletions_by_key
  ON circlestore__store_deletions (audience, content) WHERE change = 'vacated';
CREATE INDEX circlestore__circle_deletions_by_key
  ON circlestore__circle_deletions (audience, content) WHERE change = 'vacated';

-- No row has been forgotten with a holder yet.
CREATE TABLE circlestore__awaited_rows (
  audience TEXT NOT NULL,
  key BLOB NOT NULL,
  trace BLOB NOT NULL,
  PRIMARY KEY (audience, key)
) WITHOUT ROWID;
