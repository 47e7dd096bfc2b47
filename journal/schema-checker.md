# The schema checker

The checker is part of the fold: each device runs it on the schema and on each migration, and an admin who signed them
may be dishonest. It must give the same answer everywhere, end, and never crash.

## Who parses

| option | against it |
| --- | --- |
| SQLite's pragmas alone | they do not show CHECKs, formulas, index expressions or ON CONFLICT clauses |
| `sqlite3-parser` alone | its README lists "do not panic while parsing" as still to do, and a panic cannot be caught in wasm; it does not resolve names; its lexer differs from SQLite's on byte order marks and on `$a(…)` |
| **both** | two parsers must agree |

An empty in-memory SQLite runs each definition first, and the parser sees only the tables and indexes that SQLite
accepted. Both get the text with comments blanked. Devices run the app's own tokens with a few spliced in, not a printed
syntax tree, so that no bug in a printer can change a constraint. Larkspur takes 3 ms to check, and Chinook with its
600 KB of rows 18 ms.

SQLite refuses `random()` in an index by itself, under no name of ours and before the table's other faults are seen. The
scratch database therefore declares every unknown function as deterministic, and the checker refuses it afterwards from a
list of those that are allowed.

## Wrong guess: SQLite's limits bound the work

The first version (1833fd9) limited size, parentheses and expression depth. Of 23 hostile schemas written to try it, 7
ran past 15 s, 6 took 5 to 12 s (three of them until a 3 GB limit on memory stopped them), and one overflowed the stack.

- `0 AND a AND a …` is folded to `0` before SQLite measures its depth, so my own recursion met a tree 100,000 deep.
- Views that each read the last one twice, subqueries that each use a column four times, and generated columns that each
  read the last one twice all grow exponentially inside the compiler.
- A limit on opcodes stopped the generated columns (9 s became 25 ms), but not 2,000 such tables in a row, and a chain of
  45 long formulas still overflowed SQLite's stack.

`expansion.rs` now estimates the growth from tokens before SQLite is asked. The slowest of 36 such schemas now takes 1 to 2 s.
This closes the cases that I could think of; it is not a proof.

Views and triggers are compiled at all because SQLite accepts a trigger that names a missing table, and then refuses every
write to the trigger's table. I first took this check to protect the fold as well, whose statements compile triggers even
though the guard keeps them from firing. It does not: a trigger can compile here and not on a device whose system tables
have another column. The fold then called the failure `CheckFailed`, on that device alone. It now tries a failed statement
again with triggers switched off.

## Every table is WITHOUT ROWID

This was [later reversed](importing.md#the-size-of-a-file).

It is the only way to give an `INTEGER PRIMARY KEY` a default. For other tables it was a choice. 200,000 notes in one
circle, key `(circle, id)`, one more index, a 16 MB cache, no fsync; one run on a busy machine:

| note | layout | insert all | update one | file |
| --- | --- | --- | --- | --- |
| 80 bytes | rowid | 0.53 s | 7.1 µs | 71 MB |
| | without | 0.49 s | 5.7 µs | 66 MB |
| 600 bytes | rowid | 0.70 s | 8.6 µs | 196 MB |
| | without | 0.87 s | 10.3 µs | 187 MB |
| 2,000 bytes | rowid | 1.99 s | 10.4 µs | 853 MB |
| | without | 2.62 s | 38.6 µs | 959 MB |

It wins a little on small rows and loses on large ones. I kept it for what it rules out: a NULL key, and a rowid that
differs between devices and that an app would come to rely on.

It had a cost that I did not foresee. A test of query plans showed SQLite answering `circle = ? AND visit = ?` by reading
the whole circle through the primary key, although an index on both columns existed: without statistics it guesses ten
rows to a circle. On the 80-byte notes that query took 24 ms. With one row in `sqlite_stat1` for each index that starts
with the audience column, it takes 17 µs. The installation writes those rows, which serves the app's queries as well as
the fold's.

## Nulled columns: prove it, or refuse

Refusing every CHECK or index that reads a column which an outsider's delete can null is simple, but would refuse
`UNIQUE … WHERE carer IS NOT NULL` and `CHECK (length(carer) > 0)`. `nulling.rs` works out which truth values an expression
can have once the column is NULL. A test builds random expressions, and wherever the checker accepts one, nulls the
column in SQLite over a grid of rows. 60,000 seeds found no failure, and neither did 60,000 mutated schemas.

## Migrations keep old verdicts

A device that joins a circle replays old writes under today's tables. So besides never failing on rows, a migration must
not change any earlier verdict. That rules out things that look harmless:

- Dropping a unique index, or one on `json(x)`: a write to a circle that lost to it would now apply. The
  store is never replayed under later tables; see [migrations.md](migrations.md).
- Referencing a column that could be updated until now: an older update to it would become illegal.
- `ADD COLUMN x TEXT DEFAULT 1.50`. SQLite fills in older rows by one route and new rows by another, and here they
  differ, so a device that held the row and one that replayed it would disagree. The checker tries each added column on
  a row of either kind, and compares.

A `Schema` keeps its definitions, and a migration is checked by reading them all again with the new text on top. That is
one code path, and a new cascade that reaches an old RESTRICT is found like any other. Each migration costs a whole check.
