# seeds-17: after a loss of the log, a value lands in another migration's column

Status: open. A wrong answer.

**How it showed.** `circlestore-sim restores 9138` at be17713d: "r3 has Integer(5) in c3 of note 5". One admin added the column `c1`, and a member wrote to it in a circle. The relay's folder was then copied back from before that migration.
The other admin, who had never seen `c1`, added `c3`. After the store was resumed, the member's row had its value in `c3`.

**Cause.** Not established. Each column was the first to be added in its history, so the write was probably read by its columns' places, under a schema that it was not made for.

**Fix.** None has been tried.
