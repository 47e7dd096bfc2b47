# twice-1: a write that came back withdrawn after a restore still showed as applied

Status: fixed.

**How it showed.** A random history with two restores had shown it once. It takes only one. A spanning write had applied in the lost log, and a new write had since taken its key. It came back withdrawn, and its author's outbox went on saying `applied`.

**Cause.** A device ignores a withdrawn entry for a write that has applied, since another copy's entry may have applied just before. That also covered a write that is withdrawn as it is given back.
And if a checkpoint had passed over a write that came back and lost, nothing looked at its verdict again.

**Fix.** The exception is only for the kind `Withdrawn`. As a device goes through its owed writes, it looks up the record of a loss for each of its own (`revise_verdict`).

**Tests.** Those in `crates/circlestore/tests/attacks/restart_verdicts.rs`.

**Attacked.** Staged: another member gives the write back withdrawn, and its author returns by a checkpoint. The verdict was right, but a part was [listed as a copy's](rewind-3-a-withdrawn-write-is-blamed-on-a-copy.md).

**Cost.** None. A device that returns after the record of the loss has been pruned cannot learn of it.
