# roster-5: one member's ask for a key let a plain revocation erase another's copy

Status: fixed.

**Who found it.** Independent testing of membership and sending.

**How it showed.** Cleo had been given the key, and Dan then asked for it. Revoking Cleo erased the only copy.

**Cause.** The roster remembers only an epoch's last asker. So it found no holder, and then protected nobody.

**Fix.** Anyone who may have a key is protected, unless someone who surely has it remains. See [who keeps a circle's keys](../last-keys.md).

**Test.** `another_members_ask_does_not_hide_who_was_given_the_key_before` and `a_tablet_that_missed_a_key_does_not_stand_in_for_its_users_phone`, in `attacks/last_keys.rs`.

**Cost.** Until the next epoch, an admin outside the circle may suspend where she could have revoked. A member opens that epoch before her removal.
