# operator-7: after a second loss, a circle's members accuse the relay

Status: fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** Their syncs failed as `RelayTampered`.

**Cause.** The store's resume made the relay forget the circle's awaited source, so it served that source's earlier pins, which follow a chain that the log lacks.

**Fix.** The source stays awaited while the log has such steps.

**Test.** `a_member_accuses_no_relay_whose_log_has_the_pins_of_a_source_that_never_finished`, which fails without the fix.

**Cost.** That circle cannot be loaded until it has resumed.
