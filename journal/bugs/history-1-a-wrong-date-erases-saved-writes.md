# history-1: one sync with a wrong date erased a phone's copies of its saved writes

Status: fixed.

**Who found it.** Independent testing of the core under wrong clocks.

**How it showed.** A phone synced once with its date eight days behind. After a restore of the relay it could not send its writes again, and they were lost.

**Cause.** It forgot each write that was over a retention from its time of day, in either direction.

**Fix.** They are aged by a clock that moves on only by time that has passed on both the device and the relay (`storage/age_clock.rs`).
The relay's time alone would let one server's wrong date empty every device. The relay's `Calendar` follows only checkpoints, so a small store would never forget anything.

**Test.** `saved_writes_and_roster_changes_are_forgotten_only_once_both_clocks_have_moved_on`, in `attacks/wrong_clocks.rs`.

**Cost.** One small record, written about every ten minutes of syncing. Time across a clock's step back is not counted, so writes are kept that much longer.

**What is left.** A device on the relay's own machine has the same wrong date as the relay.
