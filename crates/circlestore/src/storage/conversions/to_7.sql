-- From format 6 to format 7.

-- The record of progress loses its last field, the wanted format, which is one byte.
UPDATE circlestore__meta SET value = substr(value, 1, length(value) - 1) WHERE name = 'progress';
DELETE FROM circlestore__meta WHERE name = 'first format';

-- The outbox.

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
  table_name TEXT NOT NULL,
  change     TEXT NOT NULL,
  content
);
CREATE INDEX circlestore__circle_deletions_in_order
  ON circlestore__circle_deletions (audience, position, ordinal, changed);
CREATE INDEX circlestore__circle_deletions_by_age
  ON circlestore__circle_deletions (audience, kept_from, position, noted_at, write, ordinal) WHERE ordinal = 0;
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
    noted_at, position, position, 0, 0, table_name,
    CASE WHEN is_missed THEN 'missed' WHEN change = 'relinked' THEN 'returned' ELSE change END,
    iif(is_missed AND ordinal < 0, json_set(content, '$."#judged"', 1), content)
  FROM circlestore__noted WHERE length(author) = 16 AND unhex(author) NOT NULL;
INSERT INTO circlestore__store_deletions SELECT * FROM circlestore__circle_deletions WHERE audience = 'store';
DELETE FROM circlestore__circle_deletions WHERE audience = 'store';
DROP TABLE circlestore__noted;
-- What an undecided write has done ends with two more lists, both empty.
UPDATE circlestore__queue SET undo = unhex(hex(undo) || '0000') WHERE length(undo) > 0;
INSERT INTO circlestore__undo_pieces SELECT seq, max(piece) + 1, x'0000' FROM circlestore__undo_pieces GROUP BY seq;

-- Recovery.

-- Copies of a device.
