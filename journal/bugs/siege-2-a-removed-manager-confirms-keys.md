# siege-2: after a restore, a removed manager confirmed his own keys for someone who had been invited

Status: fixed.

**How it showed.** A circle kept a place for an invited person, and a restore lost the removal of one of its managers, who was an admin too. She joined on the restored log.
He made a replacement code for her, used it himself, and confirmed the new keys. The remover's device put him out again, but not that device, which read its next write. That breaks P83.

**Cause.** A device that has rewound compares each member's keys with those that she had in the lost log. Someone who had not joined had none, so any were welcome.

**Fix.** Only the keys that used her invite are, unless a manager who is welcome has confirmed others (`Welcome::has`).

**Tests.** `nor_does_he_confirm_his_own_keys_for_someone_who_has_joined_since`, in `crates/circlestore/tests/attacks/restart_invited.rs`, failed without the fix.
`so_does_one_whose_new_keys_a_remaining_manager_has_confirmed` holds the other side.

**Attacked.** Staged: after a second restore, a snapshot hides that he has confirmed his keys for a newcomer whom the device had welcomed. That got through, and is fixed as part of [forgot-4](forgot-4-a-snapshot-hides-that-a-manager-was-back.md).

**Cost.** None.
