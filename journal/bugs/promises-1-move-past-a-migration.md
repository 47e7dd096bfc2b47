# A move that met a migration left its row in both audiences, or in neither

Status: fixed.

**How it showed.** A current device sent a move or a strict spanning write while a backfill was on its way to it. The write was `applied`, and one of its parts was set aside.

**Cause.** Its guards named only writes to its circles, and a migration is a write to the store. And the values that a strict write had read were not converted, so even filling NULLs made its part fail.

**Fix.** The guard of [admitted-7](admitted-7-half-a-write-past-a-migration.md) makes the relay refuse the write until its device has read the migration. And what a strict write has read goes through the conversions that only fill NULLs or new columns, so that the
move then holds. After any other conversion of its row it loses whole, as `ChangedSinceRead`.

**Tests.** `a_guarded_write_of_a_current_device_does_not_pass_a_migration_that_is_on_its_way_to_it` and `a_move_holds_across_a_migration_that_only_adds_values_unless_its_row_has_been_edited`.

**Cost.** That of admitted-7. Converting the reads is a rule of format 6.

**Attacked.** With strict writes across three backfills. One that filled a new column row by row let the write apply. A subquery's, and a conversion, made it lose whole.
