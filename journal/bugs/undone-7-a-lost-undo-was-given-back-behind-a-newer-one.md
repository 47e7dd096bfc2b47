# undone-7: a lost undo was given back behind a newer one

Status: fixed by [resuming](../resume.md). Nothing is given back, restated, corrected or handed over any more. The rest of this page is about restarts, which are deleted.

**How it showed.** An undo was lost with a relay. Another member undid the same delete on the restored one, and moved the row. The lost undo was then given back, and the row was in both audiences. That breaks P10 and P33. It is a case of [tools-1](tools-1-a-repeated-undo-brings-a-row-back-again.md).

**Cause.** A write that had applied was given back whatever had come back meanwhile.

**Fix.** A device that owes writes notes where each audience has its first new undo (`sync/restart/new_undos.rs`). It gives a lost undo back as withdrawn if it only inserts rows, all of them have come back since then, and one has gone again. So no row is lost that only the lost undo had.
The note ends when a delete is given back, since the next lost undo may be of that delete. Readers judge as before, and nobody is sent anything more.

**Tests.** `an_undo_that_is_given_back_behind_another_does_not_copy_a_row_that_has_moved`, in `attacks/repeated_undos.rs`, failed without the fix. It has a move and a delete, each in the store and in a circle.
Three more show an undo that must not be withdrawn: the newer one still holds, has only some of its rows, or is of an earlier delete.

**Cost.** Such an undo changes from applied to lost, as `AlreadyResolved`, and lost writes that built on it can become conflicts. Behind a new undo, each lost one waits for the verdicts on the writes before it.

**What is left.** The lost undo still applies in these cases. The first is staged as `an_undo_that_is_given_back_to_the_store_loses_to_one_that_overtakes_it_on_its_way`, which is expected to fail.

- The two cross on their way to the relay, in the store. A guard there would fail on every write without a summary, and so let one member hold up the others' recovery. That was not built. In a circle the existing guard holds.
- The lost write sets references. Withdrawing those was built, and taken out ([undone-10](undone-10-a-lost-undo-was-withdrawn-for-another-deletes.md)).
- The newer undo has only some of the lost write's rows.
- Any delete was given back between the two, or the device has passed over the newer undo in a checkpoint.

**Attacked.** By someone who had not written the fix. It broke once, which is undone-10.
Staged, and held, in the store and in a circle: lost writes behind a withdrawn undo apply or are kept as conflicts. Those whose rows are still there can be restored (`what_was_built_on_a_lost_undo_is_kept_when_that_is_withdrawn`).
After undone-10's fix, 28 mixes of two deletes and their lost undos were run once, and none was withdrawn. In two of them the last undo lost as `DuplicateKey`, since a new undo had brought back one of its rows. Its other row stayed deleted, as after any undo that loses.
Only read: a device that passes over a returned delete in a checkpoint keeps its note, and may withdraw that delete's undo. The delete's records still have the rows, so it can be undone again.
