# K64: a restored backup's applied write ended as `unknown`

Status: fixed.

**Found by** the promise check with `--strict`. It is also L15 and C13.

**How it showed.** The original had written on, and the backup caught up by a checkpoint. With two copies in use, new writes ended so too, and did not apply.

**Cause.** The copy could not check the checkpoint's hash of its device's writes, since it did not know the other copy's.

**Fix.** [The relay lists them](../listed-writes.md), and the device checks the list by that hash.

**Test.** The first five of `crates/circlestore/tests/attacks/copies_verdicts.rs`. Each failed without the fix.

**Cost.** A new message, and longer receipts on relays. Writes that a relay of version 7 has trimmed cannot be listed.
