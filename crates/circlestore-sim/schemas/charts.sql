-- Each write rule on both sides of the line, with delete actions that reach guarded rows from their own audience and from the store.
CREATE TABLE client ( /* sets aside: protected rows */ id TEXT PRIMARY KEY DEFAULT (uuid7()), origin TEXT, text TEXT);
CREATE TABLE place (
  id TEXT PRIMARY KEY DEFAULT (uuid7()), origin TEXT, text TEXT,
  helper TEXT REFERENCES circlestore_users,
  client TEXT REFERENCES client ON DELETE SET NULL
);
CREATE TABLE topic (
  audience TEXT NOT NULL REFERENCES circlestore_audiences,
  id TEXT NOT NULL DEFAULT (uuid7()), origin TEXT, text TEXT,
  place TEXT REFERENCES place ON DELETE CASCADE,
  PRIMARY KEY (audience, id)
);
CREATE TABLE kept_visit ( /* write: author(author) */ /* delete: admins */
  id TEXT PRIMARY KEY DEFAULT (uuid7()), origin TEXT, text TEXT,
  author TEXT REFERENCES circlestore_users,
  place TEXT REFERENCES place ON DELETE SET NULL
);
CREATE TABLE upsert_note ( /* write: author(author) */ /* merge: upsert */
  audience TEXT NOT NULL REFERENCES circlestore_audiences,
  id TEXT NOT NULL DEFAULT (uuid7()), origin TEXT, text TEXT,
  author TEXT REFERENCES circlestore_users,
  topic TEXT,
  client TEXT REFERENCES client ON DELETE SET NULL,
  PRIMARY KEY (audience, id),
  FOREIGN KEY (audience, topic) REFERENCES topic ON DELETE CASCADE
);
CREATE TABLE append_dose ( /* write: append */ /* write: author(author) */
  audience TEXT NOT NULL REFERENCES circlestore_circles,
  id TEXT NOT NULL DEFAULT (uuid7()), origin TEXT, text TEXT,
  author TEXT REFERENCES circlestore_users,
  client TEXT REFERENCES client ON DELETE CASCADE,
  PRIMARY KEY (audience, id)
);
CREATE TABLE managed_plan ( /* delete: managers */
  audience TEXT NOT NULL REFERENCES circlestore_audiences,
  id TEXT NOT NULL DEFAULT (uuid7()), origin TEXT, text TEXT,
  claim INTEGER,
  topic TEXT,
  PRIMARY KEY (audience, id),
  UNIQUE (audience, claim),
  FOREIGN KEY (audience, topic) REFERENCES topic ON DELETE CASCADE
);
