#!/usr/bin/env python3
"""P72: damage to a device's files is never served as data.

The last 24 bytes of a page of Ada's plain folder read as zeros, its checksum among them. With --control one byte of the checksum stays.
"""
import sys

sys.dont_write_bytecode = True
from rig import *

PAGE, ZEROS, NAMES = 4096, 24, "SELECT name FROM patient NOT INDEXED"

with Store() as store:
    ada = store.ada
    ada.write("INSERT INTO patient WITH n (i) AS (SELECT 1 UNION SELECT i + 1 FROM n LIMIT 500) SELECT i, 'patient number ' || i FROM n")
    ada.sync()
    names, path = ada.values(NAMES), ada.folder / "circlestore.db"
    content = bytearray(path.read_bytes())
    for start in range(0, len(content), PAGE):
        if b"patient number 250" in content[start : start + PAGE]:
            content[start + PAGE - ZEROS : start + PAGE] = bytes(ZEROS - 1) + bytes([CONTROL])
    path.write_bytes(content)
    shown = ada.readable(NAMES)
    conclude(shown in ([], names), f"she is shown {len(set(shown) - set(names))} values that nobody wrote, and {len(set(shown) & set(names))} of 500 names")
