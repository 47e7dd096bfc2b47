# Between a restore and the restart, a removed member reads new writes

Status: fixed.

**How it showed.** A member is removed after the backup, and the relay is restored. A device that had not read the removal writes before any device has given that back. The removed member reads the write.

**Cause.** The restored relay did not know that it lacked anything, and served the devices that had read no further than the backup.

**Fix.** `restore` closes [a gate](../../docs/operating/restoring.md) on each store (`relay/src/state/restore_gate.rs`). It is kept with the trim points, so every engine has it, and it outlasts a relay's restart and a backup.
The sequencer then refuses writes, migrations, sealed names and roster snapshots, until an admin has restarted the store and her device has given back what it has.

- **A restore that lost nothing.** One admin's device that has seen no rollback cannot open the gate, since it may have been asleep. So the gate waits for every device of an admin, and in a circle for every device of its managers.
  It opens by itself once they have all greeted with marks that are on this log. Any enrolled device whose marks are not ends that. `restore --nothing-lost` and `restart` are the short ways.
- **An admin who had not read the removal.** A manager's device that has shown that it had read further keeps her circles shut until it has followed the restart, or that has ended.
  One that has not connected at all is not waited for, since one phone in a drawer would then stop its circles after every restore.
- **A folder that is copied back.** The relay cannot check a mark that it lacks, and any member could invent one. So such a greeting closes the gate only on what its user runs: the store for an admin, and her circles for a manager.
  After a restart this needs a device that has made an entry since, because any other may only be late.

**What no relay can know.** In each of these the relay sees exactly what it would if nobody had been removed, and must then take the write.

- The folder was copied back, and no admin's or manager's device that had read further has connected yet.
- The admin restarts from a device that had not read the removal, and no manager's device that had has connected since the restore. Once it has followed the restart, a write can still get in during the moment before it gives the removal back.
- No device that the backup lists as an admin's or a manager's had read the removal, as when a member has revoked her own phone. It is the same if one had only the receipt for it.
- The one who was revoked is an admin in the backup, and restarts the store herself.

**Tests.** `attacks/restore_gate.rs`, and `a_restored_relay_takes_no_write_for_a_removed_member_before_the_restart` in `attacks/restart_gaps.rs`, which failed before. Half of the simulation's restores now go through the gate.

**Cost.** After a restore, writes wait as above, even if nothing was lost. A manager who lies can hold up writes to her circles, and the outboxes behind them, until an admin has restarted the store and ended the restart.
There is a new refusal and a new error, `RelayRestored`. A relay of version 5 cannot read the trim points of a store that has a gate.

**Attacked.** By reading, by the promise check, and with generated histories in which devices and the relay crash behind the gate. Three ways kept it closed for good: [restart-1](restart-1-a-restart-waits-for-a-witness.md), [restart-2](restart-2-steps-that-wait-at-the-gate.md) and [check-6](check-6-a-devices-backup-closes-the-gate-again.md). They are fixed.
