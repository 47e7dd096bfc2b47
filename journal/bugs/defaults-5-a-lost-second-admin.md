# defaults-5: a second admin who has lost her phone stops appointments and trimming

Status: fixed for trimming. That she cannot be replaced is [a limit of the security model](../rival-admins.md#a-lost-second-admin). The rest of this page is from before that.

**What happens.** One of two admins loses her only device and has no paper key, or just stops syncing. She cannot be replaced or stood down. [The design](../suspension.md#another-admins-phone) accepts that.
But with no named keeper, the store's log is then never trimmed again either. A store of format 6 whose second admin has already gone gets into this state when it is raised.

**How to see it.** Ada and Ben are admins. Ada's `invite --replace ben`, `admin remove ben`, `admin add cleo`, `keeper trust cleo` and `consent off` all end as `NeedsConsent`.
She suspends his phone, runs `keeper`, and makes 20 large writes. Ten seconds later `log` still begins before them. In a store with one admin, most of them have been trimmed.
In a raised store only `admin remove` was tried.

**Cause.** A suspended admin counts both in `binds_to_consent` and in `could_be_vouched`. The remedy for [a missing vouch](../lone-keeper.md) is another keeper, and naming one needs her consent.

**Smallest fix.** Require consent by default only once each admin has a paper key, or there are three admins. This is untried, and it protects fewer stores.
Not counting a suspended admin is no fix, since any admin can suspend her.

**Test.** The rest, known as L24, is an expected failure in `attacks/thefts.rs`. Requiring both admins to have a paper key would not end it, since that can be lost too.
