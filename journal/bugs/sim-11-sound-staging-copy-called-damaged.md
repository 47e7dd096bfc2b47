# A sound staging copy was given up as damaged

Status: fixed.

**How it showed.** In about one seed of 1,500, such as 1607 at dc3332ad, a device with a search index resumed a load after a crash and reported `StagingCopyDamaged`. Nothing had damaged the copy. The load began again.

**Cause.** A staging copy saves a checksum of its system tables just before each commit. The commit itself then updates the search indexes, and with them the tables that say which entries each row gave.

**Fix.** The checksum leaves those tables out, as it does the other tables that a commit writes.

**Test.** `a_commit_that_updates_a_search_index_leaves_the_hash_of_records_as_it_was`, in `crates/circlestore-rows/tests/fold/full_text.rs`.

**Cost.** Damage inside a value of such a table, in a staging copy without a key, is not found by the checksum. It could make a search index wrong, and cannot change a row.

**Attacked.** By reading only. Nothing was found.
