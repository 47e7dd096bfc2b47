# A paper key could lack a circle's key for good

Status: fixed.

**How it showed.** A user printed a paper key while her device waited for a circle's key. The device got it, and the paper key never did.

**Cause.** A key is given again only to whoever asks, and a paper key cannot ask.

**Fix.** A device that is given a circle's key on asking, and whose user has an unused code, notes that on disk and opens an epoch. The new key is wrapped for every paper key, and leads back to all that the device has.
Until then `paper-key` says which circles it does not open. A phone that is lost between the answer and its own next sync still leaves the paper key without the key.

**Tests.** `a_paper_key_that_was_printed_while_its_user_waited_for_a_key_opens_the_circle` and `a_paper_key_gets_a_key_that_its_user_had_to_ask_for`, in `attacks/last_copies.rs`.
The scenes that first showed it no longer arise as they were, since the newcomer now needs a pass. In them she joins by an outside admin's invite and is given the circle with nothing else, which is exactly how that admin would get in (P87). The first test is that scene with a pass of an earlier epoch.

**Cost.** One more opening after such an answer.

**Attacked.** The attack ran a paper key and a link made while waiting for the key, also as a read-only member and in a closed circle. Each opened the circle with no other device online.
