# large-2: one long row emptied a search index

Status: fixed.

**How it showed.** An index was fed by a view that gives each reply with the text of its page. One page had 2 MB and 160 replies. The index was then empty, with no error, and no search found anything.
Any member could write those rows, and nobody had to be dishonest.

**Cause.** It came with a fix for [admitted-5](admitted-5-migrations-that-never-end.md). One run of an index's query gave nothing if its text was over 256 MiB plus 16 times that of its tables. A correct join can repeat a value more often than that.

**Fix.** That bound is gone. A run drops each entry whose rowid it has had already, which the index would refuse anyway (`entries` in `local/search.rs`). So a join that lacks its condition holds no more than the right one, and no row is left out for its size.

**Test.** `a_search_index_has_every_reply_although_each_repeats_a_long_page`, in `crates/circlestore-rows/tests/fold/costs.rs`, failed without the fix.
The bound's own test required an empty index. `a_search_index_holds_no_more_text_if_its_join_lacks_a_condition` replaces it, and compares the hash of all the entries that were held.

**Cost.** As before the bound, an index over a view is held in memory whole, and a join without its condition is read to its end or to the limit on steps. So a member who writes many replies to long pages can make such an index too large for a device's memory.
That stops its commits, but gives no wrong answer.

**Attacked.** It held. Staged: of several entries with one rowid the first is indexed, the next takes its place after a delete, and entries with no rowid are all kept. An index with repeats, in a folder of draft 602, kept its entry.
By the code, only integers are compared. So repeats of a rowid that is text or a real number are still held in memory, and the index refuses them as before.

**The replaced test was checked,** by a reader who had not written it. The old one required an empty index, which is the wrong answer above. On repeats the new one is stricter: it allows not one more entry than the right join has, where the old allowed 256 MiB.
Both views of the old test had one rowid. Neither test covers large entries with rowids of their own, which the bound did stop. [admitted-5](admitted-5-migrations-that-never-end.md) lists those as open.
