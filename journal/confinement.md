# Keeping migrations out of circles

**The problem.** The [first rule](attacks.md) went by words, and applied only to triggers that write. A test from outside copied
a circle's notes with two triggers. One wrote every guess into a store table and read no circle. The other read the circle, wrote
nothing, and skipped the wrong guesses with `RAISE(IGNORE)`.

| option | why not, or why |
| --- | --- |
| count `RAISE(IGNORE)` as a write | `RAISE(ABORT)` tells a bit too, and so does `json('{')`. The list has no end. |
| watch the triggers as they run, and refuse the app's write | The refusal is itself the bit. |
| **a write that touches an older circle table may run only the code that it ran before** | Chosen. It does not ask what the code does. |

The checker already compiled each write that has a trigger. It now keeps what SQLite reports meanwhile, and compares that with the
report for the previous schema. Comparing, and not just asking how old each trigger is, also catches a dropped filter, and a rename
that makes a name in an old trigger mean a private column.

The authorizer had been passed over because a verdict must not depend on one build's planner. All builds now have
[one SQLite](one-dialect.md).

## Wrong guess: the authorizer reports every read

It does not report a table that is joined by `USING` or `NATURAL` and not otherwise read. `word JOIN note USING (body)` tests a whole
dictionary against a circle unseen. So the checker also reads the compiled program for the b-trees that it opens. That alone would
miss the columns of `new` and `old`, and the views.

## The price

A trigger that only checks can no longer be added to an existing circle table, nor can one of several triggers that write be dropped
alone. A circle table cannot be dropped and made again under its name with a CHECK or a reference, and an existing column cannot take
a name that another has had. Each needs a new name, or a check in the app. (A [rebuild](rebuilds.md) may now add constraints.) In return, a store's column that is named like a circle
table no longer counts as that table.

## Through the app's own statements

A second attack, by someone who had not written the rule, found five ways to make an app publish a circle's values. Each changes what a name means.

| attack | now |
| --- | --- |
| replace a view that counts notes by one that lists them | A view that shows a circle table is compared like a write. |
| rename a circle table, and give its name to a view that swaps two columns | Only a view that changes nothing may stand in. |
| let a new table take over a circle table's name, and show that one under a store view's name | It counts as the older table. |
| rename a store column away, and a circle's column to its name | The second of the two renames is refused. |
| give a store column the name of a circle's, so that a `NATURAL` join compares them | Refused for views and triggers. An app's statement fails. |

Refusing every new column that shares a name with a circle's would have closed the last one in the migration. But names such as `id` and `status`
are everywhere, and `NATURAL` joins are rare, so the cost is put on those. An unqualified name in a subquery is not treated that way, because such
names are in nearly every statement.

[security.md](../docs/internals/security.md#limits) lists what remains. All of it needs the app's own SQL, or an earlier trigger, to carry the bit.

## Unqualified names after all

Such names are in nearly every statement, so a rule by words would refuse too much: `status` is added to a store table, and every query that mentions a
circle's `status` beside it fails.

| option | why not, or why |
| --- | --- |
| refuse the migration | It does not know the app's statements, and tables share names all the time. |
| compile the statement under each earlier schema, and compare | Exact, but it needs a database for each schema on every device. |
| **follow SQLite's order of lookup over the statement's tokens** | Chosen. A statement fails only if the name could have meant another table's column. |

The schema records when each table first had each name, and whether it ever lost it. From that it knows the few names that can have changed their meaning,
and a statement with none of them in its text is not looked at. An app that is written after the migration is refused too, since nothing says which schema a
statement was written for. The message says which name to qualify.

The bit that an admin learns from a failure cannot be closed, and [security.md](../docs/internals/security/admins.md#what-a-failure-tells-an-admin) says what an app can do.
