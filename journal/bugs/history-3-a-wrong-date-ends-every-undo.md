# history-3: a wrong date makes every device forget deleted rows

Status: fixed.

**Found by.** Independent testing of clocks.

**How it showed.** A relay and a keeper were eight days ahead for one sync, and a delete could no longer be undone.

**Cause.** The relay checked a `Forget` by the time of day.

**Fix.** It goes by the store's calendar, which counts steady time and now follows the log's head. That lags while relays are down, so a device that always named its newest expired delete might never succeed. It also names those that are half as overdue as the oldest.

**Test.** `attacks/forgetting.rs`, `the_same_wrong_date_on_a_device_and_its_relay_makes_nobody_forget` and the next.

**Cost.** Rows are forgotten later by the relays' downtime. A store without checkpoints now has its trim points written in each round too, for a retention after its last entry.
