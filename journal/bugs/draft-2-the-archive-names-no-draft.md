# draft-2: an earlier draft went on from a newer one's archive

Status: fixed.

**How it showed.** A cluster of draft 601 archived a delete, and then lost etcd. The program of 256507fc ran `restore --from-archive`, and served the store. Its device kept the deleted row, and called itself current.

**The cause.** [The fix of draft-1](draft-1-two-builds-of-format-6-diverge.md) put the draft in etcd's mark. PostgreSQL's still said 6.

**The fix.** The archive's conversion raises its mark to the draft too. The same steps now end with `UnknownFormat`, and the newer program goes on from the archive.

**The test.** `a_cluster_of_an_earlier_draft_is_marked_as_this_ones_without_the_long_wait`, in `cluster/tests/engine/upgrades.rs`, starts from 6 in both marks, and waits for the draft in both.

**The cost.** None beyond draft-1's.

**Attacked.** Staged: a new cluster that `restore` had filled had the draft in etcd, but 5 in the archive, until a relay had run. Now `restore` and `move` raise the archive's mark before they copy a store of format 6, so they need its primary from the start.
`a_new_cluster_has_both_marks_before_it_takes_a_store_of_format_6` failed without that.
