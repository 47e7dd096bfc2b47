# apps-5: an `init --custodian` that was cut short left no way to name one

Status: fixed.

**How it showed.** It was found by reading. Once the store existed, `init` answered `DeviceExists`. If it was killed in its last sync, the store's one
custodian had a key that nobody had seen.

**Cause.** Only `init` could name a custodian, and it printed her key after sending it.

**Fix.** `paper-key --custodian NAME` names one for as long as the store allows it. Both commands print the key before they send it.

**Test.** `a_store_whose_init_was_cut_short_can_still_get_its_custodian`, in `end_to_end/membership.rs`. No test kills `init` between the two steps.

**Cost.** A key that is rejected has been printed before the command fails.

**Attacked.** `init --custodian` was killed at 13 points in time, and run again if it had printed no key. Each store ended with one custodian, and a key had been printed.
