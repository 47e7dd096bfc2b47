# uninvited-1: the directory renewed a revoked invite once its time had run out

Status: partly fixed.

**Found by.** Reading the fix that stopped runs from renewing revoked invites.

**How it showed.** An admin revoked an invite. The next run came after it would have expired, and printed a new code.

**Cause.** The roster keeps only that a code has ended. A run told a revocation from an expiry by the date.

**Fix.** A person's revocation names the invite's holder, also when she gives only its code. An expiry does not. Admins' devices note whom each revocation names.

A device that passes the revocation by a snapshot, because it is new or was away for longer than the retention, still cannot tell. Renewing only on proof of an expiry would need `--force` for every ordinary invite on such a device.

**Test.** `attacks/directory_invites.rs`, which also has the expected failure.

**Cost.** One more id in the revocation of a code.
