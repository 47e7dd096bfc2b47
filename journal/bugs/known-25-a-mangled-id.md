# known-25: an id in scientific notation revokes its nurse

Status: fixed. Found by a review of the known issues.

**How it showed.** `7.70012E+11` was taken for a new hire, and the real id for a leaver.

**Cause.** Any text was an id.

**Fix.** Such an id is a bad line. A file in which a leaver and a new hire have one name is doubted, which covers lost zeros too.

**Test.** `a_file_is_doubted_for_what_it_lacks_whatever_it_adds`, in `end_to_end/directory_mishaps.rs`.

**Cost.** Two real namesakes who leave and start on one day need `--force`.
