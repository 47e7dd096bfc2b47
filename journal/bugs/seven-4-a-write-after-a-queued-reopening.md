# seven-4: a write is rejected although its author had queued the circle's reopening

Status: fixed. A closing counts only after the reopening that the write was queued behind (`storage/reopenings.rs`). `a_write_follows_the_reopening_that_was_queued_before_it`, in `attacks/lanes.rs`, tests it.

**How it shows.** Offline, a manager runs `circle close team`, `circle reopen team`, and writes to the circle. The commit succeeds. At the next sync both changes apply, and the write is rejected as `CircleClosed`.
Its content stays in the outbox, and `retry` then applies it.

**Cause.** `cause_to_reject_write` in `sync/send/plan/causes.rs` counts any closing since the write was made, so that two copies of a device agree. That includes the device's own closing, which was queued before the write.

**A way to fix it.** Count from the position of the device's own earlier reopening.
