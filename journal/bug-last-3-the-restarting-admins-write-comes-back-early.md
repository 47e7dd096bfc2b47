# last-3: the restarting admin's unanswered write comes back ahead of earlier ones

Status: open.

**How it showed.** In the promise check's seed 7815, a member set a store row's label at position 458, and an admin set it at 466. Neither got a receipt, and neither had read the other's write. Several other devices had read both, and showed the admin's value.
That admin had read up to 450, and restarted the store. Both writes came back as `applied`, but every device ended with the member's value. No conflict lists the admin's.

The store was not busy, so this is not what remains of [returns-1](bug-returns-1-unread-store-writes-come-back-out-of-order.md). The result is one that the two writes could have had at first, but it is not the one that the other devices had seen.

**Cause.** This is inferred from the record and the test. The admin's device holds its write as pending, and cannot tell that the lost log had it. It sends the write after its restart, before any device that knows the first order has given back the earlier one.

**Fix.** None has been tried. The restarting device would have to hold back what it had already sent until others have returned, and it cannot know who has read further.

**Test.** `the_restarting_admins_own_write_stays_behind_one_that_she_had_not_read`, in `attacks/restart_order.rs`, is expected to fail.
