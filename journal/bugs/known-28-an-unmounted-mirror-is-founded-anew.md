# known-28: an empty relay founds a new mirror in the wrong place

Status: partly fixed.

**Found by** independent testing of the known issues.

**How it showed.** The mirror's disk was unmounted, or its prefix mistyped. `/readyz` was 200, and devices got `UnknownStore`. With the place corrected, the relay then failed as `MirrorMismatch`.

**Cause.** An empty folder with an empty place is also what a first start looks like.

**Fix.** Only the operator knows which it is, and says so with `create-mirror PLACE`. That stores a mark in the place.

- A relay for real users, with no store, refuses an empty place that lacks the mark. Such a relay is one that may not start without `--mirror` or `--no-mirror`.
- A relay on loopback still starts, so that trials and tests need no further step. It first looks for an unmounted disk, and for a mirror with nearly the same name.
  While it has no store, it does not tell a device that has read a log that its store is unknown, since the founder's would found it anew. It exits as `BadMirror`.
  Once it has a store, it [turns such a device away](../operators-warnings.md#a-mirror-that-was-founded-unasked).
- A folder with no store is not bound to its mirror, so the relay heals once it is given the right place.

Other rules were weighed. A flag of `relay` would stay in the service's file until the day that it matters. Refusing whenever the bucket holds any mirror would stop every second relay that shares one.
The first try had the relay on loopback exit at any greeting for an unknown store. That stopped every `init`, which greets before it founds.

**Test.** `an_empty_folder_neither_leaves_a_mirror_nor_founds_one_beneath_a_mount_point`, and those that start with `an_empty_relay_`. Of these, `an_empty_relay_founds_no_mirror_in_a_place_that_is_unlike_its_own` shows the start on loopback, and is expected to fail.

**Cost.** The first start of a relay for real users needs one more command.
