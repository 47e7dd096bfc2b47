# PostgreSQL could not be rebuilt from its last disk, if that had been promoted in vain

Status: fixed.

**How it showed.** A primary was lost just after its promotion. The other two went on without it, and then both lost their disks. `alone` was refused, since the last node reported an empty disk.

**Cause.** Such a node gives up its log when etcd says that another has committed since, so that it cannot win an election: see [servers-1](servers-1-a-promotion-nobody-heard-of.md). It did so even with no other log left.

**Fix.** Such a node takes the order `alone`. Its log then counts again, provided that both other nodes wait with empty or damaged disks.

**Test.** `TestAnOperatorCanRebuildFromAPrimaryThatNobodyHeardOf`. The same steps failed before.

**Cost.** None.

**Attacked.** Only read. The old log counts only on an operator's `alone`, and only while both others answer that they wait with no log. One that is down or still reading its disk does not count. Nothing was found.
