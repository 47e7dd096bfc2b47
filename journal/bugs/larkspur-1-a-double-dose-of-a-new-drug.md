# larkspur-1: a double dose of a newly added drug was missed

Status: fixed. Found by independent testing of the example app.

**How it showed.** Two nurses added one drug and gave it. The record had one dose, and nobody was told.

**Cause.** The app knew only `UniqueTaken`, and the two rows of the drug had different ids.

**Fix.** Every dose that loses is shown to the team, and on its visit. A drug's id is made of its patient and its name.

**Test.** "two who add a drug and give it are told, and both recording that makes one note", in `examples/larkspur/tests/records.test.js`.

**Cost.** None measured.
