# verdicts-15: a made-up report on an admin's connection stops a healthy store

Status: fixed.

**Found by** independent testing of verdicts.

**How it showed.** One report with no terms and a false mark stopped the store for everyone.

**Cause.** It passed for a mark from before format 7, for which an admin is believed.

**Fix.** In a log whose first record has a stamp, a wrong stamp is always false.

**Test.** `an_admins_made_up_report_does_not_stop_a_store_that_has_always_had_stamps`, in `attacks/resuming.rs`.

**Cost.** None.
