# After a restore, a device is stranded if its lost invite is older than the retention

Status: partly fixed. It remains as limit D of [resuming](../resume.md). `attacks/restored_histories.rs` tests it. The rest of this page is about restarts, which are deleted.

**How it showed.** The backup is older than the retention, and a device joined early in the part that was lost. It stayed at `RelayRolledBack`. A circle that was created there did not come back either.

**Cause.** Devices kept roster changes only for the retention, so none could give the invite back.

**Fix.** A device keeps its latest roster changes whatever their age: 128 KiB of them, or a 32nd of its database if that is more (`storage/kept_entries.rs`). That is some hundreds of changes.

An old join must not outlast the revocation that followed it. So changes are forgotten oldest first, and a device that is sent a snapshot in the place of some forgets that roster's old ones as before.
A device that has only been away already kept its old ones, since it forgets nothing until it reads on.

**What remains.** The invite is still gone if it is older than the retention and more changes than that have followed it, or if somebody has used its code again. The device then stays at `RelayRolledBack`, and its rows and its outbox can still be read.
Keeping every change would grow without bound, by about a gigabyte a year at 500 changes an hour.

**Tests.** `a_device_goes_on_although_its_lost_invite_is_older_than_the_retention` and `a_circle_comes_back_although_its_lost_creation_is_older_than_the_retention`, in `attacks/restart_gaps.rs`, failed without the fix.
`a_device_goes_on_although_hundreds_of_changes_have_followed_its_lost_invite` is expected to fail.

**Cost.** That much room on each device. A device has the signed entries about a former member for longer. No format changes.

**Attacked.** By reading only, for an old join or add that outlasts its removal. Nothing was found.
