# forgot-7: in two cases an old add still lets a removed member read new writes

Status: open.

**How it shows.** These were limits of [forgot-2](bug-forgot-2-an-old-add-meets-no-removal.md), and are now staged. In both, the remover cannot give the removal back, and the member reads his next write. That breaks P83.

- The lost part had removed her, added her, and removed her again. Only the first removal comes back, and the restart ends. The manager who had made it then sends his unanswered add again.
- The lost part had also invited her, and the remover no longer keeps those changes. He writes. A device that had not read the removal then gives back the invite and the add.

**Cause.** In the first, any removal since the restart counts as the one that was lost, since a roster does not say which one it stands for. In the second, a roster refuses to remove someone whom the store does not know.

**No fix was built.** A device could ask for a new removal of anyone who was removed twice, and send nothing while a removed person's invite is missing.
But a plain member would then wait although all had come back. And for an invite that never comes back, no manager could end the wait.

**What to do.** Let the managers' devices connect before the restart ends, and check each circle's members.

**Tests.** The last two in `crates/circlestore/tests/attacks/restart_pending_adds.rs` are expected to fail.
