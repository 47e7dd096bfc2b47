# A newcomer's trial of the shortened manual

The manual was cut from about 160,000 words to under 70,000. A model that had seen nothing of the project then followed it, and compared it with the pages at 9d8351e6. No person has made this trial.

## What was followed

| task | result |
| --- | --- |
| the README's ten lines | They worked as written, on another port. |
| the tutorial | All 19 commands printed what the page shows. It left the folder `care` untracked, which `.gitignore` now names. |
| the small change in CONTRIBUTING.md | The example test passed, and so did the formatter, Clippy and the demo. The page's Clippy command lacked the `-D warnings` that the test command has. |
| one relay with a token and a mirror, then a lost disk | Nothing was lost. The page did not say how a founder gives the token. |
| a backup, and two restores from it | Every write came back. The page misled, as described below. |
| the guides to undoing, encryption, audits and migrations | Their examples worked. |

The machine was overloaded, so programs that were already built stood in for `cargo install`, `cargo run` and the tutorial's Rust build. `./run test quick` was not run, and nor was a cluster, S3 or TLS.

## What misled

**Restoring.** The page said that `restart` waits if it would give up a write that a reporting device has read. In the first restore a device had read further, and the restart applied at once.
In the second it waited. The difference was whether the write's author had reported, which the page now says. It also left out the arguments of `restore`, that every sync fails while the store is stopped, and that positions then jump by 2<sup>32</sup>.

**The path of a write.** From the architecture page alone it was: commit with an outbox item, seal and sign, order, deliver, fold, learn the outcome. The code agreed with all six steps. The page had left out these, and now has them:

- The author's device folds the write before it commits.
- A removal passes writes in the outbox, and a spanning write can wait for a catch-up.
- A sequencer orders the write, and may be on another relay.
- A refused write stays `pending`, and one whose author has lost her right ends `rejected`.
- Merge rules apply before constraints.
- A phone that is off screen is sent nothing.

**Not fixed.** When `migrate` refuses a statement that changes rows, it quotes the line with the `PRAGMA circlestore_time = …;` that the library put before it. So a column on the first line is 40 too high.

## The audit of the cut

The pages on security, limits, formats, migration rules, the page file, roster snapshots, recovery and operating were compared in full, and so were nine further guides. The other guides, the glossary, and the lists of errors and system tables were not.
About 1,700 words were put back or rewritten. They are the old pages' claims, and only those on restoring, guards, the page file's offsets and four of the migration rules were checked again.

The losses that mattered most were these:

- Deleting a damaged store also erases it from a cluster's mirror, which may be its only good copy.
- A file's reference includes its key.
- A cluster's certificate cannot be revoked, and any of them reaches etcd.
- A CDN must not serve stale chunks.
- Readers repeat only a part of a relay's check of a guard.

Also back are the weaker rules of formats 5 and 6, what copies of a device do in doubt, the names of migrations' refusals, and the fuzz targets. The page file's offsets are in `circlestore-pages/src/format/mod.rs`.
Tuning constants, defaults that `--help` prints, and further examples of a rule that is still stated were left out.
