# admitted-e: a circle's reference that an outsider had nulled was gone for good after a week

Status: fixed.

**How it showed.** A delete in the store sets a circle's references to NULL, and its author may not see them. The old value was only in the record of deletions, which a device forgot after the retention.

**Cause.** That record treated it like the circle's own deletes, which a member has chosen.

**Fix.** Such a record is renewed for as long as its row is there and the reference is still NULL (`state/renewals.rs`). Checkpoints carry it to newcomers. Once the parent is back, by an undo or typed in again, an undo of the delete sets the references.

It does not become a conflict. `SET NULL` is what the schema asks for, and every delete of such a parent would then leave each circle something to dismiss.

**Test.** `a_circles_reference_that_a_delete_in_the_store_nulled_is_remembered_while_it_stays_null`, in `crates/circlestore-rows/tests/fold/undeleting.rs`.

**Cost.** A circle keeps a row's key and its deleted parent's key for each such reference. No format changes. As before, a device takes no record from a checkpoint for a table with `write: author` or `write: admins`.

**Attacked.** A record was forgotten if it expired while an undecided write hid its row or had set the reference, although that write could still lose. Such writes are now taken off first.
`a_nulled_reference_is_not_forgotten_for_a_write_that_may_yet_lose` tests that.

[Random histories across an upgrade](../random-histories-across-an-upgrade.md), with a retention of 3 s, found no device that disagreed after renewals, migrations and undos.
