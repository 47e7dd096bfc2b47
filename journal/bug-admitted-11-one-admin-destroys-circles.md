# One admin could destroy circles although the store required consent

Status: partly fixed.

**How it showed.** `circle remove --destroy` of all members, and `migrate --destroy`, applied with nobody's consent.

**Cause.** Consent covered only changes to the store's roster.

**Fix.** While consent is required, both are rejected as `NeedsConsent`. Neither can be proposed: two admins turn consent off first, or the circle's own members empty it.
The removal is a rule of format 6's rosters, for an admin who does not manage the circle. The migration is refused by its author's device.
From format 6 on, naming a keeper needs consent too, and becomes a proposal.

**What is left.**

- An admin with a modified library can still send such a migration. Readers would need the history of the setting, which the roster does not keep.
- For the same reason, a reader whose store's roster is past the removal does not check it, so a dishonest relay can help her.
- Her removals do not count towards her number. She can remove all members but one, and revoke that one if her number allows it.
- Ending the trust in a keeper needs no consent, so that a false one can be stopped at once.

**Tests.** `one_admin_cannot_empty_a_circle_where_consent_is_required` and `one_admin_cannot_drop_circles_rows_where_consent_is_required`, in `attacks/shutting_out.rs`. So is `naming_a_keeper_takes_two_admins_where_consent_is_required`.
`one_admin_cannot_empty_a_circle_by_removing_all_but_one_and_revoking_her` is expected to fail.

**Cost.** A destructive migration takes three steps in such a store. Format 6 has one more kind of proposal.

**Attacked.** A restored backup sent a rejected `migrate --destroy` once consent was off: [secrecy-3](bug-secrecy-3-a-rejected-drop-sent-by-a-backup.md), now fixed.
