# One relay core for Tokio and for the simulator

**The problem.** A simulation is worth little unless it runs the real admission, catch-up and fan-out. But a session
reads from an engine that, in a cluster, is across a network.

**Options.** Explicit `handle_*` and `poll_*` machines throughout, with engine reads as outputs and their results as
inputs; or async code over small traits. Only the second was built. A greeting is half a dozen dependent, paged reads,
and as a machine each would be a state, with a second driver to keep true to the first.

So the decisions (`Admission`, the turns, `LogState`) are plain functions that are told the time, and what waits
(sessions, group commit, the follower) is async code that knows only `Engine` and `Host`. `Stepped` is an executor that
polls woken tasks in the order of their creation. That order matters: Tokio's `watch` may spread its waiters over
lists at random, so the order of wake-ups cannot be trusted. Every `select!` is `biased` for the same reason. The test
`the_same_steps_give_the_same_bytes` holds this.

**Two copies of the state.** The sequencer's copy includes what is not yet durable; sessions see only the follower's.
A failed append throws the first away and clones the second, so there is no undo code, and taking over from another
relay is the same path. The price is twice the memory, and each entry applied twice on the sequencer's relay.

**Where the design was not enough.**
- "Safety is the condition" covers appends only. A deposed sequencer could still *refuse* on a stale log, and a batch
  of nothing but refusals appends nothing. Such a batch now reads the head before it answers.
- A hash chain checks a log that is read in order, but catch-up reads one circle through an index, and an index that
  skips a record breaks no hash. Each record therefore names its predecessor in each of its streams.
- An append of unknown outcome cannot be answered with `Refused`, which promises that the entry is not in the log. The
  session ends instead, and the device learns the truth from `Own`.

**Turns refuse, and do not park.** Writes to a circle in another device's turn get `Busy` with a 25 ms retry. Parking
them would also hold everything that their devices had pipelined behind them, in the sequencer's memory. A fixed turn
can be shorter than a slow link's round trip, so it doubles when it lapses. In tests, five contenders with a 400 ms
round trip all get through a circle that is written every 50 ms, and a device that fails on purpose closes a circle for
no more than 30% of half a minute.

**Found by testing the roster rules.** A new admin continued from its code's cursor, at which it had been no admin,
and so never got the rosters of existing circles. I also "fixed" a new phone missing a removal between its code's
session and its join (4fbaf1f), and was wrong: that join brings a wrap too many and is refused as stale. 8219246 took
the fix out again.
