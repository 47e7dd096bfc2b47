# Roster snapshots

## The problem

[An earlier benchmark](growth.md#rosters) decided a year of 500 changes an hour in 8,000 circles. A relay and an admin's device each held 1,179 MB of roster in memory, and 354 MB stored. The log had
1,195 MB of changes, and a new admin had to verify all of it. It was then decided that a roster need not be verified from its start, provided that no relay, keeper or admin can add a device to a user.

## The choices

**Where the roster goes.** In the entry, the store's would be 12 MB for every phone each day, and over the limit on an entry. So the entry has only its hash. Followers have the roster already, and the relay keeps a copy for the others.

**Who says what is forgotten.** A fixed number of changes would not do, because history is needed for exactly as long as the log has writes to check, and only relays know the trim points. So a relay proposes, the signer signs, and all
forget the same. Letting each reader forget at its own pace was rejected: every rule would then have to give the same answer with and without any part of the history.

**Which devices the store forgets.** One horizon for all would let the quietest of 8,000 circles hold up the store's roster for ever. So the snapshot lists them, and a circle keeps only those of its own members.

**How a newcomer knows the signer.**

| option | | verdict |
| --- | --- | --- |
| every snapshot since the first | 260 entries for each circle in five years, or 700 MB on a relay | No. |
| a key derived from the circle's first | No growth. But anyone who was ever a member could sign for any device, even one that saw her removed. | No. |
| the adds and snapshots that name each next signer | One entry for each handover | Chosen. |

Such a line cannot prove that a signer was a manager, since an heir becomes one without any entry. So it now [has only appointments](bugs/review-10-who-can-sign-a-snapshot.md), and an heir signs no snapshot.

**Each user's chain of devices** needed no new signature. A link's entry and a join's proof already are one, so the roster keeps them. The design had a phone check a chain only before it wraps a key. That misses a false device that signs an add in a
manager's name, so all chains are checked when the snapshot is taken.

**The design was wrong about where a chain starts.** It started at the invite, whose secret the admin knows, so she could sign for a second "first" device. It now starts at the first device, and every add and snapshot of a circle names those keys by a 128-bit hash.
The design also asked for 128-bit ids. With that hash they are not needed.

**An admin's device.** The design had her fetch circles' rosters on demand, which would have changed `circlestore_members`. She keeps their present state instead.

**Sequence numbers** would have grown with every device that ever changed a roster. A snapshot drops them all, and a change must have seen it. That sends back the changes that are in flight, so relays allow one a day: otherwise a manager could hold off her own removal.

## Measurements

The figures are [at the end](#what-grows-with-membership).

## Memory

The stored sizes met their aims at once, but memory did not: 150 MB on a relay, and 50 MB on an admin's phone. A count of the live allocations by size, after a month, showed where it went.

| cause | on a relay | on an admin's device | change |
| --- | --- | --- | --- |
| half-empty B-tree nodes for members and circles | nodes of 27 MB | nodes of 23 MB | sorted vectors, and each circle in its own allocation |
| users and devices that stayed decoded beside their bytes | about 20 MB | about 20 MB | They are let go of at each snapshot, and on a device after each change to a circle. |
| freed memory that the allocator kept | 36 MB | 40 MB | The store's devices are in pages, and are hashed without a copy. |
| an allocation for each member's single period | about 5 MB | about 3 MB | It is held inline. |
| links between keys that an outsider cannot follow | | about 3 MB | She does not keep them. |
| a sequencer's second copy | all of it again | | It shares each roster with the durable state, once both have had the same changes. |

| resident, after a month and a year | before (4cf0cf9f) | after |
| --- | --- | --- |
| a relay | 195 and 210 MB for each of a sequencer's two copies | 157 and 171 MB for both |
| an admin's device, on opening | 63 and 62 MB | 43 and 43 MB |
| an admin's device, running | 118 and 118 MB | 53 and 54 MB |

The benchmark changed between the two in one more way: its admin now stores her rows a page at a time, as a device does, and not once a day. No encoding changed. Followers built from the older commit
accepted the hashes of 16,413 snapshots that the newer code made.

**Two of the three still miss.** The relay has 113 MB allocated and 39 MB free in its heap. Probably vectors that grow by one entry leave holes that fit nothing else, and the relay's growth over the year is more of those.
The guess that mimalloc would do better was wrong: it held 178 MB and 60 MB after a month. An opening of the store also decodes every device, which likely explains the 78 MB of an admin in a store where phones are replaced daily.

It has costs that were not timed. The store's roster is now encoded a byte at a time, and the first pass over its devices after a snapshot decodes them again.
Keeping each circle encoded until it is used would save the most. It was not tried, because a device looks at every circle when it opens, and a busy relay uses them all.

## What the simulation and the merge found

- An audit compared whole chains, and a snapshot empties a chain's recent heads. Honest relays were reported as forked in a third of the seeds.
- A device that was behind a circle's horizon reloaded the circle, even if it had missed no write. It now does so only if it has downloaded one that it can no longer check.
- A user's first device kept no proof of her invite. So a second admin could claim in a snapshot to have used it. An attack test found that.
- A founder signed a snapshot before she had published her imported rows.
- Passes were built at the same time. A line that trusted whoever joins with an invite would have undone them, so a barred member is named by her pass, and her entering is a link of its own.

## What grows with membership

Rosters forget their history at [snapshots](../docs/internals/roster-snapshots.md), which are made without your asking. So their size follows how many
people and circles you have, and not how long you have had them. [A little still grows](../docs/internals/roster-snapshots.md#what-still-grows).

These figures are for 500 adds and removals an hour in 8,000 circles of ten, with nine days of history kept:

| | after a month | after a year |
| --- | --- | --- |
| roster changes so far | 0.7 million | 6.7 million |
| a relay: changes kept, before wraps and an engine's indexes | 70 MB | 71 MB |
| a relay: rosters and snapshots, stored | 69 MB | 70 MB |
| a relay that sequences: in memory | 157 MB | 171 MB |
| an admin's device: on disk | 27 MB | 28 MB |
| an admin's device: in memory, on opening and after running | 43 and 53 MB | 43 and 54 MB |
| an admin's device opens its rosters | 0.28 s | 0.19 s |
| a nurse joins | 14 MB, 2.4 s | 14 MB, 1.0 s |
| an admin joins | 43 MB, 10.4 s | 44 MB, 6.0 s |

They are from `cargo run --release -p circlestore-relay --example roster_years -- 365`, with the rosters' code of 44a5d111 and no network. The machine was busy, and much more so for
the first column, so compare the times only roughly. It leaves out wraps, and only those who join verify signatures. No run has reached five years. One of two years, on earlier code, stored no more than after one.

Memory is the resident size of a process that holds only the rosters, with glibc's allocator. **It misses the aims of 150 MB and 50 MB.** After a month the relay had 113 MB allocated and the admin 39 MB; the rest is
mostly freed memory that the allocator keeps. With mimalloc, which the `circlestore` program uses, the month's figures were 178 MB and 60 MB.

With 30 replaced phones and 10 hires a day as well, what a nurse is sent grew by 4.6 MB in a year. An admin's device then held 78 MB after two weeks, and a relay 160 MB.
