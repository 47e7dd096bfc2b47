# The fault trials failed now and then

Status: partly fixed.

**How it showed.** `overload` once failed after 34 s, and its message was not kept. On a starved machine, `all-killed` and `archive-down-until-the-bound` failed because the load had ended, and writes outlasted the 120 s in which a fleet must settle.

**Cause.** There were three.

- **Memory.** In nine runs of `overload` on a busy machine with 32 cores, a relay's peak was 191 to 256 MB, where 256 are allowed. No limit of time can end a trial after 34 s, so this is the likely cause of that failure, though it is not proven.
  mimalloc 3 keeps freed memory for a second, and a relay has two threads for each core. With four threads a runtime, one run peaked at 142 MB.
- **The load lasted a fixed time,** however late the steps were. A signal also read all of `/proc` once for each node.
- **The trials ran beside other stages** of the test command.

**Fix.** The program has mimalloc return freed memory after 10 ms. Nine runs with a delay of 0 or 10 ms peaked at 147 to 174 MB. The load is the same as before, and is then followed by writes at a quarter of its rate,
until the timetable has been gone through. Processes are listed once for each signal. The trials run alone. No limit or assertion has changed.

That was not enough on a busy machine. At 61ec1863, beside a compiler, `overload` peaked at 292 MB. The queues and the tail are bounded, and the excess grows with the number of threads: each tidies its heap only now and then.
The program now also sets the three options of the last row. These runs were of ddc8706e on a busy machine with 32 cores, with the settings in the environment.

| setting | peak in MB |
| --- | --- |
| none | 206, 228, 237 |
| one thread a runtime | 129 |
| four threads a runtime | 149 |
| `page_full_retain=0` | 211 |
| that, and `page_reclaim_on_free=-1` | 255 |
| `page_full_retain=0`, `arena_purge_mult=1`, `generic_collect=100` | 145, 170, 174, 179, 182, 204, 208 |

Fewer threads would save more, but would limit fan-out on a large machine.

What remains is the long wait on a starved machine. Rolling upgrades were run four at a time on three cores of a machine that was itself overloaded, and all four failed.
In the history that was examined no acknowledged write was lost, and the full devices were still advancing, but more slowly than the log had grown. A write that needs a current device waits until its device has caught up, and the
later ones wait behind it. So the wait is the devices' lack of processor time. With all cores of the same busy machine, the longest stall in that trial was 5 s.

**Tests.** `TestAFaultThatComesLateStillMeetsTheLoad`, which fails without the further writes, and the bound on memory in every trial. No test fails every time without the setting of the allocator.
What remains takes a machine that is starved for over 120 s. `a_run_waits_for_devices_that_are_still_advancing`, in the lab's `workloads.rs`, is expected to fail, and shows it in small: narrow links slow the devices, and the limit is half a second.
A run that waited for as long as devices advance would pass it. That would lift the trials' limit, so it was not built.

**Cost.** The allocator makes more system calls, which was not timed. The setting takes one `unsafe` call. The test command is longer by the time for which the trials used to overlap other stages.

**Attacked.** The change to the load was read against the one before it. The draws, limits and assertions are the same, and the further writes can only add to what is checked. The trials were not run for this.
