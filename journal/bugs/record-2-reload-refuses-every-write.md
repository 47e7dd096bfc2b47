# record-2: after `reload`, a device refused every write until it had caught up

Status: fixed.

**Found by** independent testing against a record of requests.

**How it showed.** The network went down during the reload. The device showed the store's rows, and refused writes to them as `StoreReloading`.

**Cause.** A reload still set the mark by which a device hides rows that are older than the app has seen. That dated from before it kept its former rows in view.

**Fix.** It no longer sets the mark, and so behaves as after a reset.

**Test.** `a_device_takes_writes_while_its_reload_is_cut_off`, in `crates/circlestore/tests/attacks/rereading.rs`. It failed without the fix, and the script that first showed the bug now holds.

**Cost.** The store's state stays `ready` during a reload. A write that is made then is judged by the true rows, as any other is.
