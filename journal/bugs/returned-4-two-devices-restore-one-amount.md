# returned-4: two devices restore one amount

Status: fixed.

**Found by** independent testing of recoveries.

**How it showed.** Cleo restores Ben's lost +5, and Ada takes 5. Dan's restore adds the 5 again. A plain column that was set back was overwritten too.

**Cause.** A listed change counted as missing whenever its row had the old value.

**Fix.** The marks of [returned-3](returned-3-a-restored-and-moved-row-comes-back.md). A listed change that another device has restored leaves the list, and any other change to that row stays as `ChangedSinceRead`. A restore that was queued offline is withdrawn.

**Test.** `two_devices_restore_one_change_once_although_its_row_gets_its_old_value_back`.

**Cost.** One lookup for each listed row that is not back.
