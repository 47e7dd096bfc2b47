# halves-5: a write is called `rejected` before the restart, and is given back after it

Status: open.

**How it shows.** A member's write applied, and she got no receipt. The relay's folder was copied back. A manager who had not read further removed her, and her device ended the write as `rejected`.
The store was then restarted, and a member who had read the write gave it back. That breaks P24. It is what is left of [watch-3](bug-watch-3-rejected-and-given-back.md).

**Cause.** Her device decides before anything shows that the log has lost its end. The gate holds a manager's removal back, but not on a relay that was copied back, nor once every admin and manager has connected without having read further.

**What was tried.** The device was made to end as `unknown` every write that it may have signed, with or without a restart. That mended this case, and was taken out for two reasons.
It brought back [halves-1](bug-halves-1-unknown-for-a-write-that-was-never-sent.md). And with no restore at all, a write that was lost on its way to the relay ended as `unknown` once its author was removed, which breaks P45.

A narrower rule could avoid the first, but not the second. Up to its verdict, her device is told the same in that history as in this one. So whatever it decides then breaks P45 in the common case, or P24 in this rare one.
Two other ways were not built:

- The others could drop the write. They cannot tell it from one that her device has shown as `applied`, unless it logs a new kind of notice, which a revoked device cannot. And they had seen it apply, so that breaks P81.
- Her device could change `rejected` to `unknown` when it hears of the restart. The app has been told `rejected` by then. And the device does not know where the backup ends, so it would take back older, true rejections too.

**Test.** `a_write_is_not_called_rejected_for_a_removal_that_is_made_before_the_restart`, in `attacks/restart_outcomes.rs`, is expected to fail.
`a_removed_members_write_that_never_reached_the_relay_is_rejected` is the other history.
