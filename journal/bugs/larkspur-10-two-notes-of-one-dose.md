# larkspur-10: one double dose got two notes

Status: fixed. Found by independent testing of the example app.

**How it showed.** A double tap, or two nurses, made two.

**Cause.** Each note got a random id.

**Fix.** Its id is made of the medication and the lost write.

**Test.** "two who add a drug and give it are told, and both recording that makes one note", in `examples/larkspur/tests/records.test.js`.

**Cost.** None measured.
