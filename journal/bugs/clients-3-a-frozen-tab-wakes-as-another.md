# clients-3: a frozen tab woke as another user

Status: fixed. Found by independent testing of the SDKs.

**How it showed.** `erase` took its pending write, and the tab then read the next user's circle.

**Cause.** `erase` took only the owner's lock, and a tab attached to any device of its name.

**Fix.** `erase` waits for every tab's lock. Each request names the device that first answered its tab, and any other ends that tab as `NoDevice`.

**Test.** "a frozen tab keeps its device from being erased, and never wakes as another", in `sdk/typescript/tests/callers.test.js`.

**Cost.** None measured.
