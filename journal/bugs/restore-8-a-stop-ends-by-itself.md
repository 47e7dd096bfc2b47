# restore-8: a stop that ends by itself shuts a device out

Status: fixed.

**Found by** independent testing of backups and restores.

**How it showed.** A device with a receipt for a lost write failed as `RelayRolledBack` for good. So did a user who had joined after the backup (restore-6).

**Cause.** The relay concluded from the reports of the devices that it knew that nothing was lost.

**Fix.** Only a person ends a stop. See [the design](../restarts-that-give-up-nothing.md).

**Test.** `a_stop_lasts_until_an_admin_ends_it_although_every_known_device_is_level_with_the_log`.

**Cost.** Every restored store needs a `restart`.
