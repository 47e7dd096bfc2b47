# Any member could give every other device endless work

Status: fixed.

**How it showed.** She made a circle, added her victims, and deleted and restored its rows again and again by writes of 30 bytes.

**Cause.** Only a manager's report held her back, and she was the manager.

**Fix.** Since 394e5ea9 a restore is padded by its rows, and every reader checks that. So her daily budget bounds the work, whoever manages the circle. [What that leaves](../docs/internals/security/members.md#overloading-relays-and-readers) is listed.

**Test.** `a_member_who_deletes_and_restores_many_rows_by_tiny_writes_is_held_back_by_name`, in `attacks/budgets.rs`, has the attacker as the only manager again. The scene that first showed the bug no longer runs, since it sets a limit that relays no longer have.

**Cost.** 16 bytes for each restored row.

**Attacked.** The first scene was run with a daily budget of 200 kB in place of the limit that is gone. Whether she or her victim managed the circle, she was held back in the third of eight rounds.
