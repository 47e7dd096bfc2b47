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
