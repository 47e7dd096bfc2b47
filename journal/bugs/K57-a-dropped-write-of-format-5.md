# K57: a relay can pass off a dropped write of format 5 as `applied`

Status: partly fixed.

**Found by** reading the limits of [admitted-u](admitted-u-a-dropped-write-passes-for-applied.md), which has the fix for up to six lost writes.

**How it showed.** Seven of a device's writes lost. The relay gave a receipt for the eighth and logged the ninth. After a load, the eighth was `applied`.

**Cause.** Format 5 leaves a withdrawn write out of its author's hash, and the device did not record which went out so. Each lost write doubles the hashes that could be right, and beyond six only the count is compared.

**Fix.** None was attempted for the rest. The evidence was never stored, so the device can only guess. Ending such writes as `NoVerdict` would take honest devices' verdicts in order to stop a dishonest relay.
No write of format 5 is made any more, so this concerns only those that were undecided when their device was upgraded.

**Test.** `nor_does_it_if_those_may_be_in_format_5`, in `attacks/drops.rs`, is an expected failure. It marks a folder's record by hand, and the test before it leaves the mark out.

**Cost.** None.
