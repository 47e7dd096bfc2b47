# After a restore, a circle's part of a write waited until a member connected again

Status: fixed.

**How it showed.** It was one of the known limits of a restart. The author of a spanning write had left the circle, and gave back the store's part after the members had
given back all that they could. The circle's part stayed missing while they stayed connected, and for good if the restart was ended meanwhile.

**Cause.** A session went through its owed writes once.

**Fix.** It goes through those that are left again whenever another device has given back a write.

**Test.** `a_member_who_stays_connected_gives_back_a_circles_part_once_the_stores_has_come_back`, in `crates/circlestore-sim/src/restoring/scenes.rs`.

**Cost.** During a restart a device looks more often at the owed writes that it cannot give yet.

**Attacked.** By reading only: the owed writes are gone through again only after another device's returned write, so this cannot loop by itself. Nothing was found.
