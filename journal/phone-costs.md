# Where a phone's time and memory went

## The problem

The first measurements at 2 million rows missed the targets for memory, for long commits and for short absences, and few of the causes had been traced.
So the timed app was run with a timeline of its messages and transactions, under `perf` and under `heaptrack`. Most traces were taken on 32 cores at a load
of 70 to 100, so their times are rough. [The full-size run](earlier-measurements.md#a-phone-at-full-size) has the results.

## What was found, and changed

| found | changed | result |
| --- | --- | --- |
| Page maps were 78 of the 117 MB of heap at the peak of `bulk.toml`. Three readers each had two maps, and saving them made three more copies. | Maps share their unchanged blocks, and a saved map is sealed where it is encoded. | With the next row, 154 and 177 MB became 111 and 128. |
| A load that writes in order kept 8 MB of pages, and their originals too. The database in use cached 8 MB of downloads. | The staging copy's cache follows what each step does, from 3 to 30 MB. The other has 2 MB meanwhile. | 70 hours took 94 MB, and had taken 122. |
| Taking pages' differences and compressing them shared the load's one thread. | Four cores share each batch of 256 pages. The threads only read, so the bytes are the same with any number. | It was not measured alone. |
| A scrub put each index entry in its place. One table took 37 s. | A staging copy drops the table's indexes, and creates them again. | The supervisor's leave took 23 s on a quiet machine, and had taken 69 to 81 s on a busy one. |
| The link was idle while a short load ran, and the processor while the rest of the log came. | The device says hello again as soon as such a load is downloaded. | In traces, the rest of the log is there by the switch. |
| A local commit sent to a doorbell that was not there, which was 3% of its processor time. | It looks again only once a socket has been registered in the folder. | The commit is still 6% slower than it once was. |

The indexes that a scrub creates have full pages, so the next inserts split more of them. A scrub of one table is still one step, during which the device sends nothing.

## Tried, and dropped

- **Fetching the whole file while the chunks travel.** A cold start took 1.99 s with it and 2.01 s without, in one run each. The file had 1.5 GB. Fetching the
  256 kB around each slow read does help: without that it took 2.63 s.
- **`fdatasync` for SQLite's log.** A commit took 0.47 and 0.50 ms with it, and 0.48 ms without, on a busy machine.
- **A cache of 40 MB for a replay.** The process then took 161 MB, though that was before the maps were shared.

## Not built

- **Sending the first chunks with the offer** would save one round trip, which is 70 ms of the 480 by which 12 minutes is over its target.
- **A greeting that does not wait for the challenge** would save another. It would have to be bound to the TLS session, which a browser or a proxy that ends TLS does not allow.
- **Putting the app's writes back before the switch takes the lock.** This is what would bound the longest commit. The last step of a load and the app's commits change
  some of the same records, so the two would have to be merged.
- **Reading pages ahead on other cores.** The load knows its next keys, but only SQLite knows their pages. This is the largest cost left in a cold start and in a replay.
- **Folding a replay while it downloads.** The download was 17 s of 104, and both need the same thread.
- **Syncing a load's frames outside the append lock.** A failed sync could then be seen by one connection and missed by another that commits.

## Wrong guesses

- **That a quiet machine would meet most targets.** It removed most long commits, but plain SQLite is faster there too, and so the floor is lower. The ratios of `bulk.toml` got worse.
- **That signalling other processes and encrypting ids had slowed the commit.** Each was about 1% of its processor time, which is spread over some twenty statements.
