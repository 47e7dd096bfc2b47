# larkspur-6: a chosen photo was dropped on leaving the screen

Status: fixed. Found by independent testing of the example app.

**How it showed.** The note was saved without it.

**Cause.** Only the file picker held it.

**Fix.** It is stored when it is chosen, as part of the draft.

**Test.** "a removed nurse can get at her photo and draft, and her dose turns out to be the second", in `examples/larkspur/tests/records.test.js`.

**Cost.** A photo that is chosen and removed again has been stored, and is uploaded sealed.
