# procedures-5: after two lost disks, a running relay erases a live store, in the mirror too

Status: fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** A store was deleted and restored while one machine was down, and the other two then lost their disks. A relay that came up before `restore --from-archive` erased the store in the mirror.

**Cause.** The surviving etcd had the deletion, and lacked the reinstatement. The command cancels such deletions, but relays read them without looking for the key that announces a loss.

**Fix.** A relay reads the restrictions and that key in one transaction. During a loss the read fails if it holds a deletion. Erasing in etcd, PostgreSQL, the files' storage and the mirror all depend on that one read.

**Test.** `a_relay_that_runs_during_a_loss_carries_out_no_deletion`.

**Cost.** None.
