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

**What is left.** Damage to a plain folder. A checksum in each page's reserved bytes was worked out, and not built:

- SQLite sums a frame of its log before a VFS sees the page, so only a checkpoint can add the checksum. An app's own SQLite may checkpoint too. Pages with no checksum must therefore pass, and so would a block of zeros.
- A page that any other program changes keeps its old checksum. A harmless edit, such as a table that a database viewer adds, would then make the folder unreadable, with its unsent writes.
- Only `VACUUM` reserves bytes in an existing folder, and that can renumber rowids.
- A page holds rows of several circles. Today damage to a circle's rows can be mended by loading that circle again. An unreadable page could not be.

`a_changed_value_in_a_plain_folder_is_not_shown_as_data`, in `crates/circlestore-cli/tests/end_to_end/disks.rs`, is an expected failure.
