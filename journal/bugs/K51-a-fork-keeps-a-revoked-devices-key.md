# K51: a relay that forks the store's roster keeps a revoked device's key in use

Status: open.

**Found by** reading the fix of [forgery-3](forgery-3-a-revocation-numbered-before-a-snapshots-epoch.md). It has since been staged.

**How it showed.** A revocation crossed another change to the store. The relay left that change out, gave the revocation its position, and sent a circle's later snapshot. The device took the stolen phone's epoch for open.

**Cause.** A snapshot says how far its signer had read the store's roster by a position, and not by a hash.

**Fix.** None was attempted. A circle's snapshot could name the hash of the store's roster. A device could compare that only while its own chain still has that position, and not if it began from a later snapshot of the store.
The relay would also keep a simpler way to the same end, which nothing closes: it can hide the revocation from that device.

**Test.** `nor_can_it_by_leaving_out_a_change_that_the_snapshots_signer_had_seen`, in the protocol's `snapshot_attacks.rs`, is an expected failure.

**Cost.** None.
