# Writes to circles waited for a witness that no member could be

Status: fixed.

**How it showed.** Seed 25298 at 8173b129. An admin's device raised the store to format 6, anchored its earlier migrations, and revoked itself before a member had witnessed them.
An admin still had a code, but no device. A member's write to a circle then stayed pending, with all that was queued behind it, although other users' devices could read the store.

**Cause.** The write waited for a second witness of the last migration. But the first was revoked, and only an admin can be the first witness of a migration from format 5, which is signed for no head.
So no member could end the wait. Had the admin never anchored those migrations, the write would have gone out.

**Fix.** The two cases are now alike. If all the migrations are from format 5, and no firm link has the last, no write waits (`await_an_admin`, in `roster/store/migrations.rs`).
Like any write under a link that is not settled, it carries a hash of its migrations. An admin gains nothing new, since she could have left them unanchored.

**Tests.** `he_does_so_too_if_the_revoked_device_had_only_anchored_a_migration_of_format_5` and `an_admin_gains_nothing_by_revoking_her_anchor_of_a_migration_of_format_5`, in `crates/circlestore/tests/attacks/migration_chain.rs`.
Both fail without the fix. In the second she gets a twin with a spying trigger onto the member's other device, which then takes no row from his write.
The seed runs as before up to that write, sends it, and holds. So does seed 33830, which failed in the same way.

**Cost.** None.

**Attacked.** The twin was staged twice more. A new device that starts from the circle's checkpoint takes no row (`a_revoked_anchor_gains_her_no_row_of_a_circles_checkpoint`).
A write that was given back after a restart did leak, since its mark was not checked. That is [fresh-2](fresh-2-a-returned-write-has-no-schema-mark.md), and it is fixed.
Restated rows and corrections were only read: they are marked as writes are. No log replays differently, since `schema_standing` decides only what a device sends, and no roster or fold asks it.
