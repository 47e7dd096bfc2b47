# feed-12: `--revoke` misses a leaver with a replacement code

Status: fixed. Found by independent testing of the connectors.

**How it showed.** A leaver with no device joined with her replacement code after the run, and read new rows.

**Cause.** A user with no device counted as gone, from the store and from her circles.

**Fix.** A live code makes her a leaver. The plan also removes the unlisted places of users who have no device.

**Test.** `a_leaver_with_only_a_replacement_code_loses_it_and_her_place`, in `end_to_end/directory_mishaps.rs`.

**Cost.** None.
