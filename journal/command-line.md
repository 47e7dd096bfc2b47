# The command line, and testing it from outside

## Decisions

- **`sync` reports by comparing the device before and after, not from events.** When a follower in another process
  does the work, this process hears no event, and would have said nothing about a lost write.
- **A script's BEGIN and COMMIT become a savepoint** inside its one transaction. Dropping them would have committed
  what a ROLLBACK meant to undo, and a script that a pipe had cut short before its COMMIT.
- **The shell's BEGIN is a real transaction.** Collecting statements until COMMIT would hold no lock, but a SELECT in
  between would not see them. The price is that a follower waits while a person thinks.
- **The demo runs the binary itself** for every step, so what it shows cannot drift from what works. Its searches for
  plaintext have a control: the same search must find the same words in a member's folder.
- **Tests fill a disk with `RLIMIT_FSIZE`**, which needs no privilege. SQLite reports that as an I/O error, so they
  accept `StorageFailed` beside `DiskFull`.

None of these was a matter of speed, and no alternative was built.

## What testing found

| found by | what was wrong |
| --- | --- |
| the bad-input test | `DELETE FROM patient\0 WHERE 0` deleted every row: SQLite stops at a NUL. Such SQL is now refused. |
| a relay on a 2 MB tmpfs, by hand | `sync` with no timeout never ended. The full relay welcomed the device each time, which counted as being in touch: 9,862 lines of relay log in ten minutes. It now fails after 6 s and 25 lines. |
| typing in tmux | The shell dropped lines that were typed ahead of its prompt. |
| reading the library | `join` could not be run again once a relay had welcomed the device, and a second `init` wiped writes made after one that had failed. |

The full-relay test existed, and passed, while the second bug was there: it always gave `--timeout`. A second test now
gives none. On the real tmpfs a device says `DiskFull`, and a join goes on to the same digest once there is room.

## Kills

`kills.rs` runs four writers, their followers and a reader while it kills them and the relay. In one run 832 writes
were committed, 431 writers were killed, 22 of them after their commit, and the relay was killed 25 times. No
committed write was missing, repeated, out of order or seen in part. `kill -9` leaves the page cache intact, so this
shows nothing about a power cut.
