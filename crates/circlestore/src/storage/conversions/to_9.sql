-- From format 8 to format 9.

-- Rows have identities. The queued writes were applied without them, so they are applied again before the next is made.
DROP TABLE circlestore__awaited_rows;
ALTER TABLE circlestore__held_over ADD COLUMN identity BLOB;
ALTER TABLE circlestore__held_over ADD COLUMN earlier_identity BLOB;
INSERT INTO circlestore__meta SELECT 'writes shown without identities', x'01' WHERE EXISTS (SELECT 1 FROM circlestore__queue);

-- A list of lost writes marks the rows that none of them has changed, and the journal that tells has ages.
ALTER TABLE circlestore__held_over ADD COLUMN is_untouched INTEGER NOT NULL DEFAULT FALSE;
ALTER TABLE circlestore__recent_changes ADD COLUMN noted_at INTEGER NOT NULL DEFAULT 0;

-- A conflict's deleted parents are a device's own.
CREATE TABLE circlestore_parents (
  audience TEXT NOT NULL,
  position INTEGER NOT NULL,
  ordinal  INTEGER NOT NULL,
  parents  TEXT NOT NULL,
  PRIMARY KEY (audience, position, ordinal)
) WITHOUT ROWID;

-- People have external ids. Those are sealed in the rosters, so the library fills them in.
ALTER TABLE circlestore_users ADD COLUMN external_id TEXT;
ALTER TABLE circlestore_former_users ADD COLUMN external_id TEXT;
-- Those who have been invited and have not joined. See people.rs.
CREATE TABLE circlestore__invitees (
  id          TEXT PRIMARY KEY,
  name        TEXT,
  external_id TEXT,
  sealed_id   TEXT,
  since       INTEGER NOT NULL,
  until       INTEGER
) WITHOUT ROWID;
CREATE INDEX circlestore__users_by_external_id ON circlestore_users (external_id) WHERE external_id IS NOT NULL;
CREATE INDEX circlestore__former_users_by_external_id ON circlestore_former_users (external_id) WHERE external_id IS NOT NULL;
CREATE INDEX circlestore__invitees_by_external_id ON circlestore__invitees (external_id) WHERE external_id IS NOT NULL;
CREATE INDEX circlestore__invitees_by_sealed_id ON circlestore__invitees (sealed_id) WHERE sealed_id IS NOT NULL;
CREATE VIEW circlestore_people AS
  SELECT id, name, external_id, 'joined' AS state FROM circlestore_users
  UNION ALL
  SELECT id, name, external_id, 'former' FROM circlestore_former_users
  UNION ALL
  SELECT id, name, external_id, iif(until IS NULL, 'invited', 'lapsed') FROM circlestore__invitees;
DROP VIEW circlestore_waiting;
CREATE VIEW circlestore_waiting AS
  SELECT circle, member.user, role, waiting AS reason, coalesce(known.name, invite.name) AS name
  FROM circlestore__members AS member
  LEFT JOIN circlestore_users AS known ON known.id = member.user
  LEFT JOIN circlestore__invitees AS invite ON invite.id = member.user
  WHERE waiting IS NOT NULL
  UNION ALL
  SELECT audience, user, role, 'keys-changed', name FROM circlestore__holds JOIN circlestore_users ON id = user;
INSERT INTO circlestore__meta SELECT 'people shown without external ids', x'01' WHERE EXISTS (SELECT 1 FROM circlestore_users);

-- Circles' versions have a table of their own. The store's is written again, since no later purge will scrub it.
CREATE TABLE IF NOT EXISTS circlestore__versions (
  audience TEXT NOT NULL,
  table_id INTEGER NOT NULL,
  key      BLOB NOT NULL,
  version  BLOB NOT NULL,
  PRIMARY KEY (audience, table_id, key)
) WITHOUT ROWID;
CREATE TABLE circlestore__former_versions AS SELECT * FROM circlestore__versions;
DROP TABLE circlestore__versions;
CREATE TABLE circlestore__versions (
  audience TEXT NOT NULL,
  table_id INTEGER NOT NULL,
  key      BLOB NOT NULL,
  version  BLOB NOT NULL,
  PRIMARY KEY (audience, table_id, key)
) WITHOUT ROWID;
CREATE TABLE circlestore__circle_versions (
  audience TEXT NOT NULL,
  table_id INTEGER NOT NULL,
  key      BLOB NOT NULL,
  version  BLOB NOT NULL,
  PRIMARY KEY (audience, table_id, key)
) WITHOUT ROWID;
INSERT INTO circlestore__versions SELECT * FROM circlestore__former_versions WHERE audience = 'store';
INSERT INTO circlestore__circle_versions SELECT * FROM circlestore__former_versions WHERE audience <> 'store';
DROP TABLE circlestore__former_versions;

-- The parcels in which this device hands its rejected writes over, and those that it has been given. See handovers.rs.
CREATE TABLE circlestore__handed_over (
  number       INTEGER PRIMARY KEY,
  id           TEXT NOT NULL UNIQUE,
  state        TEXT NOT NULL, -- 'pending', 'saved' or 'refused'
  is_due       INTEGER NOT NULL,
  is_dismissed INTEGER NOT NULL DEFAULT FALSE,
  parcel       BLOB
);
CREATE INDEX circlestore__parcels_due ON circlestore__handed_over (number) WHERE is_due;
CREATE TABLE circlestore__handovers (
  parcel   BLOB NOT NULL UNIQUE,
  id       TEXT,
  audience TEXT,
  author   TEXT,
  mark     BLOB,
  sequence INTEGER,
  content  TEXT,
  handed   BLOB,
  key      BLOB
);
CREATE INDEX circlestore__handovers_by_id ON circlestore__handovers (id);
CREATE VIEW circlestore_handovers AS
  SELECT id, audience, author, content FROM circlestore__handovers AS handover
  WHERE content IS NOT NULL
    AND (audience = 'store' OR audience IN (SELECT id FROM circlestore_circles WHERE state = 'ready'))
    AND NOT EXISTS (SELECT 1 FROM circlestore__versions
                    WHERE audience = handover.audience AND table_id = 65534 AND key = handover.mark)
    AND NOT EXISTS (SELECT 1 FROM circlestore__circle_versions
                    WHERE audience = handover.audience AND table_id = 65534 AND key = handover.mark)
  ORDER BY author, sequence;
DROP VIEW circlestore_outbox;
CREATE VIEW circlestore_outbox AS
  SELECT seq, id, kind,
    CASE WHEN in_question THEN 'pending' WHEN error IN ('DeviceCopied', 'WriteIncomplete') THEN 'unknown' ELSE state END AS state,
    iif(in_question, NULL, error) AS error, content,
    (SELECT state FROM circlestore__handed_over WHERE id = circlestore__finished.id) AS handover FROM circlestore__finished
  UNION ALL
  SELECT seq, id, kind, iif(saved < x'01', 'pending', 'saved'),
    iif(saved < x'01' AND over_budget, 'OverBudget', NULL), content,
    (SELECT state FROM circlestore__handed_over WHERE id = circlestore__queue.id) FROM circlestore__queue
  ORDER BY seq;

-- Rows can be retired to archives.
DROP VIEW circlestore_deletions;
CREATE VIEW circlestore_deletions AS
  SELECT audience, position, write, author, noted_at, table_name, change, circlestore_deleted(content) AS content
  FROM (SELECT * FROM circlestore__store_deletions UNION ALL SELECT * FROM circlestore__circle_deletions)
  WHERE change IN ('delete', 'update', 'missed', 'parent', 'too long', 'retired') AND NOT is_undoing;
CREATE INDEX circlestore__store_deletions_for_archives
  ON circlestore__store_deletions (change, audience, write) WHERE change = 'offer' OR change = 'archive' OR change = 'retired' OR change = 'copy';
CREATE INDEX circlestore__circle_deletions_for_archives
  ON circlestore__circle_deletions (change, audience, write) WHERE change = 'offer' OR change = 'archive' OR change = 'retired' OR change = 'copy';
CREATE VIEW circlestore_archives AS
  SELECT write AS id, audience, iif(change = 'offer', 'offered', 'retired') AS state, entry ->> 'rows' AS rows,
    datetime(entry ->> 'from', 'unixepoch') AS oldest, datetime(entry ->> 'to', 'unixepoch') AS newest,
    entry ->> 'file' AS file, author, entry ->> 'checked_by' AS checked_by, position
  FROM (
    SELECT *, CAST(content AS TEXT) AS entry FROM circlestore__store_deletions WHERE change = 'offer' OR change = 'archive'
    UNION ALL
    SELECT *, CAST(content AS TEXT) FROM circlestore__circle_deletions WHERE change = 'offer' OR change = 'archive'
  ) WHERE content NOT NULL;
