# What a migration may cost, and what it may show

## Work

**The problem.** A table of ten rows, joined with itself twenty times in a backfill, stopped every device for good. A limit on time would make the verdict depend on the machine.

| option | why not, or why |
| --- | --- |
| Multiply the sizes of the tables that a statement joins. | It needs no plan. But it refuses an indexed join of two million rows, which is the usual backfill. |
| Try the statement first in a second database. | It doubles the work, and that database would be unencrypted or in memory. |
| Let an admin withdraw a migration later. | Fast devices have applied it by then. |
| **Count SQLite's steps on the store's rows, and limit by its text whatever runs on circles' rows.** | Chosen. |

A count of steps depends on the plan. So the verdict is not independent of the plan: the plan is the same everywhere. Migrations already relied on that, since a statement's result can depend on the order of rows.
Every build has [one SQLite](one-dialect.md), the statistics are fixed, and compile options that add steps are now refused. A test finds the size at which a migration begins to lose, on two devices that got their
rows in opposite orders and hold different circles.

A step can handle a value of any length, and SQLite does not say how long. So every step of a query is charged as if it handled the longest value that the query can have had so far. The stored values are
measured beforehand. Each call that can make a long value is wrapped in a function that measures the result, and what `||` can add is told from the text. That is unfair to a large table with one long row, so a
statement with a single loop is weighed by its text instead. The wrapping also hides an index on such a call, as on `replace(phone, ' ', '')`, from a migration's queries. One on `lower(…)` or on a JSON path still serves.

### Three things that went wrong

- At first a query was tried under a low `SQLITE_LIMIT_LENGTH` at a low price, and again under higher ones. A reviewer read SQLite's source, and found that it checks that limit only when it must allocate. With values of
  1,100 bytes, one migration applied on one device and lost on two others: one had smaller pages, and one had more statements prepared. Other limits, or a margin, would only have moved the lengths at which that happens.
- SQLite can stop a statement that writes only by rolling back the whole transaction, which here holds a batch of the log. The device now remembers the migration, connects again, and lets it lose without running it.
- At first steps were charged when SQLite reported them, after each thousand. The test with one `instr` of two huge values then never ended. Each thousand is now paid for in advance.

### What honest migrations pay

All 726 real steps of [the histories](rebuilds.md#real-histories) still pass, and the same 45 of 47 real schemas are accepted. These are single runs of the `migration_speed` example on two million rows of the store's.
It was a test build with an optimised SQLite, on 32 cores at a load of about 100, so they show that such migrations fit and little about their speed.

| migration | here | plain SQLite |
| --- | --- | --- |
| a rebuild that changes no value | 4.7 s | 3.8 s |
| a rebuild that changes every row | 15.9 s | 1.4 s |
| an indexed subquery for every row | 17.5 s | 3.2 s |

A test finds the step at which a migration of eight kinds of query begins to lose, in Chromium and in Node. The two agree, to within the thousand steps by which they are counted.

## What stored rows can show

**The problem.** Existing apps need new constraints and backfills, and those can test a circle's secrets. An admin could fill a column with a megabyte wherever a note has some word, and a relay could count the matches in the next checkpoint.

| option | why not, or why |
| --- | --- |
| Refuse both on circle tables. | It closes everything, and most real migrations of such a table would fail. |
| Pad each checkpoint to a size that follows from the circle before the migration. | It would show nothing. But later checkpoints must stay padded by the same amount, so that would be shared state, and compression would have to go. Not built. |
| Pad each chunk by itself. | A large circle would show a few bits for every chunk. |
| **Bound a row's growth, and pad a whole run to a power of two.** | Chosen. A relay sees one small number. |

Padding begins only with the first such migration, and costs up to twice the bytes, or 32 KiB for a small checkpoint. It does not close the channel: an admin who knows a circle's size can still place it at a boundary, and learn
one bit from each migration. The most that a run can show is which of 16 sizes it has, up to 1 GiB, so 4 bits.

The channel through writes that fail is inherent in all-or-nothing. It carries one bit for each spanning transaction on that table, and the member sees each failure by name. Time is bounded and not padded.
[security.md](../docs/internals/security/admins.md#what-a-migration-of-a-circle-table-tells-an-admin) states all three. So that none is used in secret, members' devices list each such migration.

## Triggers between circles, and aliases

SQLite reports that a trigger writes a circle table, but not for which circle. Treating every such trigger as one that publishes would forbid rebuilding any table with a history trigger. So it is taken to cross unless its text ties each table to
`new.circle`. A mistake in that reading can refuse too much, and only a few plain forms are let through.

A name that a new column has captured from an alias cannot be found by the authorizer: behind `SELECT *` it reports the same reads either way. So the statement is compiled on empty tables with and without the name, and the two programs are compared.
That happens once for each text, and only if a name that some table has gained or lost could be an alias in it.
