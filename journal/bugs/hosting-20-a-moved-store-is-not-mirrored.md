# hosting-20: a store that was moved into a cluster was not mirrored

Status: fixed. Found by independent testing of hosting many stores.

**How it showed.** A minute after `move`, the mirror had nothing of it.

**Cause.** Mirroring followed only the logs' tails. All else waited for a round, and for a day if the log had not grown.

**Fix.** Each relay asks etcd every second which editions and restrictions have changed, and files those of its stores. A store rests for twenty times as long as its last filing took.

**Test.** `chunks_and_stores_that_no_mirroring_relay_took_reach_the_mirror`.

**Cost.** Two reads of etcd a second for each relay, and more filings.
