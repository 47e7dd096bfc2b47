# draft-3: a restore gave a newer draft's entries to an earlier draft's relays

Status: fixed.

**How it showed.** A program of draft 601 restored a backup with a delete into a cluster that the relays of 256507fc were serving. Their device kept the deleted row, and called itself current.

**The cause.** A draft reads and writes the logs of every earlier one. `restore` and `move` therefore wrote to the cluster, and left its mark as it was.

**The fix.** Both end with `UnknownFormat` if a store has format 6 and etcd has an earlier mark, and say to upgrade the relays first. That includes the mark 5, under which relays of any draft may run. Raising the mark would have stopped those relays for every store.

**The test.** `a_cluster_takes_a_store_of_format_6_only_once_it_has_this_drafts_mark`, in `cluster/tests/engine/upgrades.rs`. The steps above were run with the programs, before the fix and after it.

**The cost.** A cluster must have been converted before such a store is copied into it. So it must if a store is too damaged to tell its format; `--store` then copies the others.

**Attacked.** Staged: the check passed if etcd did not answer, and the copy could then go ahead once it did. It now ends with `CopyFailed`.
`a_cluster_whose_mark_cannot_be_read_takes_no_store_of_format_6` failed without that.
After that change, the documented steps were run on real clusters: a move, with and without an early copy, a restore to a new cluster that is run twice, a restore from an old backup, and `restore --from-archive`. All worked. A restore during a change of PostgreSQL's primary was not staged.
