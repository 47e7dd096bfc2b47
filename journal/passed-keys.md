# Keys that pass to other rows

A write is its net changes, by primary key. A swap of two keys is then two updates, and a delete followed by a renumbering is one update and the wrong delete.
Independent testing gave one patient's insulin to another in three ways: by a dependent edit, a rival's new child, and an undo.

## Options

| option | why not |
| --- | --- |
| A synced identity for every row | It changes every table, checkpoint and digest. It is the only one that would also protect another device's late edit. |
| Send a delete and an insert for one key | The fold takes one change for a row, and everything that reads a part assumes that. |
| Use `additions.rekeyed` | It indexes changes, and swapping two otherwise equal rows makes none. |
| Treat `REPLACE` as a delete too | It would take other devices' new children, which survive today. |
| A hash of the children that the author saw | A store delete can take a circle's child first, and a spanning write's part must bear that. |

## What was chosen

A part lists the old and new keys of rows that touch a passed key, and the children that it leaves unchanged. The fold refuses any other child, and files a displaced row.

That mends one write. But an undo went wrong just as well when the delete and the renumbering were two writes, or when only the child was deleted. So the fold files every updated key,
and an undo traces each key back to the time of its delete, through the device's undecided writes too. A different row that was inserted under the old key is told by its values.

## What remains

Another device's late write names only a key, and lands on the row that has it. So does an undo that a renumbering overtakes on its way to the log.
