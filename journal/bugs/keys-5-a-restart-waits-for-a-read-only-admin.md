# keys-5: a read-only admin's restart waited for a removal that she may not make

Status: fixed.

**How it showed.** An admin was a read-only member of a circle. The lost part had her removal of its manager, and the only other member left on the restored log. Her restart never finished, and her device sent nothing more.

**Cause.** That removal would now make her the heir, which [is refused](admitted-17-a-read-only-admin-takes-over.md). Her device waited for it all the same, and nobody else could make it.

**Fix.** She writes nothing to that circle, so her device does not wait (`would_inherit` in `sync/restart/absent.rs`). It makes the removal as soon as the circle has another heir, for as long as it remembers the restart.

**Test.** `a_restart_does_not_wait_for_a_removal_that_would_now_hand_a_circle_to_its_read_only_admin`, in `attacks/restored_members.rs`.

**Cost.** Until then the manager stays, as [a last member](heirs-1-a-restart-takes-the-last-member.md) does. The admin can revoke her.

**Attacked.** Staged: the admin has read a note that was written after the manager's lost removal. She gives it back neither during the restart nor after it, and lists it as voided
(`a_read_only_admin_gives_nothing_back_to_a_manager_whom_she_may_not_remove_again`).
