# afresh-1 to afresh-9: faults in the fixes to Python's migrations

Status: fixed.

**Found by.** Independent testing of the fixes of adapters-1 to adapters-8. Four were regressions. afresh-5 is the directory's, and is not here.

| id | how it showed, and its cause | fix |
| --- | --- | --- |
| 1 | Saving and restoring `autocommit` changed the mode, since the default read as False. | It reads as in Python 3.12. |
| 2 | After an added column, any query discarded the hash that stood for earlier ones. | Each hash is kept. |
| 3 | A query of the time made every drop `Busy`. So did a pooled connection's old queries. | Such queries count by their tables alone. A pool's rollback forgets queries. |
| 4 | `IS DISTINCT FROM x` was taken for a copy's source. | It is not. |
| 6 | A stale count of a copy was excused, and then stored. | Only if no change of rows follows. |
| 7, 8 | A query did not guard a rebuild, nor the table under its view. The fix had matched queries to drops by name. | That matching is gone: every query guards every drop. |
| 9 | `isolation_level = None` overrode `autocommit=False`. | It has no effect then. |

Most came from narrowing a rule to spare ordinary work. The wide rule costs a second run, and the narrow one lost data.

**Test.** `test_a_mode_outlasts_being_saved_and_set_again`, `test_an_earlier_query_guards_a_drop_through_additions_views_and_rebuilds` and the two after it. The tester's scripts failed before, and hold now. The pool's case has no test.

**Cost.** A drop fails as `Busy` if any table that the connection has queried since its last transaction has changed. These fixes have not been attacked.
