# engines-1: after `found --etcd`, one member's old disk overwrote both healthy members

Status: fixed. Found by independent testing of a cluster's disasters.

**How it showed.** The log went back from position 8 to 2.

**Cause.** The old disk had a higher term, and nothing told two foundings apart.

**Fix.** Each disk has the number of its [history](../histories-of-a-cluster.md). One of an abandoned history reports no log, and is set aside once the other two have vouched for it.

**Test.** `TestADiskFromBeforeEtcdWasFoundedAgainIsSetAside`.

**Cost.** A small file on each disk. `found` and the recovery from two lost disks need all nodes and the operator's tool at this version.
