# A copy showed a write that had lost as applied

Status: fixed.

**How it showed.** Seed 152230 at 394e5ea9. A device was copied in the middle of a change of id. The second copy sent a write under the new id, and it lost. The first
read that entry while it still had the old id and the write's circle was loading. It showed the write as `applied`.

**Cause.** Only a write under the present id, or a former one, was put aside to wait for its circle. One under the next id was folded with no part opened. That gave no
verdict, and no verdict was taken for no loss.

**Fix.** One test says whether an entry is the device's own, both for waiting and for finishing. A write of which no part was judged never finishes an item.

**Test.** `a_copy_that_reads_its_write_under_its_next_id_while_the_circle_loads_waits_for_the_verdict`, in `crates/circlestore-sim/src/regressions/copies.rs`.

**Cost.** None.

**Attacked.** By reading only: a write with no judged part leaves its item waiting, under each of the device's ids. Nothing was found.
