# device-6: in an encrypted folder, a commit that failed was seen and sent

Status: fixed.

**How it showed.** One process's commit failed at a slow sync, while another followed the folder. The follower sent it. The app tried again, so the
write applied twice.

**Cause.** A commit is appended and then synced, and is cut off again if that fails. Readers took it in meanwhile.

**Fix.** A reader takes in a durable commit beyond the sync mark only once its writer has finished with it: a later frame follows, the append lock is
free, or the mark has moved (`Log::is_settled`). If a failed commit cannot be cut off, its prefix is overwritten. A writer now waits at most a minute
for a process that is suspended in an append, and then fails as `StorageFailed`.

**Test.** `no_other_process_sees_a_commit_whose_sync_then_fails`, in `crates/circlestore-cli/tests/end_to_end/failing_calls.rs`, and
`the_wait_for_a_suspended_holder_ends`, in `crates/circlestore-pages/src/disk/native.rs`.

**Cost.** A writer polls for the append lock, every 0.1 ms at first. That was not measured. If the disk refuses to write the mark, a reader can miss
the last commit for as long as another process holds that lock.

**Attacked.** Encrypted folders held: ran 160 commits with failing syncs, writes, truncations and stats, with and without a follower, and kills after a failed sync. Plain folders are broken (probe-1).
