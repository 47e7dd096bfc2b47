# engines-4: a relay that was cut off from PostgreSQL kept its devices

Status: fixed. Found by independent testing of a cluster's disasters.

**How it showed.** Their photos stalled, although two other relays were healthy.

**Cause.** Only etcd and sequencers could make a relay send devices away.

**Fix.** Relays that hear nothing from PostgreSQL list themselves in etcd. One that for 4 s sees a settled relay which is not listed sends its devices away, and is not ready. If all are listed, all go on taking writes.

**Test.** `a_relay_that_alone_cannot_reach_postgres_sends_its_devices_to_the_others`.

**Cost.** None while PostgreSQL answers. A relay that reaches a standby and not the primary still keeps its devices.
