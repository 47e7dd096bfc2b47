# Circles catch up from checkpoints

## The problem

After a night, a phone loaded the store from delta checkpoints, but replayed every write of its circles. In the hard case at full size those writes were 55% of the bytes after 11 hours, and 69% after 70.
The circles' members were already publishing deltas, and only joiners used them.

## Options

| option | result |
| --- | --- |
| Lower the number of writes at which a circle is loaded again from nothing | Prototyped earlier. It saved no bytes and was slower, and the circle leaves the view. |
| Name each circle in `Hello`, and offer its plan with the store's | On paper. Every greeting would grow, though few lead to a load. |
| Let the relay answer a request for a circle's writes with a plan | On paper. The answer can come while the staging copy is at work. A power cut can then take the plan out of the original, and leave a copy that has followed it. |
| **Ask for all circles' plans in one request, beside the store's first chunks** | Built. |

A circle's writes were already fetched only after the first chunk had come, so the request delays no download. The staging copy starts one round trip later.

A shortcut is an ordinary transfer whose start is not the log's, so no stored record changed. It needs the same vouch as a join. The trim point is no reason to do without one, since this device can replay.

A failed plan takes a joining circle out of view, to start again. For a circle in view that would let a false checkpoint erase a device's true rows. So a failed shortcut only reopens the gap.

A circle is still replayed in these cases.

| case | why |
| --- | --- |
| a migration in the gap | The circle's rows are in the old tables, and only a replay converts them. |
| a write to it in the outbox, or awaiting its verdict | A checkpoint can have forgotten the loss, and hides which copy of a device logged what. |
| a consumer of the change feed | It would be sent the whole circle again. |
| rows whose authors have yet to send them again after a restore | The device watches for those writes. |

## What it gains

The hard case with 399,000 rows and 11 hours of history, in which the nurse reads 16% of all writes to circles. One run each, on the same kept store.

| 11 hours | 7a2b6cb9 | with shortcuts |
| --- | --- | --- |
| MB downloaded | 5.17 | 3.35 |
| MB written | 24.0 | 22.2 |

Of the 3.35 MB, 0.2 are still replayed writes of circles. The full size and the ordinary nurse were not measured. She has little to gain, since she reads 0.5% of the circles' writes.

## Time

With all the other speed changes, that night [takes 3.1 s where 52ec8ed2 takes 3.8](figures-after-format-7s-speed-work.md). Shortcuts were not timed alone.
In a trace on a busy machine, the last byte came after 2.0 s of 5.4, and three quarters of the processor's time went to importing rows. So the loader is now the limit, and not the link.

## Keeping the connection

A trace of a first install showed five connections. Two followed loads: the store's, and a large circle's. Such a device now says `Hello` again on the connection that it has, as it already did after a delta.
That saves three round trips each time. The install was [timed only with the other changes](figures-after-format-7s-speed-work.md).

## What was not built

- **A checkpoint for a circle's first joiner.** She downloads 46.6 MB where the second takes 2.1, because [no second user has vouched](vouching.md) yet: she is the one who must. Without that, a circle's creator could give each of
  her first colleagues other rows, or rows that break the write rules. The writes are signed and encrypted one by one, so they cannot be compressed either.
- **Folding while a circle loads.** The staging copy rests on the original's confirmed rows standing still. The switch could carry over the synced rows that have changed, as it does the outbox's, and then fold the circle's
  last writes. But several of the fold's tables are keyed by rowids that both databases would hand out, and a migration would have to give the copy up. Those tables need keys by audience first.
- **Downloading circles while the store's install ends.** In that trace the link was idle for 5 s, but the circles then took about 1 MB of the 25. The time goes to the loader.
- **Opening in two round trips.** The five are TCP, TLS, the WebSocket's upgrade, the greeting and the first chunks. Sending chunks unasked would save one, of 70 ms, and wastes them on a device that resumes a download or uses a cache.
  The others take a greeting that is bound to the TLS session, which a browser or a proxy that ends TLS does not allow.
