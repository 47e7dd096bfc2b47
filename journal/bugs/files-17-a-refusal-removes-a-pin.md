# files-17: one refusal removed a pin

Status: fixed.

**Found by** independent testing of files.

**How it showed.** A photo that was pinned before it was shared was never fetched.

**Cause.** `NotAMember` was taken for a lost audience, since a purge could not decide such a pin.

**Fix.** Only a purge or a drop ends a pin. [The design](../files-that-last.md) has the rule.

**Test.** `a_member_shares_a_file_by_copying_its_reference_and_an_outsider_cannot`.

**Cost.** A refused pin is asked for again every 30 seconds while the device is connected.
