# An admin who may only read a circle can make herself its manager

Status: fixed in format 7, where such a revocation only [suspends](../suspension.md), and so leaves no heir. A store's only admin can still choose `--destroy`, for the reasons below.

**How it showed.** She removed or revoked the other members, and inherited the circle.

**Cause.** A read-only member can be the heir, and an admin may remove anyone.

**Fix.** From format 6 on, a removal is `NotPermitted` if its author is read-only in the circle and would be the heir.
Where consent is required, a revocation or a replacement code with that effect is `NeedsConsent`, and the revocation becomes a proposal (`roster/before_logging.rs`).

**What was left in format 6.** Without consent she could still revoke the others. No refusal can stop that. A manager leaves the firm, the admin revokes her, and the circle must go on with the reader who remains.
That history is the same as the attack, entry for entry. Refusing it would keep a stolen phone in. It would not help either: she can invite a second admin who is herself, and revoke from there.
An heir who may only add members can likewise add a new user who is herself. She could read the circle already, and what she writes there bears her name.

**What was tried.** A read-only member was never made the heir. The attack then failed, and `by_revoking_the_others` passed. But a circle with only readers left then has no manager for good, so nobody can write to it or add anyone.
A custodian who adds a reader brings that about too (`a_read_only_member_whom_the_custodian_adds_can_write_as_the_heir` failed). And a log in which a reader has inherited a circle would no longer replay.
So it was taken out.

It was then built for new circles alone, and only against a reader who has ever been an admin. The store's format at a circle's first entry served as the mark. The attack failed again, and other readers inherited as before.
But the honest history above then lost a saved write. The manager writes, the admin reads that and revokes her, and the relay is restored from a backup. Only the admin has the write, and as a mere reader she cannot give it back.
`a_revoked_managers_lost_write_comes_back_through_the_admin_who_could_only_read_it`, in `attacks/restart_readers.rs`, fails with that rule. Letting readers give back writes [has failed too](final-2-only-the-custodian-has-a-lost-write.md).
The circle could also never get another member, so its rows would end with her devices. Any other mark would do the same. That is lost data with nobody dishonest, so it was taken out too.

**Tests.** `a_read_only_admin_cannot_make_herself_a_circles_manager_by_removing_the_others` and `a_read_only_admin_needs_consent_to_inherit_a_circle_by_a_revocation`, in `attacks/shutting_out.rs`.
The one that ends in `by_revoking_the_others` was expected to fail until format 7.

**Cost.** A rule of format 6. Such an admin must have another member made a manager first, or leave the circle. Where consent is required, such a revocation waits for a second admin.

**Attacked.** On the command line she did not become the manager by removing both others at once, one by one, offline or with `--destroy`, nor past an older reader or an invited member. The refusal could stop a restart for good: [keys-5](keys-5-a-restart-waits-for-a-read-only-admin.md), now fixed.
