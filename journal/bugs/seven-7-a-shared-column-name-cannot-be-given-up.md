# seven-7: no column can give up a name that a circle table's column has taken

Status: fixed, with two tests in `crates/circlestore-rows/tests/fold/drops.rs`.

**How it shows.** One migration renames `note.body`, of a circle table, to `status`. A later `ALTER TABLE visit DROP status` is refused, even if no statement uses both tables.

**Cause.** The refusal is deliberate. An older app may publish `SELECT status FROM visit JOIN note USING (id)`, which would then give the circle's text.

**An attempt that was taken out.** The drop was allowed, and the checks of an app's statements were left to refuse those whose meaning it changes. They missed `SELECT t.status FROM visit t, note t`, which was mended.
They also missed a view: with `CREATE VIEW both_ AS SELECT * FROM visit JOIN note USING (id)`, `INSERT INTO word SELECT status FROM both_` copied the circle's text into the store.
The view has the name before and after, and only its source changes.

**Fix.** That attempt is back, with one more rule: the migration is still refused if one view or trigger reads both the circle's column and the table that gives the name up.
Drop that view first. A view of circles that has been dropped cannot come back under its name.
