# K73: two rows that had swapped a unique value stay listed

Status: fixed.

**Found by** reading the fix of [halves-3](halves-3-a-voided-row-is-tried-only-once.md).

**How it showed.** A third row breaks a rule, the write is split, and neither of the two can come back alone.

**Cause.** Only references kept rows together.

**Fix.** A row now also comes after the one whose unique value it takes, and a cycle is one group (`in_order`). The other half of K73, a value held by a row that a reset had brought back, ended when deletes were listed.

**Test.** `two_rows_that_had_swapped_a_unique_value_come_back_although_another_cannot`, in `attacks/voided_rows.rs`.

**Cost.** None.
