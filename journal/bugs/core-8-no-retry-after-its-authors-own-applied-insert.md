# core-8: a rejected write cannot be retried if its author's applied write had reused its parent's key

Status: fixed.

**Found by.** Independent testing of retries.

**How it showed.** Offline, Cleo gave Rosa a bed that had had another patient, and wrote her a chart. The first write applied, the second was rejected, and its retry failed as `CannotRetry`.

**Cause.** Of the writes that a rejected one builds on, only those that had not applied were kept. So her own insert counted as another's.

**Fix.** The applied ones are kept too.

**Test.** `a_retry_reaches_the_row_that_its_authors_applied_write_has_brought_to_a_key`, in `attacks/reused_keys.rs`.

**Cost.** None.
