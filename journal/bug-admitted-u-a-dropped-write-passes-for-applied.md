# admitted-u: a relay can pass a dropped write off as `applied`

Status: open.

**How it shows.** A device has been copied, as by a restored backup. A relay gives one copy a receipt for its write, and logs a write of the other copy's in its place. It hides that from the first, which then loads a checkpoint past the position.
Its write is `applied`, and is in nobody's rows.

**The cause.** A checkpoint lists only the writes that lost. The author checks that it counts at least as many of her writes as she has had saved, and another copy's count as hers.

**What would fix it.** Nothing was built.

- A checkpoint also has a hash of each author's write ids. The author could compare it with her own, but only where the counts are equal, and the relay can log two of the other copy's writes.
- Where the count is higher she could answer `NoVerdict`. But an honestly restored backup always meets a higher count, and would lose its verdicts.
- The relay could list the ids that the hash is made of, so that she finds her own among them. That needs a new message, and relays would have to keep every id.

[The security model](../docs/internals/security/relays.md#a-relay-alone) names a second case, after a reset, which was only read. `check_own_writes` checks nothing until the audience has reached the device's latest saved write, and earlier writes can get their verdicts before that.

**The test.** `a_dropped_write_does_not_pass_for_applied_if_another_copys_is_logged_in_its_place`, in `circlestore/tests/attacks/drops.rs`, is expected to fail.
