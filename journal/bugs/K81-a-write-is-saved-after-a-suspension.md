# K81: a write is saved after its store was suspended

Status: fixed.

**Found by** a reading of the design of restrictions.

**How it showed.** A write that was sent just after `stores suspend` had ended was saved. An export that was made at once could lack it.

**Cause.** Relays read the restrictions once a second, and the command did not wait. A relay whose reading failed went on by the old ones for ever.

**Fix.** What a relay has read holds for 3 s, counted from before the read. After that it answers writes with `Busy`. Every command that changes a restriction, but for a deletion, waits those 3 s.
`reinstate` at first did not. A cluster test then failed once on a busy machine, as a relay that had yet to hear of it answered `UnknownStore`.
A cluster keeps the restrictions in etcd, which every write needs anyway, so an outage of PostgreSQL holds no write.
Having each relay confirm the change was weighed. A dead relay would hold the command up, so that needs the same limit of time.

A quota also needs a measurement. [procedures-8](procedures-8-a-full-store-takes-writes-after-a-restart.md) has writes wait for it.

**Test.** `no_write_is_saved_once_the_command_that_suspends_its_store_has_ended` and `a_relay_that_cannot_read_the_restrictions_saves_no_write_until_it_can`.

**Cost.** `suspend`, `quota` and `reinstate` take 3 s. After an outage of etcd that has lasted over 2 s, a write may wait for the next read, which begins within 200 ms. Damage to one relay's file of restrictions now holds its writes, as it already stopped its start.
