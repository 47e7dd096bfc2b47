# A revocation waited behind a write until its device had caught up

Status: fixed.

**How it showed.** An admin who was far behind had a spanning write in her outbox that had to wait. The person whom she revoked after it read on meanwhile.

**Cause.** A removal or a revocation passed other items only in a stall or over a budget.

**Fix.** It also passes writes that wait while the device is behind. It does not pass a migration or another change of members there.

**Test.** `a_revocation_passes_a_write_that_waits_for_its_device_to_catch_up`, in `attacks/shutting_out.rs`.

**Cost.** Whoever is removed may not see a write that was made just before her removal.

**Attacked.** One revocation of a device, or of two users, passed. A second change does not (probe-6).
