# engines-5: after two lost disks, an old PostgreSQL disk never caught up, and was then promoted

Status: fixed. Found by independent testing of a cluster's disasters.

**How it showed.** It stayed `catching-up`, and after the next failover no photo could be saved.

**Cause.** Both histories had a timeline 2, and only numbers and offsets were compared.

**Fix.** Each disk has the number of its [history](../histories-of-a-cluster.md). One of an abandoned history reports no log, and is set aside once the other two have vouched for it.

**Test.** `TestRebuildingFromOneDiskAnnouncesALossAndAbandonsTheOtherDisks`.

**Cost.** A small file on each disk. `found` and the recovery from two lost disks need all nodes and the operator's tool at this version.
