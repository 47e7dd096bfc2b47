# K58: no vouch covers a checkpoint's times or its authors' numbers

Status: open.

**Found by** reading [admitted-v](admitted-v-a-former-only-members-checkpoint.md) and [the design of copied devices](../copied-devices.md).

**How it showed.** A publisher moved the time of an author's latest write by a day, and a witness vouched for her checkpoint. By reading, a copy of that author's device that loads it can have a write set aside.

**Cause.** A witness compares only the digest of the rows' state. The numbers are checked against the relay's word, and the times against nothing.

**Fix.** None was attempted. A manifest could carry a hash of both for witnesses to compare, which changes its format. It would first have to be shown that honest readers always have the same times, whatever they have loaded or resumed from. Otherwise they report `Diverged` and nothing is trimmed.

**Test.** `no_witness_vouches_for_a_checkpoint_that_misstates_when_its_writes_were_made`, in `attacks/vouching.rs`, is an expected failure. It shows the vouch, and not the harm to a copy.

**Cost.** None.
