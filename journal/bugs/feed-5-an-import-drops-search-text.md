# feed-5: an import dropped text that only an FTS table held

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** A trigger indexed titles, and the app set bodies there. After the import every body was NULL.

**Cause.** An index that a trigger feeds is made anew, and was never compared with the file's. Tables with reserved names were left out in silence too.

**Fix.** The import compares an order-free hash of both sides' entries, and fails by name. Syncing such an index's rows instead would stop its trigger from feeding it. A table that has rows and a reserved name is refused.

**Test.** `what_a_store_would_not_hold_as_the_database_does_is_named`, in `tests/end_to_end/importing.rs`.

**Cost.** Such an index is read three more times. A file whose index is merely stale must have it emptied first, since nothing tells stale text from the only copy.
