# An etcd member whose hash hung held back compaction for good

Status: fixed.

**How it showed.** It was found by attacking [servers-11](bug-servers-11-an-etcd-member-that-hashes-slowly.md), whose fix caused it. One member's hash was made to hang, as a read of a failing disk may, while the member still answered questions.
The leader stopped compacting. Deleted values would have piled up until the quota stopped all writes for a moment, again and again.

**Cause.** A member named the revision that it was comparing until its hash returned. A read that hangs does not return when the comparison's time is up.

**Fix.** The member stops naming the revision when that time is up (`deploy/etcd/scrub.go`).

**Test.** `TestAMemberWhoseHashHangsDoesNotHoldBackCompaction` fails without the fix.

**Cost.** None.
