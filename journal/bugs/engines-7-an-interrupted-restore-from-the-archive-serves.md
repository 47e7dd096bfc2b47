# engines-7: an interrupted `restore --from-archive` left stores served with no stop

Status: fixed. Found by independent testing of a cluster's disasters.

**How it showed.** The last of 60 stores took a write on its shortened log, and a revoked user read it.

**Cause.** The command first made every store servable, and then stopped them one by one.

**Fix.** It sets the key of [engines-3](engines-3-after-two-lost-disks-a-revoked-user-reads-on.md) first, and deletes it last. A store that it could not stop gets a key of its own, so the others go on.

**Test.** `a_store_that_a_restore_from_the_archive_has_not_stopped_is_not_served`.

**Cost.** One read of etcd when a store is opened.
