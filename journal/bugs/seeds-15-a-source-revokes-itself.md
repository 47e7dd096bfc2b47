# seeds-15: a source revokes itself before it has published

Status: open. The store waits until it is restored again.

**How it showed.** Seed 4245 at e96bb40f, in the story of restores. The store resumed from a device that had its own user's revocation queued. That went out ahead of the checkpoint, and no other device could take over.

**Tried.** `Recovery::holds` kept such a revocation back while a relay had said that an audience waits for this device's checkpoint. The seed still failed, with the revocation sent at the same moment, so that was not kept.
Probably the device sends it before it is told what waits. It would have to tell from the resume in its roster that it is the source, and from its own records that it has published.
