-- What the app adds to schema.sql, which the guides start from: who may change what, and the indexes of its screens.

-- Only its author can change a note, and nobody can sign one with a colleague's name.
ALTER TABLE note ADD COLUMN author TEXT REFERENCES circlestore_users;
ALTER TABLE note SET RULES /* write: author(author) */;

-- The reference of a file. Only those who can read the note can fetch it.
ALTER TABLE note ADD COLUMN photo TEXT;

-- A dose is signed, and stays as it was recorded. Only the team's manager can strike one out.
ALTER TABLE dose ADD COLUMN nurse TEXT REFERENCES circlestore_users;
ALTER TABLE dose SET RULES /* write: append */ /* write: author(nurse) */ /* delete: managers */;

-- A dose says at which visit it was given, and what it was. So it can be read even where its medication is gone.
ALTER TABLE dose ADD COLUMN visit TEXT;
ALTER TABLE dose ADD COLUMN what TEXT;

-- The app keeps a user's id in `carer`, since two can share a name. This is who must hear that her shift was taken over.
ALTER TABLE visit ADD COLUMN taken_from TEXT;

-- Who made a visit. She need not be the one whose claim to it won, and two who both went each have a row.
CREATE TABLE attendance ( /* write: author(nurse) */ /* delete: admins */
  id    TEXT PRIMARY KEY DEFAULT (uuid7()),
  visit TEXT NOT NULL REFERENCES visit ON DELETE CASCADE,
  nurse TEXT REFERENCES circlestore_users
);

-- Deleting a patient or a visit sets her team's records aside, so only the office may.
ALTER TABLE patient SET RULES /* delete: admins */;
ALTER TABLE visit SET RULES /* delete: admins */;

CREATE INDEX visit_by_time ON visit (starts_at);
CREATE INDEX visit_by_patient ON visit (patient, starts_at);
CREATE INDEX visit_by_taken_from ON visit (taken_from);
CREATE INDEX patient_by_name ON patient (name COLLATE NOCASE);
CREATE INDEX care_team_by_name ON care_team (name COLLATE NOCASE);
