# Keys that pass to other rows

This is how format 8 works. From format 9 [each row has an identity](row-identity.md).

A write is its net changes, by primary key. A swap of two keys is then two updates, and a delete followed by a renumbering is one update and the wrong delete.
Independent testing gave one patient's insulin to another in three ways: by a dependent edit, a rival's new child, and an undo.

## Options

| option | why not |
| --- | --- |
| A synced identity for every row | It changes every table, checkpoint and digest. |
| Send a delete and an insert for one key | The fold takes one change for a row, and everything that reads a part assumes that. |
| Use `additions.rekeyed` | It indexes changes, and swapping two otherwise equal rows makes none. |
| Treat `REPLACE` as a delete too | It would take other devices' new children, which survive today. |
| A hash of the children that the author saw | A store delete can take a circle's child first, and a spanning write's part must bear that. |

## What was chosen

A part lists the old and new keys of rows that touch a passed key, and the children that it leaves unchanged. The fold refuses any other child, and files a displaced row.

That mends one write. An undo then traced each key back through records of updated keys, and told a new row by its values. Testing found more routes past that: restores, late writes,
moves, unique values, undecided writes, rows that were edited since, and others. Values cannot say afterwards which row is which.

## Holders

So the fold decides once, when a row comes to a key, whether it is the row that left. If not, the key gets a **holder**: the write that passed it. A part names the holders that its author saw, and
is otherwise folded as if its row were only deleted. Undos, restores and retries read the same state. [The protocol](../compatibility/protocol/protocol-rows.md#keys-that-pass-to-other-rows) has the rule.

| option | why not |
| --- | --- |
| The part names the position that its author had read. | Positions change when a relay loses its log, and every write would pay for it. Write ids last, and most writes name none. |
| The part loses. | A circle's part of a spanning write may not lose for what happens in the store. A missing row has rules for that already. |
| Holders are records, and end with the retention. | A circle that is replayed later must reach the same verdicts, and its conflicts outlast the retention. |

The simulation's two models had landed late writes on whichever row had the key, and so agreed with the bug. They now follow keys too. That found hidden keys, which an app can reuse, and keys whose type a migration changes.

## A delete and an insert in one write

Its net change is an update, and the guide said so. But after "discharge Rosa, admit Ruth" in one transaction, a late write or an undo gave Ruth the insulin. An app that saves a row makes the same calls.

| option | why not |
| --- | --- |
| It stays an update. | That is the wrong answer. |
| File the former row, and let an undo compare values. | It was built. Values and holders then disagreed in [three ways](bugs/core-1-to-3-a-filed-row-whose-key-did-not-pass.md), and late writes still reached the new row. |
| The key passes at every `REPLACE`. | Some ORMs save every row so, and each concurrent edit would lose. |
| The key passes, and a late write is folded as if its row were deleted. | If the app had only saved the row, a late delete would do nothing, in silence. |
| The key passes if a statement of its own has deleted the row, or the write takes a child. The other write loses. | Chosen. It is the rule for two writes, and nothing is dropped without a name. |

A row's own UUID proves that it is the same row, so such a key never passes in one write.

## After the retention, and across conversions

At first a vacated key was forgotten with its row, so that state would not grow with all rows ever deleted. A write that had waited for longer then reached the key's next row.

| option | why not |
| --- | --- |
| An old write carries a hash of the row that its author saw. | Any concurrent edit of another column would make it miss. |
| The writer's device notices the delete. | It sends before it catches up, and a checkpoint does not show a delete and an insert. |
| Keep the whole record for good. | Its hash of the row's values would let a newcomer test guesses at a row that is meant to be forgotten. |
| Keep a holder with only the key's hash, and none for a UUID. | Chosen. State grows only with deleted keys that another row could take. |

Without the values, a row that is typed in again counts as another. At first a circle's nulled reference was set to any such row, and a lost write was restored to none.
[Both were wrong](bugs/core-10-and-11-a-parent-that-is-typed-in-after-the-retention.md). A device that sees a row forgotten now keeps its hash while a conflict or a nulled reference names it, outside the shared state.

A hash cannot follow a conversion. But the writer converts a late write, and still has the old value, so she looks up the holder of each value that the parent has had, and lets the write lose.
A primary key needs nothing: a write whose key the new type would respell already loses.
