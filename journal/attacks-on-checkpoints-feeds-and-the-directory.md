# Attacks on checkpoints, feeds and the directory

The new designs were tried once through the command line, at 94a12a6b, with an embedded relay on loopback. The scripts were not kept.
Only the [directory](directory.md) gave wrong results.

## What did not hold

| input to `directory apply` | result | status |
| --- | --- | --- |
| A leaver's id is given to a newcomer. | The leaver read the newcomer's circle. | fixed |
| The last line is cut from `north-east` to `north`. | That person read `north`. | fixed |
| A quote is left open in a column that is not read. | `--revoke` revoked everyone below it. | fixed |
| Two admins make their first runs at once. | Every person and circle exists twice. | [open](bugs/directory-1-two-first-runs.md) |
| The last line is cut just before its role. | A read-only member may write. | [open](bugs/directory-2-a-cut-before-the-role.md) |

The three fixes are in 0b054e79, and the same inputs were run again with them.

Some smaller things were left as they are. A spreadsheet's `#N/A` is planned as a circle, and an id saved as `7.7E+01` as a new person.
In a full store, `sql --wait saved --timeout 2` ends as `WaitTimeout`, and does not name `StoreFull`. Once, a write was saved 1.5 seconds after a quota was set far below the store's size. After 4 seconds none was.

## What held

**Checkpoints.** In eight stores, two devices made about 88,000 random transactions, in the store and in one circle. After each of 34 rounds, the exports of devices that had been away, and of a new one,
were compared with that of a device that synced every hundred transactions. No row differed, no log had `BadCheckpoint` or `Diverged`, and no shortcut fell back.

| what varied | cases |
| --- | --- |
| values | every type, NULL, -0.0, infinities, extreme integers, NULs in text, impossible dates; bad UTF-8 is refused when written |
| keys | UUIDs that share a start, those starts themselves, mixed types, `NOCASE`, `RTRIM`, composite and descending |
| changes | replaced rows, key updates, cascades, `sum`, `first`, `upsert`, a table of 149 columns |
| migrations in the gap | an added and a dropped column, an update, rebuilds with other types and stricter rules |
| loaders | with pending writes, one to four rounds behind, killed up to eight times in a load |
| size | up to 3,500 rows in three stores, and 55,000 in five |
| format | two stores began under 52ec8ed2, and were upgraded after two rounds |

**The directory.** A run for 900 people was killed seven times, and still gave 900 codes and 300 circles. Repeats changed nothing, nor did the same file in UTF-16, with semicolons, with quotes or with other line ends.
A leaver who had never joined could return, and her old code was dead.

**The feed.** The copy in PostgreSQL 15 matched the device after shifted keys, rebuilds that change a key or its type, widened columns, and a table that was dropped and made again.
So it did after 25 kills, a restored folder, an acknowledgement by hand, an overrun bound and a change of device. A lost circle's text was left in neither the copy, the batches nor the folder.

**Operators and admins.** A suspended store still took a removal and a revocation. Its writes, like a full store's, went out later. Of three admins, one could not suspend both others,
from one device or from two, nor an earlier paper key. That key then let its owner back in.

## Not tried

A cluster, trimmed logs, encrypted folders, the SDKs, an outage of PostgreSQL, and checkpoints from a dishonest publisher.
