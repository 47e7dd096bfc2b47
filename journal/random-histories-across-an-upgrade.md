# Random histories across an upgrade

Several fixes change the fold for new migrations only, and promise that existing logs replay as they did. This was tried through the command line, by a script that is not in the repository.

Each history had an admin outside a circle and two members, who wrote offline and synced at random. Its 90 steps were writes, migrations, undos, restores and dismissals, and it had two rounds of checkpoints.
The migrations converted, renamed, added and dropped columns, copied rows out and back, and rebuilt a table with another collation of its key or with a conflict clause.

| histories | program | retention |
| --- | --- | --- |
| 70 | e911abe3 for 50 steps, and then this version on the same folders and the same relay's data | 7 days |
| 20 | this version | 7 days |
| 24 | this version | 3 s |

At the switch, a new device read the log again from its start, and had to show the rows and conflicts that the old program had shown. Writes that were pending stayed in their outboxes.
At the end these joined too: a device that was offered checkpoints, one that read the log again, and a user outside the circle. Another had slept through much of the history.
All had to have the same rows, conflicts and digests, and to pass `doctor`. None failed.

About 80 ordinary statements and migrations were also run on both programs. The only new refusals were those of [admitted-p](bugs/admitted-p-backfills-and-large-undos.md) and [rows-15](bugs/rows-15-smaller-wrong-answers.md).
