# An admin could read a circle's write that had been given back after a restart

Status: fixed.

**How it showed.** In a staged attack on [fresh-1](fresh-1-a-revoked-anchor-stops-circles-writes.md). A member wrote a secret to a circle table whose migration was not settled. The relay was restored, and he gave the write back.
An admin then published a checkpoint with a twin of that migration, which had a spying trigger. The member's other device loaded it, replayed the write into the twin's table, and copied the secret to the store with its next write.

**Cause.** Such a write carries a mark of its migrations, and a device that has others takes no row from it. But the mark covers positions, and migrations can come back at other ones. So inside a part that is given back it is not checked, and nothing took its place.
The giver compared the schemas, which says nothing about a reader's. By reading, this is older than fresh-1: it holds for any giver who need not wait for a second witness.

**Fix.** The giver marks a circle's part for the schema in the new log, by the same rule as a writer (`PartBody::mark_for`, in `sync/body.rs`, and `returning`, in `sync/restart/writes.rs`).

**Test.** `a_revoked_anchor_gains_her_no_row_that_is_given_back_after_a_restart`, in `crates/circlestore/tests/attacks/migration_chain.rs`. Without the fix the secret reaches the store.

**Cost.** 17 bytes in such a part, while its migration is not settled. It is an addition to format 6, in draft 603: `Marked` can now hold a part that is given back. That was `Malformed`, and no honest device sent it, so an honest log replays as before.
It also lets a dishonest admin make a lost write lose, which is [fresh-3](fresh-3-a-giver-with-a-twin-loses-a-write.md).

**Attacked.** No row leaked. These were staged, in the same file.

- The part goes through a second restart, and is marked again. Without the fix the secret reaches the store.
- An admin's two devices each give her writes back, after a restore of its own, with the migration at another position. The writes are marked, and apply on the giver, on another device and on a new one.
- The device with the twin owes the write itself. If it had read it under the true migration, it stops with `RelayTampered`. If it had had the twin already, it gives the write back as one that had lost.
- A marked write that only a removed member has is handed over and listed.
- The giver has a twin, and the write is to an older table. That found fresh-3.

That a folder of draft 602 opens was only read: it keeps a `KeptWrite`, which has not changed, and the mark is made when the write is sent. No part that is given back has a golden vector, and none was added.
