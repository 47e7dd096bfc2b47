# resume-1: a store that loses its log again while it recovers can stay closed

Status: open.

**How it shows.** About one in a hundred of the simulation's stories of a lost log fails. Each of these has two or three losses. `circlestore-sim restores SEED` prints one.

| seed | what happens |
| --- | --- |
| 849 | Two devices are named as the store's source in turn, and neither publishes. The store stays closed. |
| 924, 344 | After the resume the relay answers `Unavailable` for good. |

**Cause.** Not traced.

**What to do.** Take a backup as soon as the store has resumed, or use a mirror.

**Test.** `a_store_recovers_from_losses_in_the_middle_of_its_recovery`, in `crates/circlestore-sim/tests/seeds.rs`, is expected to fail.
