# The journal

Each page records one design decision: the problem, the options that were tried with their figures, the choice, and the wrong guesses.
A page is written at the time and then left as it is, so older ones use words and file names that have since changed.
[Plain words](plain-words.md) maps them to the present ones. The [docs](../docs/) describe what exists now.

## Rows, schemas and verdicts

| page | status |
| --- | --- |
| [The fold: merge in memory, then write](fold.md) | current |
| [The schema checker](schema-checker.md) | partly replaced by [existing-schemas](existing-schemas.md) |
| [Accepting the schemas of existing apps](existing-schemas.md) | current |
| [Importing a database, and the size of a folder](importing.md) | current |
| [One dialect of SQL for every build](one-dialect.md) | current; native builds have since left SQLCipher for [a page file](page-differences.md) |
| [Keeping migrations out of circles](confinement.md) | current |
| [No SQL overflows a stack](nesting.md) | current |
| [The app's own `last_insert_rowid()`, `changes()` and `total_changes()`](app-counters.md) | partly replaced by [existing-schemas](existing-schemas.md) |
| [Merge rules, resolving conflicts, moves and permissions](merge-rules.md) | current |
| [Renames, drops and new constraints](migrations.md) | partly replaced by [rebuilds](rebuilds.md) |
| [Migrations that carry data](rebuilds.md) | current; [limits](migration-limits.md) were added |
| [What a migration may cost, and what it may show](migration-limits.md) | current |
| [Changes that destroy what their author cannot see](destroying.md) | current; [rebuilds](rebuilds.md) adds the statements that change rows |
| [Restoring whole, and at any size](restoring.md) | current |
| [Write rules](write-rules.md) | current |
| [Undoing a delete](undoing.md) | current |
| [Retiring old rows](retiring.md) | current |
| [The loss window, and what else was measured in positions](loss-window.md) | current |
| [The digest of an audience](digest.md) | current |
| [Local tables and search indexes](search-indexes.md) | current |
| [Leaving nothing of a purged circle](purges.md) | current |
| [Binding a care team to its patient](care-teams.md) | current |
| [What grows with history](growth.md) | partly replaced by [loss-window](loss-window.md) and [roster-snapshots](roster-snapshots.md) |
| [Late writes are converted by their writer](late-writes.md) | current |
| [Large deletes](large-deletes.md) | current |
| [A search is right, or fails by name](search-backlog.md) | current |
| [A device's own rowids](rowids.md) | current |
| [Keys that pass to other rows](passed-keys.md) | replaced by [row-identity](row-identity.md) |
| [Each row has an identity](row-identity.md) | current |
| [How fast a device can apply writes](fold-speed.md) | current |
| [A circle's rows return with their parent](returning-rows.md) | current |
| [Keeping a deleted row only for the retention](forgotten-parents.md) | current |
| [Reading migrations closely](reading-migrations-closely.md) | current |

## Syncing

| page | status |
| --- | --- |
| [Two cursors, and one transaction a batch](sync-protocol.md) | partly replaced by [incremental-outbox](incremental-outbox.md) |
| [An incremental outbox](incremental-outbox.md) | current |
| [Sending a spanning write before catching up](early-spanning-writes.md) | current; [summaries](summaries.md) extend it |
| [Guards that a write can carry from behind](summaries.md) | current |
| [Guards in a busy circle](guards.md) | current |
| [Authors' numbers in checkpoints](authors-numbers.md) | current |
| [Serials: one write, once](serials.md) | partly replaced by [copied-devices](copied-devices.md) |
| [A copied device becomes a new device](copied-devices.md) | current |
| [Greetings, kinds of code, and clocks](greetings-and-codes.md) | current |
| [What a revoked device is still given](revoked-devices.md) | current |
| [Recovery that gives an admin no way into a circle](recovery.md) | current |
| [Going on after a restore from an old backup](restarts.md) | replaced by [resume](resume.md) |
| [Roster snapshots](roster-snapshots.md) | current |
| [Upgrading without a flag day](upgrades.md) | current |
| [A new store starts in the newest format](new-stores-start-in-the-newest-format.md) | replaced by [format-7](format-7.md) |
| [A circle's failure stays in the circle](a-circles-failure-stays-in-the-circle.md) | current |
| [Verifying signatures in batches](signatures.md) | current |
| [Bytes of overhead](overhead.md) | current |
| [Audits: whose clock, and where the history is](audits.md) | current |
| [Live queries](live-queries.md) | partly replaced by [no-polling](no-polling.md) |
| [Hearing of other processes without a timer](no-polling.md) | current |
| [On screen and in the pocket](pocket.md) | current |
| [What a live device pays for each write](live-cost.md) | partly replaced by [pocket](pocket.md) |
| [One format is written](format-7.md) | current |
| [Three lanes in the outbox](lanes.md) | current |
| [Retrying a rejected write](retrying.md) | current |
| [Large writes on bad links](uploads.md) | current |
| [Resuming a store that has lost the end of its log](resume.md) | current |
| [Resuming, on a device](resume-on-devices.md) | current |
| [Who creates circles in a new store](circle-creators.md) | current |
| [Suspension, and consent by default](suspension.md) | current |
| [A paper key that outlasts its user's last device](paper-keys-on-hold.md) | current |
| [What an appointment must say](appointments.md) | current |
| [What an outbox says after a resume](own-writes-after-a-resume.md) | current |
| [The change feed](change-feed.md) | current |
| [The staff directory](directory.md) | current |
| [A user id that begins with the invite](staff-ids.md) | current |
| [Sign-in with an organisation's login](sign-in.md) | current |
| [A commit that is killed during its sync](killed-commits.md) | current |
| [When one admin's phone is a thief's, or is gone](rival-admins.md) | current |
| [What a roster change costs](roster-changes.md) | current |
| [A circle's source that is ahead of the store's](sources-ahead-of-the-store.md) | current |
| [Writes that wait for a backlog](writes-behind-a-backlog.md) | current |
| [What a code names, and what it opens after its use](codes-and-their-keys.md) | current |
| [Files beside the rows](files.md) | current |
| [The last gaps in resuming](last-gaps-in-resuming.md) | current |
| [Who keeps a circle's keys](last-keys.md) | partly replaced by [shown-keys](shown-keys.md) |
| [Rows go at once, and keys after proof](shown-keys.md) | current |
| [A senior paper key outranks every phone](senior-keys.md) | current |
| [What a lost log must cost](what-a-lost-log-must-cost.md) | current |
| [A restart gives up nothing unasked](restarts-that-give-up-nothing.md) | current |
| [Restoring only what was lost](restoring-lost-changes.md) | current |

## Catching up and storage

| page | status |
| --- | --- |
| [Checksums in a plain folder](page-checksums.md) | current |
| [Catching up: pins, merged tiers, and one transaction](catching-up.md) | partly replaced by [staging-copy](staging-copy.md) |
| [What a checkpoint holds, and how it is loaded](checkpoint-contents.md) | partly replaced by [staging-copy](staging-copy.md) and [ordered-indexes](ordered-indexes.md) |
| [Vouches in place of disputes](vouching.md) | current |
| [A publisher checks its checkpoint](publishers-check-their-checkpoints.md) | current |
| [On whose word a relay trims](trusting-checkpoints.md) | partly replaced by [vouching](vouching.md) |
| [One way to load](staging-copy.md) | current |
| [A staging copy that follows the log](following-copies.md) | current |
| [What a large store costs a small circle](large-stores-and-small-circles.md) | current |
| [Editing indexes in their own order](ordered-indexes.md) | current |
| [A jump that the app does not wait for](long-jumps.md) | replaced by [staging-copy](staging-copy.md) |
| [Showing a loaded circle](showing-a-circle.md) | replaced by [staging-copy](staging-copy.md) |
| [An app reopened after ten minutes](reopening.md) | current |
| [Chunks through an HTTP cache](chunk-cache.md) | current |
| [Storing page differences](page-differences.md) | current |
| [Encryption at rest](encryption-at-rest.md) | partly replaced by [one-dialect](one-dialect.md) and [page-differences](page-differences.md) |
| [Measuring a phone](measuring-a-phone.md) | current |
| [Where a phone's time and memory went](phone-costs.md) | current |
| [Two copies of SQLite in one process](two-sqlites.md) | current |
| [A lone keeper's word](lone-keeper.md) | current |
| [What a write costs a device](cost-of-a-write.md) | current |
| [Circles catch up from checkpoints](shortcuts.md) | current |
| [A load as stages](load-stages.md) | current |
| [A migration in a staging copy](migrations-in-a-copy.md) | current |
| [Statistics for the indexes on references](reference-statistics.md) | current |
| [Last month's app](last-months-app.md) | current |
| [Tighter checkpoints](tighter-checkpoints.md) | current |
| [Where a large load's time goes](large-loads.md) | current |
| [Where the time goes when an app opens](opening-timelines.md) | current |
| [Handing over the writes of someone who has been shut out](handing-over.md) | current |
| [Files that last, and reach only their readers](files-that-last.md) | current |

## Relays and clusters

| page | status |
| --- | --- |
| [One relay's death brings down no other](no-cascade.md) | current |
| [One relay core for Tokio and for the simulator](relay-core.md) | current |
| [The embedded engine, and group commit](relay-engine.md) | current |
| [Fan-out: waves, not ticks](relay-fan-out.md) | replaced by [flow-control](flow-control.md) |
| [Three waits that the relay caused](large-circles-and-lossy-links.md) | current |
| [Flow control, and a pace that finds itself](flow-control.md) | current |
| [A mass reconnect and slow links, on 200 machines](two-hundred-machines.md) | current |
| [Saving while others catch up](saving-under-load.md) | current |
| [Which relays a store lives on](placement.md) | current |
| [One scheduler in place of the rates](scheduler.md) | current |
| [The cost of one delivery](shared-pages-and-quiet-stores.md) | current |
| [Thirty thousand devices at once](connection-storms.md) | partly replaced by [flow-control](flow-control.md) |
| [What one user can cost](user-limits.md) | current |
| [Serving checkpoints, and trimming the log](relay-trimming.md) | current |
| [etcd for the order, PostgreSQL for the history](cluster-engine.md) | current |
| [Choosing a sequencer, and noticing that it is gone](cluster-takeover.md) | current |
| [Who may become PostgreSQL's primary](postgres-failover.md) | current |
| [One start gate for etcd and PostgreSQL](start-gate.md) | current |
| [Where recovery spent its time](recovery-times.md) | current |
| [A mirror, so that a lost disk loses nothing](mirror.md) | current |
| [Resuming from old backups, copied folders and restarted relays](resume-after-a-second-loss.md) | current |
| [Thousands of stores on one cluster](many-stores.md) | current |
| [Turning an operator's warnings into defaults](operators-warnings.md) | current |
| [Quotas and suspensions](restricting-stores.md) | current |
| [A mirror for a cluster](cluster-mirror.md) | current |
| [Where the fleet's slowest writes wait](tails-of-the-fleet.md) | current |
| [A relay for real users needs a mirror](a-mirror-by-default.md) | current |
| [What a copy must contain](what-a-copy-must-contain.md) | current |
| [The histories of a cluster](histories-of-a-cluster.md) | current |

## SDKs and the command line

| page | status |
| --- | --- |
| [Changing a column's type in the PostgreSQL copy](retyping-the-copy.md) | current |
| [One core under Node and the browser](typescript-sdk.md) | current |
| [Kotlin, Swift and Python](uniffi.md) | partly replaced by [drivers](drivers.md) |
| [Drivers, and what a read costs](drivers.md) | current |
| [The command line, and testing it from outside](command-line.md) | current |
| [A browser that clears its storage, and a phone's key](cleared-storage-and-phone-keys.md) | current |
| [Tabs that hand over, and live queries that skip](tabs-and-live-queries.md) | current |
| [Suspending on a phone, and React Native](suspending-and-react-native.md) | current |
| [One migration for a DB-API transaction](one-migration-for-a-transaction.md) | current |
| [A directory that can be wrong](a-directory-that-can-be-wrong.md) | current |
| [The PostgreSQL copy trusts nothing between transactions](postgres-copy-transactions.md) | current |

## Testing and measuring

| page | status |
| --- | --- |
| [Tracing the mass reconnect](tracing-the-reconnect.md) | current |
| [Where the time goes](where-the-time-goes.md) | current |
| [The simulation](simulation.md) | current |
| [Checking the checkers](checking-the-checkers.md) | current |
| [Random histories across an upgrade](random-histories-across-an-upgrade.md) | current |
| [What an independent attack found](attacks.md) | partly replaced by [confinement](confinement.md) |
| [Fuzzing from behind the signatures](fuzzing.md) | current |
| [Breaking the whole cluster under devices](fault-trials.md) | current |
| [Tests that fail by chance](chance-failures.md) | current |
| [Devices that never connect](getting-through.md) | current |
| [Runs of the fuzzers](fuzzing-runs.md) | current |
| [The time of the test command](test-command.md) | current |
| [The baseline](baseline.md) | current |
| [The fleet, and what it found first](fleet.md) | current |
| [Checking a fleet against plain SQLite](plain-sqlite-model.md) | current |
| [The first runs of 30,000 devices](scale.md) | its figures are replaced by [ninety-machines](ninety-machines.md) |
| [A lab that hides nothing, on 90 machines](ninety-machines.md) | current; its figures are from before [saving-under-load](saving-under-load.md) |
| [Deleting restarts, and checking what replaced them](checking-resumes.md) | current |
| [Every run of the checks, up to 52ec8ed2](checks-of-formats-5-and-6.md) | current |
| [The promise check on format 7](checks-of-format-7.md) | current |
| [Six thousand further seeds of format 7](seeds-of-format-7.md) | current |
| [Attacks on format 7](attacks-on-format-7.md) | current |
| [Attacks on the mirror](attacks-on-the-mirror.md) | current |
| [Review of the checkers that format 7 changed](review-of-format-7s-checkers.md) | current |
| [Realistic workloads](realistic-workloads.md) | current |
| [Figures after format 7's speed work](figures-after-format-7s-speed-work.md) | current |
| [One write, against the baseline and the previous version](one-write-against-earlier-commits.md) | current |
| [Earlier measurements, and the causes of their misses](earlier-measurements.md) | current |
| [Attacks on checkpoints, feeds and the directory](attacks-on-checkpoints-feeds-and-the-directory.md) | current |
| [Attacks tried](attacks-tried.md) | current |
| [Independent testing of format 8](independent-testing.md) | current |
| [Review of changed tests](review-of-changed-tests.md) | current |
| [What the checks excuse](excuses-of-the-checks.md) | current |
| [What new seeds of the simulation found](new-seeds.md) | current |
| [The promise check, and keys that pass](promise-check-of-passed-keys.md) | replaced by [checking-row-identity](checking-row-identity.md) |
| [Checking that a write reaches the row that its author meant](checking-row-identity.md) | current |
| [The whole size on one machine](the-whole-size-on-one-machine.md) | current |
| [600,000 devices on separate machines](six-hundred-thousand-devices.md) | current |
| [One lab for one store and for thousands](one-lab-for-many-stores.md) | current |

## The code's shape

| page | status |
| --- | --- |
| [Plain words](plain-words.md) | current |
| [A newcomer's trial of the shortened manual](a-newcomers-trial.md) | current |
| [Giving state one owner](one-owner.md) | current |
| [The layers of syncing](layers-of-syncing.md) | current |

## Bugs

Each file `ID-….md` in [bugs](bugs/) says how one bug showed, what caused it, how it was fixed, which test shows it and what the fix cost. Its second line gives its status.
A line that starts with "Attacked" says how someone else tried to break the fix. Many fixes have none yet. [The known issues](../README.md#known-issues) list those that are open.

Also: [Checks of the operator's commands](checks-of-the-operators-commands.md), [A copy learns its verdicts from the relay's list of its writes](listed-writes.md).
