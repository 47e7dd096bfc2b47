# Revoking a stolen phone left its links, paper keys and copies working

Status: fixed.

**How it showed.** A thief linked a device or printed a paper key, and read on after the phone's revocation. A lost phone that had taken a new id read on too.

**Cause.** A revocation ended only what it named.

**Fix.** The device works out what descends from the named devices when it sends the revocation, and names that too (`roster/store/lineage.rs`). The item lists it, and `--keep` spares a descendant.
From format 6 on, a revocation is `Stale` if a named device has gained a descendant that its author had not seen, so it is built again.

Three things are spared or refused, since the same command is used for a phone that is only lost:

- The revoking device and the devices through which it came in are spared.
- A paper key that the named device made is spared if its user would have nothing else. The command says so. If a thief may have made it, name it too, or revoke the user.
- If only the descendants' end would empty a circle, the command fails with `WouldDestroy` until each is named or kept.

**Tests.** The first four in `attacks/shutting_out.rs`.

**Cost.** An admin who revokes someone's first phone also ends the devices that were linked from it, unless she keeps them. A thief can delay the revocation by one round trip for each device that he enrols.
