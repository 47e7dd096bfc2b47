# admitted-5: one migration stopped every device for good

Status: partly fixed.

**How it showed.** A backfill that joined ten rows with themselves twenty times ran for ever on every device. A modified client could also stop them all by starting a migration with `PRAGMA circlestore_edition = 99`, and a keeper by claiming that in a checkpoint.

**The cause.** Nothing bounded a migration's work, and a claim of a later edition was taken on its author's word.

**What is fixed.** [Budgets](../migration-limits.md) make the endless backfill lose as `TooCostly`. From store format 6, a later edition needs a later format, and relays admit a raise only to one that they know. So the false claim loses, and the checkpoint is refused.

One run of a search index's query could also give five million entries of any length, all held in memory at every commit. A join that lacks its condition was enough.
A run now keeps only the first entry for each rowid, which is all that the index takes (`entries` in `local/search.rs`). Entries with rowids of their own are still all held, however long.

**What is not.** These take a migration that is built for the purpose. [The security model](../../docs/internals/security/admins.md#what-an-admin-can-do) lists them.

- The budget counts steps, so on millions of rows a migration can take hours, or sort more than a device has room for.
- One call of a function cannot be interrupted. In a search index's query it can hang a device while it syncs.

No rule can stop the first and spare honest apps. A backfill of two million rows needs its steps, and a verdict cannot depend on how long a step takes on one device.

For the second, a limit on lengths was built and taken out again. It ran an index's query with `SQLITE_LIMIT_LENGTH` at 2 MiB, which is the size of one write, so a lower one would leave out honest values. It failed in two ways, measured on a busy machine with one stored value of 1 MB:

- One call of `instr` still took 73 seconds, and a query can make as many as it likes.
- A list of linear functions would not help. 3,000 calls of `upper` took 16 seconds, and one commit's budget has steps for millions.

Patterns are limited to 2,000 bytes already. So each call must be charged for its own arguments, also inside views, and a device must list the rows that it leaves out. Today it leaves out silently those that are beyond the budget of steps.

Pricing its steps by the length of its values was built too, and taken out. The query ran under a limit on lengths of 2 KiB, and again under higher ones at a higher price for each step, until its values fitted.
A view that copies a value of 1 MB five million times then stopped after 1.5 seconds. Without the price it was still running after a minute.
But an honest view of 50,000 short rows and one of 1 MB got an empty index, with no error. SQLite does not say which steps handle the long value, so the two look alike. That is a wrong answer with nobody dishonest.
So **a search index that is built to be slow can still keep an app from committing.**

These other remedies were weighed, and not built.

| option | why not |
| --- | --- |
| A roster change that abandons a migration. | A device must then be able to break off a migration, which one long call still prevents. It could be allowed only until the migration is [anchored](trust-3-chain-of-migrations.md). |
| Refuse an index's query by its text. | Joins over long stored values are as slow, and real apps' indexes have joins. Old logs must replay, so the rule would need a mark in the migration, which a modified program would leave out. |
| Replace `instr`, `replace` and the like by functions that can be stopped. | CHECKs and migrations use them too, so any difference from SQLite's would change verdicts. It is the most promising, if each passes its call on to SQLite. |
| Limit an index's query by time. | A slow or suspended phone would silently leave rows out of its index. |

**The tests.** `a_migration_that_claims_a_later_edition_stops_devices_only_in_a_store_of_format_5`, in `circlestore/tests/attacks/migration_chain.rs`. The budgets' are in `rows/tests/fold/costs.rs`, as is `a_search_index_holds_no_more_text_if_its_join_lacks_a_condition`, which fails if repeats are kept. `a_search_index_whose_query_can_spend_hours_in_one_call_is_refused`, in `rows/tests/schema/confinement.rs`, is expected to fail.

**The cost.** A new merge rule, or any other new edition, now needs a new store format.

**Attacked.** The first fix for the memory was a bound on the text of one run. Staged: it emptied an honest index, which is [large-2](large-2-a-long-row-empties-an-index.md). It was taken out.

It is known as K44. The attempts above are all that were made.
