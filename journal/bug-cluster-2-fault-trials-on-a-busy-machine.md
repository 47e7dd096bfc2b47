# The fault trials failed now and then

Status: partly fixed.

**How it showed.** `overload` once failed after 34 s, and its message was not kept. On a starved machine, `all-killed` and `archive-down-until-the-bound` failed because the load had ended, and writes outlasted the 120 s in which a fleet must settle.

**Cause.** There were three.

- **Memory.** In ten runs of `overload` on a busy machine with 32 cores, a relay's peak was 191 to 256 MB, where 256 are allowed. No limit of time can end a trial after 34 s, so this is the likely cause of that failure, though it is not proven.
  mimalloc 3 keeps freed memory for a second, and a relay has two threads for each core. With four threads a runtime, one run peaked at 142 MB.
- **The load lasted a fixed time,** however late the steps were. A signal also read all of `/proc` once for each node.
- **The trials ran beside other stages** of the test command.

**Fix.** The program has mimalloc return freed memory after 10 ms. Six runs with a delay of 0 or 10 ms peaked at 147 to 174 MB. The load is the same as before, and is then followed by writes at a quarter of its rate,
until the timetable has been gone through. Processes are listed once for each signal. The trials run alone. No limit or assertion has changed.

What remains is that the load is an open loop. A machine that cannot carry 400 writes a second builds a backlog, and can fail to settle in 120 s. Four trials on three shared cores are such a case.

**Tests.** `TestAFaultThatComesLateStillMeetsTheLoad`, and the bound on memory in every trial. No test fails every time without the setting of the allocator.

**Cost.** The allocator makes more system calls, which was not timed. The setting takes one `unsafe` call. The test command is longer by the time for which the trials used to overlap other stages.
