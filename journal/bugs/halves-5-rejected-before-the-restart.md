# halves-5: a write is called `rejected` before the restart, and is given back after it

Status: partly fixed. It remains as limit C of [resuming](../resume.md). `attacks/restored_histories.rs` tests it. The rest of this page is about restarts, which are deleted.

**How it shows.** A member's write applied, and she got no receipt. The relay's folder was copied back. A manager who had not read further removed her, and her device ended the write as `rejected`.
The store was then restarted, and a member who had read the write gave it back. That breaks P24. It is what is left of [watch-3](watch-3-rejected-and-given-back.md).

**Cause.** Her device decides before anything shows that the log has lost its end. The gate holds a manager's removal back, but not on a relay that was copied back, nor once every admin and manager has connected without having read further.

**What was tried.** The device was made to end as `unknown` every write that it may have signed, with or without a restart. That mended this case, and was taken out for two reasons.
It brought back [halves-1](halves-1-unknown-for-a-write-that-was-never-sent.md). And with no restore at all, a write that was lost on its way to the relay ended as `unknown` once its author was removed, which breaks P45.

A narrower rule could avoid the first, but not the second.

**Why no fix keeps all the promises.** Take two histories. In both her device sends the write and hears nothing more, and she is then removed or revoked.

1. The write never arrives. There is no restore, and never a restart.
2. The write arrives, and another member reads it. The relay's folder is copied back before the removal.

From the copying on, the relay has the same bytes in both, and so have her device and the remover's. Only the other member's differs, and it may stay away for any time. So her device reaches the same verdict in both, whatever the protocol.
In the first history P45 asks for a verdict. `applied` would be false. `lost` is only for a write that is in the log (P23), and a revoked device can log nothing. That leaves `rejected`.
In the second history the write was saved, and a device has it. So P81 has it come back, as rows or as conflicts, and P24 forbids that.

A member who is only removed could still log a withdrawn write to the store, and end hers as `lost`. It would then come back as a conflict. That was not built: it leaves the revoked device as it is, and would make `lost` of every removed member's
pending write that may have been signed, where the design asks for `rejected`.

Two other ways were not built either:

- The others could drop the write. They cannot tell it from one that her device has shown as `applied`, unless it logs a new kind of notice, which a revoked device cannot. And they had seen it apply, so that breaks P81.
- Her device could change `rejected` to `unknown` when it hears of the restart. The app has been told `rejected` by then. And the device does not know where the backup ends, so it would take back older, true rejections too.

**Test.** `a_write_is_not_called_rejected_for_a_removal_that_is_made_before_the_restart`, in `attacks/restart_outcomes.rs`, is expected to fail.
`a_removed_members_write_that_never_reached_the_relay_is_rejected` is the other history. `an_unanswered_write_ends_alike_whether_or_not_a_lost_log_had_it` stages both side by side, for a removal and for a revocation.

**Attacked.** The argument was checked by reading, and holds. `unknown` is no way out, since P45 allows it only on a copy or after a restore, and the first history has neither.
`lost` is no way out for a removed member. The givers would indeed withdraw a write whose store part has lost. But in the first history, which is the common one, the purge would erase the content of a write that is in no log. Only a `rejected` write keeps it (P6, P51).
Her device does log a notice of the rejection, which only its copies can read. If the givers could read it, they could bring the write back as a conflict. It would still be in the log, against P24, and a manager's restating would bring its rows back.
