# probe-8: a follower that was off screen or had no relay did not finish a purge

Status: fixed.

**How it showed.** A long query put off the purge of a lost circle. After the query had ended, the circle's text stayed in the folder until the next heartbeat, or for as long as the relay was down.

**Cause.** The purge was tried again only when the syncer was polled, and nothing woke it for that.

**Fix.** `Syncer::finish_purges` has a timer, and the drivers also call it while they have no connection. In an encrypted folder the old pages still go only with the next merge, which waits until the device is current.

**Test.** `a_follower_finishes_such_a_purge_although_it_is_off_screen_or_has_no_relay`, in `end_to_end/local.rs`.

**Cost.** A device wakes every five seconds for as long as a purge is owed.

**Attacked.** By reading only, and it held for both drivers.
