# storage-2: a changed value in a plain staging copy passed its check

Status: fixed.

**How it showed.** Seed 77412 of [the simulation](../simulation.md) damaged a digest in a copy whose load then resumed, and the device reported
`Diverged`. It could as well have been a row.

**Cause.** Without a key, a resumed copy had only the structure of its pages checked, and the tables that it shares with the original compared.

**Fix.** Before the switch, a resumed copy has its indexes checked against their tables, and its rows against their digests. Each of its commits also
saves a hash of the schema, of the load's progress and of the system tables that no digest covers. That is verified before the load goes on.

**Test.** `a_changed_value_in_a_staging_copy_is_found_when_the_load_resumes` and `so_is_one_in_the_records_that_no_digest_covers`, in
`crates/circlestore/tests/catch_up/large_loads.rs`. The seed was not replayed, since other changes have given it another history.

**Cost.** Without a key, each commit of a load reads those system tables, and a resumed load reads all rows and indexes once more. Neither was
measured. Folder format 6 has one more record in `circlestore__meta` while there is a copy.

**What is left.** Damage to a plain file while it is in use is found only by `doctor`, as before.

**Attacked.** A load of a circle, with two search indexes in the schema, was killed six times, with writes and searches in between. No copy was wrongly called damaged.
