-- What existing apps have: AUTOINCREMENT, text keys beside a rowid, tables that merge inserts, tables with no primary
-- key, and FTS tables that triggers feed.
CREATE TABLE customer (
  id INTEGER PRIMARY KEY AUTOINCREMENT, origin TEXT, text TEXT,
  claim INTEGER UNIQUE
);
CREATE TABLE upsert_stock ( /* merge: upsert */
  id TEXT PRIMARY KEY DEFAULT (uuid7()), origin TEXT, text TEXT,
  total INTEGER CHECK (total >= 0) /* merge: sum */,
  claim INTEGER UNIQUE,
  customer INTEGER REFERENCES customer ON DELETE SET NULL
);
CREATE TABLE sale (
  id INTEGER PRIMARY KEY AUTOINCREMENT, origin TEXT, text TEXT,
  customer INTEGER REFERENCES customer ON DELETE CASCADE,
  stock TEXT REFERENCES upsert_stock ON UPDATE CASCADE ON DELETE CASCADE
);
CREATE TABLE receipt (
  audience TEXT NOT NULL REFERENCES circlestore_circles,
  id TEXT NOT NULL DEFAULT (uuid7()), origin TEXT, text TEXT,
  customer INTEGER REFERENCES customer ON DELETE CASCADE,
  PRIMARY KEY (audience, id)
);
CREATE TABLE upsert_basket ( /* merge: upsert */
  audience TEXT NOT NULL REFERENCES circlestore_circles,
  id TEXT NOT NULL DEFAULT (uuid7()), origin TEXT, text TEXT,
  total INTEGER /* merge: sum */,
  sale INTEGER REFERENCES sale ON DELETE CASCADE,
  PRIMARY KEY (audience, id)
);
CREATE TABLE keyless_log (
  origin TEXT, text TEXT,
  claim INTEGER UNIQUE,
  customer INTEGER REFERENCES customer ON DELETE CASCADE
);
CREATE TABLE keyless_remark (
  audience TEXT NOT NULL REFERENCES circlestore_circles,
  origin TEXT, text TEXT,
  sale INTEGER REFERENCES sale ON DELETE SET NULL
);

CREATE VIRTUAL TABLE fulltext_in_place USING fts5(text, content = receipt);
CREATE VIRTUAL TABLE fulltext USING fts5(text);
CREATE TRIGGER index_insert AFTER INSERT ON receipt BEGIN
  INSERT INTO fulltext (rowid, text) VALUES (new.rowid, new.text);
END;
CREATE TRIGGER index_delete AFTER DELETE ON receipt BEGIN
  DELETE FROM fulltext WHERE rowid = old.rowid;
END;
