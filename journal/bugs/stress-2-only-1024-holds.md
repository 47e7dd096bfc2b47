# stress-2: only 1,024 lost removals are noticed

Status: fixed.

**Found by** independent testing at size.

**How it showed.** A removed member read new notes in 26 of 1,050 circles.

**Cause.** The relay cut the list short, and the device always sent the same ones first.

**Fix.** The device leaves out those that the relay holds, and reports until none is left. Both sides share the limits.

**Test.** `more_lost_removals_than_one_report_can_show_are_all_held`.

**Cost.** None.
