# history-6: after a relay's date is corrected, an admin's device cancels every new code

Status: fixed.

**Found by.** Independent testing of clocks.

**How it showed.** The relay was 30 days ahead as an admin's keeper connected. After the correction, each new link was cancelled at once.

**Cause.** As in [history-5](history-5-a-phone-that-has-slept-makes-expired-codes.md), the device went by the time at the start of its connection.

**Fix.** A code that seems to have expired only makes it ask the time, and look again.

**Test.** The last two in `attacks/codes.rs`.

**Cost.** A round trip before a cancellation.
