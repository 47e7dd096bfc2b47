# frontends-20: a rebuild behind an unread migration dropped the copy's indexes

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** The copy lost an index and a grant.

**Cause.** Erasing the old key's values also took the table out of an earlier, unread schema. That read as a drop.

**Fix.** The table stays in the description. Only its changes go.

**Test.** `an_index_outlasts_a_new_key_behind_an_unread_migration`.

**Cost.** None.
