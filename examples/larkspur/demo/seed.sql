-- A day at the agency. The office has already named Rosa's and Walter's circles in care_team.
INSERT INTO patient (id, mrn, name, district) VALUES
  ('rosa', 'MRN-1042', 'Rosa Marchetti', 'Old Town'), ('walt', 'MRN-1187', 'Walter Hughes', 'Harbour'),
  ('june', 'MRN-1260', 'June Adeyemi', 'Northfield'), ('omar', 'MRN-1311', 'Omar Haddad', 'Millbrook');

WITH plan (patient, time, minutes, carer, status) AS (VALUES
  ('walt', '08:00', 45, 'Cleo Park', 'done'), ('rosa', '09:00', 60, 'Ben Okafor', 'planned'),
  ('june', '10:30', 45, 'Cleo Park', 'planned'), ('omar', '13:00', 30, NULL, 'planned'),
  ('walt', '15:30', 45, 'Ben Okafor', 'planned'), ('rosa', '18:00', 30, NULL, 'planned'))
INSERT INTO visit (patient, starts_at, minutes, carer, status)
SELECT patient, date('now', 'localtime') || ' ' || time, minutes,
       (SELECT id FROM circlestore_users WHERE name = carer), status FROM plan;

INSERT INTO supply (name, quantity) VALUES
  ('Gloves, medium', 24), ('INR test strips', 1), ('Saline, 100 ml', 12), ('Wound dressings', 4);

WITH list (patient, drug, dosage) AS (VALUES
  ('rosa', 'Warfarin', '5 mg, evenings'), ('rosa', 'Metoprolol', '25 mg, twice daily'),
  ('walt', 'Metformin', '500 mg, with meals'))
INSERT INTO medication (circle, id, patient, drug, dosage)
SELECT circle, patient || ' ' || lower(drug), patient, drug, dosage FROM list JOIN care_team USING (patient);

WITH notes (patient, time, body) AS (VALUES
  ('rosa', '09:00', 'Bruising on the left forearm. Check INR before the next dose.'),
  ('walt', '08:00', 'Ate well and walked to the gate. Glucose 7.1.'))
INSERT INTO note (circle, visit, body)
SELECT circle, visit.id, body FROM notes
JOIN visit ON visit.patient = notes.patient AND starts_at LIKE '%' || time
JOIN care_team ON care_team.patient = notes.patient;
