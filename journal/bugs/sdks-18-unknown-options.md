# sdks-18: a revocation that named nobody was `applied`

Status: fixed.

**How it showed.** `revoke(["ben"])` revoked nobody. A misspelt `safetyNumber` skipped the check, and a misspelt `key` left a device unencrypted.

**Cause.** Commands ignored fields that they did not know, and had defaults for the others.

**Fix.** Unknown fields, options that are not an object, an empty revocation and `requireConsent()` with no argument are all `BadArgument`.

**Test.** "a call with a misspelt or misplaced option is refused", in `truthful.test.js`.

**Cost.** None.

**Attacked.** A user's id as a device's and the reverse, and a `keep` that names the revoked device, all ended her access. An unknown device is rejected. Other
options were still ignored: [sdkhunt-3](sdkhunt-3-ignored-keys-and-options.md).
