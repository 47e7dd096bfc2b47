# orms-10: nobody can undo a nulled reference in an append-only row

Status: fixed.

**Found by.** Independent testing with apps and their ORMs.

**How it showed.** The deleter was outside the circle, and the rules barred its members.

**Cause.** The undo counted as an update.

**Fix.** Only a delete in the store can have nulled it, so from format 8 any writer may undo that.

**Test.** `attacks/overtaken_deletes.rs`, `any_writer_sets_again_what_a_delete_in_the_store_has_nulled_in_an_append_only_row`.

**Cost.** A rule of format 8.
