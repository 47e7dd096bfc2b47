# With a relay's help, a removed or a plain member can sign a roster for a new device

Status: open.

**How it shows.** A new device starts a circle's roster from a snapshot. It accepts one that a removed manager has signed, or a member who was never a manager, if the relay shows it. It then seals for whomever that roster lists.
[The list](../docs/internals/security/relays.md#roster-snapshots) has these and the lesser limits.

**Cause.** The line of signers proves that the signer was once let in. A new device has nothing by which to tell that she has gone since. A member can become the manager as the heir, and no entry shows that.

**What would fix it.** A link could carry the heads of its maker's rosters, which would protect a member's new phone. A newcomer would need the same from whoever adds her. Neither has been tried.

**Tests.** The last two in the protocol's `snapshot_attacks.rs` are expected to fail.
