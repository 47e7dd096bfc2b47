# One keeper of two can keep new members out of circles

Status: open.

**How it shows.** Her manifest says that no circle needs any reference history, and every device prunes its own. A new member then cannot replay a circle.

**Cause and remedy.** They are those of [access-7](bug-access-7-a-false-horizon.md). A relay could also refuse such a manifest. Neither has been done.

**Test.** `one_keeper_of_two_cannot_stop_a_circle_from_being_joined`, in `attacks/access.rs`, is expected to fail.
