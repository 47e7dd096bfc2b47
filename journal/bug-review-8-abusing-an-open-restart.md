# While a restart is open, a dishonest member can pass new entries off as lost ones

Status: open.

**How it shows.** [The list](../docs/internals/security/relays.md#restarts) has six ways. A member can write to a closed circle, or give back what a revoked device has only just signed. An admin can claim to have restated
writes that a device has yet to make, which silences that device. Each needs a modified program.

**Cause.** The lost log was the only evidence of what it held. Nothing tells an entry that was in it from one that is signed now.

**What would fix it.** Relays could sign their receipts, and an entry would come back only with its receipt. That is a change of every format, and has not been tried. Leaving these entries to admins and managers
would close the first two ways, and would lose honest writes that only a member has.

**Tests.** Three in `attacks/restart_gaps.rs` are expected to fail, one for each way named here. The other three ways have none.
