# A jump that the app does not wait for

## The problem

Merged tiers pass through no consistent state, so a jump is one transaction. After three days of Larkspur it took about
10 s, and every read and write of the app waited for it, just when a nurse had opened the app.

## Options

| option | |
| --- | --- |
| Build a copy of the store's tables aside, and swap | On paper only. It costs the size of the store and not of the change, and the ledger and the ready circles must still come along in the last transaction. |
| Jump in a copy of the file | On paper only. Other processes hold the old file, and local tables change meanwhile. |
| **Give way:** one transaction on a second connection, rolled back when anybody wants to write | Built. It costs nothing while the app only reads, and an app that keeps writing starves it. |
| **Hops:** many short jumps, from the smallest tiers | Built. Nothing can starve it, and a row that changes often is downloaded and written many times. |

A million missed writes to a store of 2M rows, at d119645, one run each. The machine's load was 87 to 116, and its disk was busy.

| the app | route | time | beside plain SQLite | downloaded | longest read | commits: p99, longest |
| --- | --- | --- | --- | --- | --- | --- |
| is idle | one transaction | 12.3 s | 1.0 | 18.5 MB | | |
| reads, and writes once half way | gives way once | 22.7 s | 1.8 | 18.0 MB | 116 ms | 334 ms |
| reads, and writes five times a second | gives way three times, then hops | 115 s | 9.1 | 59.5 MB | 6.0 s | 276 ms, 2.3 s |

## The choice

Both, one after the other. Hops alone would miss the targets for time and for bytes for every device, to serve the few
whose app writes all the time. Giving way alone might never finish.

## Details that mattered

- **A writer says that it is waiting by deleting a file**, from SQLite's busy handler. That works alike for a thread and for
  another process, and a file left by a crash does no harm.
- **SQLite's own interrupt was not used.** It rolls the transaction back in the middle of a fold, which must tell a failed
  statement from a lost write. The jump looks up between its steps instead.
- **A rollback does not take the spilled pages out of the log's file**, and the writer's commit would sync them all. A side
  thread therefore syncs as the jump goes. It also tells of progress, since a listener may write.
- **The last row's waits of seconds** came with hops on the app's own connection, where a commit that finds the log too long
  moves it with the device locked. That is the likely cause, and was not traced. Hops now use the second connection too.
  In one run since, over a quarter of the gap on the clustered engine at a load of 98, the longest read was 190 ms and the
  longest commit 415 ms. Over the whole gap, on tmpfs at a load of 26 to 40, they were 2 and 138 ms, and it took 47 s, or 6.2 times
  plain SQLite, and 58 MB. A write still waits for the hop in hand.
- **The simulation's seeds made no short hops** at first, as no run has 4,000 writes. Every other device now asks for hops as short
  as a tier: 2,000 seeds made 633, and none failed. Counting any two jumps in a row that one could have made was not enough, since
  500 seeds had 9 of those with no short hop asked for. Simulated devices have one connection, so giving way is left to
  [the library's tests](../crates/circlestore/tests/catch_up/long_jumps.rs).
