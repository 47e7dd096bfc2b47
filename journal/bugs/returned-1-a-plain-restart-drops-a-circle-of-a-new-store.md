# returned-1: a plain restart drops a circle of a new store

Status: fixed.

**Found by** independent testing of recoveries.

**How it showed.** The store is newer than the backup. Ben creates a circle and saves a row after the admin's last sync. All devices report, and a plain `restart` drops the circle.

**Cause.** There were two. A returned founding has no secret for stamps, so only an admin's device could return roster changes. And a write counted as safe if its author had it, even in a circle that would not come back.

**Fix.** A write is safe only if its author keeps her place in its audience, so the restart otherwise waits (`recovery/losses.rs`). Members return the changes that no admin's device has read, and the relay checks their signatures (`recovery/reports.rs`). A device whose join nobody else has read is heard once it shows that join, with the proof of a known code.

A signature does not show that a change was ever logged. A removed manager could sign one in the place of her removal, so each member returns her own run, and two different changes in one place both stay out. A revoked device could date a circle's change before its revocation, so those stay out too (`recovery/continuation.rs`).

A secret for the whole relay would keep the stamps, but only where there is some backup, and it changes both engines' formats.

**Test.** The last three in `attacks/resuming/new_stores.rs`.

**Cost.** Each member returns those changes, where one used to be enough. A dishonest member can keep them out by contradicting them, and the restart then waits.
