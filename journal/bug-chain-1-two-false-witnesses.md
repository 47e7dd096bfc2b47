# chain-1: an admin and a second user can hold up every write for good

Status: open.

**How it shows.** An admin with a modified library anchors a migration that is not the log's, and a second user witnesses it too. She can enrol that user herself. Every device then goes on reading, and its writes stay `pending`. Revoking both does not help.
Only a restore from a backup before the anchor does.

**The cause.** It came with [the chain of migrations](bug-trust-3-chain-of-migrations.md). A link with two witnesses can never be replaced, and no device writes under a schema that the roster contradicts.

**Why it stays.** If revoking both witnesses freed the link, an admin could revoke two honest devices, put her own migration in its place, and read a circle through a device that had been away. That device cannot tell which of the two stories is true.
A leak was judged worse than a stop. One way that is left is to let devices which have followed the log themselves go on writing, while new devices must replay it.

**The test.** `writes_go_on_once_both_witnesses_of_a_false_migration_are_revoked`, in `circlestore/tests/attacks/migration_chain.rs`, is expected to fail.
