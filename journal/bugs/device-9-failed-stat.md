# device-9: a failed `stat` was taken for a missing file

Status: fixed.

**How it showed.** After one failed `stat`, a folder said `NotJoined` for good, or had lost the write-ahead log of its database.

**Cause.** `Path::exists` and `is_dir` turn every error into "no".

**Fix.** The folder's code tells "not found" from any other error, and fails as `StorageFailed` on those. An empty database no longer hides a later
one either: see [folder-1](folder-1-empty-file-hides-the-device.md).

**Test.** `a_failed_look_at_a_file_is_never_taken_for_its_absence`, in `crates/circlestore-cli/tests/end_to_end/failing_calls.rs`. It fails each
`stat` of a `sync` in turn.

**Cost.** None.

**Attacked.** The attack ran 136 syncs with a failing stat, listing, unlink, rename, sync or write, plain and encrypted. The next sync worked and no local row was lost.
