# smoke-1: an add of the lab's smoke workload never ended

Status: partly fixed.

**Found by.** The test command at 3eec29e4 and at a494ab02, on a machine with many more busy threads than cores.

**How it showed.** A light device's add to a circle, made 2 s before the load ended, was neither saved nor rejected within 120 s. Stopping the lab for 1.6 s at that moment showed it in 7 of 16 runs at a494ab02, at a load of 170 to 300.

**Cause.** The add needed a new epoch. A real device opens one. A light device, which is the lab's own, waited for someone else to, and after the load nobody did. Why the add needed one is not known. Perhaps the lab's opening behind a removal skips a key that its device has yet to read.

**Fix.** A light device opens it. No test or checker changed. 32 runs with that stop then passed, but the machine was less busy and none of them needed the opening, so they prove nothing.

**Test.** The smoke workload's tests, by chance.

**Cost.** None.
