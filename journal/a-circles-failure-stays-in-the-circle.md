# A circle's failure stays in the circle

An error in one circle's fold used to fail the whole sync, at every try. A member who found one could make a circle, add anyone to it, and stop that person's store and all her other circles.

Now an error that may lie in a circle's rows is put down to that circle. Those are the library's own findings of damage, and a value that is too large for SQLite. The transaction is rolled back, the circle is taken out of view, and the blocks are
read again without it. The app hears of it as `DatabaseDamaged`, with the circle's id.

The circle is then loaded from nothing, which mends damage that was only this device's. If that fails too, it rests as a circle with no good checkpoint does, and `sync` ends as `BadCheckpoint` for it. It is tried again later, since a newer checkpoint may get past the fault.

A full disk or a failed read is not put down to a circle.

`an_error_in_a_circles_fold_takes_only_that_circle_out_of_view` shows it, in `crates/circlestore/tests/attacks/failed_circles.rs`. That file also tests [the publisher's check](publishers-check-their-checkpoints.md).

**Attacked.** With a fault in a circle of 9,000 rows, the reload failed in a staging copy. The store went on, the copy was removed, and the circle came back once the fault was gone. During a migration the fault stopped the store: [fold-6](bugs/fold-6-circle-fails-in-a-migration.md).
