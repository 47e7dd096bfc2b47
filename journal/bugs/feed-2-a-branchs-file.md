# feed-2: a branch's file empties head office's circle

Status: fixed. Found by independent testing of the connectors.

**How it showed.** A branch manager who also managed `on-call` applied his own file. It removed everyone else from `on-call`.

**Cause.** The mark did not say whose directory had made it.

**Fix.** It names the operator. A run empties only her own circles. Taking over another's needs `--force`, unless she is an admin or its owner has left it.

**Test.** `a_branchs_file_leaves_head_offices_circle_alone`, in `end_to_end/directory_mishaps.rs`.

**Cost.** A circle that is dropped in the same file as a handover is not emptied.
