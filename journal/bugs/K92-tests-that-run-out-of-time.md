# K91, K92: tests run out of time on a starved machine

Status: open.

**Found by** runs of [the test command](../test-command.md) on a busy machine.

**How it showed.** The TypeScript SDK's files ran out of time, and two tests of clusters [failed with no reason kept](../chance-failures.md). [The fault trials](cluster-2-fault-trials-on-a-busy-machine.md) fail likewise.

**Cause.** A test that waits for progress must give up at some time, and a machine can be slower than any limit.

**Fix.** None. Longer limits would weaken the tests. To find the two failures again, the 57 tests of `crates/circlestore-cli/tests/cluster` ran once, six at a time, on 32 cores at a load of about 80. All passed.

**Test.** `a_run_waits_for_devices_that_are_still_advancing` is expected to fail, and shows the cause in small.

**Cost.** None.
