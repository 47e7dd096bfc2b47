# A primary whose Patroni hung was sometimes never replaced

Status: fixed.

**How it showed.** With Patroni paused on the primary, both standbys ended at their gates, and PostgreSQL committed nothing. `TestAPrimaryWhosePatroniHangsAcknowledgesNothingWrong` failed now and then.

**Cause.** The old primary is always ahead, by commits that wait for a standby. The candidate cancelled its promotion for that, unless the third node already followed it, and Patroni then kept it out of the election for 20 s.
Meanwhile `watch` took both standbys for stuck, and sent them to their gates, where nobody could vouch for them.

**Fix.** `judge` waits for the third node when the only one ahead is a primary of the candidate's own timeline. `watch` counts a node as stuck only while the third node follows the primary.

**Tests.** `TestAPrimaryWhosePatroniHangsIsReplacedAlthoughTheWitnessIsLate` and `TestAnOldPrimaryThatIsAheadDoesNotCancelAPromotionThatWaitsForItsWitness`. Both failed before.

**Cost.** None.

**Attacked.** Two clusters went through 27 random rounds under load. In each, the primary was killed, paused, or had only its Patroni or its server paused. Up to three more faults struck any node, many just at the next promotion. Some rounds ended with a cold start, or with one old or empty disk. Each time all three served again by themselves, with no acknowledged write lost.
