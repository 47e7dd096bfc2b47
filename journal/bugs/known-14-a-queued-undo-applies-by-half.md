# known-14: a queued undo applies, and one reference stays NULL

Status: fixed.

**Found by.** A review of what the journal and the docs admit, and then a script on the real programs.

**How it showed.** A migration moved one of two nulled references meanwhile.

**Cause.** The record that the undo named shrank.

**Fix.** From format 8 the named ordinal is left empty, so the undo loses. The rest is filed anew, for the next undo.

**Test.** `attacks/overtaken_deletes.rs`, `a_queued_undo_loses_if_a_migration_takes_some_of_what_it_names`.

**Cost.** None.
