# A read-only member whom the custodian added could never send a write

Status: fixed.

**How it showed.** She was the circle's heir, so her device accepted her write. The relay refused it without end, and her whole outbox waited.

**Cause.** The circle records an heir as read-only until its next change. The writer assumed that the epoch was closed, so that her opening would be that change.

**Fix.** Such an heir opens an epoch before she writes, whether or not the last one is closed.

**Test.** `a_read_only_member_whom_the_custodian_adds_can_write_as_the_heir`, in `attacks/shutting_out.rs`.

**Cost.** One opening.

**Attacked.** The attack ran two devices of the read-only heir writing at once: inserts, a spanning write, a delete, and a backup. Nothing stayed pending. The backup's write ended as DeviceCopied.
