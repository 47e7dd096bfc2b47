# A key that a migration made could be another device's

Status: fixed.

**How it showed.** A migration inserted a row without a key, and another device's unrelated offline insert lost as `DuplicateKey`.

**Cause.** The migration took the largest key plus 1. The lower 16 bits of a key are a device's number, so that is the next device's key for the same tick.

**Fix.** If the largest key is one that a device could have made, a migration's rows take the following ticks, with the device number 65,535.

**Test.** `a_key_that_a_migration_makes_is_not_one_that_a_device_has_made_meanwhile`.

**Cost.** A rule of format 6. Each such row takes a tick. A table whose app has chosen keys between 2³² and nearly 2⁵³ gets the same steps.

**Attacked.** A late insert held against a migration's rows, also in a table without a key. A migration's key could meet [one of its own statement's](schema-2-given-and-new-keys-in-one-insert.md), and could be [that of a deleted row](schema-4-a-migration-uses-a-key-again.md).
