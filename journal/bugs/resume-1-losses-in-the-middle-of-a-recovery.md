# resume-1: a store that loses its log again while it recovers can stay closed

Status: fixed. See [the journal](../resume-after-a-second-loss.md).

**How it shows.** About one in a hundred of the simulation's stories of a lost log fails. Each of these has two or three losses. `circlestore-sim restores SEED` prints one.

| seed | what happens |
| --- | --- |
| 849 | Two devices are named as the store's source in turn, and neither publishes. The store stays closed. |
| 924, 344 | After the resume the relay answers `Unavailable` for good. |

**Cause.** A returned roster snapshot had a horizon beyond the restored log's checkpoints. The relay ended every session whose cursor was before it, and offered no checkpoint. Seed 924 had only one loss: a backup older than the retention was enough.

**Test.** The simulation's seeds, and the scenes about a backup that is older than the retention in `crates/circlestore-sim/src/restoring/scenes/sources.rs`.
