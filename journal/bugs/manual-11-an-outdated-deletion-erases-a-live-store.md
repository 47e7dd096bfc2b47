# manual-11: after two lost disks, an outdated deletion erases a live store

Status: fixed.

**Found by** independent testing of the operator's manual.

**How it showed.** The surviving etcd had missed a store's reinstatement. The relays erased the store, in the mirror too.

**Cause.** `restore --from-archive` believed the marks of an etcd that had lost changes.

**Fix.** It cancels the deletion of each store of which the cluster or its mirror has a log, and of every store if it cannot read the mirror. It names them, and they stay suspended.

**Test.** `a_deletion_whose_end_was_lost_with_two_disks_erases_nothing`.

**Cost.** A deletion that was under way must be ordered again.
