# traces-6: after a restore, a reinstated device sends nothing

Status: fixed.

**Found by** independent tracing of the simulation's failing seeds.

**How it showed.** It was in doubt, and no admin could see why.

**Cause.** Its suspension lay beyond its cursor, and nothing beyond that counted as shared with the log.

**Fix.** The device compares its terms with the log's. A first try took the bound from the relay's answer to a report, but such a device is welcomed and never reports.

**Test.** `a_suspension_that_the_backup_has_puts_nobody_in_doubt`.

**Cost.** None.
