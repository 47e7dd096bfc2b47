# heirs-3: an admin could get round consent by passing her change off as a lost one

Status: fixed.

**How it showed.** A store required consent. A modified admin's device began a restart, signed a revocation of a circle's last member, and sent it as if it gave that back. The circle was gone.
Also, a revocation that an honest device made again after a restart was sent without end if only the relay refused it as `NeedsConsent`.

**Cause.** A relay skipped its own rules for any change that was given back, and nothing tells a lost change from a new one. The honest device sent each try under a new id, and so never learned that it had been refused.

**Fix.** Only the rules against races are skipped. Consent and the limit on devices hold for the change's first author (`roster/before_logging.rs`). A member whose add has just come back counts as having the keys, as she had the first time.
A device passes over a lost change that is refused for want of consent, and proposes the revocation.

**Tests.** In `attacks/restored_members.rs`: `an_admin_cannot_empty_a_circle_alone_by_passing_her_change_off_as_a_lost_one`, `a_lost_revocation_that_has_come_to_need_consent_is_proposed` and `where_consent_is_required_a_lost_handover_still_comes_back_whole`.

**Cost.** If the restored log has since left its user alone in a circle, a lost revocation waits for a second admin, and so does the restart.

**Attacked.** Only read. Consent is judged for the change's first author, whom the carrier cannot choose without that device's signature. Nothing was found.
