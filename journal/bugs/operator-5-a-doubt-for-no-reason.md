# operator-5: after the upgrade a device is in doubt for no reason

Status: fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** About a fifth of the devices sent nothing.

**Cause.** Doubts were judged only in a transaction that changed a roster, and not if the rosters were incomplete then.

**Fix.** They stay due until complete rosters have judged them.

**Test.** Only the script that found it, which needs the program of version 6. A fixture with a device that had followed the restart was tried, and passed without the fix too.

**Cost.** None.
