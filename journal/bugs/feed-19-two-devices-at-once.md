# feed-19: two devices of one admin make a circle twice

Status: fixed. Found by independent testing of the connectors.

**How it showed.** Both runs succeeded, and every later one failed as `AmbiguousName`.

**Cause.** Each plan created and filled the circle without seeing the other.

**Fix.** A run sends its creations, plans again, and adds people to the circle that came first in the log. It ends a twin that it has just made.

**Test.** `two_devices_of_one_admin_at_once_make_each_circle_once`, in `end_to_end/directory_mishaps.rs`.

**Cost.** One more plan and sync. A run that is killed between the two leaves an empty twin, of which later runs warn.
