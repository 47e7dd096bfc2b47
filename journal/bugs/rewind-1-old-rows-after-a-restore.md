# rewind-1: after a restore, a query showed old rows or none

Status: fixed.

**How it showed.** A device that had read further than a restored log replays that log from its start. Its writes were refused meanwhile. But a query was answered from the store's earlier states, with no error.

**Cause.** The replay works in the database in use, and only the start of a write asked whether it had ended.

**Fix.** Queries on the app's tables, live ones too, fail with `StoreReloading` until the device has reached the end of the restored log, as on a new device. The outbox can still be read.

**Test.** `a_device_takes_no_write_on_rows_that_are_older_than_the_backup`, in `crates/circlestore/tests/attacks/restarts.rs`, now checks each query as well.

**Cost.** A device that loses its connection in the middle shows none of the app's rows until it has synced again.

**Attacked.** A reset of the store that arrived in the middle of the replay brought the half-replayed rows into view, since it keeps a device's rows in view while it reads the store again.
Queries now go by the position of the rows in view. `a_reset_brings_no_older_rows_into_view_while_a_restored_log_is_replayed`, in `attacks/rereading.rs`, failed without that.

Two more ways round it are fixed. Their tests follow the first in `attacks/restarts.rs`, and failed before.

- Another process on the same folder answered from the emptied tables until the syncer had read the schema again. Emptying them now moves the schema's counter, which every query looks at.
- If the restored log was replaced by a shorter one before the device had read any of it, the device waited for a position that the log might never reach. It now stops waiting once it is level with a relay.
