# bindings-5: an import dropped an FTS table's languages and ranking

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** A search of English found a German row, and `ORDER BY rank` gave another order.

**Cause.** Options that a device does not pass on, and the stored rank, were ignored.

**Fix.** The import refuses every option that is not known to be kept or to be only about storage, and a stored rank.

**Test.** `what_a_store_would_not_hold_as_the_database_does_is_named`, in `tests/end_to_end/importing.rs`.

**Cost.** Such a file must be changed first. A schema file may still declare those options, since refusing them there would change verdicts.
