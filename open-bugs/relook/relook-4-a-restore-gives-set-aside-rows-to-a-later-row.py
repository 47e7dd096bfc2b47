"""P9: a restore brings a circle's rows back with their own parents.

Rosa's bed is deleted, which sets her warfarin aside. Zed gets that bed. `conflicts restore` gives Zed her warfarin. In the control he gets another bed.
"""
from rig import *

ada = Store(f"""CREATE TABLE bed (number INTEGER PRIMARY KEY, patient TEXT);
    CREATE TABLE drip ({CIRCLE}, drug TEXT, bed INTEGER REFERENCES bed ON DELETE CASCADE, PRIMARY KEY (circle, drug))""").ada
team = ada.run("circle", "create", "team")["id"]
ada.save(f"INSERT INTO bed VALUES (1, 'Rosa'); INSERT INTO drip VALUES ('{team}', 'warfarin', 1)")
delete = ada.save("DELETE FROM bed")
ada.save(f"INSERT INTO bed VALUES ({2 if CONTROL else 1}, 'Zed')")
assert ada.rows("SELECT 1 FROM circlestore_conflicts")
reply = attempt(ada, "conflicts", "restore", delete)
ada.sync()
drips = ada.rows("SELECT patient, drug FROM bed JOIN drip ON number = bed")
conclude(["Zed", "warfarin"] not in drips, f"the restore says {reply}, and the drips are {drips}")
