# hosting-6: a relay without its mount for files called photos saved

Status: fixed. Found by independent testing of hosting many stores.

**How it showed.** Once the mount was back nobody could fetch them, and their author never sent them again.

**Cause.** Any empty place was given an identity of its own.

**Fix.** etcd keeps the one identity, and a relay checks it before each put. A new etcd takes it from the rows of existing files. An operator adopts another place by putting an empty `identity` there.

**Test.** `a_relay_that_starts_without_its_mounts_founds_neither_a_mirror_nor_a_home_for_files`.

**Cost.** The check now comes before the put, where they used to overlap.
