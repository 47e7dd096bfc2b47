# K32: a relay that wakes in a deletion deletes the files of a restored store

Status: fixed.

**Found by** a reading of the journal.

**How it showed.** A relay lists a deleted store's objects and is paused. Another finishes, and the store is reinstated and restored. The first then sends its request, and readers get `FileNotUploaded`.

**Cause.** The steps in etcd and PostgreSQL are conditional, but object storage has no such delete. An object's name ended with the time of its upload, which a restore kept.

**Fix.** The name ends with the time at which the object is stored, so a restore uses no name that was listed before.

**Test.** `a_relay_that_wakes_in_a_deletion_takes_no_file_of_the_store_that_has_been_restored_since`. It makes the paused relay's request itself.

**Cost.** A restored file that nothing claims is kept for another retention.
