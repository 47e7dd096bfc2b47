# A member can stall an audience with a bad key

Status: a limit. It costs time, and no rows. A design that avoids it exists, and was not built: see the end of what was tried.

**How it shows.** She opens an epoch with false wraps, and writes under it. The others show `BadKey` until a manager resets the audience. That reset used to destroy honest writes.

**Cause.** A relay cannot check a wrap.

**Fix.** Devices now [keep the rows that a reset takes away](admitted-1-a-reset-erases-a-circle.md), and can write them back.

**What is left.** The stall. A reader without the key cannot tell whether nobody has it, or all the others have it and have applied the write. It must skip the write in the first case and apply it in the second, so it waits, and says why.
A key under a trim point still cannot be given up, since that could [spoil the only true checkpoint](access-5-a-reset-under-the-second-checkpoint.md).

**What was tried.** Any member was allowed to give up an epoch once every device of all users but one had asked for its key, and a waiting device did so by itself. That is decided from the roster, so all readers agree. The test below then passed.
But it failed in two staged cases, and was taken out:

- A relay kept one wrap from one member of a circle of two. Her device gave the epoch up, and the other's honest, applied write was gone from the tables. A missing wrap looks the same whether its sender or the relay is at fault, so an automatic reset turns a delay into lost rows.
- One member had a paper key, which never asks. The stall was as before. So it is with any device that is offline.

A rule that waits for fewer asks makes the first case easier. So no rule for readers can end the stall and keep [the promise](../../deploy/promise-check/promises.md) that only `--destroy` gives up a key.
It could be prevented if a relay could check that all wraps hold the same key. That takes another kind of wrap, with a proof, which no app of format 6 could open. It was not built.

**Tests.** `a_key_that_a_relay_keeps_from_all_other_members_costs_no_honest_write` guards against such a rule. `a_member_who_writes_under_a_key_that_she_gives_to_nobody_stops_no_reader`, in `attacks/last_copies.rs`, is expected to fail.

**Weighed again,** as K46 and L11. None of this was built.

| option | why not |
| --- | --- |
| A relay refuses empty wraps. | It passes the test, and random bytes get past it. |
| A reader proves that her wrap is false, and the relay closes the epoch. | The write under it is logged by then. A member who got a good wrap has applied it, so the others can still neither skip it nor read it. |
| No write under a new key until a second user has shown that she has it. | A caregiver whose colleagues are offline could save nothing after any removal. |
| Wraps by ElGamal with one random value, and one proof that all hold the same point. | It would prevent the stall. But it replaces HPKE by a construction of our own, on the path that keeps every row secret, and needs a cryptographer's review first. |
