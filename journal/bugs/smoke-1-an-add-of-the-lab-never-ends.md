# smoke-1: an add of the lab's smoke workload once never ended

Status: open.

**Found by.** The test command at 3eec29e4, on a machine with over three times as many busy threads as cores.

**How it showed.** A light device's add to a circle, made 2 s before the load ended, was neither saved nor rejected within 120 s. `the_smoke_workload_keeps_every_promise_across_two_processes` failed.

**Cause.** Not known. A light device is the lab's own, and waits where a real one would open an epoch. But no change met that wait in 12 runs that printed it.

**Fix.** None. 48 further runs on a machine as busy all passed. The test is unchanged.

**Test.** That test, by chance. There is no expected failure, since it could not be staged again.

**Cost.** None.
