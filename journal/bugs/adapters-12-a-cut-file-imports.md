# adapters-12: a dump or a database that was cut short made a store with no error

Status: fixed.

**Found by.** Independent testing of clients and connectors, as a lead.

**How it showed.** The store lacked a dump's last rows. A database that was cut inside its last page gave damaged values.

**Cause.** `BEGIN` and `COMMIT` were passed over, and SQLite reads zeros past the end of a file.

**Fix.** A text whose last `BEGIN` has no `COMMIT` is refused. So is a database whose length is no whole number of pages.

**Test.** `a_database_or_a_dump_that_is_cut_short_is_refused`, in `end_to_end/importing.rs`. The program from before the fix took both of its cut files.

**Cost.** None.
