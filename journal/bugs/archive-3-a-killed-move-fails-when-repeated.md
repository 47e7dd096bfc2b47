# archive-3: a move that was killed fails when it is repeated

Status: fixed.

**Found by** killing `move` at each of its steps.

**How it showed.** The repeated command failed with `CopyFailed`, "the log has moved on". The folder was not retired, so nothing was lost.

**Cause.** By reading: the trim points were raised in PostgreSQL, and the kill came before etcd was told. The next run reads the older version, and its change is refused. That refusal tells etcd.

**Fix.** A step that reads the trim points and changes them is repeated after a conflict. That covers the start of a copy, and also the stopping of a store and the adding of halts, which had the same mistake.

**Test.** `deploy/stock-servers/test_a_killed_move_can_be_repeated.py`. Without the fix it failed after step 58. It now goes through every step.

**Cost.** None.
