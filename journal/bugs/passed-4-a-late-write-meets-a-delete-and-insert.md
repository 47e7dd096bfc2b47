# passed-4: a late write reaches a row that one write has put in the place of its own

Status: open.

**Found by.** Independent testing of keys that pass to other rows.

**How it showed.** One transaction deleted Rosa and gave Ruth her bed. A late write then gave Ruth her insulin.

**Cause.** A delete and an insert of one key travel as an update, so the key does not pass.

**Considered.** The list of [verdicts-1](verdicts-1-an-undo-gives-a-child-to-a-replaced-parent.md) could make it pass. But the guide has always said that this is an update, and that a child which was added meanwhile stays.
Apps that save a row by deleting and inserting it rely on that, and make the very same calls. It was not built.

**Test.** An expected failure in `fold/passed_keys.rs`.
