# A device that was forgotten before it read its join accused an honest relay

Status: fixed.

**How it showed.** Seed 1052 at 394e5ea9. A device sent its join, and was put back to a backup from before that. Meanwhile it had been revoked, and a snapshot had
forgotten it. It stopped with `RelayTampered`.

**Cause.** A forgotten device learns of its revocation by finding that the snapshot lacks an entry which its own roster has. This one had no roster yet, and a welcome for
a device that no roster lists counted as nonsense.

**Fix.** A device that is still joining, and is shown a snapshot that lacks it, ends with `InviteEnded`. It erases nothing, since nothing signed shows that it was ever
revoked. It has no rows, and its keys are of no use for what was written after its revocation.

**Test.** `a_device_that_is_revoked_and_forgotten_before_it_reads_its_join_accuses_nobody`, in `crates/circlestore-sim/src/regressions/snapshots.rs`. The checker now lets
a join that is in the log end so, if a snapshot has forgotten the device and its disk knows no user.

**Cost.** None. A relay could already say `InviteEnded` to a device that is joining.

**Attacked.** By reading only: a relay can reach this end only for a device that is still joining, and it erases nothing. Nothing was found.
