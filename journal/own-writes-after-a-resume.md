# What an outbox says after a resume

**Problem.** After a relay had lost the end of its log, an outbox could say `applied` of a write that no log had.

- A device kept only 1 MiB of its own writes, or a 16th of its database. An older one was not sent again, and kept its verdict.
- So did a write that had been erased, by the retention, a destructive migration or the loss of a circle.
- A write counted as present if its audience's sequence number had reached it. A copy of the device gives the same numbers to other writes.

**Rule.** Once its audiences have resumed, a write stays `applied` only on proof that the log has it.

| question | chosen | the other ways |
| --- | --- | --- |
| How much does a device keep? | All its own writes, for the retention. | Any limit in bytes loses a saved write to save room. Two days in full and a limit after that gives the same folder after a burst, and is a second rule. |
| What proves that a write is there? | Its place was kept, or the audience records its loss, or the hash chain of its author's ids runs through it. | The time of the author's latest write was tried first, and was wrong twice: see below. |
| What if the number is used, with no such proof? | `unknown`, with its content. | Sent under a new number, it could apply twice. |
| How does it know a write that it has forgotten? | By the places that the outbox already keeps for resets. It ends as `RelayRolledBack`. | A stub for each write would cost every device about 100 bytes a write. |
| Which verdict has a write that is there in another place? | The one in the resumed rows. | Seed 168 of `restores`: a write was sent again and lost. A second restore brought back the history in which it had applied. |

**Cost.** For one retention, a writer's folder has one more copy of what it wrote. An earlier measurement gave 1.8 times plain SQLite's file after a burst, where the target is 1.3.
The tests of sizes keep that limit, and now apply it after the retention. Other devices pay nothing.

## What the ported attacks found

The attacks on restarts whose subject still exists were ported: `false_resumes.rs`, `restored_codes.rs` and `restored_copies.rs`. `restored_histories.rs` has the old bugs that had no test.
No attack took a device back to a false history, or let a removed member read a write of a device that knew of the removal. Two other bugs showed.

- **`rejected`, although it had applied.** A write's receipt was lost with the log, the source had the write, and its author was removed before she returned. She can never see that circle again, so the write now ends `unknown`.
- **A revoked device that met a resume in its greeting reported `RelayUnreachable`.** The resume had ended its session, and it took the relay's goodbye for a failure.

## Wrong guesses

- **That a circle with no roster was created in the lost part.** A snapshot can also have forgotten the author (seed 2149). Only a write in a place that the log does not share is known to be gone.
- **That a write is `rejected` if one part is missing and its author has left another circle.** The store can have a third part (seed 96). Such a write ends `unknown`.
- **That a lost link still works if a copied-back relay has taken another change in its place.** That is limit D, and the join fails with `InviteEnded`.

## A state speaks for all parts

Three wrong answers were left, and reading found three more of the same kind. Each took what was known of one part, or of one history, for the whole write.

| the outbox said | although | it now says |
| --- | --- | --- |
| `rejected` | the store had its part, and only the circle's was refused. `retry` accepted it. | `unknown`, `WriteIncomplete` |
| `lost` | the store's part had applied. The guide tells apps that a lost write changed nothing. | the same |
| `applied` | the device knew of the loss, and the circle had yet to resume | `pending` |
| `applied` | a copy of the device had given another write the same number and time. Both count on from one time if the clock was once ahead. | `unknown`, `DeviceCopied` |
| `applied`, by reading | it was rejected after one loss, and a second found a later write of the same outbox | `rejected` |
| `rejected`, by reading | a second loss could send it again, after the app had retried it | `rejected`, and it is never sent |

**While in question: `pending`.** `saved` promises that the write is durable on the relays, so it would be false too. The verdict stays in its row behind a flag, since most such writes turn out to be in place.

**In part: `unknown`, with a new error.** A state `partial` would be clearer, but would break every program that matches on the six states. Apps already know not to repeat an `unknown` write blindly.

**The proof.** An audience keeps a hash chain of each author's ids. The device follows it back from the end, and needs the hash before each write for that. It computes that hash anyway, to check loaded states,
so a kept write now stores it: 8 bytes a part, and no further statement. A wrong guess cannot prove a write, and only makes it `unknown`. The other ways:

- Random steps of the clock make a collision rarer, and not impossible.
- The latest id in checkpoints costs every device 2.5 bytes an author. It would still rest on "an outbox is sent in order", which a rejected write breaks.

## What is left

- While the store is stopped, a device keeps its rows and its verdicts. It now [shows them as pending](bugs/K68-applied-while-the-log-lacks-it.md).
- An original's lost write does not come back by itself once its copy has used the number.
