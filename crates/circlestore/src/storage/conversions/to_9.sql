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
