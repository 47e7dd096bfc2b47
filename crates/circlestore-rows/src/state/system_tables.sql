-- The checked schema, serialised. At most one row.
CREATE TABLE IF NOT EXISTS circlestore__schema (body BLOB NOT NULL);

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
  PRIMARY KEY (audience, position, ordinal)
) WITHOUT ROWID;

-- The same for circles that are still loading.
CREATE TABLE IF NOT EXISTS circlestore__aside_conflicts (
  audience, position, ordinal, write, author, error, table_name, change, content,
  PRIMARY KEY (audience, position, ordinal)
) WITHOUT ROWID;

-- How far each loading circle has come.
CREATE TABLE IF NOT EXISTS circlestore__aside (
  circle   TEXT PRIMARY KEY,
  position INTEGER NOT NULL
) WITHOUT ROWID;

-- The parts that lost. A dishonest device can use one write id twice, so the position is in the key.
CREATE TABLE IF NOT EXISTS circlestore__lost (
  audience TEXT NOT NULL,
  device   BLOB NOT NULL,
  write    BLOB NOT NULL,
  position INTEGER NOT NULL,
  PRIMARY KEY (audience, device, write, position)
) WITHOUT ROWID;

-- When each store value that circles may reference was born and died.
CREATE TABLE IF NOT EXISTS circlestore__lives (
  key      BLOB NOT NULL,
  position INTEGER NOT NULL,
  born     INTEGER NOT NULL,
  PRIMARY KEY (key, position)
) WITHOUT ROWID;

-- The same deaths in log order, with the write that caused them.
CREATE TABLE IF NOT EXISTS circlestore__deaths (
  position INTEGER PRIMARY KEY,
  write    BLOB NOT NULL,
  author   BLOB NOT NULL,
  gone     BLOB NOT NULL
);

CREATE TABLE IF NOT EXISTS circlestore__digests (
  audience TEXT PRIMARY KEY,
  sum      BLOB NOT NULL
);
