# procedures-2: a `move` that fails for one store forks the others

Status: fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** One store's record was damaged, so `move` failed and the old relay was started again. The cluster served the other store too, and two claims on one key both applied.

**Cause.** Each store could be served once it was copied, and the folder was retired only after all had been.

**Fix.** `move` has two passes. The first copies and checks every store, and leaves out the step that lets relays open it. If all succeed, the folder gets the file `moving`, and no relay opens it again. The second pass takes that last step for each store.
A `move` that is repeated on such a folder makes only the second pass, and passes over stores that have gone on in the cluster.

Closing the folder as soon as one store has moved was weighed. A healthy store that failed, as with `LogsDiffer`, would then be served nowhere.

**Test.** `a_move_that_fails_for_one_store_leaves_every_store_to_the_old_relay`.

**Cost.** One store's failure keeps all on the old relay until it is mended or deleted. Each store's state is read twice.
