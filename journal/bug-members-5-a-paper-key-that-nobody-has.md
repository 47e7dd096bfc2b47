# A `paper-key` that failed still made a paper key

Status: partly fixed.

**How it showed.** The link broke, and the command printed no code. Its item was logged by the next sync, and the user then counted as a member of her circles with no device.

**Cause.** The command line forgot the secret of an item that was still pending.

**Fix.** `paper-key` prints the code before it sends it. Any command that makes a code prints it if the item stays pending, and says that it works once the device has synced.

**Test.** `a_paper_key_that_stays_in_the_outbox_is_printed`, in `end_to_end/membership.rs`.

**Cost.** A paper key that is rejected has been printed before the command fails.

**Attacked, and what is left.** The item is queued before the code is printed, so it is still logged if printing fails. With `--custodian`, the store's one custodian key is then lost. The code should be printed before it is queued, which has not been tried. `a_paper_key_that_could_not_be_printed_is_not_logged`, in `end_to_end/membership.rs`, is expected to fail.
