# K77: an audience can fetch a file after its last row has gone, and relays never delete it

Status: open.

**Found by** a reading of the journal.

**How it showed.** A member who has kept the reference fetches the photo of a row that has left her circle.

**Cause.** A relay cannot read rows, so it never learns that a claim is no longer needed.

**Fix.** None was built. A device could say that no row names a file, but a relay cannot check that, so one member could destroy any of her audience's files.
Even a true report does not cover a write that waits on a phone which is offline, and names the file again.

**Test.** `a_circle_loses_a_file_whose_only_row_has_moved_away` is expected to fail.

**Cost.** None.
