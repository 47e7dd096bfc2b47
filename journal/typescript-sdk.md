# One core under Node and the browser

Figures are from `sdk/bench` or its `bench.mjs`, on a 32-core machine whose load average was 50 to 100 at the time.
Contenders took turns, five rounds each, so compare within a table and not between tables.

**The problem.** Two hosts that have nothing in common: Node has threads, files and sockets, and a worker has none. The
sync logic must not be written again, and neither should the list of calls.

**The boundary** is JSON text, in and out, defined once in `circlestore-bindings`. Typed napi and wasm-bindgen functions
would have been two lists of calls and two value conversions, and the browser would still have needed a third form to
cross between tabs. They were not built. With text, both glue crates are a handful of functions that know no command,
and an answer crosses from the worker to any tab unparsed. The price in Node, with a thread hop each way, was 0.66 ms for
a commit against Rust's 0.37 ms. Blobs pay a third more, as Base64. `serde_json` needs `float_roundtrip`, or reals can come
back an ulp off.

**Transactions.** The library had only a closure, and a worker cannot stay inside one while the page awaits. Batches of
statements would have been enough for the SDK, but not for Kysely or for reading before writing. So the library gained
`Device::begin`, which holds the lock as a value. Awaiting the device inside its own transaction then deadlocks, and
JavaScript has no portable way to notice, hence the rollback after five idle seconds.

## Applying a write once when its tab's owner dies

A tab that has no answer cannot know whether the owner committed. Considered:

- *The tab picks the write's id, and looks for it in the outbox.* Finished items are pruned, so a slow tab could find
  nothing and write again; and `RETURNING` rows would be gone.
- *Two round trips, execute and then commit.* It holds the lock while a background tab takes its time.
- *A receipt in the same SQLite transaction*, one for each tab, with the rows in it. Chosen. It costs one more page, and
  the owner's own tab is spared it.

That last saving was a bug at first. A tab that *became* the owner repeated its request without looking for a receipt, and
wrote twice. The test that kills twelve owners under load passed, since its writers were last in the queue for the lock,
and the one hand-over to them was graceful. The test that swallows one answer and then crashes the owner caught it, and now
runs with both kinds of heir. With receipts turned off altogether, all three tests fail.

Invitations are the exception: a repeated `invite` makes a second code. Keeping the first would put a secret in the
receipt, and a code that nobody ever saw is harmless.

## Storage and size

An earlier experiment found no WAL in the browser. That is true of the shared-memory index only: with
`locking_mode = EXCLUSIVE`, SQLite keeps the index on the heap, and the file pool is exclusive anyway.

| build | gzip, bytes | brotli, bytes | commit p50, ms | first load of 100,000 rows, ms |
| --- | ---: | ---: | ---: | ---: |
| `opt-level = "s"`, WAL | 1,370,305 | 1,033,482 | 2.5 | 2,158 (1,953 to 3,471) |
| `opt-level = "s"`, rollback journal | the same | the same | 9.7 | 2,992 (2,352 to 3,394) |
| `opt-level = 3` | 1,913,565 | 1,319,341 | 3.4 | 2,537 (2,357 to 2,628) |
| `opt-level = "z"` | 1,213,600 | 954,076 | 2.2 | 2,916 (2,660 to 3,659) |

The guess was that `3` would buy speed with its size. It bought none that this machine could show, and the next guess, that
the file system was to blame, was wrong too: of a 2.4 s load, reads, writes and flushes took 0.3 to 0.7 s, and starting the
worker 0.1 to 0.5 s. The rest is computation in the core, which has not been profiled further.

The library then grew, and search needed FTS5, which had been left out: `"s"` came to 1,540,851 bytes with gzip, past the
1.5 MB that was the aim. The build is now `"z"` with `"s"` for SQLite, the fold and the cryptography. That gave 1,475,050 bytes,
and a load of 2,758 ms (2,226 to 2,855) against 2,416 (2,008 to 2,856). Local tables, search and audits then took it to 1,514,208,
so the aim is met with Brotli (1,164,274) and just missed with gzip.

The browser runs another build of SQLite, on 32 bits, and a rule that evaluated differently there would split the devices.
One test puts awkward values through the functions that rules may call, in both builds. It found no difference.

## Reconnecting

Which relay is next, how long to pause and how long silence may last moved out of the native driver into `Rotation`, which
both drivers use. The native one counts bytes, so a large message is never taken for silence. A browser shows only whole
messages, so there the patience doubles with each round of failures, and time spent computing is not counted.

## Speed beside Rust

`sdk/bench typescript` prints these. A commit is one durable row, made offline. The first load is a `join` of a store of
100,000 rows with a checkpoint, over loopback. Only the browser's database is encrypted. Both runs shared their 32 cores and
their disk with other work, at load averages of about 80 and about 130, so compare within a run.

| | commit p50, ms | commit p99, ms | first load, ms |
| --- | ---: | ---: | ---: |
| Rust | 0.37, 1.05 | 3.5, 8.5 | 530, 478 |
| Node | 0.66, 3.76 | 6.1, 12.0 | 549, 644 |
| Chromium | 2.30, 5.10 | 17.3, 16.5 | 2,429, 2,832 |

These runs were made before the browser moved to SQLCipher, which [slowed its load by about a quarter](one-dialect.md).
