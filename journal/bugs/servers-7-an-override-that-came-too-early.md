# etcd did not come back from the loss of two disks if the operator was quick

Status: fixed.

**How it showed.** The commands of "Two disks are lost" were given while the surviving member was still reading its disk. `override` succeeded, and etcd never served.

**Cause.** An empty member cannot start until another answers. It failed at once and went back to its gate, and an order does not outlast a start.

**Fix.** An empty member stays at its gate, with its order, until another member runs. PostgreSQL's nodes already did.

**Test.** `TestAnEmptyEtcdMemberKeepsAnOverrideUntilTheSurvivorRuns` failed before.

**Cost.** None.

**Attacked.** Only read. The member waits only while no other runs with a log, and one that is told to found the cluster does not wait. Nothing was found.
