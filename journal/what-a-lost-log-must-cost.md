# What a lost log must cost

A relay with no mirror can lose the end of its log. The README lists what then goes wrong. This page sorts that list into what no design avoids, what is a choice between two costs, and what is only not done.
The arguments come from reading. None is checked by a program, apart from the tests that are named.

## Assumptions

An argument holds for every design that keeps these four. Each is something that the product promises.

1. **One disk.** A write or a change of members is confirmed once the relay has it, while every other device may be offline. A design that first waits for a second holder has a mirror, whether that is S3, a counter in hardware or a quorum of phones.
2. **No waiting for the absent.** Any device may never return. So the store must be able to take writes again without it.
3. **Final verdicts.** What an author is told after the store has reopened stays true (P23).
4. **Unattended restarts.** A relay that has only crashed serves again by itself, without waiting for any particular device.

The *survivors* are the relay and the devices that connect before some decision is made. Each argument gives two histories in which the survivors hold the same bytes, so they must decide alike in both.

## What no design avoids

### A relay on a snapshot of its disk serves the old log (K5)

- In one history the relay crashes with the log L, and starts again.
- In the other it has L, a snapshot is taken, and it logs Ada's removal of Cleo. Only Ada's device reads that, and goes offline. The disk then goes back to the snapshot.

By 1 the second history is possible, and the survivors hold the same in both. By 4, in the first Ben can write and Cleo can read his write. So she can in the second, until Ada's device connects.

This does not cover a plain copy of the folder, which differs from the original. The relay notices those, and [asks](operators-warnings.md#a-folder-from-before-version-7) about one from before version 7.

### A write that no survivor had read can change its order and its verdict (K6)

- In one history Cleo has written nothing since the backup, and is away.
- In the other she has inserted the key k, was told `applied`, and is away. Nobody else has read that.

By 2 the store reopens in the first history, and Ben's insert of k is `applied`. So it is in the second. When Cleo returns, two inserts of one key have each been called `applied`. By 3 Ben's stands, so hers changes.
A design without 3 could change his in place of hers, but none keeps both.

This does not cover a write that some device had reported before the restart. Taking that device as the source keeps the verdict, and `restart --from` does so. It is not the default, since any member could then replace the store's rows.

### What no returning device has is gone, and a lost removal protects nobody meanwhile (K9, seed 6270)

If every device that had a write, a change of members or a circle's key is gone, no party has those bytes. If such a device is only late, take the two histories of the snapshot, with a declared restore in place of the crash.
By 2 the store reopens in the first, with Cleo as a member. So in the second she reads what is written until Ada's device connects, and nothing takes that back.

A person who knows of the removal can make it again, but her knowledge is a second copy.

### A write can be called `rejected` although it was in the lost log (halves-5)

[Its page](bugs/halves-5-rejected-before-the-restart.md) has the two histories, and a test stages both. It also assumes P45: where nothing shows a restore, a write gets a verdict.

## One of two costs is unavoidable

Here the product's symptom could be removed, but only by taking on the other cost.

**An add or a join that is returned after the restart is dropped (K9, K10, review-7).** In one history the lost part has Dan's add to a circle. In the other it has the add and then his removal, which only an absent device has read.
The latecomer returns the same add in both. To apply it lets a removed member read in the second, and to drop it loses a change in the first. Before the restart the product applies it, since an admin is watching who has reported. Afterwards it drops it.

**A device's backup sends an item that its original showed as `rejected` (K19).** In one history the original is destroyed with the item still queued. In the other the item is rejected, the notice is logged and lost unread, and then the original is destroyed.
The backup and the relay are the same in both. To send the item breaks P24 in the second. To end it as `unknown` gives up, in the first, an item that was never sent. The product sends it.

**A revoked device keeps the rows that lost writes changed (L22).** In one history another reader of the lost write returns later. In the other there is none. The revoked device holds the same in both.
To erase those rows destroys the last copy of a saved write in the second, and to keep them leaves it, in the first, rows that it had already read. Sealing them for the members would not help, since a revoked device can log nothing.
The product keeps them. A full checkpoint does not say which of its rows are new, and a migration can change any. After either the same holds of every row, so it keeps all.

**A relay on loopback takes a wrong place for a new mirror (known-28).** An empty folder with an empty place is both a first start and a lost disk with a mistyped place. A relay must start in both, or ask for the operator's word in both.
A relay for real users asks, by `create-mirror`. One on loopback starts, because the released manual says so. It now [never calls another store unknown](operators-warnings.md#a-mirror-that-was-founded-unasked), so the mistake costs time, and no data of the true mirror's.

### A write can be in one of its audiences and missing from a circle (K8, watch-2, known-42)

This needs two more premises. The first is a promise, and the second only says what it is to have no mirror.

5. **The source's verdicts stand.** The writes that the source had read keep their order and their verdicts (P131).
6. **No device is a mirror.** A device is not sent the writes that touch none of its audiences, sealed or not. One that is sent them all holds a second copy of the log.

After the backup, Cleo writes a care plan of any size in a circle, and no other audience. Then one write of hers adds a visit to the store, and adds a note that references the plan.
Ada, who is outside the circle, reads the store's part. Ben is in the circle, and is away. The log is lost, and Cleo never returns.

- **No design can show the write whole.** The note needs the plan, or its reference breaks. The plan was in no write that Ada reads, and by 6 she has nothing of it. So two histories with different plans leave the same survivors.
- **To drop the store's part breaks 5.** Take a second history, in which Ben had read both writes, and lost his connection before he could say so. By 2 the store reopens before he returns, from the same bytes in both.
  In the second, Ada is the source and has read the write as applied, so by 5 it stays so. To leave it out would turn it into a late write, which can lose to one that is made meanwhile.

So a design either shows half of a write, or gives up the verdict of every spanning write whose circle has not reported. The product keeps what survives, and completes the write if its author returns. Her outbox says `pending` until then.

An earlier argument lacked the plan and the second history, and an independent check rejected it for these designs.

| design | why it does not end the case |
| --- | --- |
| Every reader of a write keeps its other sealed parts, and returns them. | Ada would have the note, but not the plan. To have all that any such part may need, she must keep every circle's whole log for as long as a backup may be old. That is a mirror on each phone. |
| Take the store's part out when nothing has built on it. | Ada cannot tell the two histories apart. She would have to take out every write with a hidden part since the backup, unless a member of each circle has reported. That is most visits of the day, in place of a few notes. |
| Hide the half from the circle's members. | They would then disagree with outsiders about the store's rows (P28). |

An independent check accepted this for the history with the plan. The first design would mend the simplest histories, in which the circle's part needs nothing else that is lost, and the bug's script stages one of those. So the bug stays open.
That design needs readers to send other people's entries again, which was version 6, [with 29 known issues](resume.md). It would also send every phone the circles' parts of all spanning writes.

## Avoidable, and not done

| symptom | page | avoidable by | what that costs |
| --- | --- | --- | --- |
| Only the founder's device can resume a store that is newer than the backup. | restore-10 | Every device keeping the roster from its first entry or snapshot. | Each newcomer stores changes from before her join. |
| A circle stays closed when no member's rows are usable. | resume-2 | Letting a manager resume it empty, and write the listed rows back. | A resume that drops writes which the log has. Rows that nobody has are gone in any design. |
| The store stays closed when its only source is lost. | K34 | Logging a returned snapshot only after the source's checkpoint. | The changes that follow it move. Restoring again opens the store today. |
| A write is only listed if its author is gone. | K6 | Readers keeping signed entries, and sending them again. | That was version 6, [with 29 known issues](resume.md). |
| A late removal is not made again, and only holds the audience. | K6 | Making it again at a new position. | A member whom the lost part had added back is removed. The one attempt failed in the executable model. |
| A circle's copy is only listed if it has used a lost column. | K7 | Carrying it over without the column, and listing only those values. | A copy's digest must be rebuilt under another schema. |
| A list cannot be restored a retention after the restart. | voided-2 | The relay keeping each resume's checkpoint for good. | Deleted rows outlast the retention there. |
| A delete that returns before its row's insert is only a conflict. | returned-6 | A record of the delete, which the returning insert then meets. | A new rule in the fold. |
| A moved row lacks its file. | retest-4 | Checkpoints carrying who wrote each reference. | Bytes for each reference, and a new format of checkpoints. |
| A copy's write ends as `unknown`. | L16 | Checkpoints carrying the ids of each author's writes since the backup. | [Megabytes in each](listed-writes.md#options). |

All of these keep the data, and fail by name. Each remedy is a new mechanism in resuming, which has had 168 bugs. A [mirror](../docs/operating/mirror.md) avoids them all.
