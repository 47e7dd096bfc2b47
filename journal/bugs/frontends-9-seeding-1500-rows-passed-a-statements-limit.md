# frontends-9: seeding 1,500 rows passed a statement's limit

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** The commit failed as `UnsupportedSchema`, about a statement that the app never wrote.

**Cause.** The keys and negative numbers that the driver spells were counted as fewer tokens than they are.

**Fix.** The finished statement is split into tokens again.

**Test.** `test_merged_inserts_keep_within_a_statements_length`.

**Cost.** None.
