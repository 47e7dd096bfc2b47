# After a restore, a device is stranded if its lost invite is older than the retention

Status: open.

**How it shows.** The backup is older than the retention, and a device joined early in the part that was lost. It stays at `RelayRolledBack`. Its rows and its outbox can still be read.

**Cause.** Devices keep roster changes only for the retention, so none can give the invite back.

**Why it is open.** Keeping them for longer is not safe by itself. A device that has been away can hold an old join and lack the revocation that followed, and rosters forget revoked devices. Giving that join back would let
a revoked device in again, and nobody would know to put it out. No fix has been tried.

**Test.** `a_device_goes_on_although_its_lost_invite_is_older_than_the_retention`, in `attacks/restart_gaps.rs`, is expected to fail.
