# A folder that healed only halfway serves its short log, with no store stopped

Status: fixed. A folder that leaves a mirror without reading it to the end stops its stores, if it was healing, or the mirror reaches further or cannot be reached.

**How it showed.**

1. Save six writes, and kill the relay. Delete the third batch from the end of the mirror.
2. Start a relay on an empty folder `e`: `MirrorDamaged: batch 11 is missing; go on from the relay's folder or a backup, with a new mirror`.
3. Start it on `e` with a new place: `MirrorMismatch: … give an empty place and --leave-mirror ID`.
4. Do that. It serves without three of the six saved writes. A new device joined, and saved a write on the short log.

The store stopped only when a device that had read further connected. By then the log had forked, which is the way into the loss of a removal.

**Cause.** A failed heal leaves the folder with all that came before the gap, and `leave_mirror` drops its cursor unread. That cursor has `has_healed` set, so the folder knows that it is not the last relay's own.
By reading, a heal that is killed or loses its storage halfway ends likewise, as does an old disk that leaves its mirror.

**Proposed fix.** Stop every store on leaving a mirror, as `restore` does, unless the folder is shown to be level with it ([mirror-3](mirror-3-a-mirror-that-was-left-still-serves.md)) or the operator says `--nothing-lost`.
The least fix is to stop them when `has_healed` is set, in the transaction that forgets the mirror or before it.
