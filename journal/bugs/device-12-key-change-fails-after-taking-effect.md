# device-12: a change of key could fail after it had taken effect

Status: fixed.

**How it showed.** One failed sync of the folder. `rekey` failed as `StorageFailed`, but only the new key opened the folder. An app that then drops
the new key has lost it.

**Cause.** Errors after the deciding rename were returned like those before it.

**Fix.** The steps after the rename are tried three times. If they still fail, the error is `KeyChangeUnfinished`, which says to keep both keys. After
any other error the old key opens the folder.

**Test.** `after_one_failed_call_a_change_of_key_either_succeeds_or_leaves_the_old_key` and
`a_change_of_key_on_a_disk_that_stays_broken_says_when_both_keys_must_be_kept`, in `crates/circlestore-cli/tests/end_to_end/failing_calls.rs`.

**Cost.** One new error name.

**Attacked.** All three kinds of change were killed at 101 syncs, writes, renames and deletions. Exactly one key opened the folder each time, with its unsent write, and a second try worked.
