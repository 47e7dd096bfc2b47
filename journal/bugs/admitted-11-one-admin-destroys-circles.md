# One admin could destroy circles although the store required consent

Status: fixed for an admin alone. What she can do with a relay's help is a limit of [the security model](../../docs/internals/security.md#what-no-design-avoids).

**How it showed.** `circle remove --destroy` of all members, and `migrate --destroy`, applied with nobody's consent. After a first fix, she could remove all members but one, and revoke that one.

**Cause.** Consent covered only changes to the store's roster, and each of those alone.

**Fix.** While consent is required, these are rejected as `NeedsConsent` in a store of format 6:

- The removal of a circle's last members by an admin who does not manage it. Members who wait for a key, or have a replacement code out, do not count as remaining.
- A revocation or a replacement code that takes a circle's last members, if its author has removed another from it. The revocation becomes a proposal.
- `migrate --destroy`, which its author's device refuses. Two admins turn consent off first. If it is logged all the same, it loses as `NeedsConsent` on every reader.
- Naming a keeper, which becomes a proposal.

A reader may fold a migration long after the setting has changed, so the roster keeps the periods in which it held. The change that begins one is marked, so logs from before this rule replay as they did.

Readers check only the plain case of the first. The rest of the first two is the relay's (`roster/before_logging.rs`), since even an admin's device forgets other circles' removals.
Revoking someone who was alone in a circle needs no consent within the admin's number. Otherwise most lost phones would wait for a second admin.

**What is left.**

- Consent that was required before the store had this rule covers migrations only once an admin has set it again. The same number will do.
- After a restore, roster changes come back ahead of writes. So a migration that is given back loses only if consent and a second admin have been there since the restart began. A reader cannot tell her new migration from one that came before them.
- A dishonest relay can help her past the rules that are the relay's.
- A circle's roster forgets her removals after the retention. Its last member has had that long to add the others again.
- Ending the trust in a keeper needs no consent, so that a false one can be stopped at once.

**Tests.** Those that start with `one_admin_cannot_`, in `attacks/shutting_out.rs`, with `a_second_admin_can_consent_to_a_revocation_that_empties_a_circle` and `naming_a_keeper_takes_two_admins_where_consent_is_required`.
`one_admin_cannot_drop_circles_rows_with_a_modified_library`, in `attacks/migration_chain.rs`, was an expected failure before readers checked.
`a_drop_that_came_before_the_need_for_consent_applies_again_after_a_restore` there, and `consent_that_dates_from_format_5_covers_migrations_once_it_is_set_again` in the protocol's `consent.rs`, pin the two limits. `one_admin_cannot_empty_a_circle_with_a_relays_help` is expected to fail.

**Cost.** A destructive migration takes three steps in such a store. Format 6 has one more kind of proposal, and lets any revocation of a whole user be proposed.
The change that requires consent has 17 more bytes, and the roster a few for each period. An earlier build of version 6 refuses that change.
A device believes a relay that says that a change needs consent, while the store requires it. That relay could also have withheld the change.

**Attacked.** A restored backup sent a rejected `migrate --destroy` once consent was off: [secrecy-3](secrecy-3-a-rejected-drop-sent-by-a-backup.md), now fixed.
The rule against emptying a circle stopped a restart for good: [audit-4](audit-4-a-restart-waits-for-consent.md). By reading, an admin with a modified library can also restart the store and pass her own change off as one that is given back, to which the rules of relays do not apply.

The relay's help is known as K52, and had no attempt. She signs a revocation while another member remains, and the relay logs it after that member's removal.
The revoked device must erase itself on that one signed entry, which is ordinary where the relay hides the removal. Only a second admin's consent to every revocation would close that.
