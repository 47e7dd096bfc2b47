# larkspur-7: a removed nurse could not get at her photo or her draft

Status: fixed. Found by independent testing of the example app.

**How it showed.** No screen showed them.

**Cause.** Both were shown only on the visit.

**Fix.** The inbox shows them.

**Test.** "a removed nurse can get at her photo and draft, and her dose turns out to be the second", in `examples/larkspur/tests/records.test.js`.

**Cost.** None measured.
