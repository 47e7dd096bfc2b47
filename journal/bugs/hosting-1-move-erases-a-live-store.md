# hosting-1: `move` erased a store that was in use in the cluster

Status: fixed. Found by independent testing of hosting many stores.

**How it showed.** A store was exported to a cluster, and deleted on its old relay. A later `move` of that relay erased it in the cluster and in the mirror.

**Cause.** `move` copied every restriction, deletions too, before it had checked anything.

**Fix.** A deletion is copied only if neither etcd nor the archive has the store. Suspensions and quotas are added to a store only if it is new there or its copy has succeeded, and never replace what it has.

**Test.** `a_move_leaves_alone_a_store_that_the_cluster_has_taken_over`.

**Cost.** A quota that is changed on the old relay after the early copy must be given again. `move` says so.
