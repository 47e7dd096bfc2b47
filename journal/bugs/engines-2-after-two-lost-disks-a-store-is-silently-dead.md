# engines-2: after two lost disks a store was dead, with no alarm

Status: fixed. Found by independent testing of a cluster's disasters.

**How it showed.** Its devices got `RelayUnreachable`, and `stores list` failed for the whole cluster.

**Cause.** etcd had announced an edition that PostgreSQL had lost, which counted as a passing outage.

**Fix.** That recovery now stops every store. Beyond it, a relay that finds no node fresh enough asks the primary within a commit, which a deposed one cannot make. If that lacks the edition too, the store is stopped with an alarm.

**Test.** `a_primary_that_has_lost_a_change_stops_its_store_and_hides_no_other`.

**Cost.** None. A loss still goes unseen if later changes raise the edition before any read.
