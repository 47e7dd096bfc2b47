# L8: a stolen phone's revocation does not name all that it granted

Status: fixed.

**Found by.** Reading the limits that the docs state.

**How it showed.** A thief appointed an admin and a keeper, and added an accomplice to a circle. The revocation named none of that. It also left out a guest whom he had invited from a linked device that then signed out, and a guest's own guests.

**Cause.** It listed only invites, and only those of the live devices that it named by their ids. A roster does not record who gave a right.

**Fix.** It follows devices that have ended too, and those of a revoked user. It lists rights and places as `granted`, from the roster changes that a device keeps for restores.

**Test.** The first two in `attacks/thefts.rs`.

**Cost.** Revoking a device reads all the kept changes, once when it is queued and once when it applies. The list covers the retention, and the rosters that the revoking device may see. It takes nothing away, since most of it is the owner's own work.
