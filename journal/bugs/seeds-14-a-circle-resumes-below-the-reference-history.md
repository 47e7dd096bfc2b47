# seeds-14: a circle resumes from writes that nobody can replay

Status: open. The circle never loads again. The store and the other circles go on.

**How it showed.** Seed 2928 at e96bb40f, in the story of restores. After a second loss the log went back to position 30. A circle resumed with its cut at 24, where the log had its one write.
The store's checkpoint had reference history only after 38. So every member fetched that write, could not fold it, and asked for a full checkpoint, which nobody published.

**Cause.** Not proven. By the trace, a circle may resume from the log alone although replaying that needs reference history which the store's source had pruned.
A relay refuses such a resume only where `least_cut` gives a position (`relay/src/sequencer/recovery/sources.rs`).

**Fix.** None has been tried. A relay could compare the circle's first write with the start of the reference history in the source's manifest.

**One loss is enough.** A scene backs up a circle with one write, and makes 144 more writes on a relay that trims soon. The admin then restores, and runs `restart --end` before any member has reported.
It is on the branch `resume-failing-scenes`, as `restoring_again_opens_a_circle_from_a_member_who_missed_its_resume_from_an_old_backup`, and fails.

**Restoring again did not help** in that scene, although two managers who had missed the first resume reported whole copies. The circle again resumed at 19, with reference history only after 121.
Probably the admin returns the circle's first resume, which has dropped the writes in those copies. No remedy is known. To avoid it, let a member report before `--end`.
