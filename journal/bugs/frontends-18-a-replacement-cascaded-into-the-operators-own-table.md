# frontends-18: a replacement cascaded into the operator's own table

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** Invoices that referenced the copy `ON DELETE CASCADE` were gone after the feed had copied all rows again.

**Cause.** Only rebuilds and unique indexes looked for foreign keys.

**Fix.** One function removes rows that nobody has deleted. It stops the copy by name if that would run a foreign key's action.

**Test.** `no_replacement_cascades_into_another_table`.

**Cost.** The operator must drop such a key for a replacement.
