# seeds-16: a device on hold kept its rows after it had read its revocation

Status: fixed.

**How it showed.** Seeds 7104, 7244, 7504, 7624 and 8344 at be17713d. A revoked device's position fell to 0.

**Cause.** Its user was on hold, and the revocation ended her too. The roster then shows no hold, so the device took the hold to be over, and ended its session to read the store again.
It erased its rows only at its next connection. The erasure also forgot where the former rows stood.

**Fix.** A device that was revoked while on hold does not read the store again. Any device that is erased while it reads the store again keeps its position. `tests/attacks/paper_keys.rs` has a test for each.
