# lost-migration-2: a conflict from after a lost rename cannot be restored

Status: open. The conflict keeps its content, so the change can be made by hand.

**How it showed.** As in [lost-migration-1](lost-migration-1-the-word-drop-costs-a-circles-copy.md), but the migration renames a circle's table or one of its columns, and the two members insert the same key.
The circle resumes with the right rows. The loser's conflict still has the lost name, and restoring it fails as `CannotRestore`, even once the key is free. It does so at both a7d4493c and 4fe17fbe.

**Cause.** A conflict keeps the names that held at its position. A rename does not cost the copy, and the resumed store's schema has never had that name.

**Fix.** None has been tried. The restore also fails if a later migration adds a column with the lost name, so no value goes astray there.
