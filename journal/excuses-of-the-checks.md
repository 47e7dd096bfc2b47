# What the checks excuse

A review at 81ace2fc listed 19 places, C1 to C19, where a test had failed, or had been loosened or deleted. A model that had written none of them then went through that list.
C7 and C14, in the checks of restores, were no part of this reading.

| id | where | outcome |
| --- | --- | --- |
| C1, C2, C4 | three failures of the test command | The review found the first two stricter, and the third narrow. They were not read again. |
| C3 | TypeScript's files ran out of time | Open. The cause is not shown. |
| C5, C8 | `is_parted`, the cut and `Superseded` in the promise check's `loss.py` | Open, with limits A, B and D of a restore. The condition for `Superseded` is still only in a comment. |
| C6, C13 | a copy's write ends `unknown` | These go with the bugs of copies, such as [K64](bugs/K64-a-backups-write-ends-unknown.md). The excuses of `migrating/judge.rs` were not read again. |
| C9 | a queue of 2.6 s under packet loss | The limit of 2 s is back, as an expected failure. The model queues for 2.07 s. A cap of 600 ms gives 1.80 s and one of 500 ms 2.17 s, so a new cap would only fit the test's one sequence of losses. |
| C10 | a backup's old removal | Mended in 6ffd9910. The test again requires that it is sent. |
| C11 | a used link's key, and a bound rowid | Both expected failures are back. |
| C12 | a key that was withheld from a suspended device | It now excuses a missing key only on a device that was suspended. It still does so for any epoch, and excuses anyone's request for a key. |
| C15 | writes and changes may swap | The lab makes no change of rights. The simulation still asks for no cause, which only `items_that_nothing_holds_back_enter_the_log_as_they_were_made` does. |
| C16 | consent | A suspension stands for a revocation only while consent is needed. The large stores of the promise check and the trial still have it off. |
| C17 | deleted tests | Open. Nearly all that `migration_chain.rs` and `retired_keys.rs` lost were about writes that others gave back. The simulation still raises no format. |
| C18 | the mutant of a failed shortcut | Open. No seed was sought for it. |
| C19 | smaller limits | Unchanged. |

**What a rejected write keeps.** The checker guessed from a write's content that it was strict, or an update of a key. The app now says so.
A missing delete must descend from a kept one, by the rows that its transaction saw. Only a write that set nothing but a key may keep nothing but both keys.

**What went with format 8's inference.** The simulation's model copied the fold's limits: UUID keys, rows with equal values, and the retention. It also counted a swap's children where it now names them.
A rejected replacement could keep other changes than it was made with, and the promise check tried two answers for a forgotten row. [None of that is left](checking-row-identity.md).
Seed 1300703 failed by one of that model's rules, and holds now, although its story has changed too.

**A row that is moved away and back** is another row, with the same label. If the record does not show that a write's author had read the return, the promise check takes the verdict's word for which row she meant.
A delete that misses its row still applies, so that word was not enough. Where the record shows that her device had not read the return, the model now requires that she missed the row.

**Seeds 0 to 999** ran with the narrower excuses on 2fba23e5, and none failed by one of them. Seeds 47 and 536 failed, as they did without the change.
The eight seeds that failed at 81ace2fc all held. That proves little, since the stories have changed: `passes_over` still takes any missing key for a withheld one (803782), and `expel` does not ask whether its admin would inherit the circle (800840).

**Quiet circles.** With a retention of half a second, every sync was once seen to log a forgetting for each circle. An entry that would only renew records is no longer made. With four circles that had set-aside rows and nulled references, the log stopped growing after the second round of syncs, and had the same end eight rounds later.

**0adc2e38** loosens nothing. It lengthens the story of files by about a third, and repeats an operator's order in fewer cases.

**What failed.** The promise check was made to try a plain `restart`, and to pass `--destroy` only if the status said `loss`. In its one run, seed 9701 with `--behind`, it never did pass it.
The admin's syncs failed for 60 s, and a sleeping device's write was still pending at its last sync, which comes before `restart --end`. The cause was not found, so the check is as it was.

## Three more, from seeds 340 and 878 and the token test

Each was read by someone who did not write it.

- **A voided epoch's links** count as showing earlier keys only if a later opening leads to that epoch. The checker had demanded an erasure that P237 forbids.
- **A circle is written off** if all remedies have failed, no reader has its rows, and its only route needs a reset that the relay must refuse, since a trimmed log depends on that epoch.
- **A token may be there twice after a lost log** if a lost write had given the row another key, the old row has been changed since, and the reader lists the delete as `ChangedSinceRead`.
