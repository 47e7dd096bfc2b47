# codes-2: a code accused a restored relay, and a link could stop its device long after the join

Status: fixed.

**How it showed.** A relay was restored from a backup that was older than a code, and took another roster change before the restart. The restart brought the code back, and a join with it failed with `RelayTampered`.
A device that had been linked long before failed in the same way, if its process ended just as it began to read the restored log.

**Cause.** A code [names a head](review-10-who-can-sign-a-snapshot.md) of some rosters, unless there is a later restart. The device refused another change in that place before it had read as far as the restart.

**Fix.** A joining device reads on past such a change, and then needs a restart by an admin's device that its code names (`Rosters::expect_a_restart`). Without any restart it still fails with `RelayTampered`, since no honest relay has the code then.
A device that leaves its log for a restored one forgets what its link said. In any other case a change that only the code rules out fails as `InviteEnded`, and accuses nobody.

**Tests.** In `attacks/restored_codes.rs`. The three in which the restored log takes another change fail without the fix. `a_former_admin_cannot_pass_her_history_off_as_a_restored_log` is the attack.

**Cost.** A former admin's false restart is refused as `InviteEnded`, and no longer as `RelayTampered`.

**Attacked.** Such a join was killed at each of its steps, with an invite and with a link. That gave [third-1](third-1-a-killed-join-on-a-restored-log.md).
