# Whoever used an admin's cancelled invite kept the users that he had invited

Status: fixed.

**How it showed.** An `--admin` invite was used by a stranger, who invited an accomplice. Cancelling the invite ended as `applied` and revoked the stranger. The accomplice read on.

**Cause.** A revocation followed [descendants](admitted-10-a-revoked-phones-descendants.md) only within one user.

**Fix.** An admin's cancelling of a used code also names the devices of every user who came in through it, at any depth (`guests` in `roster/store/lineage.rs`). So does revoking by name an admin who, as far as the device knew, had yet to join.
A relay refuses the entry as stale if another has joined while it was on its way.

Revoking a *device* leaves the users whom it has invited, since an admin's lost phone has usually invited the whole staff. And if only the guests would make the revocation wait for a second admin, they are left out, so that a thief cannot delay his own end.

**Tests.** `cancelling_an_admins_invite_that_has_been_used_revokes_whom_its_user_has_invited`, in `attacks/shutting_out.rs`. `revoking_an_admins_lost_phone_ends_nobody_whom_she_has_invited` holds the other side.

**Cost.** Such a cancellation takes a pass over the store's devices.

**Attacked.** It held on the command line for a guest's guest, with her link and her paper key, after the guest between them had stood down as an admin.
