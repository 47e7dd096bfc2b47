# feed-13: a cut in the last column moves someone

Status: fixed. Found by independent testing of the connectors.

**How it showed.** `north-east` was cut to `north`, and Eve read that team's notes.

**Cause.** Only a cut before the role was looked for.

**Fix.** A last row with no line end is doubted if it changes anything and its last cell could go on. Doubting only the start of a known name would miss a new circle.

**Test.** `a_cut_in_the_last_cell_changes_nothing_in_any_order_of_columns`, in `end_to_end/directory_mishaps.rs`.

**Cost.** Such a file needs a line end or `--force`, even if it is whole.
