# manual-3: the steps for two lost disks erase what the mirror had kept

Status: fixed.

**Found by** independent testing of the operator's manual.

**How it showed.** A note and a photo outlived two disks in the mirror. `restore --from-archive` succeeded without them, and seconds after `restart` the mirror had lost them too.

**Cause.** The command never read the mirror. A filing protected a mirror only while its position was higher, and a resume skips 2^32 positions.

**Fix.** The command takes later records and missing chunks from the mirror, and fails by name if it cannot read it. Apart from that, a filing that finds the log resumed or forked before the mirror's end first copies the store's objects into `lost/`. It drops no chunk of a stopped store.
An ordinary restore from the mirror would not do: the mirror's trim points are older than the cluster's, which counts as another log. Refusing to file would keep the old records, but leave every new one without a mirror.

**Test.** `the_mirror_brings_back_a_write_and_a_photo_that_were_lost_with_two_disks` and `records_that_a_cluster_goes_on_without_are_set_aside_in_its_mirror`.

**Cost.** The command needs access to the mirror, and downloads each store of which that has more. Each filing of a store that has ever been stopped reads its snapshot.
