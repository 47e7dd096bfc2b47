# Files beside the rows

A write holds at most 2 MiB, so an agency's 3 MB wound photo was refused. [The guide](../docs/guide/files.md) has what was built.

## Options

| question | considered | chosen, and why |
| --- | --- | --- |
| Where claims live | In each part's clear header, with checkpoints that list their files | As small chunks in the engine, sent ahead of the write. The log, snapshots and vouches do not change, and it works in stores of every format. The price: no relay learns that a row is gone, so a claimed file is never deleted. |
| Where relays keep files | Object storage | As chunks under made-up publishers. Both engines, backups, mirrors and quotas then needed no change. The price: a cluster has them in PostgreSQL, a mirror's full copy repeats them, and the collector lists four chunks for each MiB in each round. |
| Where devices keep them | Files beside the database | In the database, so that a claim commits with its write, and encryption, browsers and the simulation work as they are. A staging copy copies them too. |
| How an upload yields | Whole chunks, or the pieces of large writes, whose window aims at 500 ms of queue | Pieces under a window that aims at 50 ms. In a model of six links, from 3 Mbit/s at 300 ms to 1 Gbit/s, 40 MB gets over 90% of the link and queues under 100 ms (`sync/files/window.rs`). |
| How an author notices a restore | Check every recent file in every session | Check the three newest, since a backup loses those first, and all if one is lacking. Each is also checked daily, and before her copy is released. |

## What failed

- The simulation found that a pinned empty file outlived a purge. Nothing of it was ever fetched, so the device never learned its audience.
- It also found a member who was not told that her copy of a reference was unshared. Her claim was made, she was removed, and a restore lost the claim. Her device had already forgotten the reference. It now keeps that while it checks the claim.
- An unclaimed file in a quiet store was never collected: an upload does not move the head, so the store counted as idle.

## Two losses, and the rule that ends both

At first only a file's author could upload it, and only someone who could fetch it could claim it. So a restore lost a file for good if her device was gone, and a
reference that was copied just before a removal claimed nothing. Now **whoever has all of a file may upload it and claim it**. She could have stored those bytes anew, so that gives her nothing.

| question | considered | chosen, and why |
| --- | --- | --- |
| What shows that a device has the file | The reference. But a removed member who kept her rows could then fetch every photo that she never opened. The index. But reading one byte would then do. A secret that is derived from all the bytes. That needs a longer reference, and a second pass over 2 GiB. | Sending every chunk in one session. No message changed. The price: such an upload starts over when its connection ends. |
| How a reader notices a restore | Samples, as an author takes. But the file that she read last need not be the newest, and another reader may have mended just those. | The greeting says so, and she then checks all that she has. Ordinary sessions pay nothing. |
| What a revoked author erases | Nothing of her own. But a stolen phone would keep a week's photos. | What a relay has confirmed since the last restore that she has heard of. |
| A claim that still fails | Any reader who can fetch the file makes it. But an outsider with a leaked reference could then have a member's device share the file with her. | The file is listed as `unshared`, reported once, and claimed again until that works. |

## Object storage

With `--files`, a cluster keeps each chunk's row in PostgreSQL and only its bytes in S3. Listing, holding and conditional deletes stay transactions, so backups, mirrors and quotas did not change.
Naming an object by its hash alone was rejected: a collector's slow delete could take the object of a later upload. The name has the upload's time, and the price is a second object for a chunk that is sent twice.

## A damaged chunk counted as stored

A check listed rows, and never looked at bytes. So a chunk that had rotted or lost its object stayed unreadable while its author was told that all was well.
A cluster's backup failed whole on a missing object. An embedded relay's did not say which file it lacked. Now **a chunk that a relay has found bad is left out of the answer to a check**, and the usual upload mends it.

| question | considered | chosen, and why |
| --- | --- | --- |
| How relays remember it | Drop the row. But mirrors copy a drop, so their sound copy would go, one bad read would destroy a good chunk, and later backups would not know what they lack. Memory. But the holder may come to another relay, or after a restart. | A note on the file, with the chunk's hash and upload time. A new upload has a new time, so nothing has to remove the note. |
| Missing, or the wrong storage | Any "not found". But a relay that starts on an unmounted folder would have devices upload into that. A fixed marker object. But that relay would write one too. | Each row has the random identity of the storage that took its object. It costs one small read beside each upload. |
| Who asks | Only authors within the retention, as before. Then nobody would mend an old file. | Every device checks its cached files once a day, 64 in a request. |
| The file's other chunks | Leave them to readers. But a reader stops at the first, so each round would take a day, and a reader's upload is refused while the index is bad. | A check of a file with a lost chunk reads all the others. |

Still open: damage that nobody reads is not found, so the last good copy can be evicted before then. Reading the bytes at each check would cost up to 6 GiB for a session's three samples. A slow scrub by one relay would close that.

## Not done

- Deleting files that were once claimed. Lists of each audience's files are not enough. A migration can copy a reference from the store into every circle with no claim, a reference can stand inside
  another file or in a write that is still in an outbox, and one member's word must not destroy a circle's files.
- Swift's calls were generated, and not compiled. The two mutants are listed, and were not hunted.
- Files were not timed on a quiet machine.
