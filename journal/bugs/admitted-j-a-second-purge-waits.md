# A second purge in one day stayed in a large encrypted folder for up to a day

Status: fixed.

**How it showed.** The circle's rows left the view and the tables at once. Their old pages stayed in the page file until a merge, where someone who has the folder's key could find them. At 366 MB, a second purge waited 20 hours for that.

**Cause.** A merge writes the whole database again, so merges for purges had a budget of 400 MB a day (`storage/merges.rs`).

**Fix.** The budget is gone. A key for each circle would have been cheaper, but it cannot be given to pages, since circles share them.

**Cost.** Each sync that loses a circle writes the whole database to flash, and waits for that. A manager can wear a member's phone by adding and removing her, within the relay's budgets for roster changes. That was not measured.

[Two other limits](../../docs/internals/page-file.md#merging-and-purging) belong here, and were only read: a damaged live page stops every merge, and on Android a crash can leave the old file's salt.

**Test.** `a_large_folder_merges_at_once_for_a_second_purge_in_one_day`, in `crates/circlestore/src/storage/merges.rs`, starts from a budget that is used up.

**Attacked.** It held on the command line for three purges in a row, while another process had the folder open. No old version of a page had a row of a lost circle (`each_of_several_purges_in_one_day_leaves_no_trace_in_an_encrypted_folder`).
That folder is small. Only read: no budget is left, and a purge during a merge needs a further merge.
