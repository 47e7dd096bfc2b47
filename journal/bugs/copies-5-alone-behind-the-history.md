# The last PostgreSQL node did not lead, although it was told that it was alone

Status: fixed.

**How it showed.** Two nodes were gone, and Patroni's key `history` named a timeline that the third had never had. After `override` and `alone` it still logged that its timeline was behind, and was never promoted.

**Cause.** A node corrected the key only once it could account for both other logs, which it cannot while those nodes do not answer.

**Fix.** `alone` stands in for that, as it does for the witness (`hasBestLog` in `deploy/postgres/history.go`). A node that answers with a better log still prevents it.

**Test.** `TestANodeThatIsToldThatItIsAloneLeadsAlthoughPatroniKnowsOfALaterTimeline`. It failed before the fix.

**Cost.** None.

**Attacked.** The commands for two lost disks were given for etcd and PostgreSQL together. The survivor was a standby behind Patroni's history, a standby with only a lost timeline's file, or a primary that had not yet committed. Each then led. Two other cases failed: see [servers-7](servers-7-an-override-that-came-too-early.md) and [servers-8](servers-8-the-last-disk-was-superseded.md).
