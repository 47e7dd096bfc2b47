# No command started etcd again after the loss of its three disks

Status: fixed.

**How it showed.** `found` was refused because PostgreSQL served, and `restore --from-archive` needs an etcd that serves.

**Cause.** `found` founded both engines, or PostgreSQL alone.

**Fix.** `found --etcd` founds etcd alone, if all three members wait with empty disks. `docs/operating/cluster.md` has the steps.

**Tests.** `TestEtcdCanBeFoundedAgainBesidePostgresAfterAllItsDisksAreLost`, which uses the new flag.

**Cost.** None.

**Attacked.** The page's steps were run as written, with relays, devices and a saved write that only etcd had. The write came back with the restart. That is now `tests/cluster/disasters.rs`, which also follows the page after the loss of one machine and of two disks.
