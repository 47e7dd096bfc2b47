# A `paper-key` that failed still made a paper key

Status: fixed.

**How it showed.** The link broke, or the output could not be written, and the command printed no code. Its item was logged by the next sync, and the user then counted as a member of her circles with no device.
With `--custodian`, the store's one custodian key was lost.

**Cause.** The item was queued before anyone had the secret.

**Fix.** `paper-key` and `init --custodian` print the code, and only then queue it (`draft_paper_key`, `draft_custodian`, `queue_code`).
An invite, a link or a replacement code keeps no circle alive, and expires. It is printed unless it is rejected, and is cancelled if printing fails.

An SDK's call returns the code with the commit, and waits for no relay. Kotlin's cannot be cancelled half way. A Python task that is cancelled during that commit still makes the key, as it would a write. No library can tell a key that an app was given and dropped from one that was printed and mislaid.

**Tests.** In `end_to_end/membership.rs`: `a_paper_key_that_stays_in_the_outbox_is_printed`, `a_paper_key_that_could_not_be_printed_is_not_logged`,
`a_custodian_whose_key_could_not_be_printed_can_be_named_again` and `a_code_that_could_not_be_printed_is_cancelled`.

**Cost.** A paper key that cannot be queued, or is rejected, has been printed before the command fails.

**Attacked.** It held with a pipe that nobody reads, for `paper-key` and `link`: no code is left. The command exits with 0 there.
