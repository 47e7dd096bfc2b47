# hosting-10: the mirror lacked chunks that came through a relay which could not reach it

Status: fixed. Found by independent testing of hosting many stores.

**How it showed.** A minute after an import and a photo, a restore had neither.

**Cause.** Mirroring followed only the logs' tails. All else waited for a round, and for a day if the log had not grown.

**Fix.** Each relay asks etcd every second which editions and restrictions have changed, and files those of its stores. A store rests for twenty times as long as its last filing took.

**Test.** `chunks_and_stores_that_no_mirroring_relay_took_reach_the_mirror`.

**Cost.** Two reads of etcd a second for each relay, and more filings.
