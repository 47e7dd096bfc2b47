# known-27: a relay that healed from its mirror forgot suspensions and quotas

Status: fixed. Found by independent testing of the known issues.

**How it showed.** A suspended store's pending write applied after the disk was lost.

**Cause.** They were only in a file of the relay's folder.

**Fix.** The relay sends them through the mirror as an edit before it follows them, and a folder that has healed takes the mirror's. Backups and a cluster's mirror carry them too. An export does not carry the suspension, since a store is suspended in order to be exported.

**Test.** `a_relay_that_heals_keeps_its_suspensions_and_quotas`.

**Cost.** A new kind of edit in format 8.
