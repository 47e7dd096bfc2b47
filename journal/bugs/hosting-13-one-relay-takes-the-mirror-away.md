# hosting-13: one relay that started without its mount ended mirroring for all

Status: fixed. Found by independent testing of hosting many stores.

**How it showed.** It made a new mirror beneath the mount point, and the other relay never mirrored again.

**Cause.** Any empty place moved the mirror.

**Fix.** etcd keeps the names under which relays have found the present mirror. An empty place under one of them is an outage. A folder gets its identity only from a write, so that relay mirrors again once its disk is mounted.

**Test.** `a_relay_that_starts_without_its_mounts_founds_neither_a_mirror_nor_a_home_for_files`.

**Cost.** A mirror that has been wiped needs a place with another name.
