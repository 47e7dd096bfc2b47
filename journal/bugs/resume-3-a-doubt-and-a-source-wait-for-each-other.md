# resume-3: a circle stays closed if a doubt comes before its source has published

Status: fixed.

**Found by** seed 80 of `restores`, once its admin had stopped passing `--destroy` needlessly.

**How it showed.** The admin removes a newcomer and confirms, as the manual says. Neither is ever logged.

**Cause.** The confirmation waits for the removal, the removal for the source's checkpoint, and the checkpoint for the end of the hold.

**Fix.** A circle's own hold no longer stops its source. A source has read no lost removal, so its rows hold nothing from after one.

**Test.** `a_doubt_that_is_shown_before_a_circles_source_has_published_can_be_answered`, in `attacks/resuming.rs`.

**Cost.** None.
