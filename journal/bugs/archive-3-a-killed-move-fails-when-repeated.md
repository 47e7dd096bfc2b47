# archive-3: a move that was killed fails when it is repeated

Status: open.

**Found by** killing `move` at each of its steps.

**How it showed.** The repeated command failed with `CopyFailed`, "the log has moved on". The folder was not retired, so nothing was lost.

**Cause.** By reading: the trim points were raised in PostgreSQL, and the kill came before etcd was told. The next run reads the older version, and its change is refused. That refusal tells etcd.

**Fix.** None was tried. A copy should begin again after such a conflict.

**Test.** `open-bugs/archive/archive-3-…`, an expected failure. It stops there, so later steps are not covered.

**Cost.** A needless failure.
