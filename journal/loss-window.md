# The loss window, and what else was measured in positions

## The problem

Records of lost writes [have to be pruned](growth.md#lost-writes). The first design forgot one after a number of positions. A review showed that
positions are a relay's word: by skipping that many between a lost insert and its author's edit, it had the edit land on the winner's row, and no
reader could tell. It failed under an honest relay too. With a window of 6, seven of 1,000 simulated runs broke, apparently because the log grew
while a write was on its way. So pruning was turned off by default, and the records grew for ever.

There were two faults. The measure could not be verified, and a reader that had forgotten a loss let the dependent write *apply*.

## The measure

Each record now holds the length of its audience's chain of writes. The hard reader is a circle that is replayed late: its parts can depend on a
store write, so it must know which of the store's losses were forgotten at each past position. Only the last option was built.

| a loss is forgotten when | |
| --- | --- |
| the store's chain is a window longer | A late circle does not know how long the store's chain was at a past position. |
| the same, with that length noted in the ledger every 65,536 writes | Works, but adds a kind of page to the ledger, and a short window could not be tested. |
| so many more losses have followed | The tightest bound on space, but nobody can say how long a device may stay away. |
| **the audience has had another loss, a window of writes later** | It can be read off the records alone, which a late circle has anyway. |

The price is that the last records stay until another loss comes. There are still never more than one window of writes made.

## Failing safely

A part that names earlier writes also carries the length at the last loss that its device had seen *when the write was made*, in the store and in its
circle. The writes that it names were undecided then, so their losses would come later. If a later loss is forgotten, the part loses. The head that
each part claims would not do for this: it is taken when the write is sent, and says nothing of the store in a circle's part.

This costs 2 to 8 bytes, in dependent writes only. It makes every window safe, so the least is now 1 and the simulation runs with 1, 3 and 10.
The rule that an old write waits for its dependencies' verdicts stays, but only to spare it a needless loss. It still goes by positions, because a
device that has just returned knows nothing better, and a wrong guess only makes the write wait.

An author who loads a checkpoint had the same fault. She took "no record" for "applied" if the position in her receipt was recent enough. Each
item of the outbox now keeps the same length, and gets `NoVerdict` if a later record has been pruned. That is more cautious than is needed under an
honest relay: a write that was made over a window ago gets no verdict from a checkpoint even if it was sent yesterday.

## The audit

I read every comparison of positions that leads to a verdict. Comparing two entries' positions is sound, since each chain covers them. The faults
were all where a device signed its *cursor*, which no chain covers, or believed a receipt, or where a position did not fit.

| what | what a relay could do | now |
| --- | --- | --- |
| a guard was the writer's cursor | Tell her of a far cursor. Her guard then never failed, and a spanning write applied in part. | It is the position of the circle's last write that she has seen, and it also fails if the chain is longer than the head that she claims. |
| a change of members was dated by the cursor | The same. An add then undid a removal that its author had not seen. | It is dated by the last change to that circle's roster. |
| an author checks that a checkpoint has all her writes only if it reaches the highest position in her receipts | Name a far position once. She never checked again, and any dropped write passed for applied. | The latest receipt counts, not the highest, and the position at which she reads a write replaces its receipt's. |
| positions from 2^63 - 1 on are one number in SQLite | Skip there, so that a loss did not come before its dependent. | Readers refuse them. |
| a write made before a removal is rejected, by the cursor | Nothing: a device refuses a roster change behind its cursor. | Unchanged. |
| a checkpoint falls due by its age in positions | Have more checkpoints published. No verdict depends on it. | Unchanged. |

The simulation found one change in behaviour under an honest relay, in 1 of 1,000 seeds. A device that was out of a circle queued an add for it,
and was then made its manager again. Dated by its cursor, the add would have undone a removal that the device had never been shown. It now ends
`Superseded`.

A change of members still rests on its claimed head, which is compared only with the latest 128.

## Two limits that stay

Both are in [the list of limits](../docs/internals/security.md#limits). Neither change below was built, so the sizes are sums on paper.

- **A relay can log a rejected write, or another copy's, in place of one that it drops.** The author's count then comes out right. A sum of write ids for
  each author would show it, at 8 bytes for each author in every checkpoint. But a relay could log two in place of one, which looks like a restored backup.
  To close that, every honest device that is restored would get `NoVerdict` for the writes that it loads past.
- **A keeper can leave out or reorder migrations.** Each could be signed together with the one before. That would not show that the latest was left out, and
  a reset that voids one migration would make all later ones lose. Such a keeper can falsify any row too, and the same check of checkpoints catches both. Format 6 has since [closed this](bugs/trust-3-chain-of-migrations.md).
