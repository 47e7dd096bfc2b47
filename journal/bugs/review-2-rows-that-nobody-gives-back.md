# A restart erased the last copy of rows that nobody gave back

Status: fixed.

**How it showed.** Dan wrote a row, Cleo read it, and the admin did not. The relay was restored, and Dan never returned. Cleo's device followed the restart, and the row was then nowhere. The same happened to a table whose migration
did not come back, and to a circle whose creation did not. A second admin who had read further lost her rows as soon as she followed the first one's restart, so restarting again on her device did not help.

**Cause.** Only the restarting device kept the store's former rows. A circle's were dropped without a word when they could not be restated.

**Fix.** Every device that rewinds keeps its former rows, with their schema. They go only once the log has as many writes of each author as they held. If the restart ends first, or the retention passes, those that differ
are listed in `circlestore_voided_rows`, from where they can be restored (`sync/restart/unreturned.rs`). An admin who restarts again restates the store from hers.

**Tests.** The first five in `attacks/restart_gaps.rs`. The second of them holds without the fix too, and shows that nothing is listed needlessly.

**Cost.** Every device that rewinds writes a second copy of the store's rows, and every admin's replays the log where it could have loaded a checkpoint.
The rows come back only when somebody restores them, and a lost delete is not listed. A device that has loaded a checkpoint since it rewound cannot tell missing changes from later ones, and lists both.
It lists nothing if an author's later writes in that checkpoint make up the number of her missing ones.

**Attacked.** It held on the command line for a circle's insert, update and creation, for a read-only member, for a device that returned after the end or read the log again, and across a second restore. A member who had been added again lost her rows: [keys-4](keys-4-a-second-add-that-never-comes-back.md), now fixed.
