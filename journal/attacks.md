# What an independent attack found

**The problem.** The simulation's liars tell the lies that its authors thought of. So a reviewer who had written none of
the code read it as each party in turn, guessed what should break, and staged each guess against real devices and a
real relay before changing anything. [Attacks tried](attacks-tried.md) lists the results.

Most of what worked was of three kinds, and none was in the cryptography or in the fold's verdicts.

## The schema is code that runs on members' devices

The rules kept an outsider from *seeing* a circle, and nothing kept an admin from *sending a program* to those who see it.
One migration, `CREATE TRIGGER … INSERT INTO notice SELECT … FROM note`, put a circle's rows into the store at a member's
next write. A keeper could do the same through the schema in a checkpoint.

| option | why not, or why |
| --- | --- |
| refuse a write whose triggers touch two audiences | It needs no rule on the schema, but forbids honest triggers such as a visit count, and misses a copy into the admin's own circle made during a write to that circle. |
| ask SQLite's authorizer what a trigger reads | It is exact, but a verdict must not depend on one build's query planner. |
| **a trigger that writes may reach only private tables as new as itself** | Chosen. It goes by words, so it refuses too much: a column named like a circle's table counts. |

The check by words later failed, and [was replaced](confinement.md) by the second option.

The price is that an `updated_at` trigger cannot be added to an existing circle table. Three of the project's own tests
had migrations that are now refused, and were changed. Renaming was a second way in, with no trigger at all: a store
table that takes a circle table's name gets the app's next insert.

That left a keeper the tables that migrations made: her checkpoint could make the same table with a trigger beside it, for a new
device or one that jumped. The log's signed entry is of no use to a loader, since it is trimmed and sealed under a key that may be gone. Having the
relay vouch for each migration's hash would also bind admins, but shows it a hash of guessable text. So a migration is signed
a second time, inside its write, and checkpoints carry that original. A loader verifies each against the roster.

## Work that others can cause went ahead of the outbox

Answering asks for keys came before the outbox, and a removal waited behind writes that needed an epoch. Either let one
member keep an admin from revoking her, which was the stated remedy for every such nuisance.

The first test of the asks passed on the unfixed code: with one epoch, each answer emptied the list before the next ask.
With two it failed. The first fix for epochs counted only refusals as setbacks, and a second attack got round it: a member
who follows each honest opening with one that has no wraps causes no refusal at all. Openings now count too. A third
came with a later change, which made a device that lacks a key connect again at each opening: it never got as far as sending.

Pacing openings at the relay was considered and not built: it would also delay honest removals.

## Witnesses check a digest, and loaders need chunks

A manifest with the true digest and nothing behind it is disputed by no witness. A loader refused it by position, but a
manifest with no runs had no position to refuse, and the 65th refusal pushed out the first. Both loops were endless.

## One write under two numbers

Readers knew a repeat by its number, and a write's number is not fixed: it rises when an opening goes before it, or when a
receipt says that a copy of the device has used it. Receipts are unsigned, so a relay can collect any number of validly
signed copies. In the test, `masks = masks - 1` took 10 to 8. The second and the last option were built, the rest weighed on paper.

| option | why not, or why |
| --- | --- |
| readers remember each author's recent ids | Up to 512 ids an author in every checkpoint, and false receipts can move a write further than any window. |
| the author looks its own writes up in its outbox | It detects, and other readers still apply both copies. It stays, since only the author knows whom to blame. |
| each part names its author's last number in that audience, and receipts come with the signed entry | A new greeting. And a trimmed entry cannot be shown, so after a jump the device is back to the relay's word. |
| a count that is fixed when the write is made | Two copies of a device give one count to different writes, and one of those would be lost. |
| ids come in series, one for each opening of the folder, and readers keep each series' latest step | Chosen at the time. The id is already signed and never changes, so it takes no byte on the wire and believes nothing that a relay says. |

That was 0ab29d9. It grew without bound and could cost an honest user a write, so [serials](serials.md) have replaced it.

## Rebuilds, recovery and FTS

A second reviewer read these features and ran each suspicion through the command line, with an admin outside a circle of two.
[Attacks tried](attacks-tried.md) lists what worked. Most had one cause. The rules compared the *text* that a
write runs before and after a migration, and a rebuild can change what unchanged text does. It can change the order of columns, a formula, a default,
a conflict clause, or the rows themselves. Each of those is now part of what is compared.

Can a new constraint be allowed at all? It tests a circle's rows, and apps need it, since every tool's rebuild may add one.

| option | why not, or why |
| --- | --- |
| refuse every new constraint on a circle table | It closes the channel, and no circle table could ever be rebuilt. |
| require `--destroy` | That guards against a slip. A dishonest admin passes the flag. |
| send a write's store part although its circle part breaks the constraint | A write would apply in part. |
| refuse it where the schema's own triggers would publish the result | Chosen. It costs nothing in a schema that has no such trigger. What remains takes the app's own write to the store, or a relay that watches sizes. |

A statement that never ends is still open. A count of SQLite's steps would bound it, but that count may differ between builds, and an admin
could then aim at the limit and split the readers. Running the migration on the admin's device first would catch a slip, and is not built.

These were tried and held: FTS5 and FTS4 indexes after a purge, down to the bytes of the file; upserts with `sum` columns from two devices, also against
a delete; rising keys under compound queries, common table expressions and `RETURNING`; rebuilds of tables with hidden keys; a migration whose
rows break two rules in different orders on two devices; text that is not UTF-8 from a default. So did imports of UTF-16 files, odd values and FTS tables,
and a late joiner's replay over imported parents. The roster's rules for consent, invites and the custodian, the last resort among checkpoints,
and most of the write rules were only read.

## Wrong guesses

- A cover of large manifests should have made an offer too large for a message. The relay already bounds it.
- The first test of a checkpoint older than the ledger passed: the device failed once and recovered, because the manifest
  itself lay under the ledger's start. It is stuck for good only if the ledger's last page falls between pin and manifest.

## A restart makes a device a newcomer again

A later reviewer attacked restarts, and seven attacks worked. They had one cause. A device that rewinds throws away the rosters and the schema that protected it, and kept only a list of who had been out.
Whatever else an admin and a relay put in the restored log, it took as a new device would: a custodian, another table under an old number, a removed manager's accomplice.

| option | why not, or why |
| --- | --- |
| Follow a restored log only if it is a prefix of the device's own. | It would close all of them. But the restored relay accepts writes and roster changes before anyone restarts, and those are saved. |
| Check the restored rosters once, before the rewind. | That was the first design. A relay can show other rosters afterwards, and a thief can act after the check. |
| Distrust whoever was added while a removed member was a manager. | It also removes those whom honest managers added, and a snapshot leaves no such history. |
| **Remember who was in, the custodian, and what created each circle table, and compare for as long as the rewind is remembered.** | Chosen. A newcomer to a circle is accepted if someone who was accepted has signed her add. |

The first version of this dropped the rule for removals that a roster had forgotten, as no longer needed. But the old add is replayed, and its author is accepted. No test had covered that, and one does now.

A device that never had the true history cannot be protected in this way. [security.md](../docs/internals/security/relays.md#a-relay-with-an-admins-help) says what an admin and a relay can show it.

## A table's number is not its identity

The attack on a new phone was thought to need a relay. The next reviewer found two ways without one, and a test read a circle's row from the store by each: a checkpoint with a second migration for the table,
and a reset that voids the first, so that the next table takes its number. The cause is that a circle's data names a table by number, and not by the statements that created it.

| option | why not, or why |
| --- | --- |
| Seal a hash of the table's migration in each circle part and checkpoint. | This is the whole remedy, and it is not built. It changes verdicts, so it protects only rows that are written after a raise, and the admin decides when to raise. It belongs in a later format, in which new stores then start. |
| Remember the tables at a reset, and stop syncing if they differ. | It leaves out a phone that is linked after the reset, and nothing could start the device again. |
| Put a hash in a new version of the code. | An older app could not join. |
| **Put it in the code's seed, remember it before each reset's replay, and refuse the app's writes while a suspect trigger or view exists.** | Chosen. Triggers run only on the writer, so this changes no verdict and no format. A store whose migrations have no such trigger or view never meets it. A seed keeps 144 secret bits. |

It did not protect a newcomer whom the dishonest admin had invited, and it refused honest writes after some resets. [A chain of migrations in the roster](bugs/trust-3-chain-of-migrations.md) has replaced it.

Closed circles got a rule in format 6. A relay alone could have refused such writes in format 5, but an honest older app would then retry for ever, and hold up its outbox.
While a restart is open the rule does not apply. A circle may have been closed between the restore and the restart, and its saved writes must still come back.
