# archive-4: a stock PostgreSQL compiles the archive's queries

Status: fixed.

**Found by** profiling [the test command](../test-command.md).

**How it showed.** The test of a killed `move` took 348 s of processor time, and 57% of a sample was in LLVM, inside PostgreSQL. The project's own nodes turn the JIT compiler off, so only an operator's own server was affected.

**Cause.** The relay sets `enable_seqscan = off`. PostgreSQL 15 obeys by adding a huge cost to any plan that still needs such a scan, and compiles a plan that is so costly at every run. Which queries did so was not looked into.

**Fix.** The relay also sets `jit = off` on its connections. That test then took 74 s.

**Test.** `deploy/stock-servers/test_a_killed_move_can_be_repeated.py` has the server keep whatever it compiles, and fails without the fix.

**Cost.** None.
