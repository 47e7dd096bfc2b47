# One admin could destroy circles although the store required consent

Status: partly fixed.

**How it showed.** `circle remove --destroy` of all members, and `migrate --destroy`, applied with nobody's consent. After a first fix, she could remove all members but one, and revoke that one.

**Cause.** Consent covered only changes to the store's roster, and each of those alone.

**Fix.** While consent is required, these are rejected as `NeedsConsent` in a store of format 6:

- The removal of a circle's last members by an admin who does not manage it. Members who wait for a key, or have a replacement code out, do not count as remaining.
- A revocation or a replacement code that takes a circle's last members, if its author has removed another from it. The revocation becomes a proposal.
- `migrate --destroy`, which its author's device refuses. Two admins turn consent off first.
- Naming a keeper, which becomes a proposal.

Readers check only the plain case of the first. The rest of the first two is the relay's (`roster/before_logging.rs`), since even an admin's device forgets other circles' removals.
Revoking someone who was alone in a circle needs no consent within the admin's number. Otherwise most lost phones would wait for a second admin.

**What is left.**

- An admin with a modified library can still send such a migration. A relay cannot see it, and readers would need the history of the setting, which the roster does not keep.
- A dishonest relay can help her past the other rules.
- A circle's roster forgets her removals after the retention. Its last member has had that long to add the others again.
- Ending the trust in a keeper needs no consent, so that a false one can be stopped at once.

**Tests.** Those that start with `one_admin_cannot_`, in `attacks/shutting_out.rs`, with `a_second_admin_can_consent_to_a_revocation_that_empties_a_circle` and `naming_a_keeper_takes_two_admins_where_consent_is_required`.
`one_admin_cannot_drop_circles_rows_with_a_modified_library`, in `attacks/migration_chain.rs`, is expected to fail.

**Cost.** A destructive migration takes three steps in such a store. Format 6 has one more kind of proposal, and lets any revocation of a whole user be proposed.
A device believes a relay that says that a change needs consent, while the store requires it. That relay could also have withheld the change.

**Attacked.** A restored backup sent a rejected `migrate --destroy` once consent was off: [secrecy-3](bug-secrecy-3-a-rejected-drop-sent-by-a-backup.md), now fixed.
The rule against emptying a circle stopped a restart for good: [audit-4](bug-audit-4-a-restart-waits-for-consent.md). By reading, an admin with a modified library can also restart the store and pass her own change off as one that is given back, to which the rules of relays do not apply.
