# An off-screen device showed a lost circle's rows for four minutes

Status: fixed.

**How it showed.** In the fault trials a relay's machine lost power, which closes no connection. A device that was resting on it heard of its removal from a circle 246 s later, where the judge allows 150 s. It read nothing that was written after the removal.

**Cause.** A resting device notices a dead connection only when a heartbeat is overdue, and that came every four minutes.

**Fix.** It comes every two minutes, so the bound is 128 s: see [the pocket](../pocket.md#a-dead-connection). That was done before the bug had this file, and the list of known issues had not followed.
[A later trial](../checks-of-formats-5-and-6.md#the-latest-check) measured 111 s at most.

**Test.** `a_resting_device_gives_up_a_dead_connection_after_one_heartbeat_or_as_soon_as_it_writes`, in the simulation's `regressions/pockets.rs`, pins the bound.

**Cost.** A resting phone's radio wakes 30 times an hour, where it woke 15 times. No bound can be zero, since a silent link looks the same as a quiet one.

**Attacked.** The heartbeat and the rule for waking were read again, and nothing was found. No trial was run.
