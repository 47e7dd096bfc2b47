# halves-3: `voided restore` left a row listed that could have come back

Status: fixed.

**How it showed.** In the promise check's seed 7707, many rows stayed listed after `voided restore`. Its record was not kept, so the cause there is not known. Two causes were staged.

- A reset also takes away deletes and changes of key, and the list does not show those. The old row is then back, and holds a unique value that a voided row needs. That row and its children stay listed until the old row is deleted. That is the documented rule, and it remains.
- One such row kept others out. That is this bug.

The check counted each such row once for every device that lacked it, so a few can have looked like many. A shorter run of that seed showed just this: one row whose unique value was taken, counted on 12 devices.

**Cause.** A write that is refused is split until the row that breaks a rule stands alone. That can part an insert from the later update that frees its unique value. The insert was not tried again.

**Fix.** Refused rows are tried again for as long as others come back (`restore_voided_rows`). The check now asks that the command succeeds, and excuses only rows whose unique value is taken, and their children.

**Test.** `a_voided_row_comes_back_once_another_has_given_up_its_unique_value`, in `attacks/last_copies.rs`.

**Cost.** Rows that cannot come back are tried at least twice. Rows that had swapped a unique value are [K73](K73-swapped-values-stay-listed.md).
