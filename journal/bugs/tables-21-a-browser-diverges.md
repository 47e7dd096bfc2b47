# tables-21: a browser and a native device file different records

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** After 4,000 key updates and one cleared reference, their digests differed.

**Cause.** Rows that spilled to disk counted as a delete, and spilling depended on `size_of::<Value>()`.

**Fix.** `memory_of` uses 32 bytes everywhere, which freezes the 64-bit answer for format 7. Format 8 asks whether a row was really deleted. Fixed sizes alone would have kept the wrong record.

**Test.** `fold/passed_keys.rs`, `what_is_filed_depends_on_how_many_rows_fit_in_memory_only_in_format_7`.

**Cost.** A 32-bit device that has diverged must `reload`. No choice keeps both histories.
