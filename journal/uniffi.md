# Kotlin, Swift and Python

**Problem.** Three languages need every call of the TypeScript SDK, and one of them cannot be compiled here. Whatever is
written in Rust is tested by Python and Kotlin on Swift's behalf.

**Choice.** So waiting for verdicts, turn-taking around transactions, the idle limit, enrolment and the streams are all
in `circlestore-uniffi`, as futures. Commands cross as UniFFI's typed records and not as the JSON that Node uses, which
would have needed a decoder and the types by hand in each language. The JSON way was not built, so it was not measured.
Events and rows are pulled: the library announces them under its lock, where a callback that used the device would hang.

**What went wrong.**
- The conformance scenario passed, and printed `FATAL: exception not rethrown` twice. The device's thread was still in a
  wake-up when Python exited; Python ends such a thread with `pthread_exit`, and unwinding through Rust aborts. Every
  wake-up now goes through a gate (`gate.rs`), which an `atexit` hook shuts. The first regression test passed without
  the fix, because its delay also held up the main thread.
  With the delay on the core's thread alone, it aborts 3 times in 3 without the hook.
- The Kotlin agent hung at its exit in a run under load: its live query's channel was full, and nobody read it. The agent
  now cancels it. In the same run afterwards, two Python and two Kotlin devices made 16,538 two-row transactions through
  6 kills of the relay and restarts of their own, and each ended with exactly the acknowledged rows and the same digest.

**Cost.** The benchmark of `sdk/bench` at f234fdc: 2,500 one-row commits and 5 first loads each, taking turns. The
machine's 32 cores had a load of 60 to 90, so compare the rows with each other, and distrust the p99.

| | commit p50, ms | commit p99, ms | first load of 100,000 rows, ms (least to most) |
| --- | ---: | ---: | ---: |
| Rust | 0.34 | 5.96 | 426 (391 to 464) |
| Node | 0.51 | 5.40 | 423 (404 to 484) |
| Python, blocking | 1.04 | 7.70 | 432 (418 to 517) |
| Kotlin, on a JVM that has just started | 1.32 | 13.27 | 512 (468 to 579) |

A load runs in Rust whatever the language. A commit from Python or Kotlin changes threads four times, and from Node
twice; that is the likely cause of the gap, but it was not profiled. The wheel is 6.0 MB and the jar 6.4 MB.
