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

**Deleting was not built.** It needs a tombstone that outlasts a restore. Without one, a relay that heals from its mirror halfway through finds a damaged store, and a paused
relay can archive records again. The pieces are there: `trim` and `drop_chunks` delete in small steps through every engine. What is missing is the tombstone as an edit in the mirror, and a last step that removes the head.
