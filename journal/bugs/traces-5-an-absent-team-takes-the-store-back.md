# traces-5: one absent team takes the whole store back to the backup

Status: fixed.

**Found by** independent tracing of the simulation's failing seeds.

**How it showed.** After a backup older than the retention, the store kept 1 of 301 visits, which its admin had all read.

**Cause.** A returned snapshot left one circle in need of a source, and none had reported. The relay then left out the snapshots, and with them every candidate for the store.

**Fix.** That circle waits for its members. Any other fallback now counts as a loss, and a plain restart waits. See [the design](../restarts-that-give-up-nothing.md).

**Test.** `a_circle_whose_members_are_all_away_does_not_take_the_store_back_to_an_old_backup`.

**Cost.** Such a circle stays closed if no member returns.
