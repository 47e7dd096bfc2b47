# defaults-4: one admin's phone suspends the other admins' paper keys

Status: fixed for three admins, and for two if the victim has [a paper key from before they shared the store](../rival-admins.md). The rest is a limit of the security model. The rest of this page is from before that.

**What happens.** A thief with one admin's phone becomes the only admin who can act, and nobody else can undo that. [The design](../suspension.md#another-admins-phone) accepts that an admin can suspend
the others' devices. The guide's remedy is three admins with a paper key each, and it does not help.

**How to see it.** Ada, Ben and Cleo are admins. Ada and Cleo have paper keys, whose ids are in `circlestore_codes`. On Ben's phone, run one `revoke` with `--device` for both phones and both keys.
Their syncs and `reinstate` fail with `Suspended`. Their paper keys fail with `InviteEnded`.

**Cause.** `would_suspend` in `roster/store/suspension.rs` refuses a motion that names an admin, but not one that names all that she has.

**Smallest fix.** No admin alone suspends another admin's paper key, or the custodian's. A hold already keeps a thief's paper key from reading on.
Two admins on hold must then be able to confirm each other. This is untried, and needs a design.

**Meanwhile.** After `consent require --above 100`, the same command did not shut Ada out.

**Test.** The rest, known as K55, is an expected failure in `attacks/thefts.rs`.
