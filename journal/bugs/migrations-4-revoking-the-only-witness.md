# migrations-4: an admin read a circle by revoking a migration's only witness

Status: fixed.

**How it showed.** She logged a migration and did not anchor it. A member's phone did, and wrote a secret. She revoked the phone, anchored a twin with a spying trigger, and had his tablet load a checkpoint with that.

**The cause.** A device wrote to circles on its own word for the schema, and an admin can take that word back.

**The fix.** A write to a circle waits until the link is settled. Any device that sees a user waiting so witnesses the link at once. [An admin](migrations-5-revoking-a-migrations-author.md) does not wait, and nor does a user whom no admin can revoke.

**The tests.** `an_admin_gains_nothing_by_revoking_the_only_witness_of_her_migration`, in `circlestore/tests/attacks/migration_chain.rs`. Its attack succeeded without the fix. `a_circles_write_waits_by_name_until_a_second_user_has_witnessed_its_schema` shows the wait. The simulation's seeds 293, 371 and 857 failed on a first version, which let removals jump the queue, and let an admin revoke her own device ahead of her anchor. A device now anchors first, and its word still counts as one of the two afterwards.

**The cost.** Availability. If an admin's device goes away in the one round trip between her migration and its anchor, a member's writes to circles wait until any other user syncs. So does what is queued behind them, a removal too, and what that member gives back after a restore. The sync fails with `SchemaUnconfirmed`.

**Attacked.** Through the two kinds of user who do not wait. The migration's author did leak: see [migrations-5](migrations-5-revoking-a-migrations-author.md), whose fix covers both.
