# sdks-8: an SDK could not join while a circle waited for its key

Status: fixed.

**How it showed.** `join` threw `BadKey` and gave no device, although the code was used up. Passes have since ended the case that first showed it. It remained for a link that was made while the maker's circle waited for a key, on the command line too.

**Cause.** Only the command line had an exception, and only for invites.

**Fix.** `Device::has_joined_despite` is the one rule, for every kind of code. The library, the command line and the SDKs use it.

**Test.** "a device joins although one of its circles still waits for a key", in `truthful.test.js` and `test_truthful.py`.

**Cost.** None.

**Attacked.** A join was cancelled at three points and made again with the same code, and gave a working device each time. No other way to a waiting circle was staged.
