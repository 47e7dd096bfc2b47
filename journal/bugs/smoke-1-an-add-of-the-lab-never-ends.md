# smoke-1: an add of the lab's smoke workload never ended

Status: fixed.

**Found by.** The test command at 3eec29e4 and at a494ab02, on a machine with many more busy threads than cores.

**How it showed.** A light device's add to a circle, made 2 s before the load ended, was neither saved nor rejected within 120 s. Stopping the lab for 1.6 s at that moment showed it in 7 of 16 runs at a494ab02, at a load of 170 to 300.

**Cause.** There were two, both in the light device, which is the lab's own. It builds a removal on rosters that its thread shares, and those can be ahead of its own keys.
The opening behind the removal then left out the newest key, and so broke the back chain. The circle's next add needed a new epoch to join it up.
A real device opens one. A light device waited for someone else to, and after the load nobody did.

**Fix.** A light device opens that epoch. And it sends no opening behind a removal while it lacks the newest key, but leaves that to the next writer. No test or checker changed.

**Test.** The smoke workload's tests, by chance. A build that logged both events was run 16 times, with eleven times the churn and round trips of 400 or 900 ms:

| | runs | removals built without the newest key | adds that then found two loose ends |
| --- | --- | --- | --- |
| with the opening | 8 | 1 | 1, which opened an epoch and was saved |
| without it | 8 | 3 | 0 |

**Cost.** None.
