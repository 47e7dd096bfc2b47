# larkspur-8: "Apply anyway" opened a colleague's shift unasked

Status: fixed. Found by independent testing of the example app.

**How it showed.** He was not told.

**Cause.** Only a claim counted as a takeover.

**Fix.** Any lost change of the carer does.

**Test.** "a visit names who made it, giving up another's shift tells him, and yesterday's can be opened", in `examples/larkspur/tests/records.test.js`.

**Cost.** None measured.
