# clients-1: one refused value stopped every live query

Status: fixed. Found by independent testing of the SDKs.

**How it showed.** After a burst of writes that ended in `NaN`, live queries went on showing a lost circle's rows.

**Cause.** Only the next command that parsed ended the burst's pause.

**Fix.** `run_json` ends it when a command does not parse. The device's thread also ends it after 500 ms, or at any request that is no command.

**Test.** "live queries go on after a burst of writes whose last value is refused", in `sdk/typescript/tests/callers.test.js`.

**Cost.** None measured.
