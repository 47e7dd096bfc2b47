# A relay could play a roster change twice

Status: fixed.

**How it showed.** By a false receipt a relay had one revocation or removal signed under two numbers. It logged the first, and the second after another admin or manager had undone it.

**Cause.** A roster asked only that a device's numbers rise.

**Fix.** From format 6 on, a roster also keeps the length of its chain after each device's latest change. That device's next change is `Stale` unless it has seen that much. Openings are exempt, since an epoch opens only once,
and so are changes that are given back after a restart. A store in format 5 keeps the old rule until it is raised.

**Tests.** `a_relay_cannot_erase_a_device_by_playing_an_old_revocation_again` and `a_relay_cannot_remove_a_member_by_playing_an_old_removal_again`, in `attacks/access.rs`.

**Cost.** A change of the store's format, of roster snapshots and of the stored rosters. Eight bytes of memory for each device that has changed a roster since its snapshot.

**Attacked.** Only by reading: a spare entry that is played after a snapshot has not seen it, and is `Stale`. Nothing was found.
