# known-2: a plain restart empties a circle, or leaves it closed

Status: fixed.

**Found by** an independent check of the known issues on the real programs.

**How it showed.** A member with 11 notes had reported, and the circle resumed with none. After an old backup the circle never opened (known-19).

**Cause.** Her copy rested on one write of the store that the admin had not read.

**Fix.** A plain restart waits, and names her device. See [the design](../restarts-that-give-up-nothing.md).

**Test.** `a_plain_restart_waits_rather_than_give_up_what_a_member_has_read`, and `a_circle_opens_from_an_old_backup_although_each_copy_rests_on_a_lost_write_of_the_store`, which was an expected failure.

**Cost.** One more decision for the admin. Naming a device that is behind can still close a circle.
