# The simulation

The promises are about races: a removal against a write, a crash against an acknowledgement. Tests written by the author of
the code stage the races that the author thought of. So the simulation and its checker were written by someone who had
written none of the system. [docs/internals/testing.md](../docs/internals/testing.md) says how it works.

## Bugs that it found

All twelve were in the device library, which was new. None was in the fold, the roster rules or the relay. Each has
a test in `crates/circlestore-sim/src/regressions`, staged by hand.

| what the checker saw | cause | fix |
| --- | --- | --- |
| A device accused an honest relay of tampering, for good. | A commit failed on a full disk, but the cursors in memory had already been marked as stored. The device reconnected past entries that it had never kept. | Mark them only after the commit. |
| A removed or revoked device kept showing the rows. | The removal was stored, and the process died before the block that followed. After the restart the removal was "known", and so never acted on. | On start, take the latest change in the rosters as unsettled, not the roster cursor. |
| A change shown as `rejected` later applied. | Rejections were committed without a sync, like all that the log can give again. The log cannot give a rejection. Found by staging it: the first 2,000 seeds had not. | Sync them. |
| Resets never cured a bad store key. | A spanning write waits until its device is current, the device waits for the key, and the reset waited behind the write. | A reset passes such writes. |
| An add was rejected as `UnknownUser` 97 ms after that user had joined. | The device judged by its own roster, a moment behind. | Read to the head before rejecting a change. |
| A device had joined, and reported that its code was dead. | Its first try landed from an old connection, between its two questions to the relay. | Ask once more as itself. |
| A new device listed no members for older circles. | Their rosters came in a transaction before the one that said whose device it was. | List them all on its own join. |
| A write stayed `saved` for ever, with no reason. | Its circle was waiting for a key when the user lost it. | It now says `BadKey`. This is the one case in which a saved write gets no verdict on its device. |
| A `lost` write went back to `saved`. | A store reset replays the store, but not a circle that the user has left. | An outcome never goes back to `saved`. |
| A founder could not invite before the first sync. | The list of users was filled only from the log. | Enter the founder at creation. |
| No reset could cure a missing first key of the store. | A dishonest member had broken the back chain, and every other holder was revoked. The new device's code had held that key, but a join hands on only the newest. | A device keeps its code's keys. |
| A write shown as `pending` vanished in a power cut. | The process had been killed between writing its commit and syncing it. The next one showed it, still unsynced. | Sync on opening. |

The first 200 seeds showed four of them. The last three first came at seeds 7,566, 8,884 and 10,939.

**One limit was left.** A dishonest member could break the store's back chain, and the schema was lost with the last holder of the first
key. [An invite now mends the chain](trusting-checkpoints.md).

The checker was wrong three times before it was first committed. It expected the store on a device whose code had failed; it
wanted a removal for a circle that a revoked device had created but never sent; and it did not let a reset pass a write.

## Checkpoints

Checkpoints came later, and were put in the simulation by someone who had written neither them nor it. Of the first 84 seeds,
50 failed. Each bug has a test in `regressions/checkpoints.rs`, which was seen to fail without its fix.

| what the checker saw | cause | fix |
| --- | --- | --- |
| 41,000 tiers in 84 seeds, and logs that never stopped. | Pins and manifests weighed as writes, so each checkpoint of a small audience made the next one due. Under the usual rules too, for a store of one row. | They weigh nothing. |
| The outbox could not be read. | All SQL was refused while the store was installed. | The system tables stay readable. |
| A load had every chunk, and never went on. | It still waited for a chunk of a checkpoint that it had given up. | Forget that with the transfer. |
| A device reconnected for ever, and was offered the same bad checkpoint. | One that prefers replay sent no terms, and so no list of what it had refused. | Send them once there is a list. |
| A store with no route showed as working. | A circle that waited for the store counted as progress. | It says `BadCheckpoint`. |
| A false checkpoint was never disputed. | An older dispute had come second. The relay refused it each time, and all that was behind it. | One at a time, newest first. |
| `BadCheckpoint` for a true checkpoint. | The device lacked the key of its manifest. | It says `BadKey`, and asks. |
| Found by reading: a reset left the given-up writes on a device, and others blamed the publisher. | Only devices that had held the key started again, not those that had loaded from one that did. | Those too, and nobody judges a manifest that a reset has overtaken. |
| After a reset, no member could load the circle. | The reset spoiled the one checkpoint that stood in for the trimmed log. | A reset spares such an epoch, and those that its device has got past. |
| A circle lacked a conflict, at seed 4,972. | A reset of the store undid a delete, but a circle's checkpoint had kept its cascade. | The circles' checkpoints since then are passed over, and no circle's floor enters a store epoch that could still be reset. |

**What trimming costs.** A replay could always get round a lie. Now one that stands for the whole retention is final: if the log was
trimmed for a false checkpoint and no publisher has the rows, or for one whose key only a liar has, then newcomers get `BadCheckpoint`
or `BadKey` for good. With retentions of 0.2 and 1.5 s, 44 of 5,000 runs ended so. Relays have since
come to [trim on no one user's word](trusting-checkpoints.md), and about one run in a thousand ends so.

The new checks were wrong three times. Two relays were moved on by up to 50 ms in turn, so one saw the other's future and seemed to
trim early; they now go in step. A grace of 300 ms for uploads let no publication on a slow link end, so it now counts as a fault,
and stops with the others. And a join with nobody online cannot get round a false checkpoint that the log was trimmed for.

### The three seeds that were left

| seed | cause | fix |
| --- | --- | --- |
| 61243: a restored backup's write lost as `Malformed`, with no rows | Readers made a write lose that came behind a later one of its series. | [Serials](serials.md). Staged in `regressions/backups.rs`. |
| 91803: still greeting, long after the last fault | All the store's routes had rotten chunks. Four devices each tried every route, rested 2 s and forgot what they had learnt, so they were never all at rest at once. On a real store each try is a download. | Broken routes are tried again after 1, 2, 4 and then every 8 rests. New ones are still asked for after each. |
| 69760: still publishing | It was no loop: with ten times the patience it ended 74 s after the faults, where 60 are allowed. A backlog had made every level due, and the device published three large tiers, of 220 chunks, just before the bases that covered the same. | A base that is due goes first, and takes the place of a tier that began no later than the last base. |

For 69760 the first idea was more uploads at once, since four two-row chunks to a round trip set its pace. But a relay takes four of a
session's at a time, and the device's writes would have waited behind the rest. Either fix changes what both seeds do from early on, so
that they now hold shows little. The staged tests fail without their fixes. A slow link and a long enough backlog could still outlast the minute.

## Choices

**A disk of our own under SQLite.** With real files, a simulated power cut has to be told which commits were durable, and could
only ask the code under test. A SQLite VFS in memory sees the syncs themselves. Four of the bugs needed it, and
it catches the mutant that commits without syncing.

**Plain SQLite as the oracle.** A part is net changes, judged together, while SQLite judges statement by statement: a write that
swaps two unique values holds, and no order of two UPDATEs does. The oracle therefore writes keys and references first, then
deletes, then the other columns. That works only if each UNIQUE and CHECK reads some nullable column, so the simulation's
schemas keep to that. The fold's own tests cover other shapes.

**The dishonest member is a real device.** Its entries are edited and signed again as they leave it, so its lies arrive in the
middle of real rotations and retries, and there is no second implementation of a client to keep up.

**Slow lies come last.** A device that has been denied a write holds wrong rows until the next writer's head shows the gap. Within a
run, that would mean excusing it from the strictest check. So forgeries that must be refused at once are ordinary actions, and
drops, reorderings, rollbacks and forks follow the last check.

**Regressions are staged, not pinned to seeds.** Any new action changes what every seed does. The first staging of the full-disk bug
passed without its fix, because a failed write to the rows also reloaded the cursors. It takes a batch with only a roster change.

**Speed.** A seed takes 0.2 s of one core. The profile is flat, over curve arithmetic, SQLite's parser and the allocator, so nothing
was tuned. The thousand seeds of the test command took 27 s on 12 cores.

## Long runs

| commit | seeds | outcome |
| --- | --- | --- |
| 272855b | the first 15,000 or so of 100,000 | Three failed, from the last two bugs above, and the run was stopped to fix them. |
| 3e48647 | 100,000, with 5,671,895 writes, 661,988 of them guarded | **Three failed**, from two causes. Seed 35328: a power cut took back a circle that had appeared, and a write to it was refused as `NotAMember`. Seeds 45408 and 71503: a join landed after its device had been told `InviteEnded`. Each cause now has a fix and a staged test, but those seeds mean other runs on later code, and were not replayed with the fixes. |
| 7639899 | 1,000 to 5,999, with checkpoints | One failed: the reset of the store, above. |
| e1923fa | 1,500 to 11,499 | **Two failed.** Seeds 3280 and 7049: a device gave no error when a relay repeated an entry. In 3280 it had jumped to a checkpoint, which did not carry each author's last number. 7049 failed with the same words, and was not traced. [Checkpoints now carry them](authors-numbers.md), with staged tests. |
| 61d5464 | about 8,000, from 1,000 | One failed. Seed 7680: a device waited for a key although a later base did without it. Fixed. |
| cef1559 | 4,668, from 0 | One failed, by the checker's fault: it had a device audit a store that was beyond repair. |
| 08cf0a1 | 19,313, from 100,000 | Three failed. Seeds 110672 and 112358: a manager had got past a lost key, so her reset spared it while a member waited. Seed 113008: the checker did not know that a removal may go ahead of its turn. All three hold on that commit with the fixes. |
| e6c2393 | 12,667, from 0 | Five failed, each with text of a purged audience on a disk: [free pages, and second moves](purges.md). Seeds 2520, 4074, 5358, 9050 and 11442 all hold on that commit with the fixes. |
| 1997bdf | 6,392, from 20,000 | None failed. |
| 26981dd | 50,000, from 0 | None failed. |
| f51d56f | 20,000, from 50,000 | Four failed. Seed 54669, a dispute sent for ever, is fixed in ca2ef56, and 58212, a lost move's row that outlasted a purge, in 9a2d8fc. Two were [fixed later](#the-three-seeds-that-were-left). In 61243 a restored backup sends a write that its device had since rejected, and the conflict is `Malformed`, without its rows. In 69760 a device on a slow link is still publishing one circle's checkpoint after another when its time is up. |
| 9a2d8fc | 30,000, from 70,000 | One failed, fixed later too: in 91803 a device is still greeting long after the last fault. |
| d48218f, 1216c70 | about 11,000 from 130,000, and 12,000 from 200,000 | None failed. |
| 88fe6ad | about 17,000, from 300,000 | One failed, by the simulation's fault. In 314109 its app wrote to a circle that a jump had just taken out of view, and the refusal was counted. Mended in 781b7b8. |
| 781b7b8, 34176c5 | about 12,000 from 400,000, and 13,000 from 500,000 | None failed. |
| eaa3925 | **100,000, from 0, in one run**, with 5,227,211 writes | One failed. In 54095 the disk filled between the commit that showed a circle and its sync, so the app was not told, and a live query stayed stale. Fixed in 7624785, where that seed holds. |

The others since checkpoints came were shorter, or stopped early on a busy machine. A run of 100,000 takes about seven hours of one core.

## The checker can fail

At 272855b, by `circlestore-sim mutants`. The first ten are the rules without which the design's own models fail. A mutant counts
as caught only if the promise that rests on its rule breaks. All 21 were, within the test command's thousand seeds.

| rule dropped | seed | the checker's words |
| --- | --- | --- |
| `restrict-into-the-store` | 101 | Agreement: the write at 50 applies for an outsider, but a hidden row forbids it |
| `restrict-below-a-crossing-cascade` | 326 | Agreement: the write at 67 applies for an outsider, but a hidden row forbids it |
| `no-guards` | 8 | Order: the write at 29 applies in part: {Store: true, Circle(c00d): false} |
| `no-orphan-rule` | 84 | Agreement: d1 does not keep 0 conflicts of the kind Lost for c1f7 at 25 |
| `joiner-checks-against-todays-store` | 2 | Agreement: d4 at 50 lacks the row 'k1' of swap in cf8e … |
| `no-epoch-fence` | 7 | Secrecy: d1 can decrypt the entry at 14, written while it was out of c274 |
| `wraps-not-checked` | 9 | Saved: at 80, d4 is in caf4 and has not been given its key |
| `revoked-device-leaves-the-epoch-open` | 1 | Secrecy: d1 can decrypt the entry at 14, written while it was out of c311 |
| `no-back-chain` | 0 | Saved: d0 lacks a key of Some(Circle(c9e8)), and nobody has lied |
| `one-who-leaves-mints-the-next-key` | 0 | Secrecy: d0 can decrypt the entry at 69, written while it was out of c2ea |
| `removal-leaves-the-epoch-open` | 3 | Secrecy: d1 can decrypt the entry at 27, written while it was out of caeb |
| `retry-by-number` | 8 | Saved: d2 is told that d90fd94da2484ef9 is at 88, which is not so |
| `pipeline-passes-a-refusal` | 7 | Order: d0.10 enters the log before Some(d0.9), which was made earlier |
| `acknowledge-before-durable` | 1 | Saved: d0 is told that 6443737d92ca0a9d is at 1, which is not so |
| `local-commit-not-synced` | 1 | Saved: d0 has lost Some(d0.27) from its outbox |
| `no-withdrawal` | 0 | Order: the write at 30 applies in part: {Store: true, Circle(c2ea): false, Circle(c9e8): true} |
| `dependencies-not-named` | 0 | Agreement: d1.23 applies, and edits a row of Some(d1.21), which did not |
| `hidden-rows-deleted-silently` | 1 | Agreement: d0 does not keep a row as ParentDeleted … for c311 at 39 |
| `any-member-may-add` | 43 | Outcome: the change at 56 is beyond its author's rights |
| `relays-word-hides-rows` | 7 | Secrecy: d3 goes back from 18 to 0, and hides what came between |
| `heads-not-checked` | 0 | Detection: d0 does not notice the relay fork in store |

Three more came with checkpoints. Their edits were made by hand at 7639899, and run on the first 60 seeds.

| rule dropped | seed | the checker's words |
| --- | --- | --- |
| `trimming-takes-the-manifests-too` | 1 | Saved: store is trimmed to 27, and checkpoints cover it to 0 |
| `jump-takes-own-writes-as-applied` | 11 | Outcome: d3 shows d3.8, at 40, as applied, and the oracle disagrees |
| `one-key-for-all-chunks` | 1 | Secrecy: d1 can decrypt the entry at 94, written while it was out of c8cf |

Eight more came with versions, erasure, encryption, scrubbing and audits, and were run by `circlestore-sim mutants` as they were added.

| rule dropped | seed | the checker's words |
| --- | --- | --- |
| `undone-writes-leave-their-versions` | 1 | Agreement: d3 at 12 has another digest of store than others |
| `keys-encrypt-nothing` | 0 | Secrecy: d1 has a key, and its disk can be read without it |
| `purge-leaves-the-wal` | 1 | Secrecy: d3 keeps on its disk the key of c429, epoch 0 |
| `purge-rewrites-no-table` | 8 | Secrecy: d1 keeps on its disk the text of the writes {2, 20, 27, 31, 36, 37} |
| `purge-leaves-the-outbox` | 2 | Secrecy: d2 keeps on its disk the text of the writes {1} |
| `drops-only-hide` | 7 | Secrecy: d0 keeps what was dropped: SELECT 1 FROM circlestore__dropped_3 |
| `export-has-dropped-columns` | 13 | Secrecy: d0 exports a table or a column that its app cannot read |
| `log-hides-losses` | 6 | Agreement: an audit of store has the wrong verdict in … |

All 32 of the list at 61d5464 were run again there, and 31 were caught, each by seed 101. **`store-delete-beats-a-guard` survived the thousand
seeds.** It needs a store delete in the instant before a guarded write to a `first` column, so an action now aims at that. The mutant
then failed first at seed 264. Its author always hears the wrong verdict before any reader's rows are looked at, so the promise that
it breaks is now listed as Outcome. The new action also found that an admin who could not load the store could not name a keeper.

`serials-need-not-rise` was first run at eaa3925, and is caught by seed 66: "Order: d0.46 has the serial 27, after 27".

**A kept seed is a poor guard.** Seeds 54669 and 58212 were run as a test for ca2ef56 and 9a2d8fc. After serials came, both held
with the first fix undone, and with the half of the second that drops a lost move's keys. Only its scrubbing was still missed, by 58212,
which stays. Both fixes now have scenes in `regressions`, which were seen to fail without them. So has the half of d2b9667 that
lets a new writer publish.

The two schema rules take longest. One run in eight offers such a schema, and a hidden child must then be there just when an outsider
deletes.

## Seeds beyond the first thousand

At 235af38 seven of seeds 1,000 to 4,999 failed. Two were a lost pending write: a staging copy's frame was damaged, a power cut took the sync mark, and
the commits after the frame were cut off as a torn write. A commit now syncs a copy's frames first. At 7ae252bc, 21 of seeds 5,000 to 14,999 failed.
Seeds are named here as they were at those commits. Each bug has a staged test that needs no seed.

| seed | what the checker saw | cause | fix |
| --- | --- | --- | --- |
| 6682 | A write that was made after a restore lost as `DeviceCopied`. | It was made while the device greeted the relay, and so counted as signed. | A device signs at once only after it has been welcomed. |
| 3657 | A device that is out was given a checkpoint. | One commit took a new id and read its revocation. The seed was then erased, so the old id stayed in memory, and that was still good. | Take up the id on disk, erased or not. |
| 3839 | A copy's enrolment was refused as stale for ever. | Its user had left a circle. The old id was revoked and the new one came later, so neither was sent the removal. | A copy is sent the rosters of its first id. |
| 7031 | A returning manager's add was rejected as `AccessLost`. | Her old membership period ends only at her confirmation, which counted as leaving. | Periods from before her keys changed do not count. |
| 8809 | A device accused an honest relay of losing history. | An outside admin was stood down before she had read her own removal of a member. She was never sent it, so it stayed `saved`. | A former admin is sent the circles' rosters as far as she was one. |
| 11348 | A backup rejected a write as `NotPermitted`, with no cause. | The original had rejected it because its circle could not be created. | It gives the same reason, `AccessLost`. |
| 11624 | A removal passed a write, and no budget was spent. | A refused write got in by an old connection, and the pause went on. | Its receipt ends the pause. |
| found with the [rule for three copies](copied-devices.md#three-copies) | A new write of a restored backup lost. | Restores, undos, confirmations and first rows queued items under random ids, whose times were then believed. | Every id follows the one before. A debug build checks that. |

The checker was wrong in six cases. The first three have staged tests.

- It did not take a write for one if its commit had never been answered (2477).
- It wanted the cause of a rejection to last for as long as the item was listed (11429).
- It did not let a copy go on showing as rejected what an older backup had since sent (10015).
- It did not let a revoked device lack a key, although none is sent to it (10126).
- It judged an answer on an old connection by the id that a restore had since brought back.
- It wanted an audit to tell of a change to a table whose migration a reset had given up.

**Three checks were too loose.** Any local `NotPermitted` was excused on the schema with write rules. Now the rows before and after the write, or the conflict that it
resolves, must show a broken rule (`actions/local_rules.rs`). `KeysChanged` was excused by any departure of anyone's. Now that user's keys must have changed since the change was
made, or its circle or its author must have been waiting to confirm them (`check/new_keys.rs`). A device of an imported store could be stuck after any false checkpoint. Now that
must be the first checkpoint, or one past the retention.

**What is left.** A device on a slow link, with a hundred queued writes and a checkpoint due after every few, can still be at work when the minute of patience ends (9367).
A write that must be withdrawn waits for the verdicts before it, so such an outbox drains at about one write to a round trip.
Seed 1840 ended with `NotAMember` from a call on a revoked device. It was not traced further. Neither has been mended.

## After snapshots, passes and restarts came

About 6,000 seeds were run, at several commits from ac18a35a to 5b84b356, and twelve failed. That is few seeds: the machine was busy, and a seed now takes
0.8 s of one core in a release build and 1.1 s in a debug build. Three were bugs, and each has a test that needs no seed.

| what the checker saw | cause | fix |
| --- | --- | --- |
| A device accused an honest relay. | It was fetching the last writes of a circle that it had been removed from. A snapshot forgot it meanwhile, so the relay answered with the empty page that a stranger gets. | A former member takes an empty page to mean that the writes are gone. Had the relay said so, it would have told strangers that the circle exists. |
| An undo said that nothing was left, and a listed row was not back. | A conflict kept the delete in reach past the retention. Its expired records were passed over, although no sync had pruned them yet. | Expiry decides only whether a delete can be found. |
| A debug assertion failed. | A pass for several circles queued all but the last entry under random ids, whose times were then believed. | Every id follows the one before. |

The simulation was wrong in the other nine. These corrections have no staged tests.

- While an audit waited, only the relay's clock moved, so the relay seemed to trim up to 20 ms early (three seeds). Now all clocks move together.
- It wanted an entry that was left out of an audit to be missed, although the relay had trimmed the log since. The device had claimed no proof.
- It did not know two ways in which a restore breaks a write rule: a deleted parent comes back as the restorer's own insert, and a restored delete can reach a restored child.
- It did not know that revoking a forgotten device ends as `UnknownUser`, or that a circle reloads when a snapshot forgets writes that are waiting on the disk.
- Its oracle could not read a scratch table that a failed rebuild had left.

Two excuses were narrowed. Any revoked device could lack a key, and now only one that a relay has served as revoked. Anyone's empty summary counted as a lie, and now only a dishonest member's.

**The newer mutants.** The 32 that were added or reworded after 7ae252bc were run. To save builds they were compiled into one program, each behind a switch, so
the `mutants` command itself was not run. Twenty-nine were caught as listed, each by seed 171. Two broke another promise than they named, in several hundred seeds, and their entries
were corrected. With `a-forgotten-member-is-not-told` and `an-admin-enters-a-circle-without-its-history`, a device accuses an honest relay.
`a-live-devices-first-wraps-are-trimmed` survived several hundred seeds. The checker now has that rule, and catches it at seed 4.

### Wrong outcomes in the long run at 0b8b503d

Twelve of its first 149 failures were wrong outcomes that had nothing to do with a restore or an undo. Five came from two bugs, which have staged tests. Those seeds were not
replayed with the fixes, since they mean other runs on later code.

| seeds | what the checker saw | cause | fix |
| --- | --- | --- | --- |
| 16347, 53370, 88452 | A revoked device showed as rejected a write that was in the log. | The store had forgotten the device, and with it where its entries end, so the relay found no receipts to send. | It reads them from the engine. |
| 20849, 45016 | A newcomer listed a manager as a plain member. | A key change had confirmed an heir. The newcomer read it behind the store's roster, and did not list the members again. | It does now. |

**Seven are left.**

- In 12929 and 98032 a copy's write to a circle that was not loaded was withdrawn as `DeviceCopied`, although no other copy had it. Its content is kept as a conflict.
- In 40171 a copy showed as pending a write that it had read past.
- In 68190 a restored backup refused a write as `DependsOnLostWrite`, which the checker does not expect of a commit.
- In 68026, 80127 and 89595 an item was rejected, and the checker found no cause.

The last five were not traced, so the checker may be at fault.

The checker was wrong once more. An add can land after a snapshot has forgotten the invite that its user joined with, and she then needs her pass.
That raises a doubt which no seed has shown. If the invite is forgotten only after the add, a newcomer who reads the add behind the store's snapshot may bar her where others did not.

### The rest of that run

All 100,000 seeds ran at 0b8b503d, in a debug build on 200 cores for ten minutes. **307 failed.** Most came from the newest features: roster snapshots, passes and
[restarts](restarts.md). In each class only a few seeds were traced, and the others were grouped by their message. These bugs were fixed as well:

- A device accused an honest relay that had forgotten its user's earlier membership of a circle, or that showed a lagging session a removal early.
- A copy that got a snapshot in place of the other copy's roster change was refused as `OutOfOrder` for good.
- A newcomer could not load the store, because the trim point's checkpoint had too short a reference history for one circle.

These were left:

| seeds | what happens |
| --- | --- |
| 21 | After a restore, a write that a device had read does not come back, or comes back as lost. [The guide](../docs/operating/restoring.md#limits) lists the cases. |
| 1 (77412) | Damage inside a value of an unencrypted staging copy passes the check when the load resumes. Here it hit a digest, and the device reported `Diverged`. It could as well change a row. |
| 15 | A snapshot has forgotten a member's invite, so she needs a pass although her inviter is in the circle. |
| 13 | One change adds someone and her inviter. She enters with neither a pass nor the key, and asks for the key. |
| 7 | A copy's migration shows as lost with `DeviceCopied`, although it was never sent. |
| 1 (84409) | A device that joined, lost power, and was revoked and forgotten accuses the relay. |
| 1 (55554) | A relay dropped an entry, and nobody noticed. The cause is not known. |
| 10 | A device is slower than the checker allows: it pauses in asking for a key (6), waits after a restore (2), or drains a backlog (2). |
| 2 (48795, 21096) | A key stays on a disk after a power cut, and an edit applies to a row whose moves both lost. The checker is probably wrong. |
| 5 | The simulation revokes a liar although no admin is left. |

### The long run at 2b047c23

After those fixes, at least 97,800 fresh seeds ran, from 100,000 on. **102 failed, and none has been traced to its cause.** That checker allowed a device longer to give a key than
the present one does. These are the kinds that the earlier run did not show, or that matter most:

| seeds | what the checker saw | for example |
| --- | --- | --- |
| 22 | A device refuses writes as `SqlNotAllowed`, by the new defence against [a forged migration](attacks.md). | 102088, 111090 |
| 19 | After a restore, a device lacks a write. | 106584 |
| 8 | A device is still working long after the last fault. | 111434 |
| 3 | A device accuses an honest relay. | 142830 |
| 1 | **A device lacks a row of its circle.** | 153871 |
| 1 | **A device can decrypt an entry that was written while it was out of the circle.** A manager had added its user together with her inviter, so this is probably the case above. | 102799 |
| 1 | **A device shows a write as applied, and the oracle disagrees.** | 152230 |
| 1 each | A write enters the log before an earlier one, and a change trusts keys that its author had not seen. | 106886, 167728 |

### Tracing those failures

The examples above still replayed at 394e5ea9, and were traced there.

| seed | cause |
| --- | --- |
| 152230 | [A copy took no verdict for no loss](bugs/sim-1-lost-write-shown-as-applied.md). |
| 142830 | [A revoked device of a new admin got a circle's writes without its roster](bugs/sim-2-revoked-admin-accuses-relay.md). |
| 1052 | [A joining device that the store had forgotten accused the relay](bugs/sim-3-forgotten-joiner-accuses-relay.md). |
| 102799 | [An add of someone together with her inviter was decided in two ways](bugs/sim-4-added-with-her-inviter.md). The doubt about [forgotten invites](bugs/sim-5-forgotten-invite-stops-newcomers.md) was right too. |
| 106886 | [A pause for a budget outlasted its change of id](bugs/sim-6-budget-pause-outlasts-change-of-id.md). |
| 106584 | [After a restore, nobody had kept the write before a spanning one](bugs/sim-7-spanning-write-lost-behind-a-gap.md). |
| 167728 | The checker was wrong. The add gave a user with new keys only a barred place, which opens for the manager's pass and not for those keys. |

The checker was also corrected in two of the earlier classes. A copy's migration may end in doubt once its user has been stood down, as a write does that may no longer be sent.
That has a staged test. And where no phone has an admin's id, nobody is asked to revoke the liar. A device that [pauses in asking for a key](bugs/sim-10-sync-waits-out-a-pause-for-a-key.md) now asks when its app syncs.

Three classes are left.

| seed at 394e5ea9 | what happens |
| --- | --- |
| 111434 | A device on a slow link has about 350 queued items, many of which wait for each other's verdicts. It then publishes checkpoints of two rows to a chunk, and is still uploading when the minute ends. |
| 98032 | A copy cannot load a circle, so it cannot name the other copy's writes there. It gives up a write that no other copy had. The content is kept as a conflict. |
| 153871 | The oracle is wrong. A restore names its rows by their places among the conflicts, and the oracle takes them from what the app was shown. A reset then gave up the only write that had made one of those rows, and the oracle still expected it. |

### Later sweeps

These ran in a debug build on a very busy machine, so they are small. **No sweep of 20,000 seeds has held.**

| commit | seeds | failures |
| --- | --- | --- |
| b1d83b81 | a few hundred from 400,000 on | 400152 was [a bug in capture](bugs/seeds-1-children-of-a-row-inserted-again.md), as 300218 at dc3332ad had been. 400134 and 400300 are slow devices. |
| b1d83b81 with that fixed | over 1,000 from 400,400 on | none |
| bec8dd80 with that fixed | 0 to 999 | none |
| 9f8b3f06 | 0 to 999 | 293 and 857 were [a removal out of turn](bugs/seeds-4-removal-passes-other-changes.md), and 371 [a deadlock](bugs/seeds-5-keeper-and-witness-wait-for-each-other.md). In 810 the checker was wrong: a row that returns with one parent still loses its reference to another that stays deleted. |
| c458e5e4 | 0 to 999 | none, and each required kind happened at least five times |
| c458e5e4 | 410,000 to 410,499 | 410346: [a device is stranded after a second restore](bugs/seeds-6-stranded-after-a-second-restore.md). It is fixed. |

The three classes above are still there. 98032 has [a test that is expected to fail](bugs/seeds-3-copy-gives-up-a-new-write.md). The oracle of 153871 has not been corrected.

400134 and 400300 belong with 111434. Both have a relay whose flow window starts at 128 bytes, and a link that delays each message by a random time. The device is still making progress when the minute ends.
In the first a newcomer loads 17 or so padded checkpoints of 32 KiB each. In the second several devices catch up in turn on a log of nearly 800 entries. The limit has not been raised.

## Fewer excuses, and 11,125 fresh seeds

A review found that the checker let several kinds of misbehaviour pass. These checks replace those excuses.

| what passed | what is asked now |
| --- | --- |
| A change could be rejected under any name once anyone had left anything, or if its commit had gone unanswered. | The cause that the name gives must have held since the change was made (`check/rejections.rs`). |
| One liar excused a missing key in every audience, and the join with nobody online was skipped. | She must have spoiled a wrap or a back chain of that audience. The join is skipped only if she has spoiled one. |
| Any audience could end beyond repair. | A key or a checkpoint of it, or of the store, must have been withheld or false. |
| A scrubbing could be put off for ever. | None may be owed at the end. |
| Nothing looked at the content of an item that was `rejected` or `unknown`. | It must still be there. A move, a restore or an undo is excepted, since it keeps only keys. |
| After a reset, either verdict on a write passed for good. | A device that still reads the write's audiences must end with the one that stands. |

Two excuses are left. If the whole store is beyond repair, no outbox need drain. And a write on a restored or copied device may end as `unknown`, unless it was made after a restore that the device was sure to notice.
The simulated disk now also refuses a sync while its process lives.

These seeds then ran, in a debug build. **Eleven of the 11,125 fresh ones failed. No sweep of 20,000 has been run on this code.**

| commit | seeds | failed |
| --- | --- | --- |
| b7b5a0a8 | 200,000 to 202,069 | 1 |
| 88e17fa0, with the check of verdicts after a reset | 202,070 to 204,369 | 3 |
| 66f72223 | 204,370 to 207,224 | 3 |
| 488c0a22 | 207,225 to 208,629 | 3 |
| 462ec8a9 | 208,630 to 211,124 | 1 |
| 462ec8a9 | 0 to 999 | 0 |
| ccdeccfb | 0 to 999 | 0 |
| 04d57d25 | 0 to 999 | 0 |

| seed | at fault | cause |
| --- | --- | --- |
| 200140 | the system | [A lost write's cause went unnamed](bugs/sim-15-lost-for-no-named-cause.md). It is fixed. |
| 203209 | the system | [A new device refused an honest snapshot](bugs/sim-16-snapshot-by-a-manager-with-a-pass.md). It is fixed. |
| 208548 | the system | [A change that may have been logged was rejected](bugs/sim-17-logged-change-called-rejected.md). It is fixed. The old excuse for rejections would have hidden it. |
| 202572 | the system | [A restored backup gave up a new write](bugs/seeds-3-copy-gives-up-a-new-write.md) while its circle lacked a key. That is partly fixed. |
| 208320 | the system | A device took the whole minute to drain about 280 items over a slow link. **It is not fixed.** |
| 202630 | the simulation | The lying relay meant to drop a write, and picked the snapshot that had followed it. So nothing was dropped. That may explain 55554 too. |
| 205483 | the model | A late write pointed a row at a deleted parent, and the reference was nulled. An undo rightly gives back the one from before that write. |
| 206457 | the oracle | When it started again after a reset, it judged an old migration by the present need for consent. |
| 206594 | the checker | A write rightly waited for a second witness, while the only admin's id was on no phone. The checker knew that only of an admin with a code. |
| 207505 | the checker | It paired a block with writes that had answered an earlier greeting, which the device drops. |
| 210695 | the checker | The new check of rejections wanted a removal's author to be out of the circle and no admin at the same time. She had been removed, added again, and then stood down. |

The six faults of the simulation are corrected, and their seeds held when they were replayed with the corrections. They have no staged tests.

**What is left.** A write that must be withdrawn waits for the verdicts before it, so such an outbox drains at about one write to a round trip. In 208320 the last item applied 0.2 s before the minute ended, and the device then still had a vouch to send.
The limit has not been raised. Two cases of 202572's bug remain, and the oracle of 153871 has not been corrected.

## Seeds from 1,000 on

These ran in a debug build, on ten processes that each took every tenth seed. Each sweep was stopped in the middle, so its last few hundred seeds have holes.
**About 8,300 fresh seeds ran, and four failed. Seeds 9,857 to 19,999 have not been run on this code, and no sweep of 20,000 has held.**

| commit | seeds | ran | failed |
| --- | --- | --- | --- |
| 49d267d4 | from 1,000 on | over 2,000, and it was not noted which | 0 |
| a48be505 | 0 to 999 | all | 0 |
| a48be505 | 3,000 to 6,914 | 3,691, with all up to 6,602 | 1 |
| c172a089 | 0 to 999 | all | 0 |
| c172a089 | 7,000 to 9,856 | 2,646, with all up to 9,462 | 3 |

| seed | at fault | cause |
| --- | --- | --- |
| 5955 | the system | [After a backlog a keeper published the store twice](bugs/sim-19-delta-as-large-as-the-full-checkpoint.md). It is fixed. |
| 7411 | the checker | After the retention a circle keeps only its record of a nulled reference, as [the guide](../docs/guide/undoing.md) says. The checker took that record to mean that an undo would bring the circle's deleted rows back too. The correction has no staged test. |
| 8583 | the system | [A proposal of a keeper stayed listed](bugs/sim-21-proposal-of-a-keeper-stays-listed.md). It is fixed. |
| 9035 | the system | [A revoked device called a code `unknown` that it never sent](bugs/sim-22-unknown-for-a-code-behind-a-gap.md). **It is not fixed.** |

The first three held when they were replayed with their corrections. The fix for 5955 changed the timing of a staged test, which then showed [one more bug](bugs/sim-20-given-up-change-shown-as-pending.md). That is fixed.

**What is left.** Withdrawn writes that follow each other [now go out together](bugs/sim-18-withdrawn-writes-drain-one-by-one.md), but each write that holds between two of them still costs a round trip.
The two cases of [202572's bug](bugs/seeds-3-copy-gives-up-a-new-write.md) have become narrower. A slow link and a long enough backlog can still outlast the minute, and the oracle of 153871 has not been corrected.

## Seeds 9,857 to 19,999

All 10,143 ran at 256507fc, on 12 processes that each took every twelfth seed. The build was optimised, with debug assertions and overflow checks on and no link-time optimisation. It gave the same fingerprints and counts as the debug build on the 20 seeds that were compared.
It ran about 525 seeds a minute on a busy machine while all 12 were at work, and ended after 25 minutes. **Seven failed.**

| seed | at fault | cause |
| --- | --- | --- |
| 10968 | the system | [A scrub waited for a stuck outbox](bugs/seeds-8-a-scrub-waits-for-a-stuck-outbox.md). |
| 12486 | the system | [The same as 9035](bugs/sim-22-unknown-for-a-code-behind-a-gap.md). |
| 14504 | the system | [A sound staging copy was called damaged](bugs/seeds-7-a-rowid-spoils-a-staging-copys-checksum.md). |
| 17939, 18569 | the system | [A write behind a gap in the receipts got no verdict](bugs/seeds-10-no-verdict-behind-a-gap.md). |
| 13350 | the simulation | A circle's only member had published a false checkpoint and left, and only the custodian had the rows. The simulation tried to let her publish, which no change can do. Such a circle is now beyond repair, as [the limits](../docs/internals/security/admins.md) say. That still passes only after a lie. |
| 16046 | the checker | In format 5 a custodian who is left alone may remove nobody. The checker knew that when it chose an action, but not when it looked for a rejection's cause. |

The five faults of the system are fixed, with staged tests. The two corrections have none. All seven seeds, and 9035, held when they were replayed with those changes.

The lower seeds then ran again in a debug build, on 12 processes that took runs of 50, at 210 to 300 seeds a minute. Each sweep was stopped, so its last seeds can have holes.

| commit | seeds | ran | failed |
| --- | --- | --- | --- |
| fd40d5d2 with those changes | 0 to 4,001 | 3,722, with all up to 3,442 | 1 |
| 75e99a37 with the change of c97a1fcd | 3,400 to 6,549 | 3,144, with all up to 6,443 | 0 |
| the same | 6,550 to 10,551 | 3,669, with all up to 10,046 | 0 |

The one was 2175, by the simulation's fault. Its app sorted a rebuilt table's `*` by column numbers, which the library had just begun to refuse. The app now lists the columns when it gets that error, and the seed holds.

**No sweep of 20,000 has held on one commit.** Seeds 10,047 to 19,999 have not run again since the fixes, but for the seven and some up to 10,551. Of 6,444 to 6,549, 6 did not run again.

## Seeds from 10,047 on, again

These ran in a debug build on a very busy machine. The first sweep had ten processes that each took every tenth seed, and was stopped after 27 minutes, so its last seeds have holes.

| commit | seeds | ran | failed |
| --- | --- | --- | --- |
| cb124e99 | 10,047 to 15,956 | 5,638, with all up to 15,357 | 0 |
| f37331d7 with the fixes of sweep-1 to sweep-3 | 0 to 999 | all | 0 |

Seed 2175 was the system's fault after all: [the refusal was needless](bugs/sweep-1-a-sort-by-an-unmoved-column-is-refused.md), and the app's query is again as it was.
That seed, 9035, 12486, 17939 and 18569 held with those fixes. Staged tests, and no seed, showed [sweep-2](bugs/sweep-2-other-changes-that-went-ahead-are-logged-twice.md) and [sweep-3](bugs/sweep-3-no-verdict-behind-a-rejected-write.md).

**No sweep of 20,000 has held on one commit.** Seeds 15,957 to 19,999, and those holes, have not run since 256507fc, but for the ones that had failed there.

## At 7d8c3c7e

Seeds 1,000 to 6,999 and 15,000 to 19,999 all ran, in a debug build. **Two of those 11,000 failed.** Seeds 7,000 to 14,999 did not run at this commit.

| seed | at fault | cause |
| --- | --- | --- |
| 16294 | the system | [A sort by a column that had not moved was refused](bugs/sweep-4-a-sort-of-a-renamed-table-is-refused.md) after its table was renamed. It is fixed. |
| 18770 | the checker | A read-only admin queued in format 5 a removal that format 6 forbids, and the store was raised before its turn. The checker knew no such way to lose a right. |

Both held with those changes, and so did seeds 0 to 999.

Someone who had not written it then checked the correction for 18770, which is 9ec46803. It accepts one more rejection: `NotPermitted`, of a removal that was made in format 5, if in some state of format 6 its read-only author would be the heir. The checker forbids logging the removal in just those states.
Every other kind of item, error and state is judged as before, so nothing was tightened. `raising_the_format_is_a_cause_to_reject_only_a_removal_by_which_a_read_only_admin_would_inherit`, in `regressions/rights.rs`, stages it.
It asks the checker about every error, before the raise and after it, for that removal and for three that differ from it in one respect. Only that one case is accepted.

## Seeds from 20,000 on

These had never run. Seeds 20,000 to 33,999 all ran at 8173b129. **Five of those 14,000 failed, and one of them still does.**

| seed | at fault | cause |
| --- | --- | --- |
| 24110 | the system | [What remains of seeds-3](bugs/seeds-3-copy-gives-up-a-new-write.md), reached by a false checkpoint and not by a missing key. It is open. |
| 25298, 33830 | the system | [Writes to circles waited for a witness that no member could be](bugs/fresh-1-a-revoked-anchor-stops-circles-writes.md). It is fixed. |
| 26883 | the checker | As in 13350, a circle was beyond repair although the custodian's device had its rows. The last check then failed that device for showing them. |
| 28351 | the checker | A custodian who was alone in a circle queued an add and then a removal. The add ended her right to remove, and the checker knew no such way to lose a right. |

The checker now notes which devices show a circle when it is written off. They must end with it, and every other device without it.
`the_custodian_keeps_the_rows_of_a_circle_that_her_new_device_cannot_load`, in `regressions/checkpoints.rs`, stages that, and shows that the check fails in both directions.
It also takes a custodian's having had company since as a way to lose a right. The rejection must still name a right that she then lacked.
`a_custodians_removal_is_rejected_if_it_is_queued_behind_her_add`, in `regressions/rights.rs`, fails without that correction.

With those changes 25298, 26883, 28351 and 33830 held. Seeds 0 to 249 held with all but the last correction.

Someone who had written neither then checked both corrections.

- **26883.** The checker was wrong: P7 and the custodian's guide give her device no reason to hide rows that it has. A circle is written off only if no other user's device shows it, so only hers can be noted. Their rows are still compared with the oracle's, and every other device is judged as before. Nothing was changed.
- **28351.** The checker was wrong: the custodian may add and remove only while she is alone. But the correction accepted any end of that right, and now asks for another member in the circle.
  `company_is_a_cause_to_reject_only_the_custodians_earlier_changes_to_that_circle`, in `regressions/rights.rs`, asks the checker about every error, before that member comes and after.
  It accepts only `NotPermitted`, and not for her change to another circle or for the newcomer's own. As with every cause, the member may have come at any time between the item's making and the check.

A third person then checked that narrower form of `follows_a_refilling`, and found it sound. It only lets the checker go on to ask whether she has lacked the right, and only for `NotPermitted`.
Both tests pass, and both fail if it is always false. Both also pass if it is always true, since in each case that must be refused the author still has the right.
So the second test shows that the checker as a whole is strict there. That the condition itself is narrow was checked only by reading.

## At 1424b7d6

Seeds 0 to 6,999 all ran. **One of those 7,000 failed.**

| seed | at fault | cause |
| --- | --- | --- |
| 5939 | the checker | A read-only member inherited a circle whose manager had left, and wrote to it. Before those writes were sent, someone joined whom that manager had added, and became the heir in her place. Her device rejected the writes as `NotPermitted`. |

The device was right. [Members who may write come first](../compatibility/protocol/protocol.md) among heirs, and no change to the circle had confirmed her, so she was read-only again.
The checker's own roster said so too. But it noted the time at which someone became read-only only for an `Add`, so it found no cause for the notice.

It now also notes the entry at which an unconfirmed heir becomes read-only again, if she is still a member. That is a cause only for `NotPermitted`, and only for her earlier writes and repairs to that circle.
`an_heirs_write_is_rejected_only_if_a_newcomer_leaves_her_read_only_again`, in `regressions/rights.rs`, fails like the seed without that correction.
It asks the checker about every error, before the newcomer joins and after. It accepts none if the newcomer is read-only too, or if the heir could write before she inherited.

With that correction 5939 and seeds 0 to 249 held.

Someone who did not write that correction then checked it, and found it sound.

- **The checker was wrong.** The protocol puts members who may write first among heirs, and the [guide](../docs/guide/permissions.md) lets a read-only member take over only if no other kind is left.
  The protocol did not say when an heir's place becomes final. The rosters and the checker already agreed that it is at the circle's next change, and the page now says so.
- **The new record is exact.** An heir is never read-only before an entry, so one who is read-only after it lost her right to write at that entry.
  The test fails if the record is never made, or always made. It also fails if it is made for every heir who was read-only, or for every heir who is replaced.
  It still passes without the condition that she is a member, so that condition was checked only by reading.
- **The record has one other reader.** `may_be_refused`, in `actions/writes.rs`, accepts `NotPermitted` at a commit if the device lists no role of its user's in the circle, and was ever made read-only there.
  That now includes a replaced heir's devices, and she really was read-only. It does not ask whether she regained the right before she left. That was already so after an `Add`, and was left as it is. This too was only read.

## At 59967bdf

A sweep from seed 8,000 found this.

| seed | at fault | cause |
| --- | --- | --- |
| 8197 | the checker | With none of its items saved in between, a device opened ten epochs, and a write of its own failed its guard six times. It then sent a revocation ahead of that write and of other earlier items. |

The device was right. Since [undone-2](bugs/undone-2-failed-guards-held-up-a-revocation.md), a failed guard is one of the 16 delays after which a removal goes ahead of its turn.
P73 needs that, and [the page on members](../docs/internals/security/members.md) said so. P25 orders only writes. The revocation went out after the sixteenth delay, and no sooner.
The checker counted the openings, but not the failed guards.

It now counts a refusal as `GuardFailed` as it does one as `Stale`. The limit is still 16, and only a removal or a revocation may pass. The [guide](../docs/guide/writes.md) now states the rule too.
This correction was made by someone who had not written undone-2.

`a_revocation_may_pass_earlier_changes_only_after_sixteen_failed_guards`, in `regressions/stalls.rs`, tells the checker of refusals, and asks after each whether a revocation may pass a renaming.
It may after 16 failed guards. It may not after 15, or after 16 refusals as `OutOfOrder`. The test fails without the correction, and also if every denial is counted.

With that correction 8197 and seeds 0 to 249 held.

Someone who did not write that correction then checked it, found it sound, and changed nothing. Seeds 0 to 99 and 8197 held.

- **The checker was wrong.** The page on members has counted a failed guard as a delay since undone-2. No promise orders a revocation behind earlier items, and P73 forbids holding it up.
  A replay shows ten openings and six failed guards after the device's last saved item, and then the revocation. The next revocation waited for its turn.
- **No promise is weaker.** The list of promises is unchanged. The guide and the page on reliability only repeat what the page on members said.
- **The count starts anew no later than the device's**, when an item is logged. The device waits until it learns of that. The count's only reader is `check_turn`, for removals and revocations.
- **One try counts once.** The device ignores all but the first refusal of an attempt, and the checker does not. But a relay checks an entry's stamp before its guard,
  so it refuses what follows a failed guard as `OutOfOrder`. This point and the one before it were only read.
- **The checker is more lenient than the device in three ways**, all older than the correction. It counts a refusal that is lost on its way. It keeps its count when the app restarts.
  It also lets a removal pass writes whatever the count, without asking whether the device is behind. So it tests the limit of 16 only where an item that is not a write is passed.

## Seed 14379

A sweep at 59967bdf found it. It also fails at 8173b129 and 1424b7d6.

| seed | at fault | cause |
| --- | --- | --- |
| 14379 | the checker | A write deleted a client in the store, and its part in a circle lost. The circle's conflicts at that position then held two lost changes, and the doses that the delete had set aside. A restore named one of those doses, and the checker expected it to lose. |

The device was right to apply it. A circle follows the store's deletes even if its own part has lost, and a restore names the rows that were set aside.
Since ed5414ae the checker had taken the conflicts of a lost part to be only that part's changes, so the dose's ordinal seemed to be beyond the last.

It now adds the rows that its own oracle saw the delete take. Where there are any, it reads the named rows from what the restoring app was shown, as it does where no part has lost.
Where there are none, nothing has changed. It still does not work out the order of conflicts for itself.

`a_restore_may_name_a_row_that_was_set_aside_beside_a_lost_part_and_no_other`, in `check/resolutions.rs`, gives the checker such writes. A restore that names the dose must bring it back.
One must lose if it names an ordinal beyond the last, or if the delete took no dose. The test fails without either half of the correction.

With that correction 14379 and seeds 0 to 249 held.

Someone who did not write that correction then checked it, found it sound, and changed no code. The test and seed 14379 were run, and the rest was only read.

- **The checker was wrong.** `compatibility/protocol/protocol-rows.md` says that stage 1 of settling references also runs in a circle "whose part lost", and sets rows aside as `ParentDeleted`. By P5 they stay in the conflicts until they are restored or dismissed.
- **Other places are judged as before.** If no part has lost there, or no row was set aside, both changed expressions give what they gave. The count of rows comes from the oracle, and not from a device.
- **A place with both still has one expected verdict and one set of rows.** Those rows come from what the app was shown, so a reset that reorders such conflicts could raise a false alarm.
  So could a restore that names a lost update or delete there, which the checker would take for an insert. An honest device names lost changes only if they do not fit in a write.

## The rest of the sweep at 59967bdf

Seeds 8,000 to 19,999 all ran. **Five of those 12,000 failed, and three still do.** Seeds 8197 and 14379 are above.

| seed | at fault | cause |
| --- | --- | --- |
| 14747, 17204 | the system | [After a power cut, a device with no copy gives up a change that it never sent](bugs/fresh-5-unknown-after-a-power-cut.md). It is open. |
| 17797 | not settled | [A scrub is still owed when the run ends](bugs/fresh-6-a-scrub-is-still-owed-when-a-run-ends.md). It is open. |

At 8173b129, seed 14747 is another run, which fails as "the write at 195 applies in part". That is the checker's fault of seed 14379, and the run holds with its correction.

**No sweep of 20,000 has held on one commit.**

## Seeds 0 to 999 after format 7

| commit | hold | failed |
| --- | ---: | --- |
| 79c6ca20 | 999 | 33 |
| 9739637f, with the fix of lost moves below | 1,000 | none |
| df65cc01, which adds the story of a lost log | 998 | 849 and 924, both in that story. They are the known issue resume-1, and the test expects them to fail. |

Seeds 245 and 411 had failed on earlier commits, and were traced there. Later changes took them off those paths. Seeds 7 and 110 had failed too, but held on each earlier build that was tried, and **were not traced**.

| seed | at fault | cause |
| --- | --- | --- |
| 33 | the system | The last admin's phone was restored from a backup that was taking a new id, and its app revoked that id. The old id still counted as her device, so the revocation passed. The phone then took the new id and erased itself. It now refuses such a revocation. |
| 245 | the system | [seeds-3](bugs/seeds-3-copy-gives-up-a-new-write.md), which is still open. |
| 411 | the checker | A lost update of a key is now kept as one update. Restoring it takes the right to delete the row, which the checker knew only of a first try. The correction has no test, and was not run on a build in which the seed fails. |

Two wrong guesses. Seed 411 was put down to the rule on cascading references, which plays no part in it. And the checker was taught to excuse 245, since the reference describes that outcome.
The staged test of seeds-3 then stopped failing, which showed that this hid a known bug. The excuse was taken out.

Three staged scenes in `regressions/purges.rs` failed as well, although no seed showed their cause.

- **Two found a leak.** A device keeps its sent writes, and a purge erases those with a part in the purged circle. A second move of a row has no part in the row's first circle, so its copy of the row stayed on the disk. A move or a restore that has lost is no longer kept.
- **One no longer reached its subject.** It filled the disk within the first 60 writes, and the first point that cuts a scrub short is now 68. It keeps those points, and goes on until ten runs have been cut short. It used to ask for one.
