# apps-6: in a browser, `setRelays` took anything

Status: fixed.

**How it showed.** `setRelays([])` succeeded, and so did a text that is no URL. The device could then not sync.

**Cause.** Only a native folder checked the list.

**Fix.** The owner's worker checks it by the rule that it dials by.

**Test.** "relays that cannot be used are refused, and the old ones stay", in `truthful.test.js`.

**Cost.** None.

**Attacked.** Null, numbers, a text in place of the list, other schemes and a missing host were refused, and so was an empty list from a second tab.
