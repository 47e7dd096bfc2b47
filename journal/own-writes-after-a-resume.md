# What an outbox says after a resume

**Problem.** After a relay had lost the end of its log, an outbox could say `applied` of a write that no log had.

- A device kept only 1 MiB of its own writes, or a 16th of its database. An older one was not sent again, and kept its verdict.
- So did a write that had been erased, by the retention, a destructive migration or the loss of a circle.
- A write counted as present if its audience's sequence number had reached it. A copy of the device gives the same numbers to other writes.

**Rule.** Once its audiences have resumed, a write stays `applied` only on proof that the log has it.

| question | chosen | the other ways |
| --- | --- | --- |
| How much does a device keep? | All its own writes, for the retention. | Any limit in bytes loses a saved write to save room. Two days in full and a limit after that gives the same folder after a burst, and is a second rule. |
| What proves that a write is there? | Its place was kept. Or the time of its author's latest write in the audience is that of this write, or of a later one in the same outbox. Or the audience records its loss. | The hash of the author's writes would be exact, but takes the hash before each write, which a device that has loaded a checkpoint lacks. |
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

## What is left

- Until an audience has resumed and loaded, its writes in question keep their old verdicts, and so do those behind them.
- Two copies can give one time to two writes, if the device's clock had once been ahead. The lost one of the two can then pass for applied.
- An original's lost write does not come back by itself once its copy has used the number.
