# How fast a device can apply writes

A device that catches up applied 0.26 times as many writes a second as plain SQLite (`./run bench`). The target was 0.45. Figures are thousands of instructions for each write, under
`callgrind`, over 5,000 writes and without link-time optimisation. It emulates no AVX-512, so the digest costs there about what it does on a phone. [The timed rate](#timed) is below.

## The roofline

| | before | after | least, estimated |
| --- | --- | --- | --- |
| plain SQLite, in all | 66 | 66 | |
| the device, on all threads | 455 | 390 | |
| of that, on the thread that folds | 297 | 241 | about 135 |
| – writing the rows, and the commit's pages | 52 | 55 | 55 |
| – reading each row, each parent and their identities | 41 | 41 | 35 |
| – the digest: hashing, and expanding to lanes | 58 | 31 | 25, or 4 with AVX-512 |
| – chains, sequence numbers and the times in write ids | 28 | 28 | 20 |
| – the store's formats | 21 | 0 | 0 |
| on four other threads: signatures, and unsealing | 135 | 131 | 110 |

The folding thread also waits for a quarter of the last row. So even the least is about 165, or 0.4 of plain SQLite's rate in instructions. In time it should be nearer 0.5, because
signatures run at more instructions a cycle than b-trees do.

## What each change gains

| change | gain |
| --- | --- |
| The formats are read once in a transaction. | 21 |
| Lanes are expanded four blocks at once, and an element that a transaction adds and takes away is left out. | 71 became 30 on all threads. |
| A part is asked whether it is empty, and not compared with a default. | Little in instructions. By `perf` those comparisons were 1.5% of the time. `memcmp` takes a slow path for the address that an empty list has. |
| A store that was founded in format 9 looks up no holders. | One query for each row or parent whose key the library made. The benchmark's first rows have keys of its own, so it gains nothing. |
| Statements beside partial indexes compare with `+?`. | Deletes, undos, forgetting and delta checkpoints compiled a statement for each row or record. `tests/fold/compilations.rs` forbids that. |

One element's lanes, in µs, by the best of 40 runs or more:

| | `blake3` | four blocks at once |
| --- | --- | --- |
| AVX-512 | **0.31** | |
| `blake3`'s portable code, which ARM runs; SSE2 | 2.29 | **1.35** |
| WebAssembly in Chromium | 3.25 | **2.20** |
| the same without `simd128` | **3.25** | 4.55 |

So the choice is made by the processor's features. The browser's build must pass `-C target-feature=+simd128` to gain. For ARM only the assembly was read: a round is 120 NEON instructions, with no spills. Rotating by byte shuffles in WebAssembly gained nothing, at 2.30.

## What was tried, and left out

[A patch](fold-speed-trials.patch) switches each of the first three on. They are measured against 192 inside `BlockFold::fold_next`. Two are upper bounds, since they give wrong results as they stand.

| trial | gain | why not |
| --- | --- | --- |
| The fold only returns its edits, and the digest, the feed and the journal of changed keys take them once for each block. The trial leaves that work out altogether. | at most 17, or 3% of the time | Those three already gather in memory and are written once in a transaction. What is left is hashing, which would only move to other threads. |
| An insert under a key that the library made does not first look for a row. | at most 8 | A loss would have to be folded twice, to get the same name. The lookup also reads the pages that the insert needs. |
| A page cache of 16 MiB, as plain SQLite has, in the place of 8. | 3; a write reads 1.2 pages, from 1.8 | It makes live commits dearer, so it would have to grow and shrink with the backlog. |

By `perf`, SQLite's own steps are about 40% of the folding thread, and no other function is over 4%. The next largest items are the wait for signatures, at about 7%, and the checkpoint that the
benchmark's reader publishes while it is timed, at 2 to 6%. Verifying the next batch during a fold was not built.

## Timed

`./run bench`, three alternating runs on an idle machine.

| | 064a63d9 | 916be4e3 | target |
| --- | --- | --- | --- |
| writes applied a second | 7,364; 6,577; 7,169 | 9,865; 8,660; 9,607 | |
| over plain SQLite's | 0.23 | 0.29 | 0.45 |
| a local commit, over plain SQLite's | 1.89; 1.89; 1.91 | 2.02; 2.09; 1.95 | no worse |
| a write's overhead, in bytes | 154 | 175 | 160 |

**All three targets are missed.** The rate is no better than before the changes above took 14% off the instructions.

One profile of 10,000 writes, on a busy machine, shows what instructions do not. The folding thread ran for 0.85 s of 1.19. About half of the rest came between decoding a block and folding it, where it waits for the
signatures. A relay's page arrives as one block, so nothing overlaps that wait. Of the thread's own time, the commit took 12%, looking up identities 8%, BLAKE3 6%, reading pages 6%, and finding them in SQLite's cache 6%.
The last is few instructions, and presumably misses of the processor's cache. Verifying a block while the one before is folded would need the driver to read ahead, and could give about 0.33.

A local commit's profile has two new items since 064a63d9: reading the rows' identities, at about 6% of its processor time, and asking whether a table's rowids are in the device's range, at 4%. Neither was changed.

A join by replay of 100,000 writes is as flat: 5.6 s on that thread, of which the fold is 41%. Its tail is downloaded and verified whole before any is folded. Overlapping the two was not built.

## Queued migrations

Queueing a migration checked all the earlier ones again, so 120 small ones took over 20 s of processor time through Node. The schema that the queue leads to is now kept between calls. The same 120 take 0.97 s through Rust, in one run of a
development build, and the last ten cost 4.6 times the first ten. A new process still reads the whole queue once.

## Bytes on the wire

Row identities had raised a store write's overhead from 154 to 184 bytes. They were sent as a general record, at 12 bytes for a change and 4 for a reference, and 8 more for each identity that is not the first. They now take 2 and 3,
and the same 8. A part that has only reads also leaves out 7 bytes of defaults.

That gives 174, and misses the target of 160. The benchmark's first rows have keys that it chose, so nearly every write names an identity of 8 bytes, and costs 10 or 13 more than in format 8. Parts are padded to 32 bytes, and
its commonest update was just under 64. Where the library makes the keys, a write costs 2 or 5 more. Identities of 4 bytes would get only about half of those updates under 64, and would let one in four billion late writes reach another row.
