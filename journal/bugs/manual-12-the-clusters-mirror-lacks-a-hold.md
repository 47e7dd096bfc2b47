# manual-12: a cluster's mirror lacks a hold

Status: fixed.

**Found by** independent testing of the operator's manual.

**How it showed.** After a restore from the mirror, a removed member read a write that had been held.

**Cause.** Halts are in the trim points, which only a full copy stored, up to a day later.

**Fix.** Each filing stores the halts with the store's contents, and a reader merges them in. So does `restore --from-archive`.

**Test.** `a_halt_reaches_the_mirror_with_the_next_filing`.

**Cost.** The `contents` object, which is new in format 8, has one more field.
