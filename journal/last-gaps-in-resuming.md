# Three gaps in resuming, and three ways to stay closed

## A circle resumed from older rows

A copy of a circle was no source if one device had written both to it and to the store after the store's cut. Only one write to both ties the copy to the lost part.

| option | result |
| --- | --- |
| Drop the test | A write could be in a circle and missing from the store, which limit B does not allow. |
| Compare the author's two latest sequence numbers | It misses a spanning write that has a later write behind it. |
| A record on the device, made as it folds | A device that loads a checkpoint would not have it. |
| One more column of the authors' numbers: where she last spanned the two | Chosen. It costs a write no statement, and a circle's checkpoint carries it from format 7. |

A checkpoint or folder from before format 7 has no such column, and gets the wide test. The new scene fails with the wide test. It passes without the checkpoint's column, so nothing yet shows that column's effect.

The larger checkpoints changed the timing of seed 245, which then showed an older bug. A circle whose shortcut began with a full checkpoint lost its position, and so skipped the store's later deletes. The position is now set again after the import.

## One backup resumed twice

A resume bore the id of the admin's request. If her device never read the entry, it signed the same one for the next restore, and a device that had followed the first took the second for a replay.
A new id for each signature would leave the request with no way to know its entry. A random position would be the relay's word. So the signer puts a nonce in the `Resume`, and rosters no longer keep the id.

## A dropped write that passed for applied

After a resume a device cannot count its own writes until it has settled them all. With nothing to compare, a loaded write was taken to be there.
Starting the count earlier would have been a third special case. Now such a write needs the proof that [recovery already uses](own-writes-after-a-resume.md): the audience's hash chain must run through its id. Otherwise it ends with `NoVerdict`.

**A wrong guess:** that any write during a recovery shows the bug. The first test passed without the fix, since its device had loaded the source's checkpoint, and had counted from that.

## Stores and circles that stay closed

Each seed has two or three losses in a row. The causes are read from the traces.

| seed, before the nonce | cause |
| --- | --- |
| 4245, 6567 | A returned snapshot's horizon is past the backup, and the only source never publishes. That is limit D. The simulation's operator does not restore the backup again, as the manual says. |
| 2928 | `restart --end` resumed a circle from the log alone, at 24. The store's source had reference history only after 38, so nobody can replay the circle. |
| 98 of `restores` | A folder that holds one resume is copied back, after devices have left that history for another. The relay says that it has resumed since they parted, so it does not stop. They rightly refuse to go back. |

- **4245 is [fixed](bugs/seeds-15-a-source-revokes-itself.md).** Its source had revoked itself.
- **6567 is limit D, and the manual's remedy is tested:** restoring again opens the store. The first scene for it was wrong. It expected the admin to have no rows in view, but she was level with the source, and so keeps them.
  It now checks that her write waits until the second restore. The seed itself had stopped failing by be17713d, with no fix aimed at it.
- **2928 is [fixed](bugs/seeds-14-a-circle-resumes-below-the-reference-history.md).** Such a circle now waits for a member. If no member's copy is a source, it [stays closed](bugs/resume-2-a-circle-with-no-source-stays-closed.md).
- **The copied-back folder has a tested remedy:** `restore` from it (`restoring/scenes/reopening.rs`).
- **6270** is a gap in the story: the only device with a circle's key is lost.

## The model's variants

Nine of the 21 are mutants that seeds catch. The mirror's two, `catches_up` and `rosters_wait`, cannot be, since the simulation has no mirror.

The other ten can all be expressed in the product. They were built into one program, with a variable to choose among them, and each was run against all the scenes.
Each also had four minutes of the story's seeds on an overloaded machine, in which none failed. A mutant needs a seed that catches it, so none of them is in the list.

| variant | edit | scene that fails |
| --- | --- | --- |
| `new_key` | `enact_recovery` closes no epoch | `a_change_that_one_resume_has_left_out_…` |
| `lost_stays_lost` | `settle_sent` clears the write's loss | `a_write_that_had_lost_loses_again_…` |
| `same_schema` | `fate_of` ignores the needed schemas | `a_write_is_not_sent_again_under_a_migration_…` |
| `hash_of_writes` | `strike_if_back` compares only counts | `a_copys_write_is_not_taken_for_its_originals` |
| `compare_adds` | `newcomers` accepts any known name | `a_member_whom_the_removed_manager_has_promoted_…` |
| `never_cuts_the_log` | `merge` takes a resume with any cut | none |
| `rows_need_their_roster` | `Candidates::new` ignores a copy's rosters | none |
| `doubt_keeps_rows` | `lists::review` ignores doubt | none |
| `revocation_reaches_circles` | `doubts::raise` adds no circles | none |
| `lost_resume_counts` | `raises_doubt` is false for a recovery's changes | none |

The last five now have scenes, in `restoring/scenes/rules.rs`. No other suite was run against these edits.

## Timing

`circlestore-lab resume` loses a day of 3,000 whole devices in 800 circles, and times the recovery. **The target of 60 s is missed.**
It ran three times at da9a3df4, with all devices and the relay on 32 cores, and a limit of 330 s for each run. That limit was too short, so no run reached its check of the rows.

| run | result |
| --- | --- |
| 1 | The store took no write in the 70 s that were left after `restart`. |
| 2 | The disk filled up during the setup, probably with the first run's folders. |
| 3 | 360,000 writes were lost, and the store took writes after 73.5 s. Not every device had saved a new one by 97 s. |

The runs kept about 19 cores busy on average, so the devices may have waited for each other. That was not traced.

Two later runs reached the check of the rows, and passed it. Each ran once, with its folders in memory, on a machine that was busy with other work.

| flags | build | writes lost | the store takes writes | every device that is there has saved one | rows checked |
| --- | --- | --- | --- | --- | --- |
| `--devices 1000 --circles 260 --writes 30` | release | 30,000 | 6.8 s | 23.1 s | 32,283 |
| `--devices 36 --circles 6 --writes 60 --away 2 --retention 10s --wait 8` | debug | 2,304 | 0.1 s | 4.1 s | 2,346 |

In the second, every audience had been trimmed past the backup, and two teams returned only afterwards. No such run has been made with 1,000 devices.
