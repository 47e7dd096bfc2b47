# feed-8: a branch's new hire never gets in

Status: fixed. Found by independent testing of the connectors.

**How it showed.** She joined and had no circle, while each run reported nothing to do.

**Cause.** Her place waited for a pass, which no run printed.

**Fix.** Each run prints the unused passes, and warns of anyone who has joined and still waits. Removing and adding her would need no pass, but would also let in an admin who had used the invite herself.

**Test.** `a_branchs_new_hire_gets_her_pass`, in `end_to_end/directory_mishaps.rs`.

**Cost.** None.
