# sweep-3: a backup got no verdict on a write behind one that its original had rejected

Status: fixed.

**How it showed.** It was the stated cost of [seeds-10](seeds-10-no-verdict-behind-a-gap.md), and a staged test showed it. The original rejects a spanning write, and logs a later write to the store. The relay forgets the earlier receipts. A restored backup then showed the later write as `saved` with `NoVerdict`, although it had applied.

**Cause.** The backup expected every write without a receipt to be in the log. So the count and the hash of its own writes in the state that it loaded were not the ones that it expected.

**Fix.** Beside that count and hash, it keeps those that are right if some of these writes were rejected (`other_totals` in `sync/receive/expected_writes.rs`). Each of them includes every write that has a receipt, so a relay still cannot pass a dropped write off as applied.

**Test.** `so_does_a_backup_whose_original_had_rejected_one_of_the_earlier_writes`, in `crates/circlestore/tests/attacks/outbox.rs`. It fails without the fix.

**Attacked.** Only read. Every total that is accepted includes each write that has a receipt. The change sends nothing and gives nothing up.
Staged later: the first fix kept every combination for eight such writes, and failed if the last of nine was rejected. But rejections are not arbitrary. The rosters show which writes had a cause, and a cause
rejects every later write that it touches. So the totals now begin with one for each write from which on that may have happened, and the mixed cases fill the rest.
`so_it_does_if_many_rejected_writes_lie_among_the_logged_ones` has 13 rejected among 37.

**Cost.** One more record in `circlestore__meta` for each such audience, which an earlier version ignores. It holds at most 255 totals. If the original logged more than 254 of the backup's writes to a circle before it lost that circle, the later write still gets `NoVerdict`, as for any device that has been away too long.
