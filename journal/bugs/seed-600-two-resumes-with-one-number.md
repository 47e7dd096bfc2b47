# seed-600: an admin who signed two resumes with one number sends nothing more

Status: fixed.

**Found by** the simulation, at seed 600.

**How it showed.** Each of her entries was refused as `OutOfOrder`.

**Cause.** The log was lost again before she had read her first resume, which others then returned. Her device took the first of the two receipts for its last entry.

**Fix.** The receipt of her latest resume wins.

**Test.** That seed, in `a_thousand_seeds_keep_every_promise_and_bring_every_rule_into_play`.

**Cost.** None.
