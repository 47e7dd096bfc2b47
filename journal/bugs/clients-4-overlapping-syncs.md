# clients-4: overlapping calls of `sync` never returned

Status: fixed. Found by independent testing of the SDKs.

**How it showed.** None of 298 returned until the calls stopped.

**Cause.** Each sent a ping, and the device was current only once the latest was answered.

**Fix.** `SyncRounds` keeps one question open at a time, for both drivers. A ping for each call was not taken: publishing and sending also wait until none is open, and would starve.

**Test.** `a_sync_returns_while_further_ones_keep_coming`, in `crates/circlestore/tests/catch_up/waiting.rs`.

**Cost.** A call that comes during another's round trip waits for two.
