# Each row has an identity

A write names rows by key, and a key can pass to another row while the write is on its way. Format 8 [inferred](passed-keys.md) which row was meant, from holders, traces of values and
the writes that a part had seen. Each fix moved the boundary of that inference and made the next bug. From format 9 each change and each reference names its row.

## Options

| option | why not |
| --- | --- |
| Go on inferring | It cannot tell a saved row from a new one, or say which row each of a part's keys meant. |
| A hidden column | It changes every table's shape, and cannot name a referenced value that a lagging circle asks about. It would take 10 bytes a row on disk, against 39 among the versions. |
| An identity for every row | Write ids look random, so each would add 8 bytes to a checkpoint's 11 a row. Keys that the library makes are never used twice, and need none. |
| Send a replacement as an update with a new identity | Every rule of deletes would need a second form. A delete and then an insert gets them all as they are. |
| Let a replacement take circles' rows | Its author cannot see them, and a nightly refresh would set all of them aside. It fails as `CannotReplace`. |

## What was chosen

A key's `Born` is the id of the write that inserted its row. It is kept among the versions, so digests, checkpoints and the undoing of tentative writes needed nothing new.
A change costs 1 to 10 bytes more, and equal neighbours are sent as one run. Conflicts and deleted rows keep their identities, and values are never compared.

`REPLACE` as a save and `REPLACE` as a new occupant are the same call. So it makes a new row, except in a table with `merge: upsert`, and a person can restore a late edit onto the present row.

## What failed

- **A merged insert** first reached any row of its key once its author had seen that insert apply. A generated test gave her queued edit to a later row. The row now remembers its merged inserts.
- **A reference that a migration points at another key** named an identity that the new key does not have, and `SET NULL` silently dropped it. Such a write now loses, and is kept.
- **The `SET NULL` that a replacement sends** was restored as if its author had typed it, onto a child that had another parent by then. It is now worked out again.

## What it costs

A row whose key the app chose has a version record, which repeats that key in a checkpoint. A replaced row is sent whole.

## Two routes that were left open

- **A migration** could replace a parent and keep its children. Setting those aside would make a reseeded list empty every circle, so it loses as `CannotReplace`, as a write does.
- **A restore after a lost log** compared keys and values. A held row now has its own identity and its parents', and the row that it is compared with has its own. A change whose row or parent is another
  stays listed. A lost replacement is restored as one, once the old row has no children and nobody has edited it. The story of tokens found that last condition within 40 seeds.
