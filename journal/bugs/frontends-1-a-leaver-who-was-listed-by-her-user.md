# frontends-1: a leaver who was listed by her user id was never shut out

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** The file dropped someone who had been invited by hand. `--revoke` left her in the store, and said nothing.

**Cause.** Only users with a sealed directory id could be leavers.

**Fix.** The device remembers whom its listings have had by user id, and treats them alike. Another device warns of anyone else who loses a circle and stays in the store.

**Test.** `someone_who_was_listed_by_her_user_id_is_a_leaver_like_any_other`.

**Cost.** None.
