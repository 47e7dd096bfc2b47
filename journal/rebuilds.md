# Migrations that carry data

**The problem.** SQLite cannot change a constraint in place, so every tool emits a create, a copy, a drop and a rename. A test from outside
ran 49 such rebuilds from real apps, and none was accepted. Done by hand, as two migrations and a write, a write that landed between the copy
and the drop applied and then vanished, and no admin could copy the circles that she was not in.

## What the new table is

Only the last design was built. The others were dropped on paper.

| option | why not, or why |
| --- | --- |
| A new table with a new number | Every row is hashed again and travels in the next checkpoint. References, the reference history, versions, search indexes, conflicts and late writes would each need a translation. |
| The old table, with rules that hold for a range of positions | SQLite cannot limit a CHECK or an index to some rows' history, and the columns would not have their declared order. |
| **A new SQLite table that takes over the old one's numbers** | Chosen. A copy that changes no value changes nothing else either. |

The checker follows where each column's values come from, through temporary tables too. A new table that got its primary key unchanged from a
dropped one is its successor. So nothing depends on the names that a tool uses, or on the order of its statements. The price is that a column's
number is no longer its place in SQLite's table.

A replaced table with an audience column stays, empty and hidden. A circle that is replayed later lives in it, under the old rules, and moves
when its replay gets to the migration. The store is never replayed, so its replaced tables are really dropped.

## Who runs the statements

Everyone has the store's rows at the migration's position, so each device's SQLite runs statements on the store's tables as they were written.
The fold then compares the table with a copy from before. Sending the admin's results as a write was the alternative: it would be limited in
size, and would miss the rows that land just before it.

A circle's fold cannot see the store as it was, and must not see other circles. So there a statement may use only its own row. It runs in an
empty database that holds that one row, which makes this true by construction. The same conversion is applied to late writes, so each part
says how many rewrites its author had seen.

Three things could have differed between devices.

- **The clock.** Prisma adds `DEFAULT CURRENT_TIMESTAMP` columns all the time, so refusing it was no option. The admin's device writes its
  time into the text that she signs. Replacing the words in the text was not enough, since `date(x)` reads the clock if `x` holds `'now'`.
- **The order of rows.** Each device has its own rowids where a table has another key. A statement that may depend on order first sorts its tables.
- **Virtual tables.** Looking for them in the compiled program missed those that SQLite optimises away, which compile in one build and not in
  another. They are now hidden while the statement compiles.

## A spanning write that a new rule overtakes

Its sender made sure that its circle's part could not lose. A new CHECK can land first, and outsiders could not learn that the part failed.

| option | why not, or why |
| --- | --- |
| Every spanning write from before the migration loses | It keeps the promise to the letter. But one migration would make a day of offline clock-ins lose, although they keep the new rule. |
| The relay refuses such a write, as it does under a guard | The best outcome, but relays cannot tell a migration from a write. |
| **The write applies, and the circle's part is set aside** | Chosen. Had it landed a moment earlier, the migration would have set the row aside too. |

This is a second case, beside the orphan rule, in which rows of an applied write are never shown. The whole part is set aside, where the
migration would have taken only the rows that break the rule and those beneath them.

## What an admin gains

[The rules](confinement.md) used to forbid any new constraint on a circle's values, because a write that fails tells the admin a bit. Accepting
rebuilds gives that up, and no way was found to have both. What remains forbidden is moving values: to another audience, or to another column
that apps already know. [A later page](migration-limits.md) narrows what is left.

## Real histories

The `migration_histories` example runs each step as written on a store with three rows in each table that would take them. It compares
the columns and rows with plain SQLite's, and has a second device skip the step by a delta checkpoint. The histories came from Django apps
(their SQL, without their Python steps), Redmine on Rails 6.1, Optuna and MLflow on Alembic, Actual, promptfoo on Drizzle, and one small app each
on Prisma and Room. None has an audience column.

| | histories | steps that pass | of those that copy a table |
| --- | --- | --- | --- |
| used while building | 14 | 583 of 583 | 182 of 182 |
| first run at the end | 7 | 143 of 143 | 38 of 38 |

Ten of the first group's steps ran on empty tables, because SQLite refuses them on the made-up rows. Seven more, which SQLite refuses
even then, are not counted. Generated steps are regular, so these figures say little of those that people write. Of 44 steps that were written to
be awkward, 31 passed. These still fail, all but the last two by name:

- `random()`, recursive queries, views, `sqlite_sequence` as a source, and names that start with `temp.`;
- a reference that is left without its parent, its key or its type until a later step;
- `*` in a join, after a `DROP COLUMN`;
- a backfill that counts on a trigger, since none fires ([it is now refused by name](bugs/admitted-p-backfills-and-large-undos.md));
- new integer keys that count on the order in which rows were inserted.

Those histories are not in the repository. After the rules of format 6 were added, a new one was made from Django's own apps, Wagtail, django-allauth, django-taggit and django-celery-beat.
All 133 of its steps passed, with the 71 that copy a table. Some ran on empty tables, for the same reason as above.

## What it costs

The `migration_speed` example with 2 million rows of about 110 bytes: a release build, unencrypted, in memory-backed files, one run at a load of
about 100 on 32 cores. An earlier run at a load of 80 took 13 s where this one took 24. The process never used more than 21 MB.

| rebuild | a table of the store's | 2,000 circles | plain SQLite |
| --- | --- | --- | --- |
| no value changes | 1.4 s | 2.0 s | 1.2 to 1.5 s |
| one row in a hundred changes | 6.2 s | 24 s | 1.1 to 2.2 s |
| every row changes | 10 s | 18 s | 1.3 to 1.7 s |

Circles' rows took 8.2 s with no change, until they were first tried in one statement for each circle. The copy itself is never skipped. All of it
holds the write lock. Deletes do take memory for each row that something references.

## The simulation

Its oracle runs the rebuild in plain SQLite, really drops the old table, and adds one to late writes' values by itself. It found no fault in
the fold. Reading its workload did show one: every migration's conflicts had the same write id, so restoring one's would have dismissed the others'.
A written test found that an index's expression that failed on a row stopped the device, where it should have made the migration lose.
