CREATE TABLE claim (
  shift TEXT NOT NULL UNIQUE,
  id    TEXT PRIMARY KEY DEFAULT (uuid7()),
  nurse TEXT NOT NULL
);
CREATE TABLE supply (
  name TEXT PRIMARY KEY,
  qty  INTEGER NOT NULL
);
CREATE TABLE note (
  circle TEXT NOT NULL REFERENCES circlestore_circles,
  id     TEXT NOT NULL DEFAULT (uuid7()),
  author TEXT NOT NULL,
  body   BLOB,
  PRIMARY KEY (circle, id)
);
INSERT INTO supply VALUES ('gloves', 100);
