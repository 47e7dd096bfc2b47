# chain-1: an admin and a second user can hold up every write for good

Status: partly fixed.

**How it shows.** An admin with a modified library anchors a migration that is not the log's, and a second user witnesses it too. She can enrol that user herself. Every device then goes on reading, and its writes stay `pending`. Revoking both does not help.
Only a restore from a backup before the anchor does.

**The cause.** It came with [the chain of migrations](bug-trust-3-chain-of-migrations.md). A link with two witnesses can never be replaced, and no device writes under a schema that the roster contradicts.

**Why it stays.** If revoking both witnesses freed the link, an admin could revoke two honest devices, put her own migration in its place, and read a circle through a device that had been away. That device cannot tell which of the two stories is true.
A leak was judged worse than a stop. Two other ways were worked through on paper.

| option | why not |
| --- | --- |
| Devices that have followed the log go on writing, and mark the link as contested so that nobody loads a checkpoint under it. | A device that had already loaded a false checkpoint would read those writes under its triggers. And the mark would let two members end all checkpoints, and so all joins after a trim. |
| Each circle's write and checkpoint names its author's schema, so that links can be replaced safely. | It changes the formats of parts and of checkpoints. It also leaves the attack in which a circle table's name passes to a table of the store's. |

**What is fixed.** The wait has a name. A sync fails with `SchemaUnconfirmed`, where it used to time out.

**The test.** `writes_go_on_once_both_witnesses_of_a_false_migration_are_revoked`, in `circlestore/tests/attacks/migration_chain.rs`, is expected to fail.

**Attacked.** Two witnesses who agree on too early a position for a true migration now cause the same stop, in place of [a reset that takes it back](bug-migrations-3-resets-past-a-settled-migration.md).
