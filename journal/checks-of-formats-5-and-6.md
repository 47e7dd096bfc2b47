# Every run of the checks, up to 52ec8ed2

The promise check, the simulation and the fault trials on separate machines, with the runs that failed. Commits from before 394e5ea9 are not in the history.

## The promise check

[The promise check](../deploy/promise-check/README.md) holds real devices and servers to [the list of promises](../deploy/promise-check/promises.md), under faults. Whoever ran it wrote none of the product.
Every run is below, and [the latest](#the-runs-at-718bd88f) come last. They used a debug build unless their notes say otherwise, and all ran on one very busy machine. A run is on the nine-process cluster unless it has `--embedded`, `--restore` or `--control`.

**From dc3332ad on, and short of a restore from an old backup, no saved write was lost or applied twice, no two devices differed, and no removed member showed anything later.
After such a restore, circles' rows could come back wrong.** The check found [check-5](bugs/check-5-add-by-a-manager-who-entered-by-a-pass.md), which has been fixed, and these:

| bug | what it costs |
| --- | --- |
| [check-3](bugs/check-3-circle-writes-behind-the-stores-deletes.md), fixed | After a restart, circles had other rows than before: live rows were set aside, a nulled reference named another row, and writes that had applied lost. |
| [check-1](bugs/check-1-lost-migration-called-malformed.md) | A migration that loses is called `Malformed` in the audit and in the conflicts. That one name is reported under P23, P28, P34, P64, P65 and P97. |
| [check-2](bugs/check-2-full-disk-called-storage-failed.md), since fixed | A plain folder that was opened on a full disk said `StorageFailed`, and not `DiskFull`. |

P45 held only with the documents' exception in most runs, and P26 in some: writes ended with `NoVerdict` or as `unknown`, and the orphan rule set rows aside. `--strict` counts those as broken.

| commit | seed | seconds | flags | writes | reported as broken | cause |
| --- | --- | --- | --- | --- | --- | --- |
| dc3332ad | 7001 | 45 | `--embedded` | 971 | P5, P11, P23, P28, P34, P64, P97 | check-1 |
| dc3332ad | 7002 | 90 |  | 2,249 | P5, P23, P28, P34, P44, P47, P64, P97 | check-1, check-2 |
| dc3332ad | 7003 | 45 | `--restore` | 1,019 | P81 | check-3 |
| dc3332ad | 7004 | 120 | `--embedded --storm` | 2,145 | P14, P23, P28, P34, P44, P47, P64, P97 | check-1, check-2; P14 is explained below |
| dc3332ad | 7005 | 120 | `--storm` | 2,101 | P23, P28, P34, P41, P64, P65, P97, P98 | check-1, check-2, and a sound staging copy that was called damaged ([sim-11](bugs/sim-11-sound-staging-copy-called-damaged.md), since fixed) |
| ec8f9c46 | 7006 | 150 | `--embedded --storm` | 3,111 | P23, P28, P34, P64, P97, P98 | check-1, check-2 |
| 394e5ea9 | 7007 | 120 | `--embedded --storm` | 2,314 | P2, P8, P10, P11, P17, P18, P19, P21, P22, P23, P26, P28, P32, P34, P45, P64, P69, P70, P71, P97, P98 | rows-5, rows-8, a rejection with no cause (probably device-1), check-1, check-2 |
| ec8f9c46 | 7008 | 60 | `--restore --storm` | 957 | P23, P28, P34, P64, P81, P83, P97, P98 | check-1, check-2, check-3, check-5 |
| ec8f9c46 | 7009 | 60 | `--control` | 853 | P1 and others | The loss was noticed, as it must be |
| b1d83b81 | 7010 | 150 |  | 0 | did not start | `circlestore-node` had been copied away from its Patroni |
| b1d83b81 | 7011 | 150 | `--storm` | 0 | did not start | `circlestore-node` had been copied away from its Patroni |
| b1d83b81 | 7012 | 180 | `--embedded` | 4,116 | P23, P28, P34, P64, P97, P98 | check-1, check-2 |
| b1d83b81 | 7013 | 150 |  | 2,125 | P23, P28, P34, P64, P97, P98 | check-1, check-2 |
| b1d83b81 | 7014 | 150 | `--storm` | 2,370 | P23, P28, P34, P64, P65, P97, P98 | check-1, check-2 |
| b1d83b81 | 7015 | 40 | `--restore` | 944 | P23, P28, P34, P64, P81, P97, P98 | check-1, check-2; P81 is explained below |
| b1d83b81 | 7016 | 180 | `--storm` | 2,217 | P23, P28, P34, P64, P65, P97, P98 | check-1, check-2 |
| b1d83b81 | 7017 | 180 |  | 2,625 | P23, P28, P34, P64, P65, P97, P98 | check-1, check-2 |
| 394e5ea9 | 7018 | 90 |  | 1,803 | P23, P28, P34, P47, P64, P65, P97, P98 | rows-5, check-1, check-2; P47 is explained below |
| bec8dd80 | 7019 | 120 | `--storm` | 1,883 | P23, P28, P34, P64, P97, P98 | check-1, check-2 |
| bec8dd80 | 7020 | 120 | `--embedded --storm` | 1,926 | P36, P43, P56, P64, P85, P98 | check-2; the rest is explained below |
| bec8dd80 | 7021 | 60 | `--restore` | 1,314 | P23, P28, P34, P64, P81, P97, P98 | check-1, check-2, check-3 |
| d1963c3f | 7022 | 120 | `--storm` | 1,456 | P23, P28, P34, P64, P65, P97, P98 | check-1, check-2 |
| d1963c3f | 7023 | 120 | `--embedded --storm` | 1,278 | P23, P28, P34, P64, P97 | check-1 |
| d1963c3f | 7024 | 120 |  | 1,776 | P23, P28, P34, P64, P65, P97 | check-1 |
| d1963c3f | 7025 | 120 | `--embedded` | 2,039 | P23, P28, P34, P64, P97, P98 | check-1, check-2 |
| d1963c3f | 7026 | 90 | `--restore --storm` | 1,006 | P23, P28, P34, P64, P97, P98 | check-1, check-2 |
| 33a3a7f0 | 7027 | 120 | `--storm` | 1,833 | P23, P28, P34, P64, P65, P97, P98 | check-1, check-2 |
| 33a3a7f0 | 7028 | 120 | `--embedded --storm` | 2,168 | P23, P28, P34, P64, P97, P98 | check-1, check-2 |
| 33a3a7f0 | 7029 | 90 |  | 2,097 | P23, P28, P34, P64, P97, P98 | check-1, check-2 |
| 33a3a7f0 | 7030 | 90 | `--embedded` | 1,861 | P23, P28, P34, P64, P97 | check-1 |
| 33a3a7f0 | 7031 | 45 | `--control` | 712 | P1 and others | The loss was noticed, as it must be |
| cf2258dd | 7032 | 45 | `--restore` | 1,219 | none |  |
| cf2258dd | 7033 | 45 | `--restore` | 954 | P81, P98 | check-2, what is left of check-3 |
| cf2258dd | 7034 | 45 | `--restore --storm` | 639 | P23, P28, P34, P64, P81, P97, P98 | check-1, check-2, what is left of check-3 |
| cf2258dd | 7035 | 45 | `--restore --storm` | 798 | P23, P28, P34, P64, P81, P97 | check-1, what is left of check-3 |
| 802cdeef | 7101 | 120 | `--storm` | 1,838 | P23, P28, P34, P64, P97, P98 | check-1, check-2 |
| 802cdeef | 7102 | 120 | `--embedded --storm` | 1,900 | P23, P28, P34, P64, P97, P98 | check-1, check-2 |

| commit | subject |
| --- | --- |
| 394e5ea9 | Add format version 6, roster snapshots, restarts after a restore, and the conversion of older data |
| dc3332ad | Let a manager keep anyone's writes to a quiet store, so that a new member's spanning write survives a restore |
| ec8f9c46 | Teach the oracle that a late insert cannot be merged with a converted sum |
| b1d83b81 | Teach the checker that a removal may be rejected because those who would remain lack a key |
| bec8dd80 | Keep rows that come just before a withheld key, and let no stale item undo a later change |
| d1963c3f | Record what was tried against the fixes of verdicts, on ARM and in Chromium too |
| 33a3a7f0 | Require a second admin's consent to name a keeper |
| cf2258dd | Name the keepers before consent is required in the test of a false vouch, since naming one now needs consent |
| 802cdeef | List the open bugs in the README, worst first |

**The check changed between runs.**

- In 7001 to 7004 it also reported check-1 under P5 and P11, or check-2 under P44 and P47. Each now has its own promise.
- In 7004 and 7015, two copies of one device were both in use, and a write ended as `DeviceCopied` with its content in the conflicts. [The reference](../docs/reference/commands.md#backups-of-a-device) allows that. It now counts as an exception to P14.
- Before 7016 it misread the cluster's status. So it struck a random node where it meant the leader, and hung no Patroni.
- In 7020 its witness began too late to read the start of the store's roster, so that run proves little. The witness now begins as soon as it has joined.
- From 7022 on, its model has a restore leave out rows that were deleted since. In the two records that were searched for that case, it did not arise.
- In 7018 a follower that had been paused ended by SIGHUP. Who sent that was not found, and it happened in no other run. That run's `circlestore-node` was a later one, with cluster-1 fixed.

**The check can fail.** With `--falsify` it noticed 24 of 25 lies in the records of 7001 and 7026. The last needs a migration that is audited as `SchemaChanged`, which check-1 prevents. The commit 394e5ea9 is from before the fixes of rows-5, rows-8 and device-1, and there two admins' migrations applied twice.
The additions for restores and full disks found the bugs above. Those for resets, passes, key updates and a hung Patroni found nothing by themselves, and have not been shown to find an older bug.
A hung Patroni was always replaced, in 22 to 27 s where that was read.

### The runs from 1445309d on

Someone else, who also wrote none of the product, extended the check and ran it with new seeds. It now also has failed syncs, migrations of keys, a key that is given up, and the Python SDK.
**With no fix undone, and short of a restore from an old backup, no saved write was lost or applied twice, no two devices differed, and no removed member showed anything later.** It showed these bugs, of which all but the first were new. Each one's file says whether it has been fixed.

| bug | what it costs |
| --- | --- |
| [probe-1](bugs/probe-1-failed-commit-is-recovered.md) | In a plain folder, a commit that had failed took effect after a crash. |
| [check-6](bugs/check-6-a-devices-backup-closes-the-gate-again.md) | After a restart, a backup of a manager's device closed the gate again, and writes waited for good. |
| [check-7](bugs/check-7-a-write-is-rejected-for-an-old-removal.md) | After a restart, a pending write is rejected for a removal or a closing that was over before it was made. |
| [check-8](bugs/check-8-a-lost-add-does-not-come-back.md) | After a restart, a lost add does not come back, so a member is out of her circle. |
| [check-9](bugs/check-9-a-write-is-rejected-for-a-lost-pass.md) | After a restart, a pending write is rejected because its author's entry by a pass is not back yet. |

P45 still holds only with the documents' exception. In most runs some writes on copies of a device ended as `unknown`, with their content kept, and now and then one ended with `NoVerdict`. The orphan rule, which is P26's exception, also arose.

| commit | seed | seconds | flags | writes | reported as broken | cause |
| --- | --- | --- | --- | --- | --- | --- |
| 1445309d | 7200 | 90 | `--storm` | 1,942 | none |  |
| 1445309d | 7201 | 45 | `--restore --storm` | 804 | none |  |
| 1445309d | 7202 | 90 |  | 2,017 | P99 | probe-1 |
| 1445309d | 7203 | 90 | `--embedded --storm --strict` | 1,308 | P45 | `unknown`, which `--strict` counts |
| 1445309d | 7204 | 45 | `--restore` | 923 | none |  |
| 1445309d | 7205 | 40 | `--embedded --storm --reset` | 644 | P99 | probe-1 |
| 1445309d | 7206 | 60 | `--storm --restore` | 1,145 | P81, P99 | check-6, probe-1 |
| 1445309d | 7207 | 90 | `--embedded --storm --reset` | 1,345 | P7, P26, P40, P64, P99 | probe-1; the rest was a fault of the model |
| 1445309d | 7208 | 90 | `--embedded --storm --reset --sdk` | 1,573 | none |  |
| 1445309d | 7209 | 60 | `--embedded --storm` | 1,189 | none | With rows-7 undone; it made no migration that shows that |
| 1445309d | 7210 | 75 | `--embedded --storm --reset` | 1,517 | P2, P96, P99 | With admitted-1 and admitted-8 undone: admitted-1, probe-1 |
| 1445309d | 7211 | 60 | `--embedded --storm --keys` | 1,003 | P2, P5, P8, P11, P17, P19, P22, P26, P28, P31, P32, P64, P71 | With rows-7 and admitted-8 undone: admitted-8 |
| 1445309d | 7212 | 45 | `--embedded --storm --keys --pace 0.4` | 437 | P2, P5, P8, P11, P12, P17, P18, P19, P22, P26, P31, P32, P34, P64, P89 | With rows-7 undone: rows-7 |
| 1445309d | 7213 | 60 | `--restore --sdk` | 1,238 | P81 | check-6 |
| 88e17fa0 | 7214 | 120 | `--storm --sdk --reset` | 1,725 | none | The witness missed a trimmed part, so the model stopped early |
| 88e17fa0 | 7215 | 120 | `--embedded --storm --keys --sdk --falsify` | 2,124 | none |  |
| 88e17fa0 | 7216 | 90 | `--keys --storm` | 1,568 | none |  |
| 88e17fa0 | 7217 | 120 | `--embedded --storm --reset --strict` | 2,257 | P5, P11, P45 | `unknown`, which `--strict` counts; the rest was a fault of the model |
| ca84c9da | 7218 | 120 | `--storm --sdk` | 1,850 | none |  |
| ca84c9da | 7219 | 120 | `--embedded --storm --sdk --reset` | 1,982 | none |  |
| ca84c9da | 7220 | 120 | `--reset` | 2,610 | none |  |
| ca84c9da | 7221 | 60 | `--restore --storm --sdk` | 916 | P81, P83, P102 | check-6, check-7, check-8 |
| 2b041fbf | 7222 | 50 | `--restore --storm --sdk` | 984 | none |  |
| 2b041fbf | 7223 | 50 | `--restore --storm` | 819 | none |  |
| 2b041fbf | 7224 | 45 | `--restore` | 964 | none |  |
| 2b041fbf | 7225 | 100 | `--storm --sdk --reset` | 1,899 | none |  |
| 2b041fbf | 7226 | 50 | `--restore --storm` | 669 | none |  |
| 2b041fbf | 7227 | 90 | `--embedded --keys --sdk --reset` | 1,705 | none |  |
| 780d150c | 7228 | 90 | `--storm --sdk` | 1,226 | none |  |
| 780d150c | 7229 | 50 | `--restore --storm` | 665 | P81 | check-9 |
| 780d150c | 7230 | 40 | `--control` | 503 | P1 and others | The loss was noticed, as it must be |
| 20006b4b | 7231 | 45 | `--restore --storm` | 817 | none |  |
| 20006b4b | 7232 | 70 | `--storm --sdk` | 1,471 | none |  |
| 20006b4b | 7233 | 40 | `--restore --storm` | 690 | none |  |

**The check changed between runs.**

- 7200, 7201 and 7203 had none of the additions. From 7213 on, an embedded relay's syncs fail too, and a manager's backup returns after a restart.
- In 7207 the model did not know that a change names both columns of a key.
- In 7217 it did not know that the conflicts of a part that cannot be converted are [called `SchemaChanged`](../compatibility/protocol/protocol-rows.md#migrations-in-format-6), whatever its verdict. With that rule, the same record breaks nothing but P45.
- From 7218 on, it lets a delete lose with the write that had taken its row's children away, as [the guide](../docs/guide/writes.md) has come to say.
- The first tries of 7209 and 7210 did not start, since the check's files were being replaced.

**The additions can fail.** Failed syncs showed probe-1 before its fix. With a fix undone, `--keys` showed rows-7 and admitted-8, and `--reset` showed admitted-1. That takes the right migration or late write: rows-7 escaped 7209 and 7211, and admitted-8 escaped 7210.
`--sdk` and the relay's failed syncs have not been shown to find a bug. With `--falsify` the check noticed all 23 lies for which the record of 7215 gave an occasion.

**Churn, a join reload and a mass reconnect** ran in [the lab](../workloads/README.md) at 1445309d, with release builds, against the nine-process cluster. The lab's checker found no violation in any. The machine was overloaded, so the waits mean nothing.

| workload | seed | devices; of those, full | log entries | what happened | faults of nodes |
| --- | --- | --- | --- | --- | --- |
| `churn` | 7301 | 3,000; 40 | 16,244 | 172 changes of members, 73 races with an old key | none |
| `reconnect` | 7302 | 3,000; 12 | 21,382 | 1,000 devices returned while 200 users were revoked; 825 races with an old key | a relay and an etcd were killed |
| `join-reload` | 7303 | 3,000; 12 | 15,926 | a user joined the busiest circle, and wrote while it loaded | a relay and a PostgreSQL were killed |
| `churn` | 7304 | 5,000; 60 | 24,203 | 347 changes of members, 331 races with an old key | one node of each kind was killed, and then a relay paused |

### The runs from 243258d9 on

A third person, who wrote none of the product, repeated the check with new seeds. That was after the fixes of admitted-bb, audit-7, heirs-1 and returns-1.
**No saved write was lost or applied twice, no two devices differed, and no removed member showed anything later, even after a restore from an old backup.**

It found one new bug, [check-10](bugs/check-10-a-backups-write-gets-no-verdict.md): a restored backup's write that had applied could stay `saved` with `NoVerdict`. It has been fixed. It came with the fix of admitted-u, which 243258d9 does not have.
It showed in eight of the nine runs that had it, for 42 writes. Each of those was on a device that had been copied, and had applied in the log. P69 and P70 are reported only because they rest on P45.

| commit | seed | seconds | flags | writes | reported as broken | cause |
| --- | --- | --- | --- | --- | --- | --- |
| 243258d9 | 7401 | 90 | `--storm --sdk --reset` | 1,047 | none |  |
| 243258d9 | 7402 | 90 | `--embedded --storm --keys --sdk` | 1,038 | none |  |
| 243258d9 | 7403 | 50 | `--restore --storm` | 594 | none |  |
| 243258d9 | 7404 | 50 | `--restore --storm --sdk` | 818 | none |  |
| 243258d9 | 7405 | 45 | `--restore` | 785 | none |  |
| 243258d9 | 7406 | 70 |  | 1,301 | none |  |
| 243258d9 | 7407 | 60 | `--embedded --storm --reset` | 916 | none |  |
| 243258d9 | 7408 | 50 | `--restore --storm` | 1,039 | none |  |
| 243258d9 | 7409 | 45 | `--restore --storm` | 727 | none |  |
| 99639a1a | 7410 | 60 | `--storm --sdk` | 816 | P45, P69, P70 | check-10 |
| 99639a1a | 7411 | 75 | `--embedded --storm --keys` | 997 | none |  |
| 99639a1a | 7412 | 50 | `--restore --storm` | 619 | P45, P69, P70 | check-10 |
| 99639a1a | 7413 | 60 | `--embedded --storm --reset` | 640 | P45, P69, P70 | check-10 |
| a413fb4a | 7414 | 70 | `--storm` | 1,215 | P45, P69, P70 | check-10 |
| a413fb4a | 7415 | 50 | `--restore --storm` | 941 | P45, P69, P70 | check-10 |
| a413fb4a | 7416 | 50 | `--restore --storm --sdk` | 753 | P45, P69, P70 | check-10 |
| a413fb4a | 7417 | 60 | `--embedded --storm --keys --reset` | 1,329 | P45, P69, P70 | check-10 |
| a413fb4a | 7418 | 50 | `--restore --storm` | 830 | P45, P69, P70 | check-10 |

Every run used the check as it was at 243258d9. For a few commits from 99639a1a on, the check excused any `NoVerdict` on a copy. That was taken out when check-10 was fixed.
The cluster of 7401, 7406 and 7410 ran an older `circlestore-node`, without the last two fixes for etcd and PostgreSQL. That of 7414 had them.

### The runs from 49d267d4 on

A fourth person, who had written none of the product, repeated two of the seeds that had shown check-10, and then ran new ones. **None of the 19 runs that were judged broke a promise.** Three more met a full disk on the machine itself, and were repeated.

Reading the fix of check-10 showed [check-11](bugs/check-11-a-restored-backup-never-checks-again.md). It takes a dishonest relay, so no run could show it. The same person fixed it, so the runs from 7506 on include that much of their own code.

| commit | seed | seconds | flags | writes | reported as broken | cause |
| --- | --- | --- | --- | --- | --- | --- |
| 49d267d4 | 7412 | 50 | `--restore --storm` | 727 | none |  |
| 49d267d4 | 7413 | 60 | `--embedded --storm --reset` | 929 | none |  |
| 49d267d4 | 7501 | 70 | `--storm` | 906 | none |  |
| 49d267d4 | 7502 | 75 | `--embedded --storm --keys --sdk` | 903 | none |  |
| 49d267d4 | 7503 | 50 | `--restore --storm` | 1,068 | none |  |
| 49d267d4 | 7504 | 45 | `--restore` | 888 | none |  |
| 49d267d4 | 7505 | 70 | `--storm --sdk --reset` | 1,006 | none |  |
| 49d267d4, with check-11 fixed | 7506 | 75 | `--embedded --storm --reset` | 1,388 | none |  |
| 49d267d4, with check-11 fixed | 7507 | 50 | `--restore --storm` | 1,026 | none |  |
| 49d267d4, with check-11 fixed | 7508 | 70 | `--storm` |  | not judged | The machine's disk was full |
| 49d267d4, with check-11 fixed | 7509 | 90 | `--embedded --storm --keys --falsify` |  | not judged | The machine's disk was full |
| 49d267d4, with check-11 fixed | 7510 | 50 | `--restore --storm` | 705 | none |  |
| 49d267d4, with check-11 fixed | 7511 | 90 | `--embedded --storm` |  | no output | The machine's disk was full |
| 06a8c125, with check-11 fixed | 7508 | 70 | `--storm` | 1,229 | none |  |
| 06a8c125, with check-11 fixed | 7509 | 90 | `--embedded --storm --keys --falsify` | 1,556 | none |  |
| 06a8c125, with check-11 fixed | 7511 | 90 | `--embedded --storm` | 1,891 | none |  |
| 06a8c125, with check-11 fixed | 7509 | 90 | `--embedded --storm --keys` | 1,762 | none |  |
| 06a8c125, with check-11 fixed | 7512 | 90 | `--embedded --storm --keys` | 2,004 | none |  |
| c4f7c8b6 | 7519 | 75 | `--embedded --storm` | 1,449 | none |  |
| 9f680817 | 7520 | 70 | `--storm` | 1,051 | none |  |
| 9f680817 | 7521 | 75 | `--embedded --storm --keys --sdk` | 1,353 | none |  |
| 9f680817 | 7522 | 50 | `--restore --storm` | 846 | none |  |

- The seven runs of 49d267d4 itself used a release build. The check was that of 243258d9 throughout. The cluster of 7520 had the `circlestore-node` of its own commit, and the others that of 49d267d4.
- P45 held only with the documents' exception in most runs, since writes on copies ended as `unknown`. Three writes in 7512 and nine in 7520 ended with `NoVerdict`. Each one's device had been revoked, or its user had left the circle.
- So did one write in the first judged run of 7509, under the same exception. That record was not kept. The seed ran again so that the case could be read, and it did not recur.
- 7519 was chosen because it draws a short loss window, which no other of these seeds does.
- With `--falsify` the check noticed all 23 lies for which the record of 7509 gave an occasion.

### The runs from 15679e46 on

A fifth person, who had written none of the product, ran new seeds after the last fixes. **One of nine runs broke a promise.** After a restore, a write did not come back to a circle that had only the custodian left.
Her device listed the row as voided. That is [final-2](bugs/final-2-only-the-custodian-has-a-lost-write.md), since fixed for the custodian.

An attack on the fix of keys-7 showed [final-1](bugs/final-1-a-removed-member-keeps-copied-rows.md), which no run did. The same person fixed it, so the last two runs include that much of their own code.

| commit | seed | seconds | flags | writes | reported as broken | cause |
| --- | --- | --- | --- | --- | --- | --- |
| 15679e46 | 7601 | 90 | `--storm` | 1,868 | none, but the recorder failed | See below |
| 15679e46 | 7602 | 90 | `--storm` | 2,006 | none |  |
| 15679e46 | 7603 | 90 | `--embedded --storm --keys` | 1,630 | none |  |
| 15679e46 | 7604 | 45 | `--restore` | 1,128 | none |  |
| 15679e46 | 7605 | 45 | `--restore --storm` | 831 | P81 | final-2 |
| 15679e46 | 7606 | 45 | `--restore` | 1,186 | none |  |
| 15679e46 | 7607 | 45 | `--restore --storm` | 943 | none |  |
| 15679e46, with final-1 fixed | 7601 | 90 | `--storm` | 1,746 | none |  |
| 15679e46, with final-1 fixed | 7608 | 45 | `--restore --storm` | 720 | none |  |

- All used a debug build, and the `circlestore-node` of 15679e46.
- In the first run of 7601, one user's load stopped 3 s early, because one view had NULL for a member's name. A device shows that while it lacks the key that sealed the name, and its next view had the name.
  The load now passes over such a member when it chooses whom to add or remove. The judge is unchanged. Nobody else has read that change.
- P14, P26 and P45 held only with the documents' exceptions in some runs.

### The runs from 256507fc on

A sixth person, who had written none of the product, ran new seeds, and added [`--behind` and `--trimmed`](../deploy/promise-check/README.md#a-restore-at-which-devices-are-behind). With those, devices are behind or hold unsent writes when the relay is lost.
**At 256507fc, 8 of 34 runs broke a promise, each after a restore from an old backup.** Two showed final-2. The rest showed four new bugs, and reading a record showed a fifth. Each one's file says whether it has been fixed.

| bug | what it costs |
| --- | --- |
| [watch-2](bugs/watch-2-half-of-a-lost-spanning-write.md) | The store's part of a lost spanning write applies, and its circle's part loses to a new write. |
| [watch-4](bugs/watch-4-a-correction-brings-in-a-write-that-lost.md) | A correction brought in some rows of a write that had lost. |
| [watch-3](bugs/watch-3-rejected-and-given-back.md) | A write was called `rejected`, although another member had given it back. |
| [watch-5](bugs/watch-5-an-add-after-a-restart-is-undone.md) | A member who was added again removed herself. |
| [watch-1](bugs/watch-1-a-claim-loses-on-a-restated-row.md) | A claim that had applied becomes a conflict, because its row was restated. |

The same person made the fixes, so the 15 runs from 8efe073e on include that much of their own code. Nobody else has read the additions to the check.

| commit | seed | seconds | flags | writes | reported as broken | cause |
| --- | --- | --- | --- | --- | --- | --- |
| 256507fc | 7701 | 30 | `--behind` | 704 | none |  |
| 256507fc | 7702 | 90 | `--storm` | 1,205 | none |  |
| 256507fc | 7703 | 90 |  | 1,732 | none |  |
| 256507fc | 7704 | 25 | `--behind --storm` | 323 | none |  |
| 256507fc | 7705 | 20 | `--behind` | 484 | none |  |
| 256507fc | 7706 | 45 | `--restore --storm` | 856 | P81 | final-2 |
| 256507fc | 7707 | 60 | `--embedded --storm --reset` | 1,127 | none |  |
| 256507fc | 7708 | 45 | `--restore` | 1,191 | none |  |
| 256507fc | 7709 | 75 | `--embedded --storm --keys --sdk --falsify` | 1,582 | none |  |
| 256507fc | 7710 | 60 | `--embedded --storm --reset` | 1,084 | none |  |
| 256507fc | 7711 | 45 | `--restore --storm` | 935 | none |  |
| 256507fc | 7712 | 75 | `--storm --sdk --reset` | 1,307 | none |  |
| 256507fc | 7713 | 45 | `--restore --storm` | 783 | none |  |
| 256507fc | 7714 | 60 | `--embedded --storm --reset` | 1,096 | none |  |
| 256507fc | 7720 | 15 | `--behind --storm` | 266 | P81, P82 | final-2 |
| 256507fc | 7721 | 15 | `--behind` | 312 | none |  |
| 256507fc | 7722 | 15 | `--behind --storm` | 313 | none |  |
| 256507fc | 7723 | 15 | `--behind` | 363 | none |  |
| 256507fc | 7724 | 10 | `--behind --storm` | 182 | P23, P26 | watch-2 |
| 256507fc | 7725 | 10 | `--behind` | 188 | P24, P45 | watch-3 |
| 256507fc | 7726 | 25 | `--trimmed --storm` | 429 | none |  |
| 256507fc | 7727 | 25 | `--trimmed` | 526 | none |  |
| 256507fc | 7728 | 10 | `--behind --storm` | 175 | none |  |
| 256507fc | 7729 | 10 | `--behind` | 266 | none |  |
| 256507fc | 7730 | 50 | `--trimmed --storm` | 769 | P23, P26 | what remains of watch-2 |
| 256507fc | 7731 | 50 | `--trimmed` | 1,222 | none |  |
| 256507fc | 7732 | 10 | `--behind --storm` | 164 | none |  |
| 256507fc | 7733 | 10 | `--behind` | 204 | P23, P26 | what remains of watch-2, and watch-4 |
| 256507fc | 7734 | 50 | `--trimmed --storm` | 996 | P83 | watch-5 |
| 256507fc | 7735 | 50 | `--trimmed` | 1,027 | none |  |
| 256507fc | 7736 | 10 | `--behind --storm` | 163 | none |  |
| 256507fc | 7737 | 10 | `--behind` | 271 | P24, P45 | watch-3 |
| 256507fc | 7738 | 50 | `--trimmed --storm` | 1,020 | none |  |
| 256507fc | 7739 | 50 | `--trimmed` | 843 | none |  |
| 8efe073e | 7724 | 10 | `--behind --storm` | 198 | none |  |
| 8efe073e | 7725 | 10 | `--behind` | 186 | none |  |
| 8efe073e | 7733 | 10 | `--behind` | 214 | none |  |
| 8efe073e | 7737 | 10 | `--behind` | 264 | none |  |
| 8efe073e | 7740 | 40 | `--restore --storm` | 747 | none |  |
| 8efe073e | 7741 | 10 | `--behind` | 193 | none |  |
| 8efe073e | 7742 | 10 | `--behind --storm` | 198 | none |  |
| 8efe073e | 7743 | 10 | `--behind` | 296 | none |  |
| 8efe073e | 7744 | 10 | `--behind --storm` | 112 | none |  |
| 8efe073e | 7745 | 10 | `--behind` | 283 | none |  |
| 12a17d28 | 7707 | 60 | `--embedded --storm --reset` | 1,315 | none |  |
| 12a17d28 | 7734 | 50 | `--trimmed --storm` | 954 | none |  |
| 12a17d28 | 7746 | 60 | `--storm` | 1,088 | none |  |
| 12a17d28 | 7747 | 10 | `--behind` | 227 | none |  |
| 12a17d28 | 7748 | 50 | `--embedded --storm --keys` | 1,043 | none |  |

- The runs of 256507fc used a release build, and the later ones a debug build. All had the `circlestore-node` of 256507fc. With `--behind`, each run also has about 300 last writes, which the table does not count.
- A seed does not fix the timing, so a seed that passes when it is run again does not show that its bug is gone. The fixes' tests do.
- The first judging of 7701 reported P83, because the new check overlooked that an admin knows the members of circles that she is not in. The table has the verdict on the same record without that mistake.
- Up to 7723, no user was revoked among the last writes, and no device returned late. A second run of 7723 was started by mistake in the first one's folder, and stopped at once. 7726 trimmed nothing, and 7730 almost nothing.
- With the fix of watch-3, the new check came to allow `unknown` for a write whose author has been removed. That counts as an exception to P45. The runs of 8efe073e also counted some as exceptions to P81.
- In 7707, P2 held only with the documents' exception: many rows stayed listed as voided after `voided restore`. Its record was not kept, so the reason is not known. [Two causes](bugs/halves-3-a-voided-row-is-tried-only-once.md) have since been staged. In a run of 20 s, one row whose unique value was taken counted as 12 exceptions, one for each device. That did not recur in 7710, 7712 or 7714, or when 7707 ran again.
- With `--falsify` the check noticed all 23 lies for which the record of 7709 gave an occasion, and all 23 for that of 7732. Three of the latter are among the four new ones. Neither record gave an occasion for the fourth.

### The runs from 7d8c3c7e on

Someone who had written none of the product or its fixes ran new seeds on release builds, and did not change the check.
**2 of 24 runs broke a promise, each by a new bug.** Each one's file says whether it has been fixed.

| bug | what it costs |
| --- | --- |
| [last-2](bugs/last-2-one-voided-child-keeps-all-rows-out.md) | After a reset, `voided restore` brings back no row if one row's parent cannot come back. All stay listed. It has since been fixed. |
| [last-3](bugs/last-3-the-restarting-admins-write-comes-back-early.md) | After a restore, the restarting admin's unanswered write comes back ahead of an earlier one, so the older value wins. It has since been partly fixed. |

| commit | seed | seconds | flags | writes | reported as broken | cause |
| --- | --- | --- | --- | --- | --- | --- |
| 7d8c3c7e | 7801 | 90 | `--storm` | 997 | none |  |
| 7d8c3c7e | 7802 | 75 | `--embedded --storm --keys --sdk --falsify` | 1,202 | none |  |
| 7d8c3c7e | 7803 | 15 | `--behind` | 243 | none |  |
| 7d8c3c7e | 7804 | 60 | `--embedded --storm --reset` | 854 | none |  |
| 7d8c3c7e | 7805 | 90 |  | 1,703 | none |  |
| 7d8c3c7e | 7806 | 45 | `--restore --storm` | 802 | none |  |
| 7d8c3c7e | 7807 | 50 | `--trimmed --storm` | 919 | none |  |
| 7d8c3c7e | 7808 | 45 | `--restore` | 940 | none |  |
| 7d8c3c7e | 7809 | 10 | `--behind --storm` | 133 | none |  |
| 7d8c3c7e | 7810 | 10 | `--behind` | 182 | none |  |
| 839b099a | 7811 | 60 | `--storm --sdk --reset` | 1,156 | P2, P96 | last-2 |
| 839b099a | 7812 | 50 | `--trimmed` | 1,091 | none |  |
| 839b099a | 7813 | 10 | `--behind --falsify` | 267 | none |  |
| 839b099a | 7814 | 50 | `--trimmed --storm` | 789 | none |  |
| 839b099a | 7815 | 10 | `--behind --storm` | 197 | P81, P82 | last-3 |
| 839b099a | 7816 | 45 | `--restore --storm` | 898 | none |  |
| 1dc3ede5 | 7817 | 60 | `--storm` | 1,067 | none |  |
| 1dc3ede5 | 7818 | 50 | `--trimmed --storm` | 943 | none |  |
| 1dc3ede5 | 7819 | 10 | `--behind` | 203 | none |  |
| 1dc3ede5 | 7820 | 45 | `--restore` | 938 | none |  |
| 1dc3ede5 | 7821 | 10 | `--behind --storm` | 161 | none |  |
| 1dc3ede5 | 7822 | 50 | `--trimmed` | 967 | none |  |
| 1dc3ede5 | 7823 | 45 | `--restore --storm` | 744 | none |  |
| 1dc3ede5 | 7824 | 60 | `--embedded --storm --reset` | 798 | none |  |

- All had the `circlestore-node` of 7d8c3c7e. The restart's code changed between the three commits, and neither bug was mended by that: their tests fail on a later commit.
- P45 held only with the documents' exception in 12 runs. So did P81 in 7810, 7812 and 7819, and P26 in 7820. The records of runs that held were not kept.
- With `--falsify` the check noticed all 23 lies for which the record of 7802 gave an occasion, and all 25 for that of 7813. Neither gave an occasion for four of the 29.

### The runs at 4d667e23

None of these broke a promise. One change to the code followed them, to the errors that `voided restore` passes over.

| seed | seconds | flags | writes |
| --- | --- | --- | --- |
| 7811 | 60 | `--storm --sdk --reset` | 1,133 |
| 7831 | 60 | `--storm` | 1,151 |
| 7832 | 45 | `--embedded --storm --keys` | 914 |
| 7833 | 45 | `--restore --storm` | 768 |
| 7834 | 10 | `--restore --behind` | 294 |

### The runs from 8173b129 on

Someone who had written none of the product or its fixes ran new seeds, and did not change the check. Those at 8173b129 had a release build, and those at bcd16681 a debug build.
**1 of 13 runs broke a promise, by what remains of [last-3](bugs/last-3-the-restarting-admins-write-comes-back-early.md).**
After a restore, the restarting admin's unanswered insert, which had lost, took its key from a member's insert that had applied. The member's write is kept as a conflict.

| commit | seed | seconds | flags | writes | reported as broken | cause |
| --- | --- | --- | --- | --- | --- | --- |
| 8173b129 | 7901 | 90 | `--storm` | 1,309 | none |  |
| 8173b129 | 7902 | 45 | `--restore --storm` | 816 | none |  |
| 8173b129 | 7903 | 75 | `--embedded --storm --keys --sdk --falsify` | 1,368 | none |  |
| 8173b129 | 7904 | 15 | `--behind` | 268 | none |  |
| 8173b129 | 7905 | 90 |  | 2,073 | none |  |
| 8173b129 | 7906 | 60 | `--embedded --storm --reset` | 1,014 | none |  |
| 8173b129 | 7907 | 50 | `--trimmed` | 927 | none |  |
| bcd16681 | 7908 | 10 | `--behind --storm` | 161 | none |  |
| bcd16681 | 7909 | 10 | `--behind --falsify` | 168 | none |  |
| bcd16681 | 7910 | 50 | `--trimmed --storm` | 890 | none |  |
| bcd16681 | 7911 | 10 | `--behind --storm` | 194 | P82 | last-3 |
| bcd16681 | 7912 | 15 | `--behind` | 326 | none |  |
| bcd16681 | 7913 | 45 | `--restore --storm` | 621 | none |  |

- P45 held only with the documents' exception in seven runs, and P26 in 7903 and 7912. The records were not kept.
- With `--falsify` the check noticed all 23 lies for which the record of 7903 gave an occasion, and all 27 for that of 7909. Between them that is each of the 29.

### The runs at 718bd88f

Someone who had written none of the product or its fixes ran new seeds on a release build, each once, and did not change the check. **None of the seven runs broke a promise.**
Only three of them restored a relay. They do not show that any [known issue](../README.md#known-issues) is gone.

| seed | seconds | flags | writes |
| --- | --- | --- | --- |
| 7921 | 90 | `--storm` | 1,488 |
| 7922 | 45 | `--restore --storm` | 654 |
| 7923 | 75 | `--embedded --storm --keys --sdk --falsify` | 1,268 |
| 7924 | 15 | `--behind` | 350 |
| 7925 | 90 |  | 2,011 |
| 7926 | 60 | `--embedded --storm --reset` | 1,407 |
| 7927 | 50 | `--trimmed` | 1,012 |

- P45 held only with the documents' exception in 7923, 7925 and 7926. The records were not kept.
- With `--falsify` the check noticed all 23 lies for which the record of 7923 gave an occasion. It gave none for the other six.

### The cases that first showed the bugs

At c458e5e4 the command line's cases for the [journal's bugs](README.md#bugs) were run again. Those of the SDKs were run at cf829457 and 802cdeef, and those on ARM before d1963c3f. All pass but these:

- Two of rows-15 still show what is open.
- Those of admitted-3, members-1 and admitted-16, and four controls, fail as written. They run no `restart`, give no pass, or use a flag that is gone. Adapted copies of the three bugs' cases pass. Two of the controls were not adapted.

At 1445309d the cases of 103 bugs ran again, the SDKs' among them. One case of rows-15 still showed its bug, and the two on ARM were not run. Those of admitted-3 and members-1, and three controls, still fail as written.
Copies of them all pass, in which an admin restarts the store, and a newcomer enters by a pass whose key has been replaced.
At 780d150c those copies and the other cases ran once more, without the SDKs' and those on ARM. All passed, that of rows-15 too.

At 243258d9 the cases of 74 bugs passed, with the same adapted copies. Those of nine more did not start, since they were run from the wrong folder. They passed when run from the right one: outbox-1 to outbox-6 at 99639a1a, and cluster-5, cluster-9 and cluster-10 at a413fb4a.

At 256507fc the cases of 103 bugs ran again, and 100 of those bugs no longer showed. There was no build for ARM, which admitted-4 needs. One case of admitted-3, both of members-1, and three controls still fail as written.
The first runs no `restart`. The others give a newcomer no pass, so she never enters the circle. Copies of all six pass with those steps added, also if the pass's key has been replaced.
The SDKs' cases and those on ARM were not run.

At 49d267d4 the cases of 87 of 103 bugs passed. Those of admitted-3 and members-1, and three controls, failed as written, and their adapted copies were not run.
Fourteen bugs have cases that did not start, for want of the TypeScript SDK, SQLAlchemy or a build for ARM.

At 1dc3ede5 the cases of 103 bugs ran again, the SDKs' among them, and 100 of those bugs no longer showed. The browser's library was an earlier build, of about 839b099a.
As before, admitted-4 had no build for ARM, and one case of admitted-3, both of members-1 and three controls failed as written. Their adapted copies were not run.
The same failed at 7d8c3c7e, where the SDKs' cases were left out. Those passed at 839b099a.

At 8173b129 the cases of 103 bugs ran again, and 101 of those bugs no longer showed. This time admitted-4 had a build for ARM, which ran under QEMU, joined the store and agreed with x86.
The browser's cases of five bugs first ran before its library had been built, and failed. They passed once it was there.
One case of admitted-3, both of members-1 and three controls still fail as written. Copies of all six pass with only a `restart` or `join --pass` added, also if the pass's key has been replaced.
So do the cases of admitted-1 and admitted-2, whose newcomer needs a pass too. With `circle enter` and a replaced key, two copies failed: that command only queues the entry, so she had not yet asked for the key that those cases take as sent.

At 718bd88f the cases of 103 bugs ran again, and those of 95 showed that the bug is gone. One case of admitted-3, both of members-1 and three controls still fail as written, and their adapted copies pass as before.
The other six bugs had builds of 8173b129 for the browser and for ARM, which are at draft 602, while the store was at 603.
So the browser's cases of sdks-3, sdks-6, sdks-7, sdks-8 and sdks-14 failed with `UpdateNeeded`. They passed once the library had been rebuilt from the same code as the program.
Those of admitted-4 passed, but prove nothing, since they also pass if the ARM device cannot join.

The restore trial has not run since it went back to founding its store in format 5.

## The simulation

These are the latest runs of [the simulation](../docs/internals/testing.md), in a debug build. Each seed ran once. **Eleven of 11,125 fresh seeds failed.**

| commit | seeds | failed |
| --- | --- | --- |
| b7b5a0a8 | 200,000 to 202,069 | 1 |
| 88e17fa0, with the check of verdicts after a reset | 202,070 to 204,369 | 3 |
| 66f72223 | 204,370 to 207,224 | 3 |
| 488c0a22 | 207,225 to 208,629 | 3 |
| 462ec8a9 | 208,630 to 211,124 | 1 |
| 462ec8a9 | 0 to 999 | 0 |
| ccdeccfb | 0 to 999 | 0 |
| 04d57d25 | 0 to 999 | 0 |

Six failures were faults of the simulation itself, which are corrected. Three were bugs that are fixed. One was [a bug that is partly fixed](bugs/seeds-3-copy-gives-up-a-new-write.md): a restored backup can end a new
write as `unknown`. In the last, a device on a slow link needed more than its minute to drain about 280 items, and that is [partly fixed](bugs/sim-18-withdrawn-writes-drain-one-by-one.md).

About 8,300 more ran later, from 1,000 on, and four failed. One was a fault of the checker, and three were bugs that are fixed.
Seeds 9,857 to 19,999 then all ran, and seven failed. Five came from bugs that are fixed, and two were faults of the simulation. No sweep of 20,000 has held on one commit.
[The journal](simulation.md) has each cause, and the earlier runs.

## The latest check

This ran at 05c5e6c, on 18 virtual machines, with TLS throughout. Whoever ran it wrote none of the code under test, except for the two fixes below. The servers had one or two cores, and the devices'
machines were saturated. Each figure is one run. **No saved write was lost, no two devices disagreed, and no removed member read anything later.** Earlier rounds found two defects.

| what ran | passed | writes | lost |
| --- | --- | --- | --- |
| 10 of the 53 scenarios: the sequencer, etcd's leader, bad disks, no quorum, all killed, `overload` and the control | 10 of 10 | 105,783 saved | 0, but for the control |
| two stores of 34 real devices, with a retention of 5 s, for five minutes | 2 of 2 | 54,179 saved | 0 |
| the same with a retention of 120 s, while relays and devices moved from version 5 (dd9e011) to 6 | 2 of 2 | 45,910 saved | 0 |
| three stores whose cluster lost all nine disks, and was restored from a backup that was 40 s old | 3 of 3 | 14,778 committed | 0 |

**The restores ran under a lighter workload than the trial has.** Two earlier runs had missed their timetable, probably from the second defect below, and the manager was then made to
pause between his writes. That change has been taken back. The trial has since run at its full workload, with all nodes on one busy machine and a debug build:

| `SCALE` | committed | result |
| --- | --- | --- |
| 0.05 | 2,845 | Every write came back once. The judge failed it for a raise of the format, which a store that begins in format 6 cannot make. The corrected judge passes that record. |
| 1 | 14,933 | **Failed.** Ten queued writes lost needlessly, which is [review-11](bugs/review-11-building-on-a-restated-write.md). |
| 1, with that fixed | not judged | **Failed.** With a load of 150 on 32 cores, the admin's changes had not ended when the cluster was lost, so the trial never got to its restart. |
| 1, the same program again | 10,107 | Passed. No write ended without a verdict, so this run did not meet the case of review-11. |

Under the first four stores, nodes were killed, paused and given old and empty disks. Then a machine was cut off, one was paused or lost power, and all three lost power together.
In each pair, one store's devices lost power seven times, which cut 89 commits short in all.

| a device was in the middle of | killed | lost power |
| --- | --- | --- |
| a load | 575 | 23 |
| a merge of its page file | 197 | 23 |
| a commit of over 1 MB | 25 | 6 |
| joining by a replacement code or a paper key | 104 | 11 |
| an import | 68 | 12 |
| sending guarded writes | 234 | 13 |

Beside the five promises and [those of the check before](#the-check-at-235af38), the judges now hold the record to these:

| promise | what was found |
| --- | --- |
| A [guard](../docs/guide/writes.md#writes-that-span-audiences) keeps a spanning write whole | Of 3,339 bookings of contested keys, 1,007 lost. No view and no outcome had a part of one |
| Nobody reads a circle before she shows her [pass](../docs/guide/recovery.md#putting-someone-in-a-circle-before-she-joins) | 42 people had none of its bytes before, and all its rows after. Another's pass was refused |
| A [roster snapshot](../docs/internals/roster-snapshots.md) forgets no removal | Devices started from one 267 times. Eight times, members who had missed 40 changes purged or caught up rightly. All lists of members agreed in the end |
| [Parity](../docs/internals/page-file.md#damaged-blocks) rebuilds a damaged block | 169 blocks were overwritten under unsent writes, and no app saw an error. 153 were seen to be rebuilt |
| A [copy of a device](../docs/reference/commands.md#backups-of-a-device) applies no write twice | None did, in 47 returns to a backup |
| An off-screen device purges within 128 s of its relay's loss of power | It took 111 s at most |
| A device's own writes stay in view while their circle reloads | So it was in 109 views. The judge no longer allows anything else |
| An [upgrade](../docs/operating/upgrading.md) strands no write | Apps were killed as they converted, five of them with a load under way. An old app stopped at the raise with `UpdateNeeded`, and its writes applied once it was updated |
| After a [restore](../docs/operating/restoring.md), devices give back what it lacks | At least 3,567 saved writes came back once each, with a join, removals, a revocation, a migration and a raise of the format. Devices were killed 537 times meanwhile |

**The two defects.** [The journal](fault-trials.md#what-real-devices-found-in-restores-and-guards) has both.

- **After a restore, an update could change nothing and say nothing.** A device took writes while it replayed the restored log from its start. Since 21a7d6f it refuses them as `StoreReloading`.
- **Guarded writes could all but stop.** At cf9b5b3 one store failed: four devices each had about 1,700 writes queued, and saved one a second or fewer. With 05c5e6c the same four saved 13 a second each.
  That is still slow, and the last round built no such backlog, so it does not show that the fix is enough.

**Waits.** A single fault stalled writes for 2.1 s at most, and `overload` for 14 s. After all three machines lost power, one cluster saved nothing for 26 s, and the other for under 12 s. In the first, a PostgreSQL node
inspected its disk for 20 s and came up with no position, and then caught up by itself. Why has not been traced.

**The judges can fail.** `judge.py` noticed each of 22 falsified records. It also failed builds that had no guards, no parity, no purge, or no need of a pass. `judge_restore.py` failed a build whose restated rows covered no write.
At def4b13, 19 trials passed, ten of them with scenarios that were not repeated.

**Not covered:** 33 scenarios; a device that loses power during a restart; a restore that meets trimming, or old apps; more than two copies of a device; damage to a page file's header or last blocks; the SDKs and the browser;
torn sectors; a device's full disk; consent, custodians and undoing; dishonest parties; the speed runs; and Larkspur's full size.

## The check at 235af38

Someone who wrote none of the code under test ran this at 235af38, on nine virtual machines, with TLS throughout. Each server had 2 cores, and the
devices' machines were saturated. Each figure is one run. **No saved write was lost, no two devices disagreed, and no removed member read anything
later. One run failed, and so did two at earlier commits:** see below.

| what ran | passed | writes saved | lost |
| --- | --- | --- | --- |
| 15 of the 53 scenarios: each fault of the sequencer, takeovers, etcd's leader, bad disks, no quorum, all killed, `overload` and the control | 15 of 15 | 129,762 | 0, but for the control |
| two stores of real devices, for six minutes. Nodes were killed, paused and given old and empty disks; machines were cut off and lost power | 2 of 2 | 39,879 | 0 |
| the same for four minutes with a retention of 5 s, and only the faults of nodes | 1 of 2 | 26,826 | 0 |

A single fault stalled writes for 2.4 s at most, and `overload` for 51 s. Each store was imported, and had 25 devices, of which 18 were encrypted.
In each pair of stores, one's devices lost power, 13 times in all, and that cut 59 ordinary commits short.

| a device was in the middle of | killed | lost power |
| --- | --- | --- |
| a load | 490 | 29 |
| a merge of its page file | 128 | 25 |
| a commit of over 1 MB | 20 | 8 |
| joining by a replacement code or a paper key | 68 | 16 |
| an import | 48 | 4 |

[`judge.py`](../deploy/trial/devices/judge.py) also checks these promises now:

| promise | what was found |
| --- | --- |
| A write made before a [rebuild](../docs/guide/migrations.md) goes through it exactly once | 1,780 offline writes raced 122 migrations, and every view had the right values |
| A [write rule](../docs/guide/permissions.md) is judged at the write's place in the log | All 164 writes of an admin who had been stood down lost whole |
| A [recovery](../docs/guide/recovery.md) code works once, and shuts the old device out | So it was in 68 recoveries |
| An [import](../docs/guide/existing-apps.md) goes on after a crash | All 49 had the source's rows, on a second device too |
| A load leaves indexes level with their tables | Another SQLite's `integrity_check` passed on 391 copies of devices' files |

The judge noticed each of 18 falsified records, and, at a73a7f2, devices whose `fsync` had been disabled before a power cut.

- **The judge reported that one device's view went back.** The device showed none of its 360 queued writes while their circle was
  reloading, and all were applied in the end. [The guide allows such hiding](../docs/guide/writes.md#references-and-delete-actions), and so does the judge, but it cannot see a circle's state in a
  view that has no rows. The judge has not been changed, and the run was not repeated. Since 79f4f22 such a write's rows in the store stay in view.
- **An off-screen device still purges late when its relay loses power.** At both a73a7f2 and 72388fd it took 246 s from the cut. That is within
  [the documented bound](../docs/guide/catching-up.md#on-screen-and-in-the-pocket), and over the judge's 150 s. It did not happen at 235af38, but nothing had mended it. Since c5e64d1 the bound is 128 s.

At those two commits, 25 trials passed, ten of them with scenarios that were not repeated, and four stores saved 81,099 writes and lost none. In the first pair, a fault of the recorder left two devices without their last comparison.

**Not covered:** 28 scenarios; the speed runs; the SDKs and the browser; torn sectors, since these disks only drop unsynced blocks; a device's full disk; changing a folder's key;
what a purge leaves in an encrypted file, and a staging copy that is left in one; consent, custodians and undoing; dishonest parties; and Larkspur's full size.

## The check at 0debe11

Someone who wrote none of the code under test ran this at 0debe11, on 54 virtual machines, with TLS throughout. Each cluster had three servers of 4
cores to itself. Each figure is one run. **No saved write was lost, no two devices disagreed, and no removed member read anything later. Two
checks failed, and the second cause has since been mended.**

| what ran | passed | writes saved | lost |
| --- | --- | --- | --- |
| every scenario that separate machines can run, with its limits unchanged | 52 of 53 | 348,657 | 0, but for the control |
| a trial with real power loss on one machine and then on all, and then one cut off | 1 of 1 | 47,654 | 0 |
| five stores of real devices that are killed, below | 4 of 5 | 226,852 | 0 |
| `trimming` (102,573 writes), `features` (100 migrations), and `killed_loads` twice (434 kills, 364 with a staging copy) | 4 of 4 | | 0 |

- **An off-screen device purged a circle late.** Its relay's machine lost power, which closes no connection, and a resting device waits for
  three heartbeats of four minutes. Five minutes after its removal it still showed the circle's earlier rows, and it purged them only when it
  was next told to sync. In the other 395 cases the rows went within 19 s.
- **The control overran its timetable by 6.7 s.** Its cluster was whole in time. But its devices can never finish, and since 909b808 the
  fleet waited 20 s for them where the timetable allows 14. Its record, counted by hand, does show the loss: 1,604 of 2,186 saved writes.
  The fleet now waits for such a device once, and not four times. The unchanged trial then passed on four machines, with 8.3 s to spare.

`sequencer-killed` ran twice. The first time it was launched 7 s late, and gave up before any load or fault.

**Real devices.** [`record.py`](../deploy/trial/devices/record.py) drives about 20 devices a store through the binary, and
[`judge.py`](../deploy/trial/devices/judge.py) checks every reply, event and view against the five promises. The judge noticed each of ten
falsified records, and a relay that was put back on an old disk. Four stores ran for seven minutes on two clusters, one of them with a retention
of 5 s. [`servers.py`](../deploy/trial/devices/servers.py) killed and paused their nodes every 10 s, and gave them old and empty disks. Then
machines were cut off, paused and muted, and lost power singly and together. The other programs in the table ran beside them. The fifth store ran for under three
minutes over a slow link, while all three relays were killed every 10 s.

| what the devices went through | times |
| --- | --- |
| killed while syncing; of those, with a staging copy | 1,858; 1,132 |
| frozen with a staging copy, until their own machine lost power | 41 |
| sent an offline queue of up to 1,200 writes; lost a relay midway | 56; 14 |
| made a spanning write while behind: it applied whole; its visit had been deleted, and it lost whole | 168; 168 |
| went back to a backup that held queued writes | 78 |
| were removed or revoked: on screen, off screen or offline | 396 |

With the short retention, 18 loads reported `BadCheckpoint` and took another route, which the judge allows only there. A rehearsal also showed
that a reloading circle hid the whole of the device's own writes to it. That was a defect, and [is fixed](../docs/guide/writes.md#the-verdict).

| longest wait to be saved or delivered | seconds |
| --- | --- |
| one process or machine is killed, paused or cut off, in 30 scenarios | 2.3 |
| a leader's disk is old, empty, damaged or full; clocks are skewed; a second fault follows the first | 1.5 |
| no quorum for 8 s; all killed for 4 s; all lose power; etcd's bad disk with its leader lost | 9.8; 9.2; 9.4; 11.1 |
| `overload`, on half the cores of the earlier check; no archive | 35.4; 43.6 |
| to be saved, on the real devices that stayed on screen, through all their faults | 13.7 |

**Not covered:** later changes to the product, such as 97fab8a, c1aed7a and b30f51b; the SDKs and the browser; encrypted folders; the cache of chunks;
a device's full disk; spent budgets; dishonest parties; the speed runs; and the four scenarios that need one host.

## Earlier results

Someone who wrote none of the code under test ran these at 4ae21be, on two groups of four virtual machines with 8 cores each and TLS
throughout. During the matrix four clusters shared each group's three servers, and the hosts took back 0.5 to 4% of a server's processor
time at the median, and 45% in the worst ten seconds. Each figure is one run. **Nothing failed, and nothing was run twice to make it pass.**

| what ran | passed | writes saved | lost | five promises broken |
| --- | --- | --- | --- | --- |
| the matrix: every scenario but those below | 49 of 49 | 274,427 | 0 | 0 |
| `overload`, `disk-full`, `clocks-skewed` | 3 of 3 | 74,870 | 0 | 0 |
| real power loss on one machine and then on all, a slow disk and a mute machine, under three clusters | 3 of 3 | 83,858 | 0 | 0 |
| on one machine: `power-lost-on-one`, `power-lost-on-all`, `disk-slow`, `rolling-upgrade-and-renewal` | 4 of 4 | 26,943 | 0 | 0 |

An earlier check, at 3a2478d, passed 48 of
the 49: [the journal](fault-trials.md#the-bound-that-moved) has that failure and its fix.

The four other programs ran at once on two clusters, one of them with a retention of 3 s. In 200 s both lost power on all three machines, and
had a relay killed, one paused and one emptied. Then one machine at a time was cut off, lost power, came back with an old disk and with an empty
one, had its clock two days ahead while another's disk was full, and went mute. All the engines served again with no operator.

| | |
| --- | --- |
| trimming | 58,949 writes, none lost or doubled. Of 61,903 positions, the store was trimmed to 60,903 and the circle to 57,294 |
| features | 94 migrations raced 1,504 offline writes, of which 1,228 came after theirs. Nine guides were then followed, with no faults |
| killed loads, on both clusters | Before loads had a staging copy, 16 devices loaded past 12,000 writes, and joined a circle of 32,000 rows beside one of 120,000. Of 514 kills, 129 fell inside the transaction of the store's load, and 136 inside a later one, such as a join's |
| SDKs, from the first relay's death on | Node, Chromium, Python and Kotlin: 48 of 48, five times over |
