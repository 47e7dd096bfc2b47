# watch-4: a correction brought in half of a write that had lost

Status: fixed.

**How it showed.** A write to a circle reached the log and applied, and its author got no receipt. After a restore she sent it again before anyone had given it back, and this time it lost.
A member who had read it then corrected the circle. That brought in those of its rows which nothing was in the way of. So the write was `lost` in her outbox and whole in the conflicts, and part of it was in the rows too.
That breaks P23 and P26. The promise check found it with seed 7733 and `--behind`.

**Cause.** A correction leaves alone the rows of a write that had applied and has now lost. The fold knew such a write only by its being given back, and this one came as an ordinary write.

**Fix.** A device marks an ordinary write that its former rows hold, and that is logged past the backup, as `SentAgain`. If that loses, its rows are left alone like those of one that was given back.

**Test.** `no_correction_brings_in_a_write_that_its_author_has_sent_again_and_that_has_lost`, in `attacks/restart_gaps.rs`.

**Cost.** The folder has one more kind of mark. No verdict changes.

**Not covered.** This is from reading the code, and was not staged. A manager who restates a circle does not go by these marks. Nor is a write marked that a copied-back relay took before its restart.

**Attacked.** The manager who restates was staged, and is [halves-4](halves-4-a-restating-brings-in-a-write-that-lost.md). The rest was only read.
