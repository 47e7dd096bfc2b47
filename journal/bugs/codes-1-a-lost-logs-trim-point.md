# codes-1: after a restore, a member could never load her circle again

Status: fixed.

**How it showed.** A circle's log was trimmed twice on its only member's word, and she then added a second. The relay was restored from a backup between the two trimmings.
After the restart the second member refused the only checkpoint that there was, and stayed at `BadCheckpoint`.

**Cause.** The fix of [admitted-v](admitted-v-a-former-only-members-checkpoint.md) forgot the lost log's trim points, and then took the circles out of view, which noted them again.

**Fix.** They are forgotten afterwards.

**Test.** `a_member_loads_a_restored_circle_from_an_earlier_trim_point_than_she_had_in_the_lost_log`, in `attacks/vouching.rs`, fails without the fix.

**Cost.** None.

**Attacked.** It held when both devices were killed again and again on the way through the restart (`so_she_does_if_her_process_ends_again_and_again_on_the_way`).
