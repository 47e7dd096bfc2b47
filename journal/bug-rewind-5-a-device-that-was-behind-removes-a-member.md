# rewind-5: a device that had only been behind removed a member who had been let in meanwhile

Status: partly fixed.

**How it showed.** It was staged in an attack on [ops-1](bug-ops-1-a-device-returns-after-a-restore-and-a-trim.md), since whose fix a device that is away across a restart and a trim rewinds although it has lost nothing.
A manager's device had read a removal. The member was added again, a snapshot forgot the removal, and the returning device removed her. It also removed a member whom it knew as waiting, and who had since shown her pass. That took no snapshot.

**Cause.** A device took any removal that the restored roster did not show for a lost one. And it counted a pass only if that was shown after its own rewind.

**Fix.** A pass counts from the start of the place that it ends, if the restored roster has that place.
A removal before the restart counts as made if the restored roster has forgotten that far, and her present place cannot be the old one given back (`Ages::has_forgotten`).
That is so if the place is from before the restart, if its entry is a new one, or if both logs have an enrolment or an add that is no older than her old place.

A relay that shows a false log gains nothing. It could already leave the restart out, and a device cannot check a snapshot against what that has forgotten.

**What remains.** She is still removed if she was added again after the restart, a snapshot has taken that add's place, and both logs have nothing since her first add. She can then be added once more.
The rosters are the same as if her first add and her removal had been lost, and only the add given back. To keep her in would then seal rows for a removed member.

**Tests.** In `crates/circlestore/tests/attacks/restart_needless_rewinds.rs`. Those of the two adds and of the pass failed without the fix, and `so_does_she_if_they_have_none` is expected to fail.

**Cost.** From reading the code, a lost removal can be missed if a copied-back relay had passed its position before the restart, her lost add comes back without it, and a snapshot has forgotten somebody else's later removal.
The add must come back after that snapshot, or have been sent to that relay again before the restart.
