# halves-5: a write is called `rejected` before the restart, and is given back after it

Status: open.

**How it shows.** A member's write applied, and she got no receipt. The relay's folder was copied back. A manager who had not read further removed her, and her device ended the write as `rejected`.
The store was then restarted, and a member who had read the write gave it back. That breaks P24. It is what is left of [watch-3](bug-watch-3-rejected-and-given-back.md).

**Cause.** Her device decides before anything shows that the log has lost its end. The gate holds a manager's removal back, but not on a relay that was copied back, nor once every admin and manager has connected without having read further.

**What a fix needs.** No fix has been built. Her device cannot tell this case from an ordinary removal, so it would have to call every such write `unknown`.
Or the others would have to drop a write that had applied, and they cannot tell what her device has said.

**Test.** `a_write_is_not_called_rejected_for_a_removal_that_is_made_before_the_restart`, in `attacks/restart_outcomes.rs`, is expected to fail.
