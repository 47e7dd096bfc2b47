# seeds-14: a circle resumes from writes that nobody can replay

Status: fixed. A circle for which no member has a usable copy still [stays closed](resume-2-a-circle-with-no-source-stays-closed.md).

**How it showed.** Seed 2928 at e96bb40f, in the story of restores. After a second loss the log went back to position 30. A circle resumed with its cut at 24, where the log had its one write.
The store's checkpoint had reference history only after 38. So every member fetched that write, could not fold it, and asked for a full checkpoint, which nobody published.
One loss is enough, if `restart --end` comes before any member has reported. Restoring again did not help.

**Cause.** The store's source had pruned its reference history by the lost log's trim points. A relay did not compare that with a circle's writes before it let the circle resume from the log alone.

**Fix.** It does now (`history_out_of_reach` in `relay/src/sequencer/recovery/horizons.rs`). Such a circle waits for a member whose device had read as far as the history's start.
Her copy is a source even if it has only the log's writes. Raising `least_cut` would have been shorter, but that judges a copy by its last write, and would refuse this one.

**The seed still failed,** since the circle now waited for ever. Its last usable copy was on a device that had missed the first recovery. That device read the circle's returned resume, and dropped its copy
to load the source's checkpoint, which was lost. It now keeps the copy while it loads the store, and the relay then says whether there is a checkpoint (`load_will_tell` in `sync/recovery/following.rs`).
That alone had the device accuse an honest relay once the store's source was replaced, since it then replays the log. So each resume of the store judges the copy again.

**Tests.** The scenes marked `[seeds-14]` in `circlestore-sim/src/restoring/scenes/`, and the relay's `a_circle_whose_writes_are_older_than_the_reference_history_resumes_only_from_a_member`.
