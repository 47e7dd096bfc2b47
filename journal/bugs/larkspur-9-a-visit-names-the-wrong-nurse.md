# larkspur-9: a finished visit named the wrong nurse

Status: fixed. Found by independent testing of the example app.

**How it showed.** It named the winner of the claim.

**Cause.** Nothing recorded who had finished it.

**Fix.** `visit.done_by` does.

**Test.** "a visit names who made it, giving up another's shift tells him, and yesterday's can be opened", in `examples/larkspur/tests/records.test.js`.

**Cost.** A store that was made for the earlier app needs that column.
