# A mirror that was left still passes for whole, and a revoked user reads new writes

Status: fixed if the old mirror can be reached: leaving claims it, reads it to the end and marks it as `left`. A new place that is not empty is refused first. A mirror that cannot be reached cannot be marked, which is [a limit](../../docs/operating/mirror.md#when-something-goes-wrong).

**How it showed.**

1. Stop a relay whose mirror is `m`. Start it with `--mirror m2 --leave-mirror ID`, and keep `m`.
2. Revoke a user, sync, and save a write. Then kill the relay, as if its disk were lost.
3. Start a relay on an empty folder with `--mirror m`, as an old service file would.

It serves at once, with no warning and no stopped store. A device joined with an earlier invite and saved a row, and **the revoked user read that row.**
If the relay on `m2` is left running, both serve and both save writes. By the design, a device that has read further stops the store when it connects. None had.

**Cause.** `leave_mirror` changes only the folder. The old mirror's last batch still says `Released`, which promises that it has all that was acknowledged.

**Also.** `--leave-mirror ID --mirror m`, with the same `m`, leaves the mirror and only then refuses with `MirrorMismatch`. The folder cannot go back to `m`, and now starts with no `--mirror` at all.
The refusal's advice, to give an empty folder, leads to step 3 if it has served meanwhile.

**Proposed fix.** Keep the mirror's place in the folder. On leaving, claim the old mirror and end it with a batch that says it was left. That also stops a relay that still uses it, and shows whether the folder is the latest.
A relay refuses to heal from such a mirror, or stops its stores. If the old mirror cannot be reached, say that it must be deleted. Check that the new place is empty before the folder forgets anything.
