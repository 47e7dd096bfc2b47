# ops-4: after a restore, a member whose removal had been given back was removed again as soon as she was added

Status: fixed.

**How it showed.** It was found by random histories on the command line, and takes no fault but the restore. A manager had removed a member in the lost part, and the admin gave that back. The manager later added her again.
The add was `applied`, and the manager's device then removed her by itself, and told nobody.

**Cause.** A device puts out again whomever it had seen removed, until the restored log has a removal of hers. It counted only removals after the point at which it had rewound. Every device but the restarting one rewinds after the admin has given the removal back.

**Fix.** A removal that the restored roster already has counts too, if that has made up for as many of her removals as were lost (`last_removal_again`). A second rewind drops what the first had settled, since its positions are those of another log.

**Tests.** The first three in `crates/circlestore/tests/attacks/restart_late_rewinds.rs`. The first two fail without the fix, and the second also without the dropping. The third shows that an earlier removal does not stand for a later one.

**Attacked.** A manager who was removed in the lost part adds a friend to the restored log, leaves, and has him add her again. Her leave counts as the removal, but both are put out, since neither is welcome (the last test in `restart_lies.rs`).

**Cost.** None. If the backup is older than the rosters remember, a removal that comes back before the device's horizon is still not counted. She is then removed once more, and stays after the next add.
