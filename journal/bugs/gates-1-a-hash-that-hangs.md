# An etcd member whose hash hung held back compaction for good

Status: fixed.

**How it showed.** It was found by attacking [servers-11](servers-11-an-etcd-member-that-hashes-slowly.md), whose fix caused it. One member's hash was made to hang, as a read of a failing disk may, while the member still answered questions.
The leader stopped compacting. Deleted values would have piled up until the quota stopped all writes for a moment, again and again.

**Cause.** A member named the revision that it was comparing until its hash returned. A read that hangs does not return when the comparison's time is up.

**Fix.** The member stops naming the revision when that time is up (`deploy/etcd/scrub.go`).

**Test.** `TestAMemberWhoseHashHangsDoesNotHoldBackCompaction` fails without the fix.

**Cost.** None.

**Attacked.** Two more cases were staged, three times each, and held. The member whose hash hangs was made the leader: compaction went on, and it answered no client. And its hash was let go after its time was up: it had not answered
until then, and did once it had compared again. By reading, if the third member is down too, the healthy one holds compaction back for twice as long at each try, and lets it go on in between.
