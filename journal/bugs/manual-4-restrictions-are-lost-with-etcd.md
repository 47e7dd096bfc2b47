# manual-4: suspensions and quotas are lost with etcd's disks

Status: fixed.

**Found by** independent testing of the operator's manual.

**How it showed.** After the manual's steps, a suspended store took writes.

**Cause.** They were one value in etcd, with no copy.

**Fix.** `stores` and the relays copy them to PostgreSQL. `restore --from-archive` puts them into an etcd that has none. A store whose deletion had not emptied the archive comes back suspended, since the copy may be old.

**Test.** `suspensions_and_quotas_outlast_all_of_etcds_disks`.

**Cost.** Two more reads of etcd a second for each relay. With PostgreSQL down, a `stores` command takes up to 2 s longer.
