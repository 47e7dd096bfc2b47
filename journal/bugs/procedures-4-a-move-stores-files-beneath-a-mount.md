# procedures-4: `move` stores all files beneath a missing mount

Status: fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** The cluster had no file yet, and `move` ran on a machine where `--files` was not mounted. It stored the photos on the local disk, and succeeded.

**Cause.** Whichever process first stored a file chose the cluster's storage.

**Fix.** A relay notes its storage as the cluster's when it starts, so a command with any other place fails. In case no relay has run, `restore` and `move` also create no folder inside an empty one.

**Test.** `a_move_stores_files_only_where_the_clusters_relays_keep_them`.

**Cost.** Changing `--files` now needs the object `identity` even before the first file is stored.
