# larkspur-5: an older correction replaced a newer one

Status: fixed. Found by independent testing of the example app.

**How it showed.** Nobody was told.

**Cause.** The update was not strict.

**Fix.** It is.

**Test.** "an older correction does not replace a newer one", in `examples/larkspur/tests/records.test.js`.

**Cost.** None measured.
