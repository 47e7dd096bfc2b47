# With its mirror's disk unmounted, an empty relay founded a new mirror

Status: fixed. Found by independent testing of the known issues.

**How it showed.** `/readyz` was 200, and devices got `UnknownStore`.

**Cause.** A folder that did not exist was created.

**Fix.** It is not created inside an empty folder, which is what a mount point looks like. Demanding a flag for every new mirror would be surer, but would break every documented first start. So a mistyped prefix, or a mirror that is the mount point itself, is still taken for new by a relay with an empty disk.

**Test.** `an_empty_folder_neither_leaves_a_mirror_nor_founds_one_beneath_a_mount_point`.

**Cost.** On a disk that is really empty, the operator creates the folder.
