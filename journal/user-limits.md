# What one user can cost

## The problem

Earlier experiments from outside, with default limits and an honest relay, found three ways for one member to stop a store.

- 1 GB of openings with 33,000 back links each, sent in 35 s, took a relay from 24 MB to 4.4 GB. The admin's rosters were one blob,
  which then passed SQLite's limit, so she could never sync again and the sender could never be revoked.
- 300,000 revocations of nobody slowed every later join.
- One opening without its wraps, repeated at 33 kB a second, stalled every save for over 10 s. Refusing it took two passes over 30,000 devices.

The cause was the same each time. The limits counted messages and bytes for each device, and an entry's cost is in neither.

## What was chosen

**Two rules in the protocol:** at most 8 back links, and no change that changes nothing. An honest member who finds the back chain
broken in more places mends it with several openings. A needless change ends as `applied` on its device, since rejecting the second
of two admins who revoke the same person would be alarming and untrue. Removing someone who is not in still counts as a change,
because it supersedes adds that are under way.

**Budgets are the relay's policy, and no rule that readers check.** Readers share no clock, and an operator must be able to raise a budget.
The count is derived from the log's records, so it needs no storage of its own and no talk between relays.

**Who pays took the most thought.** Charging each change to its author lets one member empty the budgets of all the others. These were
worked out on paper.

| she does | which makes others | so |
| --- | --- | --- |
| asks for keys | wrap them again | the asker pays for the answer |
| adds people to circles with bad keys | ask | asks have their own budget, which holds up nothing else |
| links and revokes a code | open the store's epoch, with 2.7 MB of wraps | whoever closes an epoch pays for those wraps |
| fills a circle, and removes its members one by one | nothing, but each removal would earn her a free opening | reopening is refused at twice the budget |
| removes one member and names 12,000 strangers | keep a record of each | one name in 16 must be a member's |

**Closing the store's epoch has an hourly budget.** The daily one let a member save up 100 links and cancel them one after another. She could also
close the epoch once, and then make a link every few seconds: each changes the list of devices, so the opening that is being made is refused. Both now
cost a wrap for each device, out of 60,000 an hour. At 30,000 devices and 4 s of wrapping that is about 0.3% of the time, by calculation. It
does not apply to [the revocation of a device](#a-thief-spends-the-same-budgets).

**Rates slow a user by reading less from her.** A refusal makes an honest device send its whole window again. Only a large write to the store is
refused, since its wait is longer than a device bears a relay's silence.

| option | why not, or why |
| --- | --- |
| measure the sequencer's time for each entry | On a busy machine it charges honest users for being preempted, and the simulation could not replay it. |
| charge when the refusal is sent | A client that never reads its socket would never pay. |
| refund when `Saved` is sent | A copy of a saved entry is answered with `Saved` too, so it could be repeated for nothing. |
| **charge before verifying, and refund from the log** | Chosen. It also bounds what one user has in the sequencer's queue. |
| one low rate at all times | A bulk import would take hours in a store that nobody else is using. |
| **that rate only while light users are writing** | Chosen. |

The plan was to cache the digest of the store's recipients. Comparing the number of wraps first is simpler and makes the small opening cheap.
An opening with the right number still takes the passes, but is charged for them, as are entries for very large circles.

**Rosters are rows on a device:** one for each user, device, membership, epoch, ask and author. A relay already keeps each change as a
row of its log, and its snapshot stays one value. That is written once for twice its size of log, so its cost is already in proportion to the
changes, and chains and receipts make up much of it whatever is done with the rosters. Neither SQLite nor PostgreSQL takes a value of over 1 GB, which
one member's budget would reach in about four months. So engines keep a snapshot or an anchor in pieces of 4 MiB, replaced in one transaction.

For 30,000 devices a join now rewrites 1.4 kB of rows, where every 256th change used to rewrite 7.7 MB. The price is at start-up: reading
the 102,005 rows took 21 to 32 ms against 8 to 12 for the blob, in unencrypted SQLite on a machine with a load of 120.

### A thief spends the same budgets

The hourly budget first held up revocations too, so a stolen device could keep itself alive. A budget for each device would not have bounded more than none does:
a member's devices can revoke each other in a chain, and each step looks like a victim who has spent nothing. So a revocation that ends a device passes, and is still
charged. She has 100 devices at most, and the charge stops her from linking more that day. By calculation that is up to 99 closed epochs in a row, where the
hourly budget allowed 48 to 72 spread over a day. The rates for entries had the same fault, and a revocation now passes them too.
Sending it always ahead of the outbox was tried, and the simulation rightly objected: items keep their order unless something holds them up.

### Work that a relay cannot see

| option | why not, or why |
| --- | --- |
| A write loses if it reaches more rows than its size pays for. | It is a true bound. But a restore must work at any size, and an honest delete would lose to rows that its author had not seen. |
| The author declares the rows in the clear, and the fold checks that. | It has the same race, and tells the relay how many rows a circle has. |
| Readers report what they folded, and the relay holds the author back. | It was built first, and has been deleted. It acted late, and a report cannot be checked. Believing any member let her hold up a colleague's whole outbox. Believing only managers left a circle's sole manager with no limit. |
| **A restore is padded, and only a device that keeps losing is limited.** | Chosen. Every reader checks it, and the relay needs nothing but its count of bytes. |

A row can be deleted only once for each time that it was inserted or restored. So a delete that applies needs no limit, once restores pay for their rows. An honest
delete then never loses to rows that its author had not seen, which was the fault of the first option.

That argument misses a delete that cascades and then loses, since it leaves the rows for the next attempt. Its cost is known only afterwards, so it is the next attempts that
are limited. The records of lost writes are already state that every reader has, and such a loss is recorded there as `TooCostly`. The price is that an honest write which
loses a race after a large cascade gets that name, and not the name of the rule. The records name devices and not users, so each new device of hers has three more attempts.

## Measurements

The target was that the others' p99 to `saved` stays within twice its usual value, and that an admin can revoke the attacker within 5 s.

```sh
cargo run --release -p circlestore-relay --example hostile -- 30000 12
```

The store has 30,000 devices, of which 100 are connected and write 400 times a second in all. The engine is the embedded one. Each row is one
run of 12 s that begins with the attacker's saved-up rate, beside an identical relay that is not attacked. The machine had 32 cores and a load of
38 to 70 from other work, and the benchmark ran at `nice -10`. The noise is large: at a load over 100 and ordinary priority, the ratio with no
attack was 3.0, and revoking took 3 to 15 s.

| attack | saved, refused | p50 usual, attacked (ms) | p99 usual, attacked (ms) | ratio | revoked in, of which wrapping (s) | more memory, disk (MB) |
| --- | --- | --- | --- | --- | --- | --- |
| none | 0, 0 | 7.8, 8.3 | 30.9, 34.0 | 1.10 | 4.00, 3.88 | -0, -0 |
| refused-openings | 0, 16 | 8.0, 8.1 | 25.7, 28.5 | 1.11 | 3.90, 3.84 | 1, 0 |
| large-refused-openings | 0, 10 | 5.9, 6.2 | 21.0, 55.8 | 2.66 | 4.32, 4.26 | 42, -0 |
| empty-revocations | 0, 14330 | 9.2, 10.8 | 34.0, 45.6 | 1.34 | 4.34, 4.27 | 1, -0 |
| openings | 5448, 0 | 10.0, 12.0 | 37.8, 89.2 | 2.36 | 3.74, 3.59 | 50, 14 |
| circles | 11652, 7336 | 4.6, 6.7 | 22.0, 35.5 | 1.61 | 3.64, 3.38 | 70, 10 |
| small-writes | 20432, 0 | 8.5, 10.1 | 28.3, 37.0 | 1.31 | 4.26, 4.18 | 19, 5 |
| large-writes | 5, 0 | 8.7, 8.9 | 34.9, 297.2 | 8.50 | 4.26, 4.19 | 107, 12 |
| large-circle-writes | 5, 0 | 11.1, 11.3 | 66.8, 120.1 | 1.80 | 4.59, 4.46 | 64, 11 |
| repeated-write | 14336, 0 | 10.2, 11.3 | 75.3, 139.7 | 1.85 | 3.67, 3.62 | 1, 0 |
| uploads | 9, 0 | 3.5, 3.4 | 19.9, 24.0 | 1.20 | 4.03, 3.98 | 59, 51 |
| reservations | 0, 14336 | 3.0, 2.8 | 13.9, 10.8 | 0.78 | 2.78, 2.74 | -0, -0 |
| audits | 2424, 0 | 2.8, 3.0 | 10.4, 14.8 | 1.43 | 3.65, 3.59 | 24, 4 |

**Three attacks missed the target.**

- Large refused openings were charged for one pass over the devices, and take three. They are now charged for three. One more run then gave 5 refusals,
  a p99 of 50.3 and 59.1 ms, and a ratio of 1.17.
- Valid openings gave 2.36. The likely cause is the burst that she may send at the start; that was not confirmed.
- Writes of 2 MiB to the store gave 8.5, although only five got in. Each goes to every device, and answers wait behind it on the same socket. No rate
  that still admits such a write avoids that.

Nearly all the time of a revocation is the admin's own wrapping of the next key for 30,000 devices, on all cores. A slower machine takes longer, attacked or not.

With `UNLIMITED=1`, 2,000 devices and 6 s, small writes gave a ratio of 2.3, and large writes to a circle 31.6 with 333 MB of disk.

### After flow control

The table above is from before data was sent by credit. The two attacks that still missed were measured again, with members who acknowledge what they
receive. The load was 54 to 160, so the usual p99 was itself 26 to 143 ms, and a delay of a few tens of milliseconds would not show.

| attack | ratio in three runs before | what changed | ratio after |
| --- | --- | --- | --- |
| openings | 1.49, 2.38, 2.31 | The opening of a circle's epoch counts as 8 KiB, so about 1,300 get in and not 5,400. | 0.90, 1.50, 1.10 |
| large-writes | 2.24, 5.12, 5.20 | Large writes to the store have a rate of their own, so one or two get in and not five. | 1.24, 7.88, 5.32 |
| large-writes | | The benchmark's members also stop putting the large write together. These runs had 1,000 devices. | 0.81, 1.16, 1.26 |

The rate alone did not bring the ratio down, and the guess that the relay was busy sending was mostly wrong. A profile showed the time going to the benchmark's own
hundred members, who each copied 2 MiB on four shared threads. Real devices have a processor each. The corrected benchmark was not run without the rate, so
how much each change gives is not known. A revocation took 2.8 to 5.7 s, of which all but 0.4 s at most was the admin's own wrapping.

Three more runs of the final code with 30,000 devices, at a load of 140 to 160, gave 1.09, 1.73 and 1.28 for openings, and 1.00, 1.54 and 1.64 for large writes.
The usual p99 was 0.1 to 2 s in them, so they show little. Five of the six revocations took 2.8 to 3.6 s. One took 8.9 s, of which 3.9 s was wrapping, and the
cause of the rest was not looked for.

**On a quiet machine both attacks still missed the target of twice the usual p99.** These are three runs of `hostile 30000 12` at 65594ad, on 32 idle cores.
The good ratios above were an effect of the load. The first run was cut off before its second attack.

| attack | others' saved p99, usual and attacked | ratio | revoking her |
| --- | --- | --- | --- |
| openings | 5.7 and 12.1 ms; 4.5 and 11.5; 6.2 and 11.5 | 2.11, 2.54, 1.86 | 3.9, 3.1 and 3.3 s |
| large-writes | 5.1 and 23.0 ms; 5.2 and 17.9 | 4.55, 3.47 | 3.2 and 3.4 s |

The benchmark's honest members cannot replace a key, so it does not measure a member who ends the store's epoch. That holds up writes to the store for
seconds each time, and is bounded by her hourly budget.

### The two causes

The benchmark now says in which second the slowest 1% of writes were due. For both attacks most are in the first, so what hurts is her first burst.

- **Openings.** She had 8 s of her rate in hand, which let about 500 openings in at once. They are now spread over two seconds.
- **Large writes.** Sessions stand at different positions, so each had its own block made, with its own copy of the 2 MiB. Then all the sessions' threads
  sent at once, and receipts queued behind that. Now the blocks share the write's bytes, and one thread in four sends them. The price is that the write, and those behind
  it, reach readers later on a relay whose network is faster than a quarter of its cores. That was not measured.

These are three runs each of `hostile 30000 12`, on 32 idle cores. The figures are the others' p99 under attack, divided by the usual one, which was 4.7 to 8.6 ms.

| code | openings | large-writes |
| --- | --- | --- |
| before | 2.10, 1.98, 2.43 | 3.73, 4.58, 3.91 |
| openings spread; the write shared, and sent by two threads of four | 1.36, 1.27, 1.23 | 3.56, 2.15, 2.79 |
| sent by one thread of four | 1.31, 1.21, 1.23 | 1.28, 1.30, 2.92 |
| large writes charged in a quiet store too | not run again | 1.29, 1.11, 1.28 |

Sharing the bytes was not enough. The last miss was her second write: the first had arrived just before the others began, and had not been charged.
Revoking her took 3.2 to 4.8 s throughout, of which all but 0.11 s at most was the admin's own wrapping.

**Both now meet the target in this benchmark,** where 100 devices are connected and one large write gets in during a run. Most of the slowest 1% of writes
are still those around it. With thousands connected it takes longer to pass on, which was not measured. The other attacks were not run again.
