# Tests that fail by chance

**Problem.** One run of the test command failed in the test of a bit flipped under a running PostgreSQL standby: "the damaged page was
served". That is either a wrong answer or a wrong test, and repeating the test until it passed would have told neither.

## The damaged page

The guess was that the standby had a sound copy of the page in its cache. A probe repeated the test, eight at a time, and asked
`pg_buffercache` and `pageinspect` what the standby held.

The first probe "confirmed" the guess in 32 runs of 32, and was worthless: it looked the row up on the primary first, which set hint bits,
logged the page, and so put it in the standby's cache. The second asked nothing until after the test's own query. In 3 runs of 48 the query
succeeded. Each time the page was cached, its value was sound, and it had been changed after the checkpoint: one of the writers had gone back
to fill it up, and the restarted standby had replayed that. The other 45 failed with a checksum error. So PostgreSQL was right, and the test
had assumed that nobody would touch its page again.

The page now has a table of its own, behind a restartpoint, while the writers go on. The test also asks more than it did: the refusal
must be a checksum error, where any error would do, and the rebuilt node must read the page.

## Shared memory

The new test then failed too, and so did every other that needed PostgreSQL: `shmget: No space left`. A server keeps one System V segment of
56 bytes as a lock, and only a later server in the same folder reclaims it. Every test that killed a node and deleted its folder left one,
and seven hours of tests had used up the machine's 4,096. Whatever kills a node's processes now frees their segments, and a test looks.
It also showed what an operator would meet: after such a first start, `found` could not be given again without wiping etcd. Now it can.

## Crashes at exit

One short command was seen to abort after printing its answer, beside a thread that was warming up TLS. To look for more of that kind, ten
commands were run 1,518 times each, half of them on encrypted folders. `watch` ended in a segmentation fault 7 times in 3,036, always on an
encrypted one. A core showed the thread that looks for other processes' commits closing the database, as its last owner, while SQLCipher's
exit handler freed its memory. An app's last handle now waits for that thread: 31 crashes in 4,500 runs before, and none in 4,500 after.
Waiting when the live query is dropped would have been simpler, but would deadlock an app that drops one inside a transaction.

## Found by reading

None of these was seen to fail.

- Tests took one report for the name of a leader, and an election or a slow answer shows none. They now wait for one.
- Two tests restarted a server on a port that the system had lent them and could meanwhile lend to another. One now uses ports that its
  cluster has claimed, and the other a loopback address of its own.
- The order to found went to one node after another, and if it timed out halfway it could never be given again.

**Left.** A sync with no timeout gives up after 5 s without a relay, and an idle transaction of the TypeScript SDK ends after 5 s. Many tests
use both as an app would, so a machine that froze them for that long would fail some.
