# seeds-14: a circle resumes from writes that nobody can replay

Status: open. The circle never loads again. The store and the other circles go on.

**How it showed.** Seed 2928 at e96bb40f, in the story of restores. After a second loss the log went back to position 30. A circle resumed with its cut at 24, where the log had its one write.
The store's checkpoint had reference history only after 38. So every member fetched that write, could not fold it, and asked for a full checkpoint, which nobody published.

**Cause.** Not proven. By the trace, a circle may resume from the log alone although replaying that needs reference history which the store's source had pruned.
A relay refuses such a resume only where `least_cut` gives a position (`relay/src/sequencer/recovery/sources.rs`).

**Fix.** None has been tried. A relay could compare the circle's first write with the start of the reference history in the source's manifest.
