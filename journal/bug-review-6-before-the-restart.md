# Between a restore and the restart, a removed member reads new writes

Status: open.

**How it shows.** A member is removed after the backup, and the relay is restored. A device that had not read the removal writes before any device has given that back. The removed member reads the write.

**Cause.** The restored relay does not know that it lacks anything, and serves the devices that had read no further than the backup.

**What would fix it.** `restore` would mark each store in every engine, and relays would take no write until an admin had restarted it and given back what she has. That has not been built or tried. It would stop every
store of a relay until its own admin acts, even after a restore that lost nothing. It would not cover a removal that only a manager who returns later has seen.

**Test.** `a_restored_relay_takes_no_write_for_a_removed_member_before_the_restart`, in `attacks/restart_gaps.rs`, is expected to fail.
