# K62: a folder on a desktop or a server is in the clear unless it is given a key

Status: open.

**Found by** reading [the design of phones' keys](../cleared-storage-and-phone-keys.md).

**How it showed.** A row that the command line had written was in its folder's files as plain text.

**Cause.** Only phones and browsers have a keystore that the SDKs can count on.

**Fix.** None was attempted. These were weighed.

| option | why not |
| --- | --- |
| Make a key, and keep it in or beside the folder. | Whoever has the disk has both. |
| Keep it in the user's home folder. | The same disk again, and a copied or restored folder no longer opens, which loses its pending writes. |
| Use the desktop's keyring. | Servers and containers have none, and a locked one stops a scheduled job. It could serve desktops. |
| Refuse to make a folder without a key or a flag. | It breaks every program and script that follows the docs. |

**Test.** `a_folder_that_is_given_no_key_has_no_row_in_the_clear`, in `end_to_end/disks.rs`, is an expected failure.

**Cost.** None.
