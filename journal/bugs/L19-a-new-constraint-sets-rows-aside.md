# L19: a migration's new constraint sets circles' rows aside without `--destroy`

Status: open.

**Found by.** A review of what the journal and the docs admit.

**How it showed.** A unique index moved a chart to the conflicts.

**Cause.** No admin can see whether circles' rows keep a rule.

**Considered.** Older rows cannot stand, since SQLite has no unique index over duplicates. Requiring `--destroy` would keep no row in its table, and would have admins permit real erasures for each new index. Neither was built.

**Test.** An expected failure in `attacks/unfixed_rows.rs`.
