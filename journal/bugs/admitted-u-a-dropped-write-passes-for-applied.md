# admitted-u: a relay could pass a dropped write off as `applied`

Status: fixed for copies, for format 5, and [during and after a resume](../last-gaps-in-resuming.md). A copy that cannot compare ends the write as `unknown` ([format 7](../format-7.md)). Left: nothing is compared for a write that was pending in format 5 beside more than six that lost. The rest of this page is from before that.

**How it showed.** A device has been copied, as by a restored backup. A relay gives one copy a receipt for its write, and logs a write of the other copy's in its place. It hides that from the first, which then loads a checkpoint past the position.
Its write was `applied`, and was in nobody's rows. It needed no copy either: the relay could log the device's next write, and give no receipt for that.

**The cause.** A checkpoint lists only the writes that lost. The author checked that it counts at least as many of her writes as she has had saved, and any write with her signature counted.

**The fix.** A checkpoint also has a hash of each author's write ids. The device now works out what the count and the hash should be (`sync/receive/expected_writes.rs`). If they are otherwise, a write with no record of a loss ends `saved` with `NoVerdict`.

The comparison uses no position. So it also covers the count's other gap, that nothing is checked until the audience has reached the device's latest saved write, as after a reset.
That case was not staged. A device that reads the store again shows nothing until it is back where it was, unless a missing key stops it on the way.

A device that has been shown another copy of itself still compares the hash if the count is just what it expects. The copy's writes come on top of its own, so they cannot explain a difference then.
After a restart has ended, the device starts afresh from its own rows when a write gets its receipt (`start_after_restart`). Its first write to each audience used to go unchecked.

**What is left.**

- A device that has been shown another copy of itself takes the relay's word if that logs more of the copy's writes than it drops, [until it has a new id and has settled its older writes](check-11-a-restored-backup-never-checks-again.md). Doubting there was built, and [cost honest backups their verdicts](check-10-a-backups-write-gets-no-verdict.md).
  To check it, relays would have to keep and list the id and the audiences of every write.
- In store format 5 a withdrawn write is not in the hash, and a device does not record how a write went out. So it tries each way of leaving out the writes that have lost, and each loss doubles that work.
  Only the count is compared if more than 6 have lost, if a load passes more than 256 writes and one has lost, or if the records of losses have been pruned. One write can then still stand in for one. Raising the store's format ends this.
- A restart brings writes back in its own way. Nothing is compared in an audience until the device has read the restart's end, and has then had a receipt, a verdict or a load there.
  A folder that an earlier version wrote needs a verdict or a load first.

**The tests.** `a_dropped_write_does_not_pass_for_applied_if_another_copys_is_logged_in_its_place` and `a_dropped_write_does_not_pass_for_applied_if_the_next_one_is_logged_without_a_receipt`, in `circlestore/tests/attacks/drops.rs`. Both fail without the fix.
`nor_does_it_beside_a_write_that_lost` failed while any loss left only the count to compare. `nor_does_it_on_a_device_that_has_been_shown_its_other_copy` and `nor_does_the_first_write_to_an_audience_after_a_restart` failed without those two rules.
Two tests there show what is left, and are expected to fail. The simulation does not allow the new `NoVerdict` with an honest relay.

**The cost.** A device that was never copied can lose a verdict only in the case above that was not staged, or if it had signed a write, rejected it, and then lost the receipts.
A folder has one more record for each audience that the device writes to, and updates it with each verdict. In format 5 it has two.

**Attacked.** Three staged cases gave an honest device that was never copied a wrong `NoVerdict`. They are fixed as [phone-1](phone-1-no-verdict-after-a-reset-or-a-restart.md).
After that fix, about 400 random histories of unread writes, loads, reloads, removals and restarts gave no more. Forgotten receipts were only read.

The rules for a first write after a restart, and for a copy with the expected count, were attacked with an honest relay. A device's connection broke after each message in turn, and it then caught up past its write, in the store and in a circle.
Its lost write had come back before the restart's end, after it, or through an admin who had read it, with and without a receipt. A backup did the same, with and without a restart, while its original wrote to the same audience or to another.
Every write ended `applied`, and no relay was accused. `with_an_honest_relay_that_write_gets_its_verdict_although_lost_ones_came_back_before_it` keeps four of those cases. Format 5, and a write that another member gives back after the end, were not staged.
