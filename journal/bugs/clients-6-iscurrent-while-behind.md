# clients-6: `isCurrent` stayed true while a device caught up

Status: fixed. Found by independent testing of the SDKs.

**How it showed.** It was true at position 31 of 603.

**Cause.** It was kept until the connection changed.

**Fix.** It follows the core's latest progress, and is false during a load of the store.

**Test.** "a device that falls behind on one connection is not current until it has caught up", in `sdk/typescript/tests/callers.test.js`.

**Cost.** None measured.
