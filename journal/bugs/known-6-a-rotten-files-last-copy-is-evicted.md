# known-6: the last good copy of a rotten file was evicted

Status: fixed.

**Found by** a script for a known issue.

**How it showed.** A photo rotted on the relay. Its author's checks passed, and she evicted her copy.

**Cause.** A check listed chunks and read none.

**Fix.** A device that has a copy asks the relay to read its own back. A relay does that at most once a day for each file, or twice in a shorter retention. [The design](../files-that-last.md) has the rule.

**Test.** `an_author_gives_up_her_copy_only_once_the_relay_has_read_its_own_back`.

**Cost.** Each relay reads, once a day, the files that its devices hold. A fetch can wait behind such a check. This was not timed.
