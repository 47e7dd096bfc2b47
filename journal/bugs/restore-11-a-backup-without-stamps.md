# restore-11: with a backup from straight after the upgrade, a lost removal protects nobody

Status: fixed.

**Found by** independent testing of backups and restores.

**How it showed.** The removed member read a new note, and the admin was told nothing.

**Cause.** The backup had no secret for stamps, so a member's proof counted for nothing.

**Fix.** Where the secret was lost too, a signed removal makes the relay hold its audience, once for each device. Making the secret at the conversion would need a second place for it, and would not help older backups.

**Test.** `a_member_has_a_circle_held_once_if_the_backup_lacks_the_secret_of_her_stamp`.

**Cost.** A manager must repeat the removal. After such a restore a member can cause one needless hold in each of her audiences.
