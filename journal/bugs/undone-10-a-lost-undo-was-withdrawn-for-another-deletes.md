# undone-10: a lost undo was withdrawn for a new undo of another delete

Status: fixed.

**How it showed.** In an attack on [undone-7](undone-7-a-lost-undo-was-given-back-behind-a-newer-one.md), which caused it. A relay lost an undo, a second delete of the same store row, and the undo of that. Each delete had nulled a circle's reference.
A member undid the first delete on the restored relay. The last lost undo was then given back as withdrawn, and the reference stayed NULL, though nobody had nulled it after that undo. That breaks P10.

**Cause.** A new undo counts until a delete is given back in its audience. This delete was the store's, so the circle's note stayed, and the reference seemed to have been nulled on purpose.

**Fix.** That part of undone-7 is taken out: only a lost write that inserts rows is withdrawn (`is_repeated_from` in `capture/undeleting.rs`). So a write that sets references is given back as it was before.

**Test.** `a_lost_undo_in_a_circle_applies_behind_the_lost_store_delete_that_it_had_reversed`, in `attacks/repeated_undos.rs`, failed without the fix. A member makes the second delete, or an outsider.

**Cost.** A lost undo in the store can set a reference that has been nulled since a newer undo, which is a case of [tools-1](tools-1-a-repeated-undo-brings-a-row-back-again.md).
`an_undo_that_is_given_back_behind_another_does_not_set_a_reference_that_has_been_nulled` is expected to fail. The same steps in a circle left the reference NULL.

**The changed test was checked** by someone who had not written the change. It was less strict than the two cases that it replaced.

- The store's case looked only at one member's rows. It again wants the same rows on every device, the verdict `AlreadyResolved`, and no conflict. It still fails at its first assertion.
- The circle's case had no test. It is now `an_undo_that_is_given_back_to_a_circle_leaves_null_a_reference_that_has_been_nulled`, which passes. Its old demand for `AlreadyResolved` was run, and fails: the undo stays `applied`, as it was before the restore. The test wants that verdict, and the same rows and lack of conflicts as before.

**Attacked.** By the same person, by reading only. A part with any change but an insert is never withdrawn. A lost delete that could make an inserted row seem gone again is given back in that row's audience and ends the note, unless it is a store delete that sets a circle's row aside. The existing test has that case, with `CASCADE`.

**The circle's verdict was checked** by a third person, who ran the test and read the rest. `applied` is right. The undo had applied before the restore, and P10 promises rows, not a verdict.
`AlreadyResolved` came only from the withdrawal that this fix takes out. The test wants exactly one verdict, as the old one did, with the same rows on both members, none on the outsider, and no conflict.
