# undo-1: a delete took the rows that its author had moved out of its way

Status: fixed.

**How it showed.** One write gave a patient's visits to another patient, and the next deleted the first patient. The first write lost. The delete applied, and its cascade took the visits.

**Cause.** A write depended only on the undecided writes that had inserted its rows.

**Fix.** A write that changes a `CASCADE` reference notes the former parent, and that row's ancestors (`note_former_parents` in `capture/draft.rs`). A later delete of one of them names every such write that is undecided, and loses with it as `DependsOnLostWrite`.
This holds within one audience. A delete in the store cannot name a circle's write, and sets the circle's rows aside.

**Test.** `a_delete_loses_with_the_write_that_had_moved_its_rows_descendants_out_of_its_way`, in `crates/circlestore/tests/attacks/outbox.rs`.

**Cost.** A commit that changes such a reference looks up the former parent and its ancestors. No format changes. A write that an earlier library queued is not named.

**Attacked.** A child whose key holds the reference gets its new parent by a delete and an insert, and so does one that is moved to another audience. Neither was noted. A deleted row now counts if its write also inserts into that table.
`a_delete_depends_on_the_write_that_took_its_rows_child_to_another_key_or_circle`, in `crates/circlestore-rows/tests/fold/capture.rs`, failed before.

The ancestors are noted when the child leaves. So the child was still lost if a second write put the emptied row under another parent, and a third deleted that one. The second write now loses with the first,
even if no delete follows. `a_row_is_put_under_another_parent_only_if_the_write_that_took_its_child_applies`, in the same file, failed before.
