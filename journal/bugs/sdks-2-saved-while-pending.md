# sdks-2: `saved` and `verdict` ended for a write that no relay had

Status: fixed.

**How it showed.** When a user had spent a budget, both calls returned the item at once, still `pending`, in every SDK. Larkspur showed it as not applied.

**Cause.** The SDKs had their own copies of the rule, and those stopped at any item with an error.

**Fix.** The command that they wait by now names a milestone, and gives the item only once `Milestone::is_reached_by` holds. Both copies are gone. Larkspur reports only what has lost or been rejected.

**Test.** "a write that a budget holds back is neither saved nor decided", in `truthful.test.js` and `test_truthful.py`.

**Cost.** None.

**Attacked.** Waits were tried on a second handle while the first synced, on a revoked device, with ids that are none, and in a tab whose owner crashed or closed.
Each ended with the true state or a named error.
