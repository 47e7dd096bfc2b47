# admitted-v: a relay and someone who was once a circle's only member can give a loader false rows

Status: open.

**How it shows.** She publishes a false checkpoint while she is alone, when it needs no vouch. Later the relay tells a new member that the log has been trimmed for it. The new member loads it, and has her rows in place of the log's.

**The cause.** Only the relay knows how far the log is trimmed.

**Why a loader cannot tell.** In an honest history she wrote those rows, was alone for the retention, and the log was trimmed. That checkpoint is then the only way in, and the loader must take it. She is shown the same entries in both histories.
A digest in each add would not help, since the only member signs that add herself.

**What a loader does notice.** The next checkpoint by a member who has the true rows makes it report `Diverged`, if the relay shows it that.

**What could be narrowed, and was not.** A vouch does not cover the authors' sequence numbers, so any publisher and a relay can misstate those. That was only read.

**The test.** `a_relay_cannot_pass_off_a_checkpoint_from_when_its_publisher_was_alone_as_the_trim_point`, in `circlestore/tests/attacks/vouching.rs`, is expected to fail.
