# A restart of a large etcd might never end

Status: fixed.

**How it showed.** It was found by reading, and has not been staged with a large etcd.

**Cause.** A member answers nobody until a peer has the same keys. It hashed its own and only then asked the peers, within 30 s for both, which is about what 2 GiB take.

**Fix.** The members hash at the same time. Each time that the first comparison runs out of time, the next gets twice as long.

**Tests.** `TestPeersHashTheirKeysWhileThisMemberHashesItsOwn`. No test covers the longer time.

**Cost.** None.

**Attacked.** By reading only, and still not with a large etcd. The longer time helps only while nothing is written, since a revision is compacted after 30 s of writes. That covers a restart of all three. A single member that needs over 30 s to hash, while the other two take writes, would vote and never answer. That has since been staged and fixed: see [servers-11](servers-11-an-etcd-member-that-hashes-slowly.md).
