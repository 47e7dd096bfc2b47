# Audits: whose clock, and where the history is

**The problem.** No entry had a time, and no device kept history. A write's overhead on the way down was already 161
bytes, against a goal of 160 ([baseline](baseline.md)).

| a time | bytes a write, to every reader | |
| --- | --- | --- |
| signed by the author | 4 or 5 | The person being audited chooses it. |
| in half of the write's 8-byte id | 0 | At 400 writes a second, 32 random bits collide about 1.6 times a day (400²/2 ÷ 2³² × 86,400). |
| **the sequencer's, kept in the record and sent only in an audit** | 0 (5 on the relay's disk) | No reader can check it, and it is late for an offline write. |

Relays are already trusted with the order, and an app that needs the time of the deed has a column for it.

**History is fetched, not kept.** A table on each device would add a row to every fold, and would still have a hole at
each checkpoint jump and before the device joined. The price is that one row's history means downloading its audience's
writes, since a relay cannot tell rows apart. Only the entries that are shown have their signatures checked. The hash
chain covers the others, and proves that none is missing, but only from the log's start: a trimmed answer says that it is
unproven.

None of the alternatives was built or timed.
