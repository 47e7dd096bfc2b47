# probe-4: a deleted row of over 8 MiB could not come back, nor could anything deleted with it

Status: fixed.

**How it showed.** A row was over 8 MiB, from format 5, by short values or by a migration. After its delete, `undo` and `conflicts restore` failed as `CheckFailed`, so the small rows of that delete stayed gone too.

**Cause.** A row that is larger than a write is inserted in part, and filled in by updates. [The bound on a row's size](trust-7-very-large-row.md) refused those. [fold-3](fold-3-large-row-cannot-be-restored.md) had exempted only inserts.

**Fix.** Such an update has the new purpose `Refill`, to which the bound of 8 MiB does not apply. Readers cannot check that claim. So every part has a second bound, 48 MiB as JSON, which is what 8 MiB could already come to, and which a checkpoint can carry.

**Tests.** `a_deleted_row_beyond_the_bound_comes_back_by_an_undo_or_a_restore`, in `crates/circlestore-rows/tests/fold/large_rows.rs`, failed without the fix. The two after it try a dishonest refill.

**Cost.** A new variant in format 6, which is sent only for a row of over 8 MiB. A dishonest member can now make a row of up to 50 MiB. The second bound also holds for an update of a row that is already over 8 MiB.
An undo leaves out a row beyond it. As before, a conflict keeps no parent of over 16 MiB as JSON, so that comes back only from a device's record of deleted rows ([admitted-f](admitted-f-set-default-and-large-parents.md)).

**Attacked.** Through the command line, with rows that a migration had enlarged, nullable and NOT NULL. A row of 9.6 MB came back, on a newcomer too. A single value larger than a write, or a row beyond the second bound, made the whole undo fail: [mend-3](mend-3-one-row-fails-an-undo.md).
