"""P10, N7: "A row that was typed in again just as it was counts as the same row", and what cannot come back counts as `left`.

Rosa is deleted, and typed in again as she was. Her phone number then changes. The undo fails as NothingToUndo, and her allergy stays deleted.
The control leaves out the edit.
"""
from rig import *

ada = Store("CREATE TABLE patient (id TEXT PRIMARY KEY, phone TEXT); CREATE TABLE allergy (drug TEXT PRIMARY KEY, patient TEXT REFERENCES patient ON DELETE CASCADE)").ada
ada.save("INSERT INTO patient VALUES ('rosa', '1'); INSERT INTO allergy VALUES ('penicillin', 'rosa')")
delete = ada.save("DELETE FROM patient")
ada.save("INSERT INTO patient VALUES ('rosa', '1')")
if not CONTROL:
    ada.save("UPDATE patient SET phone = '2'")
reply = attempt(ada, "undo", delete)
ada.sync()
allergies = ada.rows("SELECT drug FROM allergy")
conclude(bool(allergies), f"the undo says {reply}, and her allergies are {allergies}")
