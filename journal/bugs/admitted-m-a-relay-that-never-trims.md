# admitted-m: a relay that was restarted every half hour never trimmed

Status: fixed.

**How it showed.** With a restart every twenty minutes and a retention of eight hours, a write that a checkpoint covered was still there after sixteen.

**Cause.** A relay's first round only looks at the trim points, and the second came up to half an hour later.

**Fix.** The pause between rounds starts at about a minute and doubles. At least half of any run of over two minutes now counts towards the retention, and never more than has passed.

The same finding named PostgreSQL's survivors, which elected nobody after a lost promotion. That is [cluster-8](cluster-8-cold-start-after-a-promotion.md).

**Test.** `a_relay_that_is_restarted_every_twenty_minutes_still_trims`, in the relay's `trimming.rs`.

**Cost.** Five more rounds after each start.

**Attacked.** By reading only, and it held for runs of over a minute.

**Attacked.** By reading only: restarts of one relay among several, a restart in the middle of a sweep, and trim points that a restore's gate changes meanwhile. None keeps a store from ageing.
