# Half of a spanning write applied if it had missed a migration

Status: fixed.

**How it showed.** A write to the store and a circle was made offline, and a migration then gave the circle's table a new rule. The write was `applied`, its store part was there,
and its circle's part was in the conflicts.

**Cause.** Only some guards failed on a migration. A write with no guard, or with only a circle's, passed one that its device had not read. The circle's part then broke
the new rule, outsiders could not learn of that, and the fold set the part aside.

**Fix.** Every spanning write has a guard that fails on a store write with no summary, which a migration is (`GuardRules::guard_against_migrations`). The relay refuses the write,
and the device reads on, tries it under the new schema, and sends it as it is or withdrawn. The guard is on the store's part if there is one, where every reader checks it too.

The alternative was to have every reader lose such a write, and its device make a new one. That leaves conflicts for writes that break no rule, makes the writes that build on it lose,
changes their order, and needs a new format.

**Tests.** `crates/circlestore-sim/src/regressions/overtaken_writes.rs`. The simulation now fails if a part of an honest write is set aside in this way.

**Cost.** No format changes. A spanning write is a few bytes longer. A device that is behind must catch up before it sends one if the store has had a migration or a restore of its conflicts meanwhile.
A member who keeps sending store writes without summaries can so delay the spanning writes of others. A write to two circles that needed no guard now waits if the first of them has
had a write that does more than add.

**What remains.** The fold still sets the part aside, and does not drop it, if an app of version 5 or a dishonest member sends no guard. So it does if a dishonest relay ignores the guard of a
write that has no store part, or if the write is given back after a relay's restore in another order than it had.

**Attacked.** Six kinds of offline spanning write were staged through the command line, each against six migrations: a new CHECK on either side, a unique index, a conversion, a dropped column and a deleted parent.
None was applied with a part set aside for a new rule, the write behind it applied, and a newly linked device had the same digests. No dishonest relay was staged.
