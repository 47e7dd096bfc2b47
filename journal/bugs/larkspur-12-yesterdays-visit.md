# larkspur-12: an unfinished visit was out of reach after midnight

Status: fixed. Found by independent testing of the example app.

**How it showed.** So was its draft.

**Cause.** The schedule listed only today.

**Fix.** It also lists her earlier unfinished visits, and those with a draft.

**Test.** "a visit names who made it, giving up another's shift tells him, and yesterday's can be opened", in `examples/larkspur/tests/records.test.js`.

**Cost.** None measured.
