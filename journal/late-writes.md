# Late writes are converted by their writer

## The problem

A write names only the columns that it sets. In formats 5 and 6 each reader took a late write through the migrations that it had missed. It had
the stored row, which the migration had already changed, and never the row that the author saw. Two results were silently wrong:

- A dose of 5 mg was corrected offline to 5 g. A migration ran `SET amount = amount * 1000, unit = 'mg' WHERE unit = 'g'`. The write ended `applied`, and the dose read 5 mg.
- A migration filled `done` from `status`. Someone then set `done`. A late write to `status` computed `done` again, and took her write back.

The readers' code had 880 lines and four revisions, each a new special case. It was part of the verdict, so no mistake in it could be mended without a new mark in the log.

## The rule

A reader follows renames, added columns and drops, and makes any part lose that has missed a rewrite. The writer's device converts.
It runs the migration's row-by-row statements on the row with and without her change. The new write sets her columns and those that differ.
Where columns are combined, it also carries the values that it expects them to have. A relay refuses a write from a device that has not read the latest migration, so the writer always gets her turn.

## Options

**How a relay knows.** The plan was a flag on migrations that change data, and a field in every write. Both would have changed the signed entry and the relay's snapshots, and a false flag needed a verdict of its own.
A migration is already an admin's store write with no summary. So the relay uses that, and the device's cursor travels unsigned in `Submit`: a device that lies about it harms only its own write.
The price is that every migration, even a rename, makes an offline device catch up before it sends. So does an admin's restore in the store, which looks the same.
The chain's existing barrier would have needed no state at all, but any member can move it, and could then starve every writer.

**Where the rows come from.** The plan was a table of the rows that each commit touched. It would have cost every commit a page, and needed its own erasing and a conversion of old folders.
Each queued write already stores its undo, which has the row before and after it. So nothing new is stored. A write that is not shown when the schema changes has no undo, and is then converted only if its own values suffice.

**Which row.** The row that the author saw is not enough. Take `flag = a AND b`, with `a` and `b` then dropped. She sets `a`, and a rival clears `b` before the migration. `flag` is 0 with or without the rival, so her expectation holds, and she
writes 1, which no serial order gives. So a device that folds a migration first shows its writes on the very rows that the migration will meet. At each further migration of the same
transaction it notes the confirmed rows that they update, and so knows whether a rival has changed an input between two of them. After a load it knows nothing, and such a write loses.

At first the present row vouched for an input that the migration had left alone. That let more writes apply after a load, but an input that was changed before the migration and changed back after it passed for unchanged.
Row versions would tell, but only some tables keep them. Applying the write unconverted is a serial order too, but silently leaves the derived column without her change.

**Statements that use other rows.** Losing every late write to a table that a join has read is the simplest rule. It would lose each offline insert across an ordinary backfill. So a write passes such a statement if the statement has not
changed or moved its columns, and it then counts as made after the migration. A write cannot count as both before and after. That loses it beside a backup table and a conversion, where format 6 converted it.
A `DELETE` that only reads her table counts too. Its reads are a side effect of their own kind, which no verdict uses, so old logs replay as they did.

**A moved column.** `new = f(old)` with `old` dropped looks like a rename, for which the later write should simply win. But `done = (status = 'given')` has that form too. So it expects the new column to be unchanged.

## Retries

A key update travels as a delete, an insert and its children's updates. Retrying those put back old values and cascaded into new children: a stock of 110 became 10.
Refusing every lost write that deletes and inserts in one table would also refuse the common "replace these lines". So the writer says which changes only follow from hers, and what she did in their place. The fold files that, and a retry runs the actions again.
Conflicts from before format 7 lack this. Such a pair is retried only if the row and its children are as they were.

## What the generated test found

The story `converting` compares each outcome with plain SQLite, over every allowed order of the writes that applied.
It found that a write which one transaction had converted could pass a later migration's `DELETE` in the next, and so be both before and after. A draft now remembers that it has been converted.
It also found two writes of one device changing places. The first would have saved a row from a `DELETE`, and so counted as made after it. The second was converted on that saved row.
Now a write counts as made after the migration if an earlier one to any of its tables does. To hold all later writes to that would lose those in tables that have nothing to do with it.
Its first oracle was wrong in one respect: it let the later of two writes to a column win only where a migration had rescaled that column.

Of seven mutants, six were caught twice within eight seeds of that story. Dropping the expectations took 66 seeds to be caught twice.

## A write meets each statement alone

The sections above gave a write one of two places: before all the migrations that it had missed, or after them all. The promise check found [two needless losses](checks-of-format-7.md#what-these-found) that followed.
An insert lost across an `UPDATE` and a `DELETE` of another row. And one write that counted as made after took with it every later write that shared a table, which in an app with a log table is all of them.

| option | outcome |
| --- | --- |
| Order writes by row, and not by table | Mends the second loss only, as a third special case. |
| One place for each migration | Mends both, but the same two statements still lose a write if they are in one file. |
| No places. Conversions are run on the write, and no other statement is run again. | Chosen. It is what format 6 did in these cases. |

The price is that the rows need not be those of one serial order. After `DELETE WHERE amount < 10` and `SET amount = amount * 1000`, a late insert of 5 stays, as 5000. The two serial orders delete it silently, or leave it in the old unit.
The story's oracle now replays each `DELETE` and backfill as it ran without the late writes, and no longer excuses a loss by a `DELETE`. The side effect that noted what a `DELETE` reads is gone.

A device now puts its writes back before every migration, and not only before a transaction's first. So it has the exact rows each time, and the notes of confirmed rows are gone. That costs one rebase for each migration.

**What the two places had also prevented.** Without them an insert would have had its amount multiplied by a backfilled factor that its row lacks, and kept a derived value that a join had since rescaled. Both now lose by a check of their own.

**What cannot be judged alone.** A copy in one migration, and a drop or a rename of the original in the next, each look harmless. Together they leave the write where no app looks. Before, that was noticed only if one transaction folded both.
A draft now remembers where it started, so it loses however the log was cut into transactions.

A new round of the story plays up to 6 writes that share a log table against up to 5 migrations. The rows must equal plain SQLite's.
Seed 2932, where a restore gave a wrong value, was the derived value that a join had since rescaled. That restore is now refused.
With only this change to the library, the seed's trace at e96bb40f is the same up to that restore, and the seed holds.

The check of backfills at first looked only at a statement's own inputs. After `cents = amount * factor` and then `amount = cents`, a late insert applied with NULL for its amount.
It now follows the missing value from column to column. The check of rescaled columns also covers a derived value that happens to equal its column's default.

**What is left.** The round at first demanded that every write applies, and seeds 53 and 167 failed. A write still loses if a column may have been copied and is then computed from others, as by `a = a + b`, which looks like clearing the original of a move.
The checker sees a copy too readily: a `*` that multiplies counts as `SELECT *`, and an `UPDATE` after a `DELETE` of the same migration counts as a read of other rows. So those two losses are needless, and the round excuses just that pattern.
The verdicts of format 6 use the same side effects. A fix needs exact ones in `note_reads`, chosen by a field of `Rules`.
