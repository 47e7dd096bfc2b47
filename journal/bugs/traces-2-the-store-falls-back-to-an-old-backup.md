# traces-2: the store silently falls back to a backup from before the upgrade

Status: fixed.

**Found by** independent tracing of the simulation's failing seeds.

**How it showed.** After one lost revocation, a restart continued from the backup with no warning.

**Cause.** Version 6 kept no openings of epochs, so none can be returned, and no device that had read one is a source.

**Fix.** The relay reports the loss, and `restart` fails as `WouldDestroy` unless it is given `--destroy`. The openings themselves no longer exist anywhere.

**Test.** `a_store_of_version_6_recovers_from_any_stage_of_a_restart`.

**Cost.** With such a backup the rows come back only from their authors, or by `voided restore`.
