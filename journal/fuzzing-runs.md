# Runs of the fuzzers

`fuzz/run SECONDS [TARGET…]` runs libFuzzer from seeds that it records from the code as it is. The longest campaign so far, with
overflow checks and no sanitizer, found **no crash, hang or failed assertion**. Each target's workers shared one corpus.

| target | plays | CPU minutes | inputs | edges | minutes at each commit |
| --- | --- | ---: | ---: | ---: | --- |
| `to_relay` | a stranger or a member, against a relay and then an honest newcomer | 64 | 483,168 | 26,396 | 41 at a1a3ff0, 23 at 24437ae |
| `records` | a damaged log | 63 | 981,165 | 24,023 | 40 at a1a3ff0, 23 at 24437ae |
| `to_device` | a relay with every member's keys | 64 | 797,657 | 18,168 | 41 at a1a3ff0, 23 at 24437ae |
| `checkpoint` | a publisher's chunks | 64 | 1,009,901 | 10,521 | 41 at a1a3ff0, 23 at 24437ae |
| `migration` | an admin | 66 | 767,552 | 7,159 | 33 at 7b1b87a, 33 at a1a3ff0 |
| `schema` | a founder | 64 | 5,971,289 | 6,787 | 32 at 7b1b87a, 32 at a1a3ff0 |
| `fold` | a writer's opened parts | 65 | 2,550,295 | 6,099 | 32 at 7b1b87a, 33 at a1a3ff0 |
| `rosters` | any members' changes | 63 | 15,735,767 | 4,285 | 31 at 7b1b87a, 32 at a1a3ff0 |
| `code` | pasted text | 67 | 822,291,502 | 711 | 34 at 7b1b87a, 33 at a1a3ff0 |
| `audit` | a relay's pages of an audit | 19 | 4,413,362 | 5,899 | a1a3ff0 |
| `statements` | an app's SQL | 21 | 3,250,056 | 5,160 | a1a3ff0 |

Edges are those of the last build, and count dependencies' Rust but not SQLite's C. The first four run only 120 to 260 inputs a
CPU second, so an hour is far from exhausting them. No target reads the SDKs' JSON, HTTP requests, or the links between relays.

All eleven ran again at eaa3925, for 59 to 61 minutes of processor time each, and `statements` for 53. Ten found nothing. One of the two workers of
`statements` ran out of its 2 GB on a seven-way cross join: a query's whole result is held in memory. It has since been [capped at 1 GiB](bugs/admitted-q-a-result-fills-the-memory.md).

They ran once more at 0b8b503d, on eight cores each. Ten ran for 61 minutes of processor time, and found nothing. Five of the workers of `audit` stopped on
`UpdateNeeded`, which is a proper refusal that the target did not yet expect. Its other three ran for 23 minutes in all, and a second, short run of it found nothing.

A short run at bf3d1d2b, with the fix of [servers-10](bugs/servers-10-a-members-large-greetings.md), found nothing. Each target ran for four minutes on a busy machine, which gave it two to four minutes of processor time.
`to_relay` tried only 7,334 inputs, and `to_device` 13,537. The build had no link-time optimisation, with which each program took over five minutes to link.
Since that commit, the fuzzers reach a part's content only in the epochs that all their seeds share. Later parts stay sealed.

The latest run was at 2d25e61d, with the same kind of build, and found nothing. It had a twelfth target, `handover`, in which a member logs a handover of lost writes after a restart.
The seeds had gained an undo, with its guard and its summary's tag. Each target ran for ten minutes on a busy machine, which gave it about five and a half minutes of processor time.
`handover` got ten more on four workers, but tried only 18,969 inputs in all. `to_relay` tried 14,544, and `to_device` 28,647.
The later fixes to handovers and to the undo's guard have not been fuzzed. No seed has a rewind, a write that is given back, or a handover whose key is only in a wrap.

## Format 7's parsers

Ten minutes each, at a low priority on a busy machine, from 95fbd6c8. None crashed or hung, and none took over 136 MB. The mirror's target starts a relay for each input, so it is far from exhausted.

| target | inputs |
| --- | --- |
| `checkpoint` | 180,147 |
| `mirror` | 4,799 |
| `to_relay` | 55,617 |
| `to_device` | 86,785 |
| `records` | 103,439 |
| `fold` | 375,911 |
| `rosters` | 3,289,837 |
