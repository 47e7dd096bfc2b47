# large-1: a value that only just fits in a write stopped migrations, and escaped their bound

Status: fixed.

**How it showed.** A member had written a value of 2 MiB less 1,000 bytes. A migration that only moved it to another column lost as `CheckFailed`, and the same rule applied to a copy in another table or under another key.
A migration that doubled it applied, and left a row that no undo can bring back.

**Cause.** It came with [the fix of mend-3](mend-3-one-row-fails-an-undo.md), whose bound is 4 KiB less than a write. A member's value can lie between the two. It then counted as too large already, so it could grow where it was, and could go nowhere else.

**Fix.** The bound rises to the longest value that the store has before the migration, up to the size of a write (`MigrationBound` in `fold/row_size.rs`). The first 256 bytes of a key do not count.
Whether a row was too large already is also judged by the columns that it had before.

**Tests.** `a_value_that_a_member_has_written_stops_no_migration_that_only_moves_it` and `a_migration_cannot_lengthen_a_value_that_only_just_fits_in_a_write`, in `crates/circlestore-rows/tests/fold/large_rows.rs`, failed without the fix.

**Cost.** A migration that changes rows first reads the lengths of the values in all the store's tables. The rule is part of draft 603.
If the store has a value within a few hundred bytes of a write's size, or beyond it, a migration can make a row that is too large for an undo by that little.

**Attacked.** It held. Staged: a circle's member, an outsider and a device that had loaded a checkpoint found the same bound, to the byte. The circle had a longer value than the store, and a longer one still had been deleted.
A pending long value did not raise the bound. A table of 500 columns, and names that need quotes, were measured. A log of draft 602, whose migration makes a value of 3 MB, replayed to the same digests.
No 32-bit build was run. By the code, all sums are of 64 bits, and the scan reads no generated column.
