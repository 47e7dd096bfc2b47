# One format is written

## The problem

Version 6 wrote formats 5 and 6, spoke wire versions 5 and 603, and chose rules in three ways: by the store's format, by the format that a write named, and by marks that an author put in a salt or a list of keys.
The last two let a dishonest author pick the rules from before a fix. Several bug files had stopped at "this needs a new format". And a store stayed in format 5 until an admin raised it, which nothing told her to do.

## The decision

- One `Rules` value, with a named field for each rule, is made from the store's format at an entry's position.
- Only format 7 is written. Any device raises an older store before it sends anything else.
- Old data opens, and old programs are not served.

## Options, and what went wrong

**The version's number.** It cannot be 7 on the wire or in a mark. Version 6 said 603, takes the lower of two numbers, and refuses only higher marks. So 7 is given as 700.

**Who raises.** An admin's device alone would leave a store under the old rules for as long as she is away, and keep the old writers alive meanwhile. The worry about letting anyone raise was the migrations of format 5, which only an admin can anchor.
No write waits for that, which a run with the old program confirmed: a newly joined user raised a store of format 5 that had a migration, and a member's pending write to a circle applied before the admin came back.
The raise is exempt from budgets, since a revocation waits behind it.

**A rolling upgrade of a cluster.** Version 6 let old and new relays serve one store for an hour. That needed every new message and record to have an old form. Now a new relay serves nobody until the last old one has gone.
The cost is a pause: in one run of `./run upgrade`, with 12 devices and a six-second wait, 18 s passed from the first relay's restart to the raise. Devices go on offline. All 1,459 writes of that run, 396 of them pending at an update, ended up exactly once.

**The marks.** New variants of a migration's terms and of a circle's first entry would have been cleaner. But pending migrations have the old terms, and the chain of heads covers them. Requiring the latest mark from format 7 on takes one line for each, and leaves an author the same lack of choice.

**Tentative writes.** They are folded by the newest rules even before the raise, since that is how they will be judged. A write that the old library had already got into the log must then not be confirmed in place, because its tentative fold went by other rules.

**A row's new parent (admitted-y).** The first plan covered only references into the store. That is not enough: the orphan rule also takes a row whose parent in the circle is missing, and repointing an unprotected row sets aside the protected ones that hang on it.
So the rule covers every cascading reference of a circle's row, and its descendants. It costs an honest member the right to move a row that she may update and not delete. It landed before the simulation's model knew of it, and six seeds in 400 then failed.

**The order of columns (migrations-7).** Asking for `--destroy` would not bind an admin. A refusal does, and costs the rebuilds of tools that put a new column in the middle. Dropping a column still moves the later ones up.

**A copy that cannot check (admitted-u).** A checkpoint that also holds the other copy's writes cannot be compared with what this copy has sent. Taking the relay's word can show a dropped write as `applied`. `NoVerdict` broke the promise that every write ends.
So it ends as `unknown`. An honest backup pays for that whenever its original has written on and it catches up by a checkpoint. Searching the relay's receipts for a subset that explains the hash would spare small cases, and was not built.

**Entry numbers (fresh-5).** Reserving numbers in blocks does not tell a power cut from a restore, since a backup holds the reservation too. What matters is that a cut cannot take back more entries than the relay has receipts for. So the device syncs its disk more often.

**The size of a lost write's conflicts (trust-13).** Left as it is. Any rule that keeps fewer conflicts loses an honest writer's content, and the cost is only space.

**A scrub's retry (fresh-6).** The first staged test passed without the fix, because any later commit of the syncer's also finishes a scrub. It now looks at when the next try is due.

## What was given up

The tests that made a store of format 5 with the present library went with that ability. Among them were the attacks on a revoked anchor of a format-5 migration, and on the signers of a circle from format 5.
The code that they tested still runs for such stores. The protocol's and the fold's tests, and the fixtures, still cover old verdicts.
