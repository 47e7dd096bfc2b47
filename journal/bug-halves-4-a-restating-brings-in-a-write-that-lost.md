# halves-4: a manager's restating brings in half of a write that has lost

Status: open.

**How it shows.** A write to a circle applied, and its author got no receipt. After a restore she sent it again, and it lost to a new write. A manager who had read it then restated the circle, which brought in those of its rows that nothing was in the way of.
So the write is `lost` in her outbox and whole in the conflicts, and part of it is in the rows too. That breaks P23 and P26. It is [watch-4](bug-watch-4-a-correction-brings-in-a-write-that-lost.md) with a restating in the place of a correction.

**Cause.** A manager restates the difference between her former rows and the present ones. The former rows still hold the write, and nothing takes it out of them when it loses.

**What a fix needs.** No fix has been built. A correction leaves such rows alone, but a restating may be their only way back, with what other lost writes had done to them. The write would have to be undone in the former rows.
That is simple for an insert that nothing has changed since. For an update, the former rows no longer have the value before it.

**Until then,** compare such a conflict with the rows before you restore it.

**Test.** `a_manager_does_not_restate_a_write_that_its_author_has_sent_again_and_that_has_lost`, in `attacks/restart_outcomes.rs`, is expected to fail.
