# known-29: a very large parent cannot be restored after its table gets new keys

Status: fixed.

**Found by.** A review of what the journal and the docs admit, and then a script on the real programs.

**How it showed.** `ParentMissing`, although its record was listed.

**Cause.** The first guess was that the record is not followed into the new table. It is, but a conversion holds 4 MiB at most. The later drop then erased a value from the unconverted record.

**Fix.** Long values that are copied as they are go around the conversion, and a drop converts `parent` records first.

**Test.** `attacks/overtaken_deletes.rs`, `a_row_that_is_too_large_to_convert_follows_a_copy_that_leaves_its_long_values_alone`.

**Cost.** Only for migrations of format 8.
