# After a second restore, a manager's device waited for a restating that had ended

Status: fixed.

**How it showed.** Seed 410346 at c458e5e4. The relay is restored twice. After the second restart the manager's device stayed `Working`, and sent nothing more for as long as the simulation waits.

**Cause.** A device gives back no write to an audience that another is restating, for up to five minutes (`sync/restart/waiting.rs`). After the first restart the manager read the start of the store's restating,
and a checkpoint took her past its end. Her note of it outlived the second restore, and held back her writes. The schema had no part in it.

**Fix.** A device forgets those notes when it rewinds, since they are about the log that it leaves.

**Test.** `a_device_does_not_wait_after_a_second_restore_for_a_restating_from_the_first` plays that seed, which was seen to fail without the fix. It is not staged by hand, so a change to the story can blunt it.

**Cost.** None. By reading, a device whose checkpoint passes over the end of a restating can still wait out the five minutes in that same restart, if it has writes to give back there.

**Attacked.** With generated histories that restore twice, with crashes and a restated store. No device was left waiting.
