# The time of the test command

**Problem.** It took 27 minutes on 32 cores, and the aim is 15. A timed log showed one thing happening at a time: 7.7 minutes in two
suites that start one cluster after another and mostly wait, 2.3 in a WebAssembly build that uses one core, 1.8 installing two tools,
and 2.3 in release builds that repeated an earlier one, since Cargo chooses features for each set of packages.

**Chosen.** No test changed. All compiling comes first, in five stages side by side, and every release build names the same packages.
Then the tests run side by side. The fault trials wait for those that use many cores, and overlap those that wait. There is one stage at a
time for every four cores, so a small machine does one thing after another.

I did not make the cluster suites parallel inside: with them in the background it was not needed. Nor did I take a test runner from the
registry, which would have to be compiled on each new machine. Clusters of different test programs could now be given the same ports
while one's nodes are down, so a cluster claims its ports for as long as its folder exists.

| one run each, at d46f7e2, in seconds | a new 32-core machine, nothing built | bare Debian 12, 8 busy cores, after the demo |
| --- | --- | --- |
| release build | 240 | 324 |
| tests' build, lints and docs | 264 | 518 |
| WebAssembly | 309 | 161 |
| Go, PostgreSQL and Patroni | 96 | 151 |
| the SDKs' tools | 168 | 231 |
| clustered relays; their engine | 356; 194 | 364; 230 |
| SDKs and the app | 296 | 346 |
| other Rust tests; examples; nodes | 142; 17; 105 | 211; 25; 118 |
| fault trials | 229 | 495, without those that need root |
| **in all** | **693** | **1,941** |

The price is in the stalls that the trials print. Ten at once, beside other tests, take the whole machine: 17 stalled for over 3 s, where
eight are meant to. They are figures and fail nothing; measure them with fewer at once.

## A bare Debian

In a minimal Debian 12 of 97 packages, with only Rust, certificates and `sudo`, a new user ran `./run demo` (12 minutes on a busy machine),
`./run test` and the README's ten lines. All passed at the first try. What confused: apt printed thousands of lines, the README named
neither `sudo`, nor Rust's version, nor the disk needed, and its ten lines left a relay running. On Debian 13, with PostgreSQL 17, only
`./run test deploy` was run, and passed.

Chinook is still skipped unless `CHINOOK_SQL` is set. I found its script in no registry that the project uses.

## Again, at 52ec8ed2

It had grown to 1,902 s from a fresh clone on 32 busy cores, for 318 minutes of processor time. The builds took 509 s, the Rust test programs 1,050 s one after another, and the fault trials 342 s.

Each stage now names those that it needs, and each test program and each SDK is a stage. A test program runs one cluster for every eight cores, where it ran one.

**What failed.** The first try started every test as soon as its own build had ended, 16 at a time, with the computing ones at a lower priority. The load reached 250, the release build took 934 s, and a test that waits for
a relay to trim ran out of patience. On a busier machine PostgreSQL did not start in time. So only the tests that compute run beside the builds, and those with servers wait for both.

At 048561fc that took 1,793 s in CI. The build for browsers ended last, at 944 s, though it needs few cores: it had to share them equally with a hundred other processes. And the app's tests waited 186 s for the SDKs', only because
they built the TypeScript SDK again. That build now has priority, the SDK is built once, and CI writes no line tables.

With the app's tests no longer waiting, eleven stages with servers ran at once. On a host that took back a third of the processor time, the load reached 250: five of the TypeScript SDK's files ran out of their 300 s, and two tests of clusters failed.
That run was stopped before they had said why, and both passed alone. Those stages now get six cores each, and no limit has changed.

## Two runs of 7a2b6cb9, which both failed

| run | what failed | cause | what changed |
| --- | --- | --- | --- |
| a fresh clone, while the host took up to half of the processor time: 36 minutes | four files of the TypeScript SDK ran out of their 300 s | They ran beside the app's browsers. | The app's tests wait for them. |
| the same | the trial `sequencers-machine-cut-off` | The lab took every applied item for saved. An add had been cancelled by its device's later removal of the same user, as documented. | The lab's checker knows that rule, and demands the removal in the log. |
| CI: 1,455 s | an import's log was never trimmed | The test's revocation of a second admin had only become a proposal, so her vouch was still awaited. On a slow machine the relay trimmed at the import's own checkpoint first, and the test passed without testing anything. | A suspended user is no voucher. The test suspends her, and waits for a trim past its write. |

My first guess at the last was wrong: the keeper's output was full of disconnections. Those were another bug. Each eighth `log` command ended the keeper's session, since a relay counted the sessions that a device had ever opened.

## A run of 6642157c

It took 1,404 s from a fresh clone, and the seeds and the fault trials passed. Three things failed, and were fixed: a link in a doc comment, a new test that gave a write's parts in random order,
and `useSyncStatus` when the hooks are bundled apart from the device. An error of types in that hook was mended while the run was building.

Of the 37 outside cases, 35 hold on that build: all about losses, links and hosting. The two about iOS still fail. A deep folder polls, and a suspended app keeps its locks.

## One build, at 064a63d9

It had grown to 39 minutes from a fresh clone, for 461 minutes of processor time, and the aim is 18. The processor time alone fills 32 cores for 14 minutes, so both it and the order had to change.

The machine was shared, with a load of 60 to 200, so these figures are processor time, from one run each. `perf stat` counted the clusters' nodes, which a stage does not wait for.

| change | before | after | what it gains by itself |
| --- | --- | --- | --- |
| One build, `checked`, for the Rust suites, the SDKs and the trials | the tests' build, 64 minutes, and a release build: 27 for the command line and the lab, and more for four libraries | 59 minutes for the workspace. Its dependencies were not timed. | the release build, which had ended at 920 s |
| The browser's three largest crates in 16 codegen units | the fold's crate took 289 s on one core, and linking 215 s more | 243 s on many cores, then 210 s on one | by estimate, 4 minutes of the longest chain. The download grows from 2.636 to 2.656 MB. |
| Computing tests beside those with servers | 73 minutes before the servers could start | the same, in the time that they leave | the wait for the simulation, which took 613 s |
| The stock servers' scripts three at once, beside the others | 296 s after the trials | 6 minutes of processor time, in no phase of their own | 296 s |
| The cluster suite in two halves | 495 s, four clusters at a time | 265 s for a half, on the busy machine | about 230 s of the longest test |
| Python's own tests beside SQLAlchemy's | 403 s | 212 s and 237 s, on the busy machine | about 170 s, once the cluster suite is split |
| `wasm-bindgen` is installed beside the browser's build, not before it | 3 minutes of processor time first | | that wait, on a new machine |

Where the processor time goes now, in minutes: the Rust build, about 70; the thousand seeds, 52; the other computing suites, 20; the cluster suite, 45; the other suites with clusters, 24; the browser's build, 22;
the TypeScript SDK, the app and React Native, 26; the other Rust suites with servers, over 20; the Go tests of the nodes, 14; the fleet's mutants, 13; the lints, 13. Four trials took 9, and there are some sixty.
With the smaller stages that is about 360 before the trials, or 11 minutes of 32 cores that are never idle. The trials add 5.

**The profile.** It keeps assertions and overflow checks, which the Rust suites had and the SDKs and trials did not. The trial `overload` passed with it, and its largest relay had 147 MB of the 256 allowed.
`curve25519-dalek` alone is built without them, as a precaution that was not measured.

**What was not done, and why.**

- *A browser module only for tests, without link-time optimisation.* It would save 200 s on one core, but that chain now ends at about the same time as the Rust build. And the test of the download's size needs the module that users get.
- *The fold's mutants behind a feature.* It would save 12 minutes of processor time, or 22 s of 32 cores. But the program that every suite uses would then hold a switch that discards writes.
- *Fixed sets of cores.* A set is idle while its tests wait, and a test program chooses its number of clusters by the cores that it sees. Priorities do the same job, now that the tests with servers start only after the wide builds.
  `catch_up` has deadlines, so it moved from the computing tests to those with servers.
- *Anything beside the trials.* They take 288 s, and their conditions are unchanged.

**Wrong guesses.** I expected the fold's suite to be a large part, since it had taken 454 s. It uses 5 minutes of processor time, and ends with a few long tests. So it starts first, and the seeds give way to it.
A seed takes 3 s, where the manual said 1.1. Its profile is flat: the largest function has 4%, and the C library 17%.

**Each crate alone.** `cargo test -p circlestore` did not compile, since only the Python crate turned on `parking_lot/send_guard`. The other sixteen compiled. Checking all takes some 20 minutes of processor time,
since each set of features checks the dependencies again. So `./run test` checks the library, in 3, and `./run test packaging` checks all.

## A run of 916be4e3 that named no test

The end-to-end suite failed once in CI, and only the log's end was kept, which named the stage alone. The command now repeats each failure after its summary.

At a load of 90, two tests of purges failed as `SyncTimeout`, and the other 402 passed three times. A follower tried 4,000 times to empty its log while a reader was in the way. That was meant to take 2 s, and took 5 s or more,
during which it read no socket and answered no other process's sync. Now the caller of a sync waits, for 2 s by the clock, and a follower tries again later. No test changed. That this was CI's failure is likely, and not proved.

## A lock, a disk and a chain, at 9d8351e6

It took 29 minutes from a fresh clone on 32 idle cores, and the aim is 15. A timed run on a busier machine took 2,044 s, and 34,000 s of processor time. Its log showed three things.
The simulation's own tests ended 500 s after all else. Suites with servers took up to nine times their processor time. And the browser's build was followed by its two suites, one after the other.

The machine was shared, at a load of 70 to 140. So these figures are seconds of processor time, from one run each. Those before are from that log unless the row says otherwise.

| change | before | after | what it gains by itself |
| --- | --- | --- | --- |
| The simulation and its SQLite allocate from mimalloc, and SQLite does not count its memory | its library's tests: 7,447, on 32 threads | 692, on 12 threads and those of the next row | Nearly all of it. The count has one lock, for which the threads queued: a scene that had run for minutes takes 6 s alone. |
| The long sweeps and stories run their cases on eight threads | 13 tests of about five minutes each | the longest took 66 s by the clock | no processor time, only the tail |
| The same allocator for the seeds, and the library lists its own tables once | seeds 0 to 5, run side by side: 15.1 | 13.4, with the same fingerprints | 11%. The list had been 3.4% of a profile, since each checksum of a staging copy created every table. |
| Suites that sync a lot keep their files in memory | `end_to_end` makes 221,000 syncs, `relay` 81,000 and `attacks` 81,000 | none on the disk, but for the tests that kill | `relay` took 384 s by the clock, and 76 s in memory on six threads. The suites that stay on the disk no longer wait behind these. |
| [No JIT compiler](bugs/archive-4-a-stock-postgresql-compiles-queries.md) on a stock PostgreSQL | the killed `move`: 348 | 74, in memory | a bug of the product, and a stage of 593 s |
| The fold's mutants reuse the crates that do not use the fold | 1,249 | 644 | the protocol's, the relay's, the cluster's and the pages' crates |
| The simulation runs under `SCHED_IDLE` | niceness 12 and 19 | | not measured. A server that wakes should no longer wait for the end of its turn. |
| The longest test of the TypeScript SDK has a file of its own | a file of 250 s by the clock, where 300 are allowed | 146 s and 92 s, side by side | 90 s of the longest chain |
| The app's tests take a cluster's place, and do not wait for the SDK's | 130 s after them | beside them | up to 130 s of that chain |

**What stays on the disk.** The clusters, the trials, the killed loads, and each end-to-end test with `kill` in its name. They time a fault by the clock, and a sync that takes no time would narrow the moments that they aim at.

**Wrong guesses.** I expected the sweeps to waste their time on playing the same opening for each point of failure. They do play it again, but without the lock all of them together cost too little to matter.
I also expected the seeds to have a hot spot. The checker is a few percent. A quarter is SQLite compiling statements, for dozens of callers with under 2% each.

**What was not done, and why.**

- *Skipping a relay's idle rounds.* When the story of archives lets eight days pass under a short retention, the relay runs seven million rounds of trimming, which takes 10 s. Few seeds do that, and it would change a fault test's timing.
- *`SQLITE_DBCONFIG_ENABLE_QPSG`.* In the seeds 7% goes to compiling cached statements again, and this would probably end part of it. It also changes the product's plans.
- *A browser module for the tests alone.* Linking the real one takes 230 s on one core. But the tests of the deepest statements and of the download's size need the one that users get.
- *The trials in the middle, during that link.* By estimate the run would end at the same time, and the trials would not be alone.
- *Less optimisation for the test programs.* By estimate it saves 20 s of the run, and the tests with deadlines would be slower.

**A whole run, at ad1c46a4.** From a fresh clone it took 1,483 s, with 18,500 s of processor time, on a machine that other work kept at a load of 70 to 145. Three tests and one seed failed in it. No run on idle cores has been timed.
Not all of the saving comes from the changes above: the Rust build, which they did not touch, took 3,877 s of processor time where it had taken 5,322.

| phase | ended at | processor time |
| --- | --- | --- |
| the Rust build; the browser's | 432 s; 523 s | 3,877; 865 |
| every other stage but these two | 890 s | |
| the thousand seeds | 1,120 s | 3,410 |
| the fault trials | 1,483 s | 3,179 |

The seeds ended late for two reasons. They gave way to the other work on the machine. And each process had a fixed share of them, so the last ran on alone. Now a process is given its next seed when it is free, which has not been timed in a whole run.
By estimate, idle cores need 18 or 19 minutes: 5 or 6 to build, 8 for the stages with clusters, and 5 for the trials. To reach 15, the Rust build must get shorter, or more clusters and trials must run at once, which has made them fail before.
