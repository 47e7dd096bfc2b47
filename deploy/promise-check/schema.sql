-- Every table has the key `id`. Those that can hold circles' rows also have `aud`.
-- Each write adds one tick in every audience that it touches, so any read shows which writes it includes.
-- `born` names the write that inserted the row. `level` modulo 1,000 always equals meta.version, since each conversion raises both.
CREATE TABLE tick (aud TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT NOT NULL DEFAULT (uuid7()), label TEXT NOT NULL, PRIMARY KEY (aud, id));
CREATE TABLE meta (id TEXT PRIMARY KEY, version INTEGER NOT NULL, suffix TEXT, rekeyings INTEGER);
CREATE TABLE patient (id TEXT PRIMARY KEY, born TEXT, slot TEXT UNIQUE, label TEXT, room TEXT);
CREATE TABLE visit (id TEXT PRIMARY KEY, born TEXT, patient TEXT NOT NULL REFERENCES patient ON DELETE CASCADE, carer TEXT /* merge: first */, label TEXT);
CREATE TABLE trolley (id TEXT PRIMARY KEY, patient TEXT REFERENCES patient ON DELETE SET NULL, label TEXT);
CREATE TABLE bill (id TEXT PRIMARY KEY, patient TEXT NOT NULL REFERENCES patient, label TEXT);
CREATE TABLE account (id TEXT PRIMARY KEY, balance INTEGER NOT NULL CHECK (balance >= 0) /* merge: sum */);
CREATE TABLE basket ( /* merge: upsert */ id TEXT PRIMARY KEY, balance INTEGER NOT NULL /* merge: sum */, label TEXT);
CREATE TABLE price ( /* write: admins */ id TEXT PRIMARY KEY, label TEXT);
CREATE TABLE stock (id TEXT PRIMARY KEY, label TEXT);
CREATE INDEX stock_by_label ON stock (label);
CREATE TABLE dose (id TEXT PRIMARY KEY, level INTEGER NOT NULL, label TEXT);
CREATE TABLE task (aud TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT NOT NULL, born TEXT, patient TEXT REFERENCES patient ON DELETE SET NULL, label TEXT, PRIMARY KEY (aud, id));
CREATE TABLE step (aud TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT NOT NULL, task TEXT NOT NULL, label TEXT, PRIMARY KEY (aud, id), FOREIGN KEY (aud, task) REFERENCES task ON DELETE CASCADE);
CREATE TABLE note (aud TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL DEFAULT (uuid7()), visit TEXT REFERENCES visit ON DELETE CASCADE, label TEXT, PRIMARY KEY (aud, id));
CREATE TABLE med (aud TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL, born TEXT, patient TEXT NOT NULL REFERENCES patient ON DELETE CASCADE, slot TEXT, carer TEXT /* merge: first */, label TEXT, PRIMARY KEY (aud, id), UNIQUE (aud, slot));
CREATE TABLE intake (aud TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL, med TEXT NOT NULL, label TEXT, PRIMARY KEY (aud, id), FOREIGN KEY (aud, med) REFERENCES med ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE purse (aud TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL, balance INTEGER NOT NULL CHECK (balance >= 0) /* merge: sum */, PRIMARY KEY (aud, id));
CREATE TABLE chart (aud TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL, patient TEXT REFERENCES patient ON DELETE CASCADE, level INTEGER NOT NULL, label TEXT, PRIMARY KEY (aud, id));
CREATE TABLE scan (aud TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL, label TEXT, PRIMARY KEY (aud, id));
-- A ward's code is its id followed by meta.suffix. Migrations lengthen both, and the references with them.
CREATE TABLE ward (id TEXT PRIMARY KEY, code TEXT NOT NULL UNIQUE, label TEXT);
CREATE TABLE bed (id TEXT PRIMARY KEY, ward TEXT REFERENCES ward (code) ON DELETE SET NULL, label TEXT);
CREATE TABLE cot (aud TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL, ward TEXT REFERENCES ward (code) ON DELETE CASCADE, label TEXT, PRIMARY KEY (aud, id));
-- Migrations change this table's key to (id, twin) and back, and meta.rekeyings counts them. `twin` equals `id`.
CREATE TABLE locker (id TEXT NOT NULL, twin TEXT NOT NULL, label TEXT, PRIMARY KEY (id));
