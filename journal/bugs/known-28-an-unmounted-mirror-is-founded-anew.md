# known-28: an empty relay founds a new mirror in the wrong place

Status: partly fixed.

**Found by** independent testing of the known issues.

**How it showed.** The mirror's disk was unmounted, or its prefix mistyped. `/readyz` was 200, and devices got `UnknownStore`. With the place corrected, the relay then failed as `MirrorMismatch`.

**Cause.** An empty folder with an empty place is also what a first start looks like.

**Fix.** The relay uses the evidence that there is.

- It creates no folder inside an empty one, which is what a mount point looks like.
- It refuses an empty place if a mirror exists whose name differs only in case, in punctuation, or by one letter of a word of four or more.
- A folder with no store is not bound to its mirror. So the mistake loses nothing, and the relay heals once it is given the right place.

A wrong place that is unlike the right one is still taken for new. Two other rules were weighed. A flag for every new mirror would break each documented first start, and would stay in the service's file until the day that it matters.
Refusing whenever the bucket holds any mirror would stop every second relay that shares one.

**Test.** `an_empty_folder_neither_leaves_a_mirror_nor_founds_one_beneath_a_mount_point`, and those that start with `an_empty_relay_`. Of these, `an_empty_relay_founds_no_mirror_in_a_place_that_is_unlike_its_own` is expected to fail.

**Cost.** On a disk that is really empty, the operator creates the folder. A new relay's mirror cannot be named `relays` beside one named `relay`.
