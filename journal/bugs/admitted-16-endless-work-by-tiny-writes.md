# Any member could give every other device endless work

Status: fixed.

**How it showed.** She made a circle, added her victims, and deleted and restored its rows again and again by writes of 30 bytes.

**Cause.** Only a manager's report held her back, and she was the manager.

**Fix.** Since 394e5ea9 a restore is padded by its rows, and every reader checks that. So her daily budget bounds the work, whoever manages the circle. [What that leaves](../../docs/internals/security/members.md#overloading-relays-and-readers) is listed.
A relay of version 5 had `--user-folded-rows-per-second`, and one that was upgraded with that option no longer started. It is back, off by default, and counts 16 bytes of a write as a row, so it needs nobody's report.

**Test.** `a_member_who_deletes_and_restores_many_rows_by_tiny_writes_is_held_back_by_name`, in `attacks/budgets.rs`, has the attacker as the only manager again. `a_rate_of_rows_holds_back_only_the_user_who_has_exceeded_it` is for the option below.

**Cost.** 16 bytes for each restored row.

**Attacked.** The first scene was run with a daily budget of 200 kB in place of that option. Whether she or her victim managed the circle, she was held back in the third of eight rounds.
