# largest-3: a device did not give back its own spanning write, if a load had passed over the store's part

Status: fixed.

**How it showed.** A write to the store and to a circle was saved, and its device's connection ended. The device then loaded a checkpoint of the store, read the circle's part from the log, and showed the write as `applied`.
The relay was restored from an older backup, and no other device that returned had read the write. It did not come back, although its author did. A write to the store alone came back.

**The cause.** A device signs a write again and keeps it when a load passes over it, if it is still in the outbox. The verdict on the circle's part had just taken it out. So only that part was kept, and it must not come back ahead of the store's.

**The fix.** A spanning write is kept before that verdict ends it.

**The test.** `a_spanning_write_comes_back_whole_although_its_author_has_read_only_its_circles_part` is in `circlestore/tests/attacks/retired_keys.rs`. Its first case failed as above without the fix.

**The cost.** The circle's part of such a write is kept twice. The two parts come back as two entries.

**Attacked.** Staged: a write to the store and two circles, and four writes that build on each other, among them one to two circles and a delete. Each came back once and in order, with no conflict.
A spanning write that had lost before the restore was not staged.
