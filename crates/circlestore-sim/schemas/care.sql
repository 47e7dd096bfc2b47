-- Every kind of delete action, on both sides of the line between the store and a circle.
CREATE TABLE patient (
  id TEXT PRIMARY KEY DEFAULT (uuid7()), origin TEXT, text TEXT,
  claim INTEGER UNIQUE
);
CREATE TABLE visit (
  id TEXT PRIMARY KEY DEFAULT (uuid7()), origin TEXT, text TEXT,
  claim INTEGER UNIQUE,
  patient TEXT REFERENCES patient ON DELETE RESTRICT
);
CREATE TABLE note (
  audience TEXT NOT NULL REFERENCES circlestore_circles,
  id TEXT NOT NULL DEFAULT (uuid7()), origin TEXT, text TEXT,
  visit TEXT REFERENCES visit ON DELETE CASCADE,
  PRIMARY KEY (audience, id)
);
CREATE TABLE vital (
  audience TEXT NOT NULL REFERENCES circlestore_circles,
  id TEXT NOT NULL DEFAULT (uuid7()), origin TEXT, text TEXT,
  claim INTEGER,
  note TEXT,
  PRIMARY KEY (audience, id),
  UNIQUE (audience, claim),
  FOREIGN KEY (audience, note) REFERENCES note ON UPDATE CASCADE ON DELETE CASCADE
);
CREATE TABLE drug (
  audience TEXT NOT NULL REFERENCES circlestore_circles,
  id TEXT NOT NULL DEFAULT (uuid7()), origin TEXT, text TEXT,
  claim INTEGER,
  patient TEXT REFERENCES patient ON DELETE SET NULL,
  PRIMARY KEY (audience, id),
  UNIQUE (audience, patient, claim)
);
CREATE TABLE dose (
  audience TEXT NOT NULL REFERENCES circlestore_circles,
  id TEXT NOT NULL DEFAULT (uuid7()), origin TEXT, text TEXT,
  drug TEXT,
  PRIMARY KEY (audience, id),
  FOREIGN KEY (audience, drug) REFERENCES drug ON DELETE RESTRICT
);
