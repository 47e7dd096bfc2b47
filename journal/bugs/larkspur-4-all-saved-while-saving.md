# larkspur-4: "All saved" showed while a note was not stored

Status: fixed. Found by independent testing of the example app.

**How it showed.** A reload lost the note and its photo.

**Cause.** The header counted only the outbox.

**Fix.** It also counts actions that are under way. The form is locked meanwhile, and the browser asks before it leaves.

**Test.** "a phone says that it is saving, and once signed out names what never arrived", in `examples/larkspur/tests/records.test.js`.

**Cost.** None measured.
