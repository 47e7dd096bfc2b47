# An admin who may only read a circle can make herself its manager

Status: open.

**How it shows.** She removes the other members, and inherits the circle.

**Cause.** A read-only member can be the heir, and an admin may remove anyone.

**Not fixed.** Refusing that removal would not be enough, since she could revoke the others instead. A fix needs an heir who may only add members, which is a new role in the roster.

**Test.** `a_read_only_admin_cannot_make_herself_a_circles_manager_by_removing_the_others`, in `attacks/shutting_out.rs`, is expected to fail.
