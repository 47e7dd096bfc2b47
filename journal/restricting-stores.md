# Quotas and suspensions

**Problem.** An operator of many stores could not see what each takes, or stop one from filling the disk. `backup --store` already exported one.

**Where the decision is kept.** An embedded relay locks its databases, and has no authenticated port for an operator.

| option | for | against |
| --- | --- | --- |
| in the store's trim points | Backups and mirrors would carry it. | Changing it needs a way into the running relay. An exported store would arrive suspended. |
| a flag of the relay | simple | It needs a restart, of every relay in a cluster. |
| **one file in the folder, or one value in etcd,** read every second | It needs no new port, and the right to change it is the right to the data. | A restore loses it. |

A relay holds writes until it has read the restrictions once, so a restart lets none into a suspended store.

**What is refused.** Only writes from an outbox. A removal must work in any store, and checkpoints are what lets a full store shrink. The sequencer refuses, after it has looked for a retry.
A session could refuse sooner, but would then call an entry refused that is in the log.

**Measuring.** PostgreSQL has no running total, and a scan of a large store takes seconds. So a relay adds the log's growth to the last measurement, and measures again only when that reaches the quota,
or after five minutes. A counter in the archive would be exact, at the price of converting every existing cluster.

**Deleting** is one more restriction. A relay that reads it closes the store, and two seconds later erases it in the small steps of `trim` and `drop_chunks`, which every engine and mirror already has.
Only the last step is new. One `DELETE` would have been less code, but holds up every store of an embedded relay for as long as it takes.

I had thought that the mark must outlast a restore, and so belong in the trim points. That would have kept the log's last record for ever. Without it, a relay that loses its disk halfway through
reports a damaged store, and the operator deletes it again. A relay that is paused in the middle of a step, while the store is erased, reinstated and restored, would still make that one step.
