# larkspur-11: any file passed for a photo

Status: fixed. Found by independent testing of the example app.

**How it showed.** A PDF was saved as a broken image.

**Cause.** Nothing looked at it.

**Fix.** The browser must be able to decode it.

**Test.** "a removed nurse can get at her photo and draft, and her dose turns out to be the second", in `examples/larkspur/tests/records.test.js`.

**Cost.** None measured.
