# Live queries

**The problem.** The first bindings ran every watched query again after every command and every event, and saw nothing
that another process committed.

**Which tables have changed** comes from the preupdate hook, which captures already use. It notes names only while a
query is being watched. Three things pass it by, and each counts as a change to everything: emptying a table without
visiting its rows, an exchange of b-trees or other change to the schema, and another process's commit.

**Which tables a query reads** comes from its compiled program (`OpenRead` root pages), and not from the authorizer, which
is asked about the columns that an expression names and so can miss a table that is only joined with `USING`.

**No flicker.** A rebase touches the rows of every undecided write. It is one transaction, and a result that equals the
last is dropped, so it costs a run of the query and no call.

**Other processes** are polled, by `data_version` every 20 ms. Not built: a counter for each table on disk, which would
say what they changed and add a page to every commit, watched or not.

**Who calls back.** The thread that committed does, unless another is at it already and will go round once more. Making
it wait instead would let `execute` promise that the screen is up to date, but deadlocks a callback that drops
`Following`. Events are queued under the database's lock, or `saved` could overtake `pending`.

**What went wrong.** In 5 of 1,000 seeds the simulation found a watched search index in another order than a fresh read:
the scrub after a purge builds the index again, and did not refresh live queries. Those 1,000 seeds compared 69,995 live
results with fresh reads.
