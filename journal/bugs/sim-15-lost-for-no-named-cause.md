# sim-15: a write lost as `AnotherPartLost`, and its device never named the cause

Status: fixed.

**How it showed.** A write to the store and a circle broke a rule in the store. Its device lost its connection before it read the verdict, and caught up by a checkpoint of the store. The outbox then gave
`AnotherPartLost` as the reason, although the device can read every part (seed 200140 at b7b5a0a8). The state `lost` and the conflicts were right.

**Cause.** A load folds each circle's writes apart from the store's, and the device took the verdict on the circle's part for the whole write's.

**Fix.** Where that verdict is `AnotherPartLost`, the device looks for the cause in the records of losses of its other audiences (`take_loaded_verdict` in `sync/receive/verdicts.rs`).

**Test.** `a_device_that_jumps_past_its_lost_spanning_write_names_the_rule_that_it_broke`, in `crates/circlestore-sim/src/regressions/checkpoints.rs`.

**Cost.** None. The reason is still `AnotherPartLost` if the record of the cause has been pruned, or is in a circle that has yet to load.

**Attacked.** By reading only. Nothing was found.
