# hosting-14: Deleting a store hung a running backup

Status: fixed. Found by independent testing of hosting many stores.

**How it showed.** The backup printed nothing for 135 s, and copied no later store.

**Cause.** It followed the log to an end that was gone.

**Fix.** A backup watches the head of the store that it is copying, and gives that store up if the head falls. If the store has been deleted, its half copy is dropped, and the backup succeeds.

**Test.** `a_copy_ends_when_its_log_is_erased`.

**Cost.** One read of a head each second.
