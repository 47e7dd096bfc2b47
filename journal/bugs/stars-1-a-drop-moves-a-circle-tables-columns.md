# stars-1: a drop gives `SELECT *` other values by position

Status: open.

**Found by.** A review of what the journal and the docs admit.

**How it showed.** After a circle table had lost its third column, the third value of `SELECT *` was the secret that had been fourth.

**Cause.** That is what `*` means in SQLite.

**Considered.** An app from before the migration and one from after it send the same statement, and need different answers. The library cannot see whether either reads by position.
A placeholder for the dropped column would mislead the newer app. Refusing `*` would stop Rails, which always uses it. Refusing the drop would leave no way to erase a column. None was built.

**Test.** An expected failure in `fold/drops.rs`.
