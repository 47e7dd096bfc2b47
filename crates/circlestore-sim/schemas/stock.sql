-- Merge rules on both sides of the line, rows that can move, and a table for admins that delete actions reach.
CREATE TABLE depot (
  id TEXT PRIMARY KEY DEFAULT (uuid7()), origin TEXT, text TEXT,
  first_keeper TEXT /* merge: first */,
  total INTEGER CHECK (total >= 0) /* merge: sum */
);
CREATE TABLE admin_licence ( /* write: admins */
  id TEXT PRIMARY KEY DEFAULT (uuid7()), origin TEXT, text TEXT,
  depot TEXT REFERENCES depot ON DELETE CASCADE,
  cover TEXT REFERENCES depot ON DELETE SET NULL
);
CREATE TABLE crate (
  audience TEXT NOT NULL REFERENCES circlestore_audiences,
  id TEXT NOT NULL DEFAULT (uuid7()), origin TEXT, text TEXT,
  total INTEGER CHECK (total >= 0) /* merge: sum */,
  first_label TEXT /* merge: first */,
  first_depot TEXT REFERENCES depot ON DELETE SET NULL /* merge: first */,
  PRIMARY KEY (audience, id)
);
CREATE TABLE item (
  audience TEXT NOT NULL REFERENCES circlestore_audiences,
  id TEXT NOT NULL DEFAULT (uuid7()), origin TEXT, text TEXT,
  first_claim INTEGER /* merge: first */,
  crate TEXT,
  depot TEXT REFERENCES depot ON DELETE CASCADE,
  PRIMARY KEY (audience, id),
  UNIQUE (audience, first_claim),
  FOREIGN KEY (audience, crate) REFERENCES crate ON UPDATE CASCADE ON DELETE CASCADE
);
