# fresh-6: a device still owed a scrub when a simulated run ended

Status: fixed. The pause before the next try now starts at 50 ms and doubles. The seed no longer takes that path, so `a_scrub_that_a_full_disk_has_cut_short_is_finished_soon_after_there_is_room` stages it. The rest of this page is from before that.

**How it showed.** Seed 17797 ends with "d1 ends with its disk yet to be scrubbed". That device's disk had failed at 8,171 and 8,218 ms, the faults stopped at 8,479, and the run ended at about 8,800.

**Cause.** Not proven. By the code, a device that could not finish a scrub tries again only after five seconds, or when its app asks for a sync (`WIPE_AGAIN_AFTER_MS`). The run ended within that pause.
If so, what was to be wiped stays in the file for up to five seconds after the disk has recovered.

**Fix.** None has been tried. Giving the simulation more patience would not be one.

**Test.** `a_disk_that_fails_just_before_a_run_ends_has_been_scrubbed`, in `circlestore-sim/tests/seeds.rs`, runs that seed and is expected to fail.
