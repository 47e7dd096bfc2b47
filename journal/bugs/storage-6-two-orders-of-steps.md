# storage-6: a lost SIGTERM, and a deadlock when dropping a transaction

Status: fixed.

**How it showed.** Both were found by reading. A SIGTERM that came while `catch_stop` was setting up was caught and never heard of. Dropping an
`OpenTransaction` that held the last handle waited for the thread that watches other processes, which could be waiting for the transaction's lock.

**Cause.** In each, two steps were in the wrong order. The library that catches signals has such a gap of its own: it installs its handler before it records what that is to do.

**Fix.** The listener for signals is set up first, and the thread blocks both signals until all is set up. The transaction frees its lock before it drops its handle.

**Tests.** `a_follower_stops_at_a_signal_that_comes_while_it_is_setting_up_its_handlers`, in `crates/circlestore-cli/tests/end_to_end/failing_calls.rs`, and
`a_transaction_that_holds_the_last_handle_can_be_dropped_while_the_watcher_waits_for_it`, in `crates/circlestore/src/native/commit_watcher.rs`. Each fails without its fix.

**Cost.** The program depends on `nix`, which the lab already did. A signal that another of its threads takes within that library's gap would still be lost.

**Attacked.** It was read, and not run. The signal mask is put back on every path, and no thread starts while it is set. Nothing was found beyond the gap that is named above.
