# files-10: a file that no relay had was listed as saved

Status: fixed.

**Found by** independent testing of files.

**How it showed.** A tablet pinned a photo whose upload had barely begun, and listed it as `saved`.

**Cause.** `saved` meant that this device owed nothing.

**Fix.** It needs a relay's answer that lists every chunk. A restore takes that back, and so does the end of the retention for a file that nothing names. [The design](../files-that-last.md) has the rule.

**Test.** `a_file_is_saved_only_on_a_relays_word`.

**Cost.** The first read of a file sends one check beside it.
