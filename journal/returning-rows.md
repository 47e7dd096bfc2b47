# A circle's rows return with their parent, and leave only by an explicit right

**The problem.** Three ways took a saved row out of a circle's table with nobody meaning it. An outsider deleted a patient and undid that, and the patient came back
with no medication while the undo reported nothing left. A new unique index moved a dose to the conflicts with no flag. And any user's delete cascaded into
signatures that only managers may delete. A script showed each on the real programs.

## The return

| option | why not, or why |
| --- | --- |
| A member's device notices the undo, and writes the restore. | The rows stay away until some writer is online. Closed circles never get them. Several members race. |
| The history lists the values that are back, and circles search their conflicts for them. | Every restore would search every circle's conflicts. A row with two parents needs the lists of all the earlier undos. |
| **The history names the delete.** | One small page for each undo. Each circle tries that delete's own conflicts, and the ordinary check of identities says whether a parent is the same. |

A set-aside row whose `SET NULL` parent is still gone stays a conflict. Bringing it back nulled would lose that reference for good, when the next write of a large undo may be about to bring
the parent.

When only some rows return, the others are filed again at the undo's position. Taking single conflicts away would be simpler for a restore that is on its way, which now loses as `AlreadyResolved`. But a delta checkpoint
can only say that a whole position's conflicts are resolved, and filing again needs no new record. They keep the delete's id, so that members and later undos find them.

The planner's ordering of rows could not be used. It goes by the newest schema, and a circle that is replayed must reach the same rows under any later one. So all rows are tried at once, and after a failure one at a time, each again when one of its parents has come.

A restore pays for each row that it names, with padding. An outsider's undo cannot, since she does not know the rows. So someone who deletes and undoes one row again and again makes each reader of a large circle move all its rows
each time, for a few bytes. Nothing bounds that yet.

Guards needed no change. An undo in a store with circles has no summary, so a relay already refuses a spanning write that has not seen it.

A restore of conflicts that brings a parent back starts no return in other circles. Its store part is one of several, and need not name any delete.

## The two refusals

Only the author's device checks them. An admin can sign any flag, so a reader's check would protect nobody, and this way no verdict changes.

The consent is a comment in the text, and `--set-aside` only adds it. A field in the signed terms would have needed a new format, and its own route through each driver and migration tool.

Refusing every rebuild of a circle's table would have been three lines. But tools rebuild to add a column or drop a NOT NULL, and a flag that is always needed is always given. So the check compares constraints, and runs a new column's CHECK on its default.

A parent that only admins may delete passes, although an admin need not manage the circle. She could take the rule away by a migration.

A schema from before format 9 may have such a cascade already, and its admin was never asked. There the fold leaves the parent's deletes to admins, until a migration has the comment. That is a verdict,
so the schema's history records the comment. Refusing only the deletes that would reach a protected row is impossible, since an outsider must reach the same verdict.
