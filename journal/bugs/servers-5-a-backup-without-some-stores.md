# A backup that lacked whole stores passed for a complete one

Status: fixed.

**How it showed.** A first backup of two stores was killed, or its disk filled up, before the second had any record. `restore` then reported success, with one store or none.
Each run that was killed also left a whole copy of the relay's folder inside the backup, for good. And once etcd had been lost and founded again, `backup` reported success with no store, although PostgreSQL had them all.

**Cause.** Only a store with records could be marked as partly copied. The temporary copy had a new name each time. A cluster's stores are listed from etcd.

**Fix.** A new backup has a file `unfinished` until a run succeeds. `restore` copies what it can from such a folder, and then fails with `CopyIncomplete`.
The temporary copy has one name, and each run deletes it first. `backup` fails with `CopyFailed` if the archive has a store that etcd does not list.

**Tests.** `a_first_backup_that_is_killed_at_any_moment_is_not_restored_as_if_it_were_whole`, in `end_to_end/failing_calls.rs`, and one more step in
`the_loss_of_all_of_etcd_stops_the_store_until_it_is_resumed_from_the_archive`. Both failed before.

**Cost.** One more file, which version 5 ignores.

**Attacked.** Only read. A run with `--store` also clears the mark, and the folder then counts as a backup of the stores that it has. Nothing else was found.
