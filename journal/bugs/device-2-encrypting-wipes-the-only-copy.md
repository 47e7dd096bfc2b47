# device-2: encrypting a folder could leave one that no key opens

Status: fixed.

**How it showed.** One failed write or sync of SQLite's journal during `rekey`. It reported success and wiped the plain files, and the page file could
not be opened.

**Cause.** `PRAGMA journal_mode` gives its answer before it commits, and the statement was stepped only once, so the error was lost. Nothing read the
new file before the old one was wiped.

**Fix.** The pragma is stepped to its end, and its answer is checked. The new file, encrypted or plain, is made under another name, opened and read,
and only then put in place (`native/rekey.rs`). An opening wipes leftover plain files only once it has found a device in the page file.

**Test.** `after_one_failed_call_a_change_of_key_either_succeeds_or_leaves_the_old_key`, in
`crates/circlestore-cli/tests/end_to_end/failing_calls.rs`. It fails each sync and each write of all three kinds of change in turn.

**Cost.** Encrypting reads the new file once more.

**Attacked.** All three kinds of change were killed at 101 syncs, writes, renames and deletions. Exactly one key opened the folder each time, with its unsent write, and a second try worked.
