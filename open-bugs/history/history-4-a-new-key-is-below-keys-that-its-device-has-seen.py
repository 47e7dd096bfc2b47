#!/usr/bin/env python3
"""N3: a made integer key is above every key that its device has seen in that table.

Ben queues 5,000 jobs. Ada's app does them, deletes them, and remembers the last id. It then queues a job of its own,
and looks for jobs after that id. With --control it keeps the jobs that are done.
"""
from rig import CONTROL, play


def story(rig):
    rig.relay()
    rig.store("CREATE TABLE job (id INTEGER PRIMARY KEY AUTOINCREMENT, what TEXT);", "ada", "ben")
    rig.run("ben", "sql", "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 5000) INSERT INTO job (what) SELECT i FROM n")
    rig.sync("ben", "ada")
    [[last]] = rig.rows("ada", "SELECT max(id) FROM job")
    if not CONTROL:
        rig.run("ada", "sql", "DELETE FROM job")
    [[new]] = rig.rows("ada", "INSERT INTO job (what) VALUES ('mine') RETURNING id")
    return new > last, f"{'kept' if new > last else 'BROKEN'}: Ada had seen the key {last}, and made {new}"


play(story)
