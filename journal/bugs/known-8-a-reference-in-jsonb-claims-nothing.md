# known-8: a reference in JSONB claimed nothing

Status: fixed.

**Found by** a script for a documented limit.

**How it showed.** The write applied and the file was `saved`, and the relay deleted it after the retention.

**Cause.** Only text was searched.

**Fix.** Blobs are searched too, and so are imported rows. [The design](../files-that-last.md) has the rule.

**Test.** `a_reference_in_a_blob_claims_its_file`.

**Cost.** An import reads its rows once more.
