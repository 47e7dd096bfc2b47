# bindings-8: a rebuild with another key erased unread writes from the feed

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** Two applied writes never reached a consumer, after their table had gained an audience column.

**Cause.** Such a rebuild drops the table, and a drop erases its waiting values.

**Fix.** Values stay while the new table has a plain copy of their column, or one of the same name that was filled from it. Going by the table's name alone would keep the values of a table that is dropped and created empty.

**Test.** `a_rebuild_with_another_key_erases_only_the_values_that_it_leaves_out`, in `tests/end_to_end/feeds.rs`.

**Cost.** A rebuild that leaves out a column of the old key, or both renames and converts it, still erases the waiting changes.
