# hosting-15: after a change of sequencer, a removed member reads held writes

Status: fixed.

**Found by** independent testing of a cluster's tools.

**How it showed.** A second relay saved a note to a circle that the first was holding.

**Cause.** Halts leave no record in the log, and it had cached them.

**Fix.** Appends are conditional on a count of halts. See [the design](../restarts-that-give-up-nothing.md).

**Test.** `a_sequencer_that_has_missed_a_stop_can_append_nothing`.

**Cost.** One more comparison in each append, and one read at a takeover.
