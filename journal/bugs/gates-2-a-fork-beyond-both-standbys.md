# PostgreSQL committed nothing after both standbys had fetched the history of a timeline beyond their logs

Status: fixed.

**How it showed.** It was found by attacking [servers-12](servers-12-two-lost-timelines.md). A primary that has crashed may be promoted again, with WAL that neither standby has. A standby fetches the new timeline's history file before that WAL.
If the primary is lost in between, both have a file that forks beyond their logs. That was staged by writing the file, and not by that order of faults. One standby was promoted, the other never followed it, and no write was saved in three minutes.

**Cause.** A standby aims for the highest timeline that it has a file of. When it is promoted, PostgreSQL names that timeline as the new one's parent, even if the standby never reached it. The new history then runs backwards, and no standby can follow it.
Only a standby that followed a running node deleted such files, and the candidate follows a lost one.

**Fix.** A candidate that has such a file, and no WAL of any later timeline, stops PostgreSQL, deletes the file and cancels its promotion (`forgetUnreachedTimelines`). Patroni starts it again, and the election is repeated.
It looks for that WAL again after the stop, so it cannot have acknowledged a write on a timeline that it forgets.

**Test.** `TestStandbysThatHaveTheHistoryOfATimelineBeyondTheirLogsElectAPrimary` fails without the fix.

**Cost.** Such a failover takes one more restart of PostgreSQL, and one more election.

**Attacked.** The history file was a real one this time. The primary was promoted again with WAL that neither standby had, its file was copied to both, and it was killed. It came back while the candidate was forgetting the file, after the
election, in a cold start after the election, and in a cold start with an old disk and with an empty one. In a sixth case the candidate had reached a first fork, and had the file of a second beyond its log, and its witness lagged.
Each was run once, and followed by a kill of the primary and a cold start. All three nodes served again, and no acknowledged write was lost. Writes stopped for 16 to 20 s where a candidate had to forget a file. An operator's `alone` was not staged with such a file.
