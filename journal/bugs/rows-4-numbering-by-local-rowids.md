# A migration numbered rows by each device's own rowids

Status: fixed.

**How it showed.** `INSERT INTO new_tag SELECT NULL, name FROM tag` gave a row the key 1 on one device and 2 on another.

**Cause.** The numbers follow the order of the source's rowids, which each device chooses for a table with another key. The source was sorted first only if the key was left
out of the statement, and not if it was given as NULL or as something that may be NULL.

**Fix.** The source is sorted whenever the statement that devices run numbers rows. An earlier migration can so come to have more steps than an older library stored for it,
so the steps that remain to be taken are now counted by the checker, and not from the stored schema.

**Test.** `a_migration_that_numbers_rows_gives_them_the_same_numbers_on_every_device`.

**Cost.** One more pass over the source table. No format changes. It does not mend a store that has already split: its devices must load one checkpoint. A log in format 5 that has
such a migration now replays to the numbers that a device got which had loaded a checkpoint just before it.

**Attacked.** Eighteen other statements that number rows or depend on their order were staged: through `WITH`, a second table, an upsert, `rowid` and `group_concat`. A follower and devices that had loaded checkpoints agreed on all.
A statement that gives only some rows a key could lose one, on every device alike: [schema-2](schema-2-given-and-new-keys-in-one-insert.md).
