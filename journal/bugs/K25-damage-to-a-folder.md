# K25: damage to the end of an encrypted folder lost unsent commits, and damage to a plain one is shown as data

Status: partly fixed.

**Found by** reading the docs and the journal. It is also L32.

**How it showed.** One bad block among a page file's last 17 had the file refused. A salvage then cut off the commits from there on.

**Cause.** Parity was written only for whole groups of 16 blocks.

**Fix.** Each synced commit also rewrites the parity of the last 18 blocks (`circlestore-pages/src/tail.rs`). It first checks the old parity, so that damage is not taken into the new.
The parity lies in bytes around the sync mark that were unused, so the format is the same.

| option | why not |
| --- | --- |
| Append a short group's parity when the device is idle or closes | It costs up to 8 kB for each command, and a killed app has none. |
| A block of its own, or a file | One more block for the disk to write at each commit, and a new format. |

**Test.** The first three of `crates/circlestore-pages/tests/pages/decay.rs`. Each failed without the fix. The tests of `salvage` now spoil this parity too.

**Cost.** A synced commit reads up to 72 kB twice, from the cache. It writes 4 kB more into the mark's block, which the disk wrote whole before too. When the file grows past the end of a block, it also writes the pointer's block.

**What is left.** New plain folders have [checksums](../page-checksums.md). Older ones have none.
