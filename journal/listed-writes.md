# A copy learns its verdicts from the relay's list of its writes

## The problem

A checkpoint has a count and a hash of each author's writes. A restored backup could check that hash only if it knew every write in it, and it knows none that its original made later.
So its saved writes ended as `unknown` (K64), and so did its unsent ones if the checkpoint had a later write of the other copy's. Older rules also gave up any write that the copy
might have signed, and any that another copy had taken along. With `--strict` the promise check failed P45 in every run.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Trust the receipt once another copy is known | [Tried before](bugs/check-10-a-backups-write-gets-no-verdict.md). A relay can then pass a dropped write off as applied. |
| Carry each author's recent ids and verdicts in checkpoints | Sixteen ids for each of 30,000 authors add 3.8 MB to every full checkpoint. An original makes more than sixteen writes between two backups. |
| Guess the audience of each receipt, and try the hashes | The guesses double with each unknown write. |
| **The relay lists each id's writes with their audiences, and the device checks the list by the hash** | Checkpoints do not change, nobody new is trusted, and only a device with unread entries of its own pays. |

A checked list gives the device what a fold of those entries would have. It therefore sets the same fact that a fold sets, the time up to which an author's writes may be in the outbox, and the rules for sending stay as they were.

## What it replaced

- The verdicts that a load kept for a copy's next id (`early_verdicts.rs`).
- The rule that a write moves to the new id only if it was never signed and never shared, and no other copy has moved it. That dated from before readers required a moved write to
  [name the other ids' writes](copied-devices.md#three-copies), which alone makes it apply once. Now every write with no receipt moves.

## Receipts that are kept for good

A trimmed write's receipt now has its audiences. While that was open, the receipts of changes of members and of notices were exempted from the limit of 4,096. Nothing else shows a backup that such an item has ended, and they are rare.
Engines file them under the negative of their number. That needs no new column, and the deletion of old receipts never scans them.

## Cost

- A new message, of about 12 bytes and its audiences for each unread write of the device's ids. A trimmed write's receipt grows by its audiences.
- One row for each change of members and each notice, for as long as the store lasts.
- A greeting reads the log once more for each other id that has written since the device's cursor.

## What is left

[K67](bugs/K67-no-verdict.md) has the writes that still get no verdict.
