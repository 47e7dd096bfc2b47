# files-22: a move of over 384 files that gets no verdict leaves the rest unshared

Status: fixed.

**Found by** a reading of [the design](../files-that-last.md).

**How it showed.** The mover's device was lost or revoked just after the move was saved. Readers got `NotAMember`.

**Cause.** An announcement holds 384 claims, and the others were made only after the verdict.

**Fix.** The others travel at the end of the write's own upload. Longer announcements would have to pass in one connection, and could keep the write from a link that keeps breaking.

**Test.** `a_large_move_shares_all_its_files_although_its_link_keeps_breaking_and_its_device_never_hears_a_verdict`.

**Cost.** About 50 bytes of upload for each further file.
