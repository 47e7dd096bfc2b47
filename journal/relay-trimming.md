# Serving checkpoints, and trimming the log

Figures are from `cargo run --release -p circlestore-relay --example checkpoints`: one embedded relay and its clients in
one process, over loopback. Others were loading the 32-core machine (load average 70 to 160), so an idle relay saved a
write in 2 to 6 ms at the median and 11 to 35 ms at p99, in all runs but one.
Only differences well beyond that mean anything.

## A manifest must never name a chunk that is being collected

In a cluster the log is in etcd and chunks are in PostgreSQL, so no transaction spans both. I built only the last of
these:

| option | why not |
| --- | --- |
| a grace period alone | an append of unknown outcome can land at any later time, and relays' clocks differ |
| check the chunks as the sequencer appends | every write of the store would wait out a failover of PostgreSQL |
| hold chunks until some thousands of positions later | too short at full load, and never over in a quiet store |
| **hold them for the number of the author's entry** | |

The session holds the chunks before it submits the manifest. Once the log has an entry of that device with that number,
the manifest is either in it or never will be. The collector deletes only if the hold is still what it saw. For this a
chunk belongs to its publisher, and only the publisher's manifests can name it. That also stops a member of one circle
from fetching another's chunk by naming its hash.

## The retention without a clock

Records carry no time, and one wrong clock in a cluster must not delete a week of history. So a store has an age of its
own. A relay that finds the floors unchanged since its last round adds the time between, on its monotonic clock, and
writes them back on condition. The same condition makes relays take turns, with no lease. The price is that downtime
does not count, and that each restart loses up to a round.

Floors are not in the log, since only devices sign entries. The catalogue of manifests is therefore a function of the
records *and* the floors. My first plan was to bound it by evicting a spammer's oldest manifests. But then two relays
with different floors could evict different ones, and one delete chunks that the other was about to trim for. Now the
sequencer refuses manifests over the bound, and only the floors remove any, by a rule that stays true once it is true.

## A read that races a trim

Each record names its predecessor in each stream, but that cannot show a record missing at the end of a stretch. So
floors are raised before anything is deleted, and a relay asks for them again after each read from the engine. With
that line removed, `a_session_that_is_overtaken_in_mid_read_ends_without_a_gap` fails. I broke four other rules in
the same way (the hold, the store's floor over circles, spanning writes, sweeping released manifests), and a test failed
for each.

A test also found a flaw in offers. A device whose session lagged behind a new base was offered the old, disputed
one, as the only way within its reach. It is now offered nothing, and asks again.

## How hard to sweep

Deleting shares the embedded engine's one writing thread with appends. 200,000 entries, with a write every few
milliseconds beside them:

| | entries a second | p99 of a write's wait |
| --- | --- | --- |
| **128 KiB at a time, then a pause as long** | 21,200, 20,800, 43,900, 3,900 | 25, 25, 9, 373 ms |
| 1 MiB at a time, no pause | 78,300, 56,300, 65,300 | 41, 73, 50 ms |

The fourth run coincided with the machine's load average rising from 86 to 162,
and even idle its writes took 28 ms at the median. Half an hour
of the expected peak is 720,000 entries, three minutes even at that rate, so the gentle one stays.

## Chunks

They are in a second SQLite file, so that a megabyte being synced holds up no commit of the log. 100 chunks of 1 MiB,
leaving out the two runs around that peak of load:

| | with the cache | without |
| --- | --- | --- |
| upload | 121 to 153 MB/s, within the burst; the default rate then allows 32 MiB/s | |
| first download | 360 to 520 MB/s | 610 to 800 MB/s |
| again | 1,120 to 1,160 MB/s | 710 MB/s |
| eight readers at once | 2,200 to 4,800 MB/s | 870 to 1,170 MB/s |

One reader does not need the cache, and the first pays for it. It stays for the morning on which a whole agency
installs, and for the cluster, where a miss crosses the network.

**A wrong guess.** Twice a write waited out a whole download from the cache (94 and 176 ms), and I blamed the session's
loop for not yielding between chunks. The benchmark's own readers were holding the threads. Once they yielded, the
longest wait in three runs was 6 to 37 ms with the relay as it was, and 9 to 70 ms with a yield after each chunk, which
I took out again.

## Wraps

Each rotation of a store with 30,000 devices leaves 30,000 wraps of 112 bytes, and at first they were kept for ever: which
ones a member with a bad key might still want is not something that a relay can see. The options were weighed on paper.

| delete a wrap | |
| --- | --- |
| when its device has read past it | Needs a durable cursor for every device, and a lost phone's would never go. |
| when its device is revoked or removed | It may still need that key for the verdicts on its last writes, and it is one wrap, where rotations leave one each. |
| **when the device's wrap of the next epoch is under the store's floor** | Chosen. Whoever has been away for so long is no worse off than a newcomer. |
