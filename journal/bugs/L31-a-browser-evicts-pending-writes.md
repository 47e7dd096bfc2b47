# L31: a browser may evict pending writes

Status: open. Its other half is [K85](K85-a-suspended-tab-holds-up-the-others.md).

**Found by** reading the limits that the docs state.

**How it showed.** Chromium had refused persistent storage. A write was committed offline, the origin's storage was cleared as an eviction clears it, and the write was gone.

**Cause.** An offline page can store nothing outside its origin's storage, which the browser may delete.

**Fix.** None was attempted beyond asking for persistence and [noticing a clearing](../cleared-storage-and-phone-keys.md). No fix keeps the write, since there is nowhere else to put it.
Refusing offline commits without persistence would lose nothing, but would refuse the product's main job in any browser that says no, as Chromium does to a fresh profile.

**Test.** The expected failure in `sdk/typescript/tests/cleared.test.js`.

**Cost.** None.
