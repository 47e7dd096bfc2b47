# An embedded relay started with a missing or old `chunk_store.sqlite`

Status: fixed.

**How it showed.** The relay made an empty file, and stopped the store only when someone read where the log had been trimmed.

**Cause.** `witness` counted only the commits of `log.sqlite`.

**Fix.** It counts those of both files. `backup` checks it too, so a folder that a relay would refuse is not backed up as if it were whole.

**Tests.** `a_folder_whose_chunk_store_is_missing_old_or_shortened_is_neither_served_nor_backed_up` failed before.

**Cost.** In version 6 of the log, `chunk_store.sqlite` has a table `commits`, and `witness` is eight bytes longer.

**Attacked.** Backups and restored folders were reopened after kills and failed syncs and writes of both files, some hundreds of times. None was wrongly refused as truncated. A witness that lags, is short or is missing was checked by reading.
