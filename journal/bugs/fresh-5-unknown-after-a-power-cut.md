# fresh-5: after a power cut, a device with no copy gives up a change that it never sent

Status: fixed. A device syncs its disk when it reads an entry of its own that came from no outbox, and after every 256 of any kind (`transact_with` in `sync/mod.rs`). The rest of this page is from before that.

**How it showed.** Seeds 14747 and 17204 at 59967bdf. In both, the relay keeps two receipts of each device for the trimmed log. A power cut took a keeper's device back to before several of its own pins and manifests.
It then queued a change to a roster, and connected. The change ended as `unknown`, with `DeviceCopied`, and was never sent. The device had no copy. No row was lost, and the app can make the change again.

**Cause.** A device does not sync its disk for a pin or a manifest. After the cut the relay lists later entries of its id, and has forgotten the receipts of some. That is just what a restored backup sees.
So the device gives up the queued changes that the gap may hold (`reject_passed_writes` in `sync/copies.rs`), lest one be logged twice. Only an item that is younger than half the retention is known not to be in it.
The checker is right: `unknown` is promised only on a copy.

**What it takes.** A real relay keeps 4,096 receipts of each device. The cut must take back more entries than that, with no durable commit among them, and the change must then wait for half the retention.

**Why it is left.** Nothing was built. The device cannot tell a power cut from a restore. To send the change all the same would let a backup repeat one, as in [seeds-9](seeds-9-a-backup-repeats-a-change-in-a-gap.md).
A fix to try is a durable commit whenever a device has made some hundreds of entries without one. With the simulation's two receipts, that would have to be nearly every entry.

**Test.** `a_device_with_no_copy_sends_a_code_although_a_power_cut_has_left_a_gap_in_its_receipts`, in `crates/circlestore-sim/src/regressions/returns.rs`, is expected to fail.
