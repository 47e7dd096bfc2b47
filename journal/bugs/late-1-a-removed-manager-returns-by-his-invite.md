# late-1: after a restore, a removed manager came back by an invite that he had made

Status: fixed.

**How it showed.** It was staged in an attack on the rule for a pass of [rewind-5](rewind-5-a-device-that-was-behind-removes-a-member.md), which was never released.
A manager had made an invite, and its holder had a place in his circle. He was removed, so that place needed a pass. A restore lost his removal.
Before the remover returned, he removed the invited person, added her again, and joined with the invite himself. He then read the remover's next write, which breaks P83.

**Cause.** The rule took any end of the place for the showing of its pass.

**Fix.** The rule is taken out (`sync/restart/absent.rs`). A place must again end after the device's own rewind.

**Test.** `a_removed_manager_does_not_come_back_by_adding_his_own_invite_again`, in `crates/circlestore/tests/attacks/restart_lost_removals.rs`. It fails with the rule.

**Cost.** A device that was only behind again removes a member who has meanwhile shown her pass. That is part of rewind-5, and its test is expected to fail.

**Attacked.** Staged: he does the same after the remover has rewound, or changes the pass and enters later. Both let him read, which is [siege-1](siege-1-a-removed-manager-changes-a-pass.md). So did a replacement code for the invited person ([siege-2](siege-2-a-removed-manager-confirms-keys.md)), and an add behind a snapshot ([siege-4](siege-4-a-snapshot-hides-a-removed-managers-add.md)).
