# files-11: a tablet fetched and kept photos after a removal

Status: fixed.

**Found by** independent testing of files.

**How it showed.** An offline tablet had pinned its user's own photo. It read her removal, then downloaded the photo and kept it.

**Cause.** A purge passed over files with no known audience.

**Fix.** A purge decides every file. [The design](../files-that-last.md) has the rule.

**Test.** `a_pin_lasts_as_long_as_a_row_in_view_names_its_file`.

**Cost.** A pin of a file that no row in view names ends at any purge.
