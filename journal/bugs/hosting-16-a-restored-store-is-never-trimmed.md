# hosting-16: a store that was deleted and restored was never trimmed again

Status: fixed. Found by independent testing of hosting many stores.

**How it showed.** Nothing was trimmed in eleven retentions, until the relay was restarted.

**Cause.** The relay asked only for trim points of a higher version than it remembered, and versions start again after an erasure.

**Fix.** Each round reads them whatever their version. Closing a deleted store also drops its cached pages.

**Test.** `a_store_that_was_deleted_and_restored_is_trimmed_again`.

**Cost.** Each round reads each store's trim points.
