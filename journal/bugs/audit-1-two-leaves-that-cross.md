# audit-1: two leaves that crossed left a circle to someone who could not read it

Status: fixed.

**How it showed.** Ann had lost her phone, and a replacement code was out for her. The circle's other two members left at the same moment, with no `--destroy`. Both leaves applied.

**Cause.** Only the author's device checked that a member with the keys would remain, and it had not read the other leave.

**Fix.** A relay refuses such a removal as stale unless its author has read both rosters to their ends (`roster/before_logging.rs`). The device reads on, and rejects it as `WouldDestroy`.

**Test.** `of_two_leaves_that_cross_the_second_is_rejected_if_only_someone_who_is_being_replaced_remains`, in `attacks/last_copies.rs`.

**Cost.** None for a removal that leaves someone with the keys.

**Attacked.** With an outside admin's removal that crosses a leave, and one that crosses the making of a replacement code. It held (`a_removal_that_crosses_a_leave_or_a_replacement_code_is_rejected_too`).
The relay leaves the last word to a device that has read both rosters. An outside admin's forgets a circle's history at a snapshot, and can then miss that a member lacks a key. That was not staged.
