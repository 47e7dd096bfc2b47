# `./run upgrade` could not build its old side

Status: fixed. `./run upgrade` now starts from version 6, whose commit is in the history.

**How it showed.** `compatibility/version-5/commit` names dd9e0119, which is not in the history.

**Cause.** The commits between 7ae252bc and 394e5ea9 were merged into one. 7ae252bc cannot stand in, since it is [from before the stable bytes](review-1-data-from-before-the-stable-format.md). Nor can its only child, 394e5ea9, which already speaks and writes version 6.

**Fix.** The command fails at once as `NoOldProgram`, unless `CIRCLESTORE_OLD` names such a program. The docs say so, and that other hashes which they cite are gone too. The commit itself cannot be brought back.

**Test.** `the_commit_that_the_mixed_fleet_builds_its_old_program_from_is_in_the_history`, in `crates/circlestore-cli/tests/end_to_end/upgrades.rs`, is expected to fail. Both refusals were run by hand.

**Cost.** No test runs real programs of versions 5 and 6 side by side. The fixtures and the simulation's rollouts remain.
