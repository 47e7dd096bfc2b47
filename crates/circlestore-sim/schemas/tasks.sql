-- A table whose rows are in the store or in a circle, self-references, and triggers that make a write span.
CREATE TABLE project (
  id TEXT PRIMARY KEY DEFAULT (uuid7()), origin TEXT, text TEXT,
  claim TEXT COLLATE NOCASE UNIQUE,
  parent TEXT REFERENCES project ON DELETE CASCADE
);
CREATE TABLE task (
  audience TEXT NOT NULL DEFAULT 'store' REFERENCES circlestore_audiences,
  id TEXT NOT NULL DEFAULT (uuid7()), origin TEXT, text TEXT,
  claim INTEGER,
  project TEXT REFERENCES project ON DELETE SET NULL,
  parent TEXT,
  PRIMARY KEY (audience, id),
  UNIQUE (audience, claim),
  FOREIGN KEY (audience, parent) REFERENCES task ON DELETE CASCADE
);
CREATE TABLE pin (
  audience TEXT NOT NULL REFERENCES circlestore_circles,
  id TEXT NOT NULL DEFAULT (uuid7()), origin TEXT, text TEXT,
  task_audience TEXT,
  task TEXT,
  PRIMARY KEY (audience, id),
  FOREIGN KEY (task_audience, task) REFERENCES task ON DELETE CASCADE
);
CREATE TABLE audit (id INTEGER PRIMARY KEY, origin TEXT, text TEXT);

CREATE TRIGGER audit_pins AFTER INSERT ON pin BEGIN
  INSERT INTO audit (text) VALUES ('pinned');
END;
CREATE TRIGGER touch_project AFTER UPDATE OF claim ON task BEGIN
  UPDATE project SET text = new.text WHERE id = new.project;
END;
