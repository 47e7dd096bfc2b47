# seeds-15: a source revokes itself before it has published

Status: fixed.

**How it showed.** Seed 4245 at e96bb40f, in the story of restores. The store resumed from a device that had its own user's revocation queued. That went out ahead of the checkpoint, and no other device could take over.

**Tried.** `Recovery::holds` kept such a revocation back while a relay had said that an audience waits for this device's checkpoint. The seed still failed, with the revocation sent at the same moment, so that was not kept.
Why it failed was not found.

**Fix.** A device's own revocation is the only one outside the urgent lane. `Recovery::holds` keeps it back while any audience waits for that device's checkpoint.
With that change alone, seed 4245 holds at e96bb40f. The scene `a_source_publishes_its_rows_before_it_revokes_itself` fails without it.
A relay could refuse the revocation instead, but that was not tried: a refusal pauses the sender, which has a checkpoint to publish.
