# device-11: one local row stopped every purge

Status: fixed.

**How it showed.** A local table had a CHECK on the time, and a row for which that no longer held. A lost circle's text stayed in the files, and
nothing said so.

**Cause.** A scrub inserts each row again, which failed. The error was dropped, and the next try began with the same table.

**Fix.** A scrub, and the copying of local rows at a switch, do not run CHECKs. A table that fails holds up neither the others nor the emptying of the
log, and the app gets `Event::Trouble`.

**Test.** `a_local_row_whose_check_no_longer_holds_does_not_stop_a_purge`, in `crates/circlestore-cli/tests/end_to_end/local.rs`.

**Cost.** None.

**Attacked.** The attack ran purges with a lapsed CHECK, AUTOINCREMENT, STRICT WITHOUT ROWID, an index, and an added generated column that fails on old rows. No text stayed, and other rows kept their rowids.
