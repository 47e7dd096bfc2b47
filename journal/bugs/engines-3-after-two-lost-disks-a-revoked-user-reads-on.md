# engines-3: after the recovery from two lost disks, a revoked user read new writes

Status: fixed. Found by independent testing of a cluster's disasters.

**How it showed.** The survivor had missed a revocation. The manual was followed, no alarm came, and Eve read the next write.

**Cause.** A relay raised the alarm only if etcd and PostgreSQL disagreed, and the manual restored only on an alarm.

**Fix.** The `override` of an empty disk sets a key in etcd before any client is let in. Appends are conditional on its absence, and relays stop every store until `restore --from-archive` has deleted it. The manual has that step in every case. See [histories](../histories-of-a-cluster.md).

**Test.** `TestRebuildingFromOneDiskAnnouncesALossAndAbandonsTheOtherDisks` and `a_store_that_a_restore_from_the_archive_has_not_stopped_is_not_served`.

**Cost.** One more condition on each append, and two reads of etcd a second for each relay.
