# A store could have more devices than one opening can reach

Status: fixed.

**How it showed.** By arithmetic, and not by a run. The store's next key goes to every device and unused code in one message of at most 8 MiB. Beyond about 90,000, one revocation would stop all writes to the store.

**Cause.** Only each user's devices were limited.

**Fix.** A code or a copy is rejected as `TooManyDevices` once the store has 80,000 devices and unused codes. Its author's device and the relay check that. Readers do not, so older logs replay.

**Test.** `a_store_takes_no_more_devices_and_codes_than_one_opening_can_reach`, in `roster/before_logging.rs`. It sets the count, and checks that so many wraps fit in a message.

**Cost.** 800 users together can fill the store, and keep newcomers out until an admin revokes their codes.

**Attacked.** By reading only, and it held: a join ends its code, so only codes and copies raise the count.
