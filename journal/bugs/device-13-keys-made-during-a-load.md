# device-13: keys that were made during a load were made again

Status: fixed.

**How it showed.** Rows were inserted quickly and deleted while there was a staging copy. After the switch their keys were given out again.

**Cause.** The switch did not carry over `circlestore__last_ticks`.

**Fix.** It does.

**Test.** `a_key_that_was_made_during_a_load_is_not_made_again_after_it`, in `crates/circlestore/tests/catch_up/large_loads.rs`.

**Cost.** None.

**Attacked.** The attack ran 48,000 keys made and deleted around a slow load, plain and encrypted, with and without kills. None was given out twice.
