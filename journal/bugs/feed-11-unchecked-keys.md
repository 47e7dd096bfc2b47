# feed-11: a second run lets unchecked keys in

Status: fixed. Found by independent testing of the connectors.

**How it showed.** A file moved a user with unconfirmed keys. The first run warned, and the second added her.

**Cause.** The plan called keys unchecked only while a circle waited for her, and its own removal ended that.

**Fix.** It asks `Rosters::has_unchecked_keys`, which no removal changes, and warns in every run.

**Test.** `new_keys_stay_unchecked_once_their_user_has_left_her_only_circle`, in `end_to_end/directory_mishaps.rs`.

**Cost.** If no circle waits for her, a person must add her to one.
