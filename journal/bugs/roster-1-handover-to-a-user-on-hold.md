# roster-1: a manager handed her circle to someone on hold, and it was erased

Status: fixed.

**Who found it.** Independent testing of membership and sending.

**How it showed.** Ben added Cleo while she was on hold, and left. The leave applied, and his device erased the only key.

**Cause.** A member counted as a holder unless one of five listed cases said otherwise. An add during a hold brings no wrap, and was not on the list.

**Fix.** A member counts only if the roster shows that a change had to send her each key. See [who keeps a circle's keys](../last-keys.md).

**Test.** `a_member_who_was_added_while_on_hold_does_not_keep_a_circle_alive`, in `attacks/last_keys.rs`.

**Cost.** A relay can now refuse a removal as `WouldDestroy`, and the device believes it. That relay could also have withheld the removal.
