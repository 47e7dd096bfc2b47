# reports-4: a photo that no row named yet could be evicted

Status: fixed.

**Found by** testing for other products' reported bugs.

**How it showed.** An app evicted a draft's photo, the relay deleted it as unclaimed, and the later row named nothing.

**Cause.** Evicting doubled as the way to give up an unused file.

**Fix.** Evicting refuses, and `file discard` gives such a file up. A file that a device names and relays lack is listed as `pending`. [The design](../files-that-last.md) has the rule.

**Test.** `a_file_that_no_row_names_yet_goes_only_if_it_is_discarded`.

**Cost.** An app that evicted unused files must discard them.
