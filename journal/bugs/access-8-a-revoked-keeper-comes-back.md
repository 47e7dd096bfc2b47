# A revoked keeper was a keeper again once she was let back in

Status: fixed.

**How it showed.** She used a replacement code, and could publish the store's checkpoints although no admin had named her since.

**Cause.** Leaving the store ended her rights, and not her naming as a keeper.

**Fix.** From format 6 on it ends that too. A replacement for a user who still has a device keeps it, as it keeps her rights.

**Test.** `a_revoked_keeper_who_is_let_back_in_is_no_keeper`, in `attacks/shutting_out.rs`.

**Cost.** A rule of format 6. Someone who left while the store was in format 5 comes back as a keeper, since her checkpoints in such a log must still verify.

**Attacked.** The attack ran a keeper whose last device is revoked, and one who was also an admin. Neither came back as a keeper. A queued appointment gets round it (probe-7).
