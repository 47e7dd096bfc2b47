# undone-2: a member could hold up her own revocation by making an undo's guard fail

Status: fixed.

**How it showed.** In an attack on [undone-1](undone-1-an-undo-that-another-has-overtaken.md). An admin undid a member's delete, and then revoked her. The member logged an undo of her own before each of the admin's tries, and stayed in. That breaks P73.

**Cause.** The relay refuses all that follows a failed guard. A removal passes the items before it after 16 delays, but a failed guard did not count as one.
By reading, a spanning write whose guard in the store kept failing held up a removal in the same way.

**Fix.** A failed guard is a delay (`refused` in `sync/send/pipeline.rs`).

**Test.** `a_member_who_keeps_undoing_cannot_hold_up_her_own_revocation_behind_an_undo`, in `attacks/repeated_undos.rs`, failed without the fix.

**Cost.** After 16 failed guards with nothing saved between them, a removal goes ahead of earlier writes, as in any stall.

**Attacked.** By someone who had not written the fix. It broke once: a write that was rejected after 16 failed guards got no notice, which is [undone-8](undone-8-failed-guards-dropped-a-rejection-notice.md), and is fixed.
Only read: a removal that passes in this way obeys the same limits as in a stall of epochs.
