# forgery-3: a false position still kept a revoked device's key in use, by way of a snapshot

Status: fixed.

**How it showed.** A relay gave a revocation an earlier position than an epoch whose key the revoked device had. It then sent the circle's snapshot in place of that epoch's opening. The device had read the revocation, and took the epoch for open.

**The cause.** An opening names the devices that got its key, which [exposes such a lie](access-2-a-false-position.md). A snapshot was not compared with the store's roster in that way.

**The fix.** A snapshot says how far its signer had read the store's roster. A device refuses it if a member has lost a device after that and before the circle's last change.

**What it does not cover.** If the revocation's author had seen less of the store's roster than the signer, a relay can leave out the changes between, and number the revocation before them. That is a fork of the store's roster, and is open as [K51](K51-a-fork-keeps-a-revoked-devices-key.md).

**The test.** `a_relay_cannot_number_a_revocation_before_an_epoch_that_a_circles_snapshot_has`, in the protocol's `snapshot_attacks.rs`, failed without the fix.

**The cost.** A manager with a modified library can sign a snapshot that new devices refuse, until the next one.

**Attacked.** Only by reading, for an honest snapshot that it would refuse. A signer reads the rosters in the log's order, so none was found.
