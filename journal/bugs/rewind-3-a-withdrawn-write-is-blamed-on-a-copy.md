# rewind-3: a write that had come back withdrawn was blamed on a copy of its device

Status: fixed.

**How it showed.** It was staged in an attack on [ops-2](ops-2-a-backups-write-passes-for-its-originals.md). Another member gave a spanning write back as withdrawn, and its author returned by a checkpoint of the store.
Her device had never been copied, but listed the store's part in `circlestore_voided_rows` as `DeviceCopied`.

**Cause.** The log keeps no time of a withdrawn write. So it had the write's number with an older time, as it would after a copy's write.

**Fix.** A write whose loss the audience has on record has come back, and is not displaced.

**Test.** `one_that_has_come_back_withdrawn_behind_a_checkpoint_is_not_blamed_on_a_copy`, in `crates/circlestore/tests/attacks/restart_verdicts.rs`, failed without the fix.

**Cost.** None. A device that returns after the record has been pruned still lists the part, which is indeed missing.

**Attacked.** Staged: the withdrawn write is between two that apply, and its author loads checkpoints of both the store and the circle. Each verdict is right, and nothing is listed (`nor_is_one_that_has_come_back_withdrawn_between_two_that_have_applied`).
