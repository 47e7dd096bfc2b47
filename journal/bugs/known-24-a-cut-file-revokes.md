# known-24: a file that is cut at a line's end revokes nine carers

Status: fixed. Found by a review of the known issues.

**How it showed.** Their phones erased themselves, and the whole file did not bring them back.

**Cause.** A revocation is final, and such a file cannot be told from a sound one.

**Fix.** `--revoke` suspends for a week first, and a file that lists her again reinstates her. See [the design](../a-directory-that-can-be-wrong.md).

**Test.** `the_whole_file_brings_back_those_whom_a_cut_one_has_shut_out`, in `end_to_end/directory_mishaps.rs`.

**Cost.** A leaver's phone erases itself a week later. Her unsent writes to the circles that she was removed from are still rejected.
