# procedures-7: a deleted store's photos outlast a failed `move`

Status: fixed.

**Found by** independent testing of `move`.

**How it showed.** `move` failed for a damaged store after it had copied its photo. The store was deleted on the old relay, and the next `move` told the cluster. The photo stayed there, and no command showed it.

**Cause.** Chunks are copied before records, and listing, restricting and erasing all went by the stores that have a head.
And if the failed try had copied records too, `move` took the store for one that the cluster had taken over, and kept it.

**Fix.** Every copy begins by storing trim points, so a store that has those is listed, can be deleted, and is erased, in a folder and in a cluster.
`move` passes a deletion on if the cluster's copy was never finished, since no relay has served that.

**Test.** `deploy/stock-servers/test_an_unfinished_copy_can_be_deleted.py`, for `move` and for `restore` into a folder.

**Cost.** One read for each deleted store, when a relay starts and when another store is deleted.
