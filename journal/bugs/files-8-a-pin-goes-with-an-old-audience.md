# files-8: a pin went although its row stayed

Status: fixed.

**Found by** independent testing of files.

**How it showed.** A row moved to another of the user's circles. When he left the first, its pinned photo was erased.

**Cause.** The purge went by the audiences that the device had learnt when it fetched.

**Fix.** Each check tells the present audiences, and a purge looks in the remaining rows before it ends a pin. [The design](../files-that-last.md) has the rule.

**Test.** `a_pin_lasts_as_long_as_a_row_in_view_names_its_file`.

**Cost.** A purge that may end a pin reads all rows once.
