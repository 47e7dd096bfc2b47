# A commit that is killed during its sync

**Problem.** In [seed 9228 of the promise check](checks-of-format-7.md) a write was killed while a follower had its folder open. The next read lacked the write, which appeared once the follower was killed too.
SQLite adds a commit to the shared index of its log only after the sync. Living processes go by the index, and a recovery goes by the log. Page files were not affected.

| option | why not |
| --- | --- |
| Show the commit first, and sync afterwards | A syncer could send a write that a power cut then takes back. |
| Have the recovery go by the old index | After a power cut the index proves nothing. |
| Make an empty commit at each opening | It costs every command a sync, and misses the processes that are already running. |
| Note each commit in a file of our own | Two more writes for each commit, and one more read for each query. |
| A flag in the index, which the writer clears afterwards | SQLite frees the write lock before that, so a busy reader would take sound commits for killed ones. |

**Chosen.** `storage/killed_commits.rs` keeps a mark in the eight bytes of the index that SQLite reserves for locks. It names the count of commits that is about to be reached, so showing the commit outdates it.
Whoever finds an open mark, and gets the write lock, overwrites the killed commit durably before reading. The mark lasts exactly as long as the index, and looking at it takes no system call.

If the disk refuses the overwriting, [the commit takes effect at once](bugs/K22-a-killed-commit-appears-later.md).

**A read that cannot get the lock.** It must not wait for a live writer, and must not pass a killed one's commit while a second process holds the lock. Writers already hold a shared lock on `commit.lock` while they commit, which tells the two apart.
If nobody holds that, the read waits for two seconds, and then fails as `CommitInDoubt`.

The simulation has one process for each folder, and cannot show this. `end_to_end/failing_calls.rs` kills a real write in each of its syncs.
