-- From format 5 to format 6. This never changes.
CREATE INDEX circlestore__members_by_user ON circlestore__members (user);
INSERT INTO circlestore_settings SELECT 'format', 5 FROM circlestore_settings LIMIT 1;
CREATE TABLE circlestore__formats (position INTEGER PRIMARY KEY, format INTEGER NOT NULL);
INSERT INTO circlestore__formats VALUES (0, 5);
CREATE TABLE circlestore__undo_pieces (
  seq   INTEGER NOT NULL,
  piece INTEGER NOT NULL,
  bytes BLOB NOT NULL,
  PRIMARY KEY (seq, piece)
);
-- What an item has seen ends with a position in the rosters. 0 stands for its `made_at`.
UPDATE circlestore__queue SET losses_seen = unhex(hex(losses_seen) || '00');
DROP VIEW circlestore_outbox;
CREATE VIEW circlestore_outbox AS
  SELECT seq, id, kind, iif(error IS 'DeviceCopied', 'unknown', state) AS state, error, content FROM circlestore__finished
  UNION ALL
  SELECT seq, id, kind, iif(saved < x'01', 'pending', 'saved'),
    iif(saved < x'01' AND over_budget, 'OverBudget', NULL), content FROM circlestore__queue
  ORDER BY seq;
CREATE TABLE circlestore__held_over (
  id         INTEGER PRIMARY KEY,
  audience   TEXT NOT NULL,
  position   INTEGER NOT NULL,
  is_voided  INTEGER NOT NULL,
  table_name TEXT NOT NULL,
  content    TEXT NOT NULL,
  error      TEXT
);
CREATE INDEX circlestore__held_over_by_audience ON circlestore__held_over (audience);
CREATE VIEW circlestore_voided_rows AS
  SELECT audience, position, table_name, content, error FROM circlestore__held_over WHERE is_voided;
-- The record of progress ends with one more field, the wanted format.
UPDATE circlestore__meta SET value = unhex(hex(value) || '05') WHERE name = 'progress';
