# smoke-1: an add of the lab's smoke workload never ended

Status: fixed.

**Found by.** The test command at 3eec29e4 and at a494ab02, on a machine with many more busy threads than cores.

**How it showed.** A light device's add to a circle, made 2 s before the load ended, was neither saved nor rejected within 120 s. Stopping the lab for 1.6 s at that moment showed it in 7 of 16 runs at a494ab02, and in none of 8 at 916be4e3.

**Cause.** The add needed a new epoch. A real device opens one. A light device, which is the lab's own, waited for someone else to, and after the load nobody did.

**Fix.** A light device opens it. With that stop, 8 of 8 runs passed. No test or checker changed.

**Test.** The smoke workload's tests, by chance.

**Cost.** None.
