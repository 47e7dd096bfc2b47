# A relay took a file that it could not look at for a missing one

Status: fixed.

**How it showed.** With one `stat` failing, a folder opened with no check for the mark `retired`. By the same fault a log was reported as absent, and a backup left out the witness, which shows a truncated log.

**Cause.** `Path::exists` is false after any error. A failed read of the witness counted as no witness too.

**Fix.** Only "not found", or a witness that is too short, means absent. Any other error is `FolderUnusable`.

**Test.** `a_relays_folder_never_takes_a_failed_look_at_a_file_for_its_absence`, in `end_to_end/failing_calls.rs`. The failed read has none.

**Cost.** None.

**Attacked.** By reading: neither the relay nor the cluster has another look at a file that takes an error for absence. The mark `retired` was looked for before the folder's lock was taken, so a relay that stalled in between could have served a folder that `move` had just retired. It is now looked for afterwards. No test covers that.
