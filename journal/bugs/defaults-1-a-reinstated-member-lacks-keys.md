# defaults-1: a revocation erases a circle's last key after a reinstatement

Status: fixed. Reproduced on the command line at ac38a5f5, with two admins and default settings.

**What happens.** Saved rows are lost for good. One admin does it alone, and gets no warning. That breaks P13 and P142.

**How to see it.** Ben and Cleo are the only members of `team`. Cleo also has a circle of her own.

1. Ada runs `revoke cleo`, which suspends her.
2. Ben writes to `team` and syncs.
3. Ada reinstates Cleo, and then runs `revoke ben`. That is final, and Ben's device erases its keys.
4. Cleo's sync fails with `BadKey`, and `team` shows no rows. Nobody has that key.

The same steps work with the custodian's paper key in Cleo's place. A circle that was created during her suspension is then lost whole.

**Cause.** A suspended device gets no new key, and reinstating it sends none. But `is_known_to_lack_keys` in `roster/last_member.rs` counts its user as a holder of all keys at once.

**Fix.** A member who was shut out when the circle's newest key was due to her lacks it, until she has asked for it and been answered. The tests are in `attacks/suspension.rs`.
