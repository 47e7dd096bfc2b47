# voided-2: a list cannot be restored after a later checkpoint

Status: partly fixed. It remains once the log has been trimmed past the resume.

**Found by** a review of the first fix of `voided restore`.

**How it showed.** A device that returned after later checkpoints listed later changes too, and every row had the obstacle `CannotRestore`.

**Cause.** The relay offered it the cheapest route, which passed over the rows at the cut.

**Fix.** A device with a list asks for no checkpoint past the resume, unless there is no other route (`OfferTerms::PAST_THE_RESUME`). After trimming nobody has the rows at the cut. A lost insert and a later delete whose record has expired then leave the same two states, so no comparison can tell them apart. The holders of format 8 remember some forgotten keys, but not those that `uuid7()` has made.

**Test.** `a_list_is_restored_although_later_checkpoints_were_published_before_its_device_returned`, in `attacks/voided_rows.rs`. The rest is an expected failure in `restoring/scenes/reopening.rs`.

**Cost.** Such a device may replay more of the log.
