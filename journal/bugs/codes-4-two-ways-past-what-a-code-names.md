# codes-4: two ways past what a code says of the store

Status: fixed.

**How it showed.** In both, a relay helped to give a new device a false roster.

- An admin's invite, link or replacement code had been cancelled. Its holder joined in a history that ended before that, and signed a snapshot.
- A store was restored and restarted after a code was made. A former admin made over 128 changes in a history of her own, and the relay put the true restart behind them.

**Cause.** A code [named the store](review-10-who-can-sign-a-snapshot.md) only once an admin or an admin's device had gone. And a chain checks only its recent heads, so the restart fitted any long history.

**Fix.** A cancelled code that would have enrolled an admin's device counts too (`Rosters::shows_a_former_admin`). A restart that a code does not know must have seen the very head that it follows.

**Tests.** `nor_can_the_holder_of_a_cancelled_code_that_would_have_made_an_admins_device` and `nor_can_a_former_admin_by_the_true_restart_of_a_log_that_no_longer_has_her`, in the protocol's `snapshot_attacks.rs`. Both fail without the fix.

**Cost.** Codes are longer in more stores, since a code that expires is cancelled too. A code from the lost part is refused as `InviteEnded` if another change to the store's roster was logged while the restart was on its way.

**Attacked.** A snapshot forgets neither a cancelled invite nor an admin's codes, which was only read. But it does forget those of someone who becomes an admin later, and a true appointment fits a long false history as the restart did. That was staged, and is [owed-4](owed-4-a-key-from-before-an-appointment.md).
