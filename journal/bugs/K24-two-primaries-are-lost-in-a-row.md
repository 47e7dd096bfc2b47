# K24: a write is lost if two PostgreSQL primaries are lost in a row and an old disk returns

Status: fixed.

**Found by** a reading of [servers-1](servers-1-a-promotion-nobody-heard-of.md).

**How it showed.** The loss itself was never staged. Its two preconditions were. A new primary acknowledged a client's write before etcd knew that it had committed. And each promotion erased etcd's word about the one before.

**Cause.** Beside an old disk, that word is all that tells a node whose promotion came to nothing that the others went on. Without it, that node could win a cold start.

**Fix.** A standby makes itself read-only for clients before it is promoted. It lifts that once it has committed a write of its own, and has said so in etcd. The word is never erased: a node compares its revision with that of its own promotion.

It would be simpler to count a node as replaced as soon as another is chosen. But the replaced node then gives up its log while the chosen one may hold the only other copy of a write.
The first attempt made the server read-only for everyone, and three fault tests stalled for good. Patroni rewinds no standby from a read-only source, and the first commit needed that standby. So the superuser is exempt.

**Test.** `TestANewPrimaryAcknowledgesNoWriteUntilEtcdKnowsThatItHasCommitted` and `TestAPromotionKeepsTheWordThatAnEarlierPrimaryHasCommitted`.

**Cost.** After a failover, the archive takes writes later by one commit, one write to etcd and up to 0.1 s. That was not timed.
