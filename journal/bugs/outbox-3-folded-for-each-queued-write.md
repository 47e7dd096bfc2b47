# A large write was folded again for each queued write that it beat

Status: fixed.

**How it showed.** An incoming write of 40,000 rows that beat 2,000 queued ones locked the device for minutes.

**Cause.** A merge stops at its first broken rule. Beneath queued writes, that took one of them off, and the whole part was merged again.

**Fix.** The overlay counts the accesses that a fold has made for nothing. From the third repeat on, if those are more than the whole outbox has, it takes all later writes off (`WritesAfter` in `storage/overlay.rs`).
A fixed number of repeats was not chosen, because a stream of small writes would then each make a long outbox be applied again.

**Test.** `a_large_write_that_beats_many_queued_ones_is_not_folded_again_for_each`, in `storage/rebase/tests.rs`. It counts accesses, and failed before the fix.

**Cost.** None in an ordinary fold.

**Attacked.** The attack ran a write of 20,000 rows that beats 400 queued ones by a unique value, a delete and a CHECK. Each took 0.3 to 0.4 s of processor time, against 0.2 s, and the devices agreed.
