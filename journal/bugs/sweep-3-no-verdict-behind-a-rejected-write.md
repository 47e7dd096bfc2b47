# sweep-3: a backup got no verdict on a write behind one that its original had rejected

Status: partly fixed.

**How it showed.** It was the stated cost of [seeds-10](seeds-10-no-verdict-behind-a-gap.md), and a staged test showed it. The original rejects a spanning write, and logs a later write to the store. The relay forgets the earlier receipts. A restored backup then showed the later write as `saved` with `NoVerdict`, although it had applied.

**Cause.** The backup expected every write without a receipt to be in the log. So the count and the hash of its own writes in the state that it loaded were not the ones that it expected.

**Fix.** Beside that count and hash, it keeps those that are right if some of these writes were rejected (`other_totals` in `sync/receive/expected_writes.rs`). Each of them includes every write that has a receipt, so a relay still cannot pass a dropped write off as applied.

**Test.** `so_does_a_backup_whose_original_had_rejected_one_of_the_earlier_writes`, in `crates/circlestore/tests/attacks/outbox.rs`. It fails without the fix.

**Attacked.** Only read. Every total that is accepted includes each write that has a receipt. The change sends nothing and gives nothing up.
Staged later: the verdict comes if the last of eight such writes was rejected. `so_it_does_if_that_was_the_last_of_nine` is expected to fail.

**Cost.** One more record in `circlestore__meta` for each such audience, which an earlier version ignores. It holds at most 255 totals. That is every case for eight writes that may have been rejected. Beyond that it has the cases in which all or none were rejected, but only some of the mixed ones. In the others the later write still gets `NoVerdict`.
