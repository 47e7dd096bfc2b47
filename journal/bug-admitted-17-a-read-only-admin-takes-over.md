# An admin who may only read a circle can make herself its manager

Status: partly fixed.

**How it showed.** She removed the other members, and inherited the circle.

**Cause.** A read-only member can be the heir, and an admin may remove anyone.

**Fix.** From format 6 on, a removal is `NotPermitted` if its author is read-only in the circle and would be the heir.

**What is left.** She can revoke the others instead, or have another admin remove them. Refusing a revocation would keep a stolen phone in. An heir who may only add members would not do either,
since an admin can pose as a new user and add that one as a manager. If she could never inherit, a circle whose last manager had honestly left could never be written again.

**Tests.** `a_read_only_admin_cannot_make_herself_a_circles_manager_by_removing_the_others`, in `attacks/shutting_out.rs`. The one that ends in `by_revoking_the_others` is expected to fail.

**Cost.** A rule of format 6. Such an admin must have another member made a manager first, or leave the circle.
