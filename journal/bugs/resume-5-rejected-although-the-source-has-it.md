# resume-5: a removed member's write is `rejected` although the source has it

Status: fixed.

**Found by** seed 447, once the excuse C14 was gone.

**How it showed.** Her write to a circle was logged, and she got no receipt. She was then removed, and the log was lost. The circle resumed with her write, and her device called it `rejected`.

**Cause.** A queued write to a circle whose roster the device no longer has was taken to be in no log. But a snapshot that has forgotten the user leaves her no roster either.

**Fix.** A write that may have been signed, and whose audiences are all out of sight, ends `unknown`.

**Test.** Seed 447, among the thousand that the tests run.

**Cost.** A write to a circle that really was lost ends `unknown` too.
