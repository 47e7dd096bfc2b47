# chain-1: an admin and a second user can hold up every write for good

Status: partly fixed.

**How it showed.** An admin with a modified library anchors a migration that is not the log's, and a second user witnesses it too. She can enrol that user herself. Every device then went on reading, and its writes stayed `pending`, even after both were revoked.

**The cause.** It came with [the chain of migrations](trust-3-chain-of-migrations.md). A link with two witnesses can never be replaced, and no device wrote under a schema that the roster contradicts.

**What is fixed.** Once both witnesses are revoked, a device that merely lacks their migration writes again. That is safe: to a device that has the migration, these are late writes to older tables, which no later trigger can read.

**What is left.** Migrations and the store's checkpoints still wait, and so do writes if the log has another migration in that place. A sync then fails with `SchemaUnconfirmed`, and only a restore from before the anchor helps.

**Why the link cannot be replaced.** A device that was away would see two users witness one migration, an admin revoke them, and two others witness a second. Either the first pair lied, and it must take the second migration.
Or the second pair lie, and the second migration has a trigger that publishes what the app writes. Both rosters look the same, so the device takes neither.

**Why a device does not go by its own log.** It could, if every circle's write [named its schema](migrations-5-revoking-a-migrations-author.md). But a relay and an admin can show a new device a log with a twin,
and the roster is all that protects it then. Old links' witnesses are revoked in the ordinary course of things. A leak was judged worse than a stop.

**The tests.** `writes_go_on_once_both_witnesses_of_a_false_migration_are_revoked`, in `circlestore/tests/attacks/migration_chain.rs`, failed without the fix. `they_go_on_too_if_the_log_has_another_migration_in_its_place` is expected to fail.

**The cost.** None.

**Attacked.** Two witnesses who agree on too early a position for a true migration cause the same stop, in place of [a reset that takes it back](migrations-3-resets-past-a-settled-migration.md).
By reading, a relay that hides a true migration whose witnesses have been revoked gains nothing by the fix. It could always keep a device before that migration, where it writes under the older schema.

It is known as K45. Nothing more was attempted than the fix above.
