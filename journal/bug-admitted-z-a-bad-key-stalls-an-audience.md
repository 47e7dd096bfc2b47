# A member can stall an audience with a bad key

Status: partly fixed.

**How it shows.** She opens an epoch with false wraps, and writes under it. The others show `BadKey` until a manager resets the audience. That reset used to destroy honest writes.

**Cause.** A relay cannot check a wrap.

**Fix.** Devices now [keep the rows that a reset takes away](bug-admitted-1-a-reset-erases-a-circle.md), and can write them back.

**What is left.** The stall. A reader without the key cannot tell whether nobody has it, or all the others have it and have applied the write. It must skip the write in the first case and apply it in the second, so it waits, and says why.
A key under a trim point still cannot be given up, since that could [spoil the only true checkpoint](bug-access-5-a-reset-under-the-second-checkpoint.md).

**Test.** `a_member_who_writes_under_a_key_that_she_gives_to_nobody_stops_no_reader`, in `attacks/last_copies.rs`, is expected to fail.
