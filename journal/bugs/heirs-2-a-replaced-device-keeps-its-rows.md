# heirs-2: a device that was ended on a restored relay stayed at `RelayRolledBack`

Status: fixed.

**How it showed.** A device had read further than the backup. Before the restart, its user replaced it with a code, or revoked it from another device. It never erased itself.

**Cause.** A revoked device is shown nothing after its revocation, and so no restart. It believed such a log only if an admin's device had made the last change.

**Fix.** It believes anyone who could have ended it in the history that it knows (`may_end` in `sync/restart/rewind.rs`). That adds its user's live devices, and a replacement code by a known admin that it has not seen used or cancelled.

**Tests.** In `attacks/restored_members.rs`: `a_device_that_had_read_further_erases_itself_whoever_ends_it_on_the_restored_log` and `a_code_that_a_restore_has_brought_back_erases_no_device_that_knows_better`.

**Cost.** The device erases the writes that only it could have given back, as it does when an admin revokes it. It still stays as it is if the code was made without `--destroy` and it has the only copy of a circle.

**Attacked.** A staged attack found [last-1](last-1-a-forgotten-link-erases-a-device.md). The rest was only read. A relay alone can sign no revocation, and an erased device keeps its outbox.
