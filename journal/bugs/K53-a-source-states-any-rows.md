# K53: after a lost log, a dishonest source can state any rows

Status: open.

**Found by** reading [the design of resuming](../resume.md).

**How it showed.** Only one member had a circle's lost write. She changed another row on her disk, the circle resumed from her, and the other member's dose was replaced. By reading, she can also misstate other devices' numbers.

**Cause.** An audience continues from one device's checkpoint, which nobody can vouch for.

**Fix.** None was attempted. Where only she has the lost part, none is possible without giving up saved writes: had another member changed that dose there, she would publish the same rows.
Checking them needs the lost entries with their signatures, and devices keep only their own. A mirror avoids the loss.

**Test.** `a_source_cannot_alter_a_row_that_no_lost_write_has_touched`, in `attacks/vouching.rs`, is an expected failure. The numbers have none.

**Cost.** None.
