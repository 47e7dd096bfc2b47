# operator-6: a device that is late for a restart of version 6 loses its write

Status: fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** Its outbox said `applied`, and the note reached nobody. An updated device was shut out altogether (operator-10).

**Cause.** Following such a restart put no own write in question. It was also offered only to devices with no terms.

**Fix.** It questions them as a resume does, and is offered to any device that proves nothing.

**Test.** `a_store_of_version_6_recovers_from_any_stage_of_a_restart` no longer accepts a listed write. The updated device is in `compatibility/stores/check_latecomers.py`, which fails without that fix.

**Cost.** None.
