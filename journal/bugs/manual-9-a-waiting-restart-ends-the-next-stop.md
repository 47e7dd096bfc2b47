# manual-9: a waiting restart fires after the next restore

Status: fixed.

**Found by** independent testing of the operator's manual.

**How it showed.** A plain restart rightly waited for 20 writes. After another backup was restored, `restart --status` resumed the store without them.

**Cause.** The request went with every report, and the new relay had no other report to object with.

**Fix.** A request that has waited remembers where the log ended and how many devices had reported. It is rejected as `Superseded` by a relay with another log or fewer reports (`note_stop`). An id for each stop would be exact, but changes what relays store.

**Test.** `a_restart_that_has_waited_does_not_end_the_stop_of_the_next_restore`, in `attacks/resuming.rs`.

**Cost.** The admin runs `restart` again.
