# audit-5: a backup sent a move that was rejected for its name, and such a name could stop an outbox

Status: fixed.

**How it showed.** A move of rows into a circle was rejected as `AmbiguousName`. The other circle was renamed, and a backup of the device then sent the move.
And an admin's device that lacked the store's key never sent her `reset store`, if a change by an ambiguous name was ahead of it.

**Cause.** The move's rejection was logged by no notice. And names were looked at after the sender had chosen what to send, so an item that could be neither sent nor yet rejected took the turn of the reset.

**Fix.** The move gets a notice, in format 6. The name is now one of the causes that the sender plans by, and such an item is passed by a reset, a removal or a revocation.

**Tests.** `a_backup_does_not_send_a_move_that_was_rejected_for_an_ambiguous_name`, in `attacks/outbox.rs`, and `a_change_by_an_ambiguous_name_does_not_hold_up_the_reset_of_the_store`, in `attacks/last_copies.rs`.

**Cost.** One entry for each such move.

**Attacked.** With a revocation by an ambiguous name, between a removal that a restored relay holds back and another revocation. It neither went out nor held that up (`a_removal_by_an_ambiguous_name_neither_passes_the_gate_nor_holds_up_a_revocation`). The move's notice was only read.
