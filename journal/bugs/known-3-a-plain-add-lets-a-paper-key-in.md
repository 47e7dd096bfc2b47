# known-3: a plain add let in a paper key that no manager had confirmed

Status: fixed.

**Who found it.** Independent testing of membership and sending.

**How it showed.** An admin confirmed the device for the store and removed its user from a circle. The manager's next add let it in.

**Cause.** Only a replacement code counted as a change of keys.

**Fix.** `roster/unchecked_keys.rs` says when a user's keys last changed hands, by either route. Her own leaving no longer hides that, and an admin's removal from one circle no longer frees the manager's others. From format 8 a snapshot keeps what this needs.

**Test.** The first two in `attacks/unchecked_keys.rs`.

**Cost.** More adds end as `KeysChanged`.
