# larkspur-2: a refused dose that was sent again told nobody

Status: fixed. Found by independent testing of the example app.

**How it showed.** "That time or name is already taken", and only Discard was left.

**Cause.** `retry` fails on the phone, so no conflict reaches the team.

**Fix.** The app then writes the note "Given twice" itself.

**Test.** "a removed nurse can get at her photo and draft, and her dose turns out to be the second", in `examples/larkspur/tests/records.test.js`.

**Cost.** None measured.
