# probe-9: a dismissed write stayed on the disk while a follower was idle

Status: fixed.

**How it showed.** A rejected write to a lost circle was dismissed. Its text stayed in the folder until somebody's write arrived.

**Cause.** The syncer looked for an owed scrub only when it started or committed.

**Fix.** A dismissal wakes it, and it looks at each poll. Scrubs are still five seconds apart, so many dismissals share one.

**Test.** `an_idle_follower_wipes_a_rejected_write_out_once_it_is_dismissed`, in `end_to_end/local.rs`.

**Cost.** Each poll reads one small row.

**Attacked.** By reading only, and it held.
