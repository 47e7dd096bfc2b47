# hosting-3: after a trial of the new version, the old one called a store damaged

Status: fixed. Found by independent testing of hosting many stores.

**How it showed.** The cluster had not been converted, and the old relay could not read its anchor.

**Cause.** An unconverted relay served no device, but still trimmed.

**Fix.** The engine refuses every change to snapshots, trim points, receipts, chunks and old records until the cluster is converted. So does `restore --from-archive`.

**Test.** `nothing_that_an_earlier_relay_must_read_is_changed_before_the_conversion`.

**Cost.** Nothing is trimmed during `--convert-after`.
