# tables-11: a converted write that loses keeps a value that its author never wrote

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** The conflict and the outbox had the old mobile, and not his landline.

**Cause.** The converted change replaced the original.

**Fix.** The part carries the original in `meant` if it expects values, and otherwise the converted change with the dropped columns' values. The outbox keeps the first text.

**Test.** `attacks/late_values.rs`, `a_converted_write_that_loses_keeps_what_its_author_wrote`.

**Cost.** Such changes are sent twice. If that would exceed a write's limit, only the outbox has the original.
