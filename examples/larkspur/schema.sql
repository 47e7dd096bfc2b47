-- Larkspur Home Care, a made-up agency.
--
-- The office plans visits, and everyone sees the plan. What happens at a visit is for the patient's care
-- team alone: each team is a circle.

-- The store: everyone at the agency reads these rows.

CREATE TABLE patient (
  id       TEXT PRIMARY KEY DEFAULT (uuid7()),
  mrn      TEXT NOT NULL UNIQUE,                -- medical record number: the first claim wins
  name     TEXT NOT NULL,
  district TEXT
);

CREATE TABLE visit (
  id        TEXT PRIMARY KEY DEFAULT (uuid7()),
  patient   TEXT NOT NULL REFERENCES patient ON DELETE CASCADE,
  starts_at TEXT NOT NULL,
  minutes   INTEGER NOT NULL DEFAULT 45 CHECK (minutes > 0),
  carer     TEXT /* merge: first */,            -- of two who take the same visit, the second is told
  status    TEXT NOT NULL DEFAULT 'planned' CHECK (status IN ('planned', 'done', 'missed')),
  UNIQUE (carer, starts_at)                     -- nobody is booked twice
);

CREATE TABLE supply (
  id       TEXT PRIMARY KEY DEFAULT (uuid7()),
  name     TEXT NOT NULL UNIQUE COLLATE NOCASE,
  quantity INTEGER NOT NULL DEFAULT 0 CHECK (quantity >= 0) /* merge: sum */
);

-- Either: a task is for the whole agency ('store') or for one care team.

CREATE TABLE task (
  audience TEXT NOT NULL DEFAULT 'store' REFERENCES circlestore_audiences,
  id       TEXT NOT NULL DEFAULT (uuid7()),
  title    TEXT NOT NULL,
  patient  TEXT REFERENCES patient ON DELETE SET NULL,
  done     INTEGER NOT NULL DEFAULT 0,
  PRIMARY KEY (audience, id)
);

-- Circles: only the care team reads these rows.

CREATE TABLE medication (
  circle  TEXT NOT NULL REFERENCES circlestore_circles,
  id      TEXT NOT NULL DEFAULT (uuid7()),
  patient TEXT NOT NULL REFERENCES patient ON DELETE CASCADE,
  drug    TEXT NOT NULL,
  dosage  TEXT /* merge: first */,
  PRIMARY KEY (circle, id),
  UNIQUE (circle, patient, drug)
);

CREATE TABLE dose (
  circle     TEXT NOT NULL REFERENCES circlestore_circles,
  id         TEXT NOT NULL DEFAULT (uuid7()),
  medication TEXT NOT NULL,
  due_at     TEXT NOT NULL /* merge: first */,
  given_by   TEXT /* merge: first */,           -- an old record cannot replace a newer one unnoticed
  PRIMARY KEY (circle, id),
  UNIQUE (circle, medication, due_at),          -- a dose is recorded once
  FOREIGN KEY (circle, medication) REFERENCES medication ON DELETE CASCADE
);

CREATE TABLE note (
  circle     TEXT NOT NULL REFERENCES circlestore_circles,
  id         TEXT NOT NULL DEFAULT (uuid7()),
  visit      TEXT NOT NULL REFERENCES visit ON DELETE CASCADE,
  body       TEXT NOT NULL,
  written_at TEXT NOT NULL DEFAULT CURRENT_TIMESTAMP,
  PRIMARY KEY (circle, id)
);

CREATE TABLE vital (
  circle TEXT NOT NULL REFERENCES circlestore_circles,
  id     TEXT NOT NULL DEFAULT (uuid7()),
  visit  TEXT NOT NULL REFERENCES visit ON DELETE CASCADE,
  kind   TEXT NOT NULL CHECK (kind IN ('pulse', 'systolic', 'diastolic', 'temperature', 'glucose')),
  value  REAL NOT NULL,
  PRIMARY KEY (circle, id)
);

-- The store again: which circle is whose care team. A circle's name proves nothing, and
-- anyone can edit a patient. So the app sends private rows only where the office has said, in this table.

CREATE TABLE care_team ( /* write: admins */
  patient TEXT PRIMARY KEY,                     -- no reference, so that the team outlasts a mistaken delete
  name    TEXT NOT NULL,                        -- the patient's name, where only the office can change it
  circle  TEXT NOT NULL UNIQUE                  -- a circle's id; a reference would make the row private
);

CREATE VIEW schedule AS
  SELECT visit.id, visit.starts_at, visit.carer, visit.status, patient.name AS patient
  FROM visit JOIN patient ON patient.id = visit.patient;
