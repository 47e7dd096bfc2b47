# verdicts-22: a relay's wrong date lets an author give up a new file

Status: fixed.

**Found by** independent testing of verdicts.

**How it showed.** After one sync with a relay that was a month ahead, `file evict` took a file that was seconds old.

**Cause.** The retention was counted by the relay's time of day alone.

**Fix.** It is counted by [the time that two clocks agree on](history-1-a-wrong-date-erases-saved-writes.md). A check that was planned by the wrong date is brought forward once that is corrected.

**Test.** `an_author_gives_up_her_file_only_once_both_clocks_have_moved_on`.

**Cost.** After the upgrade, a device may keep its own files for up to one more retention.
