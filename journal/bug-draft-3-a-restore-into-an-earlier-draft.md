# draft-3: a restore gave a newer draft's entries to an earlier draft's relays

Status: fixed.

**How it showed.** A program of draft 601 restored a backup with a delete into a cluster that the relays of 256507fc were serving. Their device kept the deleted row, and called itself current.

**The cause.** A draft reads and writes the logs of every earlier one. `restore` and `move` therefore wrote to the cluster, and left its mark as it was.

**The fix.** Both end with `UnknownFormat` if etcd has an earlier draft's mark, and say to upgrade the relays first. Raising the mark would have stopped those relays for every store.

**The test.** `stores_are_copied_into_a_cluster_of_version_5_or_of_this_draft_but_not_of_an_earlier_one`, in `cluster/tests/engine/upgrades.rs`. The steps above were run with the programs, before the fix and after it.

**The cost.** Such a cluster's relays must have run in the new draft for five seconds before anything is copied into it.

**What it does not cover.** A cluster that still has the mark 5 takes any store as before, and its relays may be of an earlier draft. The mark is read once, so the copy also goes ahead if etcd only starts to answer after that.
