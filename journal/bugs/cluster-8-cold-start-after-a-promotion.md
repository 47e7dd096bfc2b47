# A power cut just after a promotion left PostgreSQL with no primary

Status: fixed.

**How it showed.** The old primary had WAL that nobody had acknowledged, and the other two went down as one of them was promoted. After the restart nobody was elected.

**Cause.** The gate orders logs by timeline first. Patroni orders them by length, unless its key `history` knows the newer timeline, and it writes that key only after the promotion. Each node deferred to the other.

**Fix.** A standby now writes the key itself, just before it is promoted. When nobody leads and the key disagrees with the best log, the node with that log corrects it (`deploy/postgres/history.go`). It does so only if every log is
accounted for, and never for a promotion that [the other two may have gone on without](servers-1-a-promotion-nobody-heard-of.md). That also replaces the manual deletion of the key that the docs described.

**Tests.** `TestAColdStartJustAfterAPromotionElectsAPrimary` and `TestAColdStartElectsAPrimaryAlthoughPatroniKnowsOfATimelineThatNoDiskHas`. Both failed before.

**Cost.** One more write to etcd in each failover.

**Attacked.** The key was left naming a lost timeline while two nodes stayed away. That found [copies-5](copies-5-alone-behind-the-history.md).
