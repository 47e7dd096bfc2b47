# rows-12: two processes on one folder made the same integer key

Status: fixed.

**How it showed.** One process inserted rows faster than the clock ticks. The other then made a key that had already been used.

**Cause.** The last tick of each table was read only when the schema was loaded.

**Fix.** Each write reads the ticks as it starts.

**Test.** `two_processes_never_make_the_same_key`, in `crates/circlestore-cli/tests/end_to_end/sharing.rs`.

**Cost.** One more small read in each write. It was not measured.

**Attacked.** Three processes at a time inserted 5,400 rows into one folder, and deleted them between the inserts. No key came twice.
