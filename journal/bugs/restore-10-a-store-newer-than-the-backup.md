# restore-10: a store that is newer than the backup cannot be resumed

Status: open. No fix has been built.

**Found by** independent testing of backups and restores.

**How it showed.** Every device fails as `UnknownStore`, and keeps its rows.

**Cause.** A recovery continues a log, and here there is none.

**What a fix needs,** from reading the code. Sending the founding entry again is not enough:

- The new log gets another term and another secret for stamps. Every device then has another history from position 1, and proves nothing.
- So the founder must also bring her terms, and the relay must take her word for them, as it does for a backup from before format 7.
- The store must be stopped in the same step, or it would take writes on an empty log.
- The relay may need a token to create stores, which the device no longer has. It must also tell this store from one that its operator has deleted.
