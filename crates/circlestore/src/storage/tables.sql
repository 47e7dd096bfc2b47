-- Tables named circlestore__* are private to the library. The others are the system tables that apps read.

-- Without a rowid the cursors would overflow their page, and every block would write two pages more.
CREATE TABLE circlestore__meta (name TEXT PRIMARY KEY, value BLOB NOT NULL);
CREATE TABLE circlestore__keys (
  audience TEXT NOT NULL,
  epoch    INTEGER NOT NULL,
  key      BLOB NOT NULL,
  PRIMARY KEY (audience, epoch)
) WITHOUT ROWID;

-- The rosters: a row for each user, device, membership and epoch.
CREATE TABLE circlestore__rosters (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID;

CREATE TABLE circlestore__held (circle TEXT PRIMARY KEY, held BLOB NOT NULL);
-- The sequence number of each device's latest write that had no part in the store.
CREATE TABLE circlestore__authors (device BLOB PRIMARY KEY, write_sequence INTEGER NOT NULL) WITHOUT ROWID;

-- The queue has no index, so that a local commit adds one page to those of its rows. The large columns come last, so
-- that reading the others does not read them. `losses_seen` ends with how far the device had seen the rosters.
CREATE TABLE circlestore__queue (
  seq            INTEGER PRIMARY KEY,
  id             TEXT NOT NULL,
  write_sequence INTEGER,
  kind           TEXT NOT NULL,
  saved          BLOB NOT NULL, -- all zeros until it is saved
  may_be_signed  INTEGER NOT NULL,
  over_budget    INTEGER NOT NULL, -- a budget has held it back
  made_at        INTEGER NOT NULL,
  losses_seen    BLOB NOT NULL,
  task           BLOB NOT NULL,
  showing        BLOB NOT NULL,
  inserted       BLOB NOT NULL,
  footprint      BLOB NOT NULL,
  undo           BLOB NOT NULL,
  draft          BLOB NOT NULL,
  content        TEXT NOT NULL
);
-- An `undo` that is too large for its column. See stored_undo.rs.
CREATE TABLE circlestore__undo_pieces (
  seq   INTEGER NOT NULL,
  piece INTEGER NOT NULL,
  bytes BLOB NOT NULL,
  PRIMARY KEY (seq, piece)
);
-- The writes that have left the queue without applying, while a queued write may name them.
CREATE TABLE circlestore__unapplied (
  id          TEXT PRIMARY KEY,
  has_lost    INTEGER NOT NULL,
  named_until INTEGER NOT NULL
) WITHOUT ROWID;
-- The rejected writes that no saved write has yet come after.
CREATE TABLE circlestore__rejected (write_sequence INTEGER PRIMARY KEY, id TEXT NOT NULL);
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
CREATE INDEX circlestore__finished_in_question ON circlestore__finished (seq) WHERE in_question;
CREATE TABLE circlestore__awaited (
  id       TEXT NOT NULL,
  circle   TEXT NOT NULL,
  position INTEGER NOT NULL,
  losses_seen INTEGER NOT NULL,
  PRIMARY KEY (id, circle)
) WITHOUT ROWID;
-- `lost` and `rejected` tell the app that an item has not applied. One that this copy of the device has
-- given up, and that another copy may have sent, is therefore shown as `unknown`. So is one that may have applied in part.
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

CREATE TABLE circlestore_circles (
  id     TEXT PRIMARY KEY,
  name   TEXT,
  state  TEXT NOT NULL,
  error  TEXT,
  closed INTEGER NOT NULL DEFAULT FALSE
) WITHOUT ROWID;
CREATE VIEW circlestore_audiences AS SELECT 'store' AS id UNION ALL SELECT id FROM circlestore_circles;

CREATE TABLE circlestore_users (
  id              TEXT PRIMARY KEY,
  name            TEXT,
  admin           INTEGER NOT NULL,
  custodian       INTEGER NOT NULL DEFAULT FALSE,
  creates_circles INTEGER NOT NULL DEFAULT FALSE,
  keys_changed    INTEGER,
  safety_number   TEXT
, external_id TEXT) WITHOUT ROWID;
CREATE TABLE circlestore_former_users (id TEXT PRIMARY KEY, name TEXT, external_id TEXT) WITHOUT ROWID;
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
CREATE TABLE circlestore_devices (
  id        TEXT PRIMARY KEY,
  user      TEXT NOT NULL,
  joined    INTEGER NOT NULL,
  linked_by TEXT
) WITHOUT ROWID;
CREATE TABLE circlestore_codes (
  id      TEXT PRIMARY KEY,
  kind    TEXT NOT NULL,
  user    TEXT NOT NULL,
  name    TEXT,
  admin   INTEGER NOT NULL,
  made_by TEXT NOT NULL,
  expires INTEGER
) WITHOUT ROWID;
-- A change that names someone is checked for namesakes before it is sent.
CREATE INDEX circlestore__users_by_name ON circlestore_users (name) WHERE name IS NOT NULL;
CREATE INDEX circlestore__invites_by_name ON circlestore_codes (name) WHERE kind = 'invite';
CREATE INDEX circlestore__circles_by_name ON circlestore_circles (name) WHERE name IS NOT NULL;
CREATE TABLE circlestore_settings (name TEXT PRIMARY KEY, value INTEGER) WITHOUT ROWID;
CREATE TABLE circlestore_proposals (
  id       INTEGER PRIMARY KEY,
  proposer TEXT NOT NULL,
  kind     TEXT NOT NULL,
  content  TEXT NOT NULL
) WITHOUT ROWID;
-- The position of the latest change that this device has seen in each circle's roster.
CREATE TABLE circlestore__members_seen (circle TEXT PRIMARY KEY, position INTEGER NOT NULL) WITHOUT ROWID;
CREATE TABLE circlestore__members (
  circle  TEXT NOT NULL,
  user    TEXT NOT NULL,
  role    TEXT NOT NULL,
  -- Why she is not a member yet, or NULL if she is one.
  waiting TEXT,
  PRIMARY KEY (circle, user)
) WITHOUT ROWID;
CREATE INDEX circlestore__members_by_user ON circlestore__members (user);
CREATE VIEW circlestore_members AS
  SELECT 'store' AS audience, id AS user, iif(admin, 'admin', iif(custodian, 'custodian', 'member')) AS role, name
  FROM circlestore_users
  UNION ALL
  SELECT circle, user, role, name FROM circlestore__members JOIN circlestore_users ON id = user WHERE waiting IS NULL;
-- The users who have come back with a paper key, and whom the store or a circle has yet to confirm.
CREATE TABLE circlestore__holds (
  audience TEXT NOT NULL,
  user     TEXT NOT NULL,
  role     TEXT NOT NULL,
  PRIMARY KEY (audience, user)
) WITHOUT ROWID;
CREATE VIEW circlestore_waiting AS
  SELECT circle, member.user, role, waiting AS reason, coalesce(known.name, invite.name) AS name
  FROM circlestore__members AS member
  LEFT JOIN circlestore_users AS known ON known.id = member.user
  LEFT JOIN circlestore__invitees AS invite ON invite.id = member.user
  WHERE waiting IS NOT NULL
  UNION ALL
  SELECT audience, user, role, 'keys-changed', name FROM circlestore__holds JOIN circlestore_users ON id = user;

-- What loads have downloaded, under the audience that is being loaded: its load plan, that plan's opened chunks, and
-- pages of circles' writes.
CREATE TABLE circlestore__transfers (audience TEXT PRIMARY KEY, transfer BLOB NOT NULL);
CREATE TABLE circlestore__chunks (
  audience TEXT NOT NULL,
  hash     BLOB NOT NULL,
  bytes    BLOB NOT NULL,
  PRIMARY KEY (audience, hash)
);
CREATE TABLE circlestore__tails (
  audience TEXT NOT NULL,
  circle   TEXT NOT NULL,
  last     BLOB NOT NULL, -- the position of the page's last write, big-endian
  page     BLOB NOT NULL
);
CREATE INDEX circlestore__tails_by_circle ON circlestore__tails (audience, circle, last);

-- The rows and conflicts of audiences that have left the view to be read again. See held_over.rs.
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
, identity BLOB, earlier_identity BLOB, is_untouched INTEGER NOT NULL DEFAULT FALSE);
CREATE INDEX circlestore__held_over_by_audience ON circlestore__held_over (audience);
CREATE VIEW circlestore_voided_rows AS
  SELECT audience, position, table_name, content, error, change, before, obstacle FROM circlestore__held_over WHERE is_voided;
-- The changes to sums in the lost writes that have come back, until the list has taken them in. See returned_sums.rs.
CREATE TABLE circlestore__returned_sums (
  audience   TEXT NOT NULL,
  position   INTEGER NOT NULL,
  table_name TEXT NOT NULL,
  content    TEXT NOT NULL
);

-- This device's own writes and migrations that are in the log, for the store's retention. See sent_writes.rs.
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
CREATE INDEX circlestore__sent_in_question ON circlestore__sent_writes (id) WHERE in_question;
-- The roster changes that it has read, as relays stamped them. See stamped_changes.rs.
CREATE TABLE circlestore__stamped_changes (
  position INTEGER PRIMARY KEY,
  audience TEXT NOT NULL,
  noted_at INTEGER NOT NULL,
  change   BLOB NOT NULL
);
-- The authors whose writes it has read, and a resumed log may lack. See missing_authors.rs.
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
CREATE VIEW circlestore_voided_authors AS
  SELECT DISTINCT audience, device, user FROM circlestore__missing_authors WHERE is_listed;
-- What waits after a relay has lost the end of its log. See restart_records.rs.
CREATE TABLE circlestore_restart (
  audience TEXT NOT NULL,
  reason   TEXT NOT NULL,
  device   TEXT,
  user     TEXT,
  position INTEGER
);
-- What a folder of format 6 kept for restarts, until its first sync has converted that. See recovery/conversion.rs.
CREATE TABLE circlestore__unconverted (
  kind     TEXT NOT NULL,
  audience TEXT NOT NULL,
  number   INTEGER NOT NULL,
  body     BLOB NOT NULL
);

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
, cut_off TEXT);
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
CREATE TABLE circlestore__file_wants (
  slot    INTEGER NOT NULL,
  first   INTEGER NOT NULL,
  last    INTEGER NOT NULL,
  outcome BLOB,
  PRIMARY KEY (slot, first, last)
) WITHOUT ROWID;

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
