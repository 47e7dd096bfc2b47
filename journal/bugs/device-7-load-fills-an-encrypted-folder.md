# device-7: a load that did not fit an encrypted folder never gave its room back

Status: fixed.

**How it showed.** Each try kept what it had written, until the disk was full and the app's own writes failed.

**Cause.** Removing a staging copy from a page file frees nothing until a merge. The next sync staged again first, and by then a merge had no room.

**Fix.** A load in a page file stops as `DiskFull` while a merge of the database in use still fits, and that merge follows at once.

**Test.** `a_load_that_does_not_fit_an_encrypted_folder_gives_its_room_back`, in `crates/circlestore-cli/tests/end_to_end/disks.rs`. It limits the
file's size, so it shows the merge. Stopping early needs a small disk, and was run by hand on a tmpfs of 14 MB.

**Cost.** A staged load in an encrypted folder needs free space of 9/8 of the plain database and 2 MB. With less it fails twice, and then runs in
place. The failing sync lasts as long as the merge.

**Attacked.** The attack ran disks of 9, 14 and 20 MB, with a follower, and with kills during staged loads. On 14 and 20 MB the room came back, except after a kill late in the third try (probe-5). Runs that began with four timed kills also ended with little room.

**Again.** The test failed once at 52ec8ed2 on a busy machine, with the file left at 8.3 MB. Downloads go on during a staged load, so their commit could be the one that met the limit, and only a failure of the
staging copy gave the room back. With limits of 4,000 to 8,192 kB, one try in ten left the file full, and none in ten once a failed download gives the copy up too. The merge now also comes before the commit that records this.
