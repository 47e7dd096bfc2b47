# A removal went ahead of earlier changes while a migration had one witness

Status: fixed.

**How it showed.** Seeds 293 and 857 at 9f8b3f06. A device had just anchored a migration, and no second user had yet. Its removal or revocation then entered the log before an add, a new circle or a migration that it had queued earlier.

**Cause.** That state let removals pass anything, as a contradicted schema does. But it is ordinary after a migration.

**Fix.** While a write waits for a witness, a removal passes writes only, as it does while its device catches up (`removal_behind_writes`).

**Test.** `a_removal_passes_writes_and_no_change_while_a_migration_waits_for_a_second_witness`, in `crates/circlestore-sim/src/regressions/rights.rs`.

**Cost.** A removal that is queued behind both such a write and another change waits for the witness too.

**Attacked.** `removal_behind_writes` was read. A revocation behind a write and an invite or a new circle went out after a migration, but no write waited for a witness in those cases.
