# larkspur-3: a signed-out phone erased unsent records unnamed

Status: fixed. Found by independent testing of the example app.

**How it showed.** Its only button erased a note and a dose.

**Cause.** That screen did not read the outbox.

**Fix.** It lists unsent work and drafts, and its question names the work.

**Test.** "a phone says that it is saving, and once signed out names what never arrived", in `examples/larkspur/tests/records.test.js`.

**Cost.** None measured.
