# migrations-8: with a relay's help, an admin learns a bit of a circle from each migration

Status: partly fixed. The rest is a limit of [the security model](../../docs/internals/security.md#what-no-design-avoids).

**How it shows.** Her backfill makes a row longer only if it has some secret. A relay sees the size of the circle's next checkpoint.

**What is fixed.** A row's growth is bounded, checkpoints are padded to a power of two, and members' devices list each such migration. See [what stored rows can show](../migration-limits.md#what-stored-rows-can-show).

**What is not.** If the circle's size is just under a power of two, one secret still decides whether it crosses. Closing that needs each circle's manager to accept a migration before it runs on her rows. A circle would then be under another schema than its store for as long as she takes, which the fold cannot express. That was not built.

**The test.** `one_secret_does_not_decide_the_size_of_a_checkpoint_that_is_just_under_a_power_of_two`, in `rows/tests/fold/padding.rs`, is expected to fail.

**Attacked.** The padding hid the size, but the time of the next full checkpoint gave away the exact number of rows: [trust-15](trust-15-the-next-checkpoint-counts-the-rows.md), now fixed. That was staged. The padding of the closing run was only read.

The rest is known as K59, and had no attempt. Any padding has steps, short of giving every circle one size, and an admin can place a circle just under a step.
