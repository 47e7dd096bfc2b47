# A relay could choose a joining device's first schema

Status: fixed.

**How it showed.** A relay showed a code a false founding at the position 0. With a user's help, its trigger copied the new device's circles into the store.

**Cause.** `Invited::read` took the schema from an entry before checking it, and never checked an entry that it took for known.

**Fix.** It takes the schema only from an entry that the roster has accepted.

**Tests.** `a_relay_and_a_plain_user_cannot_give_a_new_device_a_trigger_that_copies_its_circles` and `a_relay_alone_cannot_have_a_new_device_do_without_a_stores_imported_rows`, in `attacks/access.rs`.

**Cost.** None.

**Attacked.** By the founder, with a second first entry in a snapshot's line. That leaked a circle: see [forgery-2](forgery-2-a-second-founding-under-a-true-snapshot.md).
