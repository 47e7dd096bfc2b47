# late-2: an add that is sent again after a restore undoes a removal that the roster has forgotten

Status: partly fixed.

**How it shows.** It was staged in an attack on [ops-3](bug-ops-3-a-newcomer-passes-for-forgotten.md). A manager sends an add, hears no answer, and stays away. Another removes the member, and a snapshot forgets that.
The log is restored from a backup from before the add, so one that is older than the rosters remember. After the restart the first manager's device sends its add again. The member then reads the remover's new writes, which breaks P83.

**Cause.** The fix of ops-3 took each change that is not given back, and follows the restart, for one that cannot have been forgotten. But an add that is sent again looks like a new one.
The snapshot has forgotten its number, and `decided_at` is the circle's last change in both cases.

**Fix.** That excuse now holds only for the store's roster (`ages_of_changes` in `sync/restart/rewind.rs`). There a join that is sent again is put out by way of its forgotten code. That was only read.

**What remains.** The add still lets her in if it arrives after the remover has rewound. A device looks for forgotten members only as it rewinds, as it did before ops-3's fix. No fix of that was tried.
After a restore from so old a backup, check the members of each circle.

**Tests.** The last two in `crates/circlestore/tests/attacks/restart_lost_removals.rs`. The first fails without the fix, and the second is expected to fail.

**Cost.** After such a restore, a returning manager again removes a member who was added soon after the restart. She can be added once more. That is part of ops-3, and its test is expected to fail.
