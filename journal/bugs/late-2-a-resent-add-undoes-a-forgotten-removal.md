# late-2: an add that is sent again after a restore undoes a removal that the roster has forgotten

Status: fixed.

**How it shows.** It was staged in an attack on [ops-3](ops-3-a-newcomer-passes-for-forgotten.md). A manager sends an add, hears no answer, and stays away. Another removes the member, and a snapshot forgets that.
The log is restored from a backup from before the add, so one that is older than the rosters remember. After the restart the first manager's device sends its add again. The member then reads the remover's new writes, which breaks P83.

**Cause.** The fix of ops-3 took each change that is not given back, and follows the restart, for one that cannot have been forgotten. But an add that is sent again looks like a new one.
The snapshot has forgotten its number, and `decided_at` is the circle's last change in both cases.

**Fix.** That excuse now holds only for the store's roster (`ages_of_changes` in `sync/restart/rewind.rs`). There a join that is sent again is put out by way of its forgotten code. That was only read.

**Second fix.** The add still let her in if it arrived after the remover had rewound. So did one that was given back by a member who had not read the removal. Three things now stop that.

- A device lists the former members whom each circle's snapshots forget (`forgotten_members.rs`). As it rewinds, their removals count as lost unless the restored roster shows them, or [its history proves them](rewind-5-a-device-that-was-behind-removes-a-member.md).
- A manager's device then removes each of them again, even if she is not in (`is_open_to_an_old_add` in `absent.rs`). That supersedes an old add. To remove her afterwards would be too late, since an add comes with the key.
- The add's sender does not let it pass for having seen that removal: [forgot-1](forgot-1-an-old-add-passes-a-removal.md).

**Third fix.** Only a manager can supersede an add. If a plain member who had read the removal returned first and wrote, the add still applied, and the removed member read that.
Such a member now sends nothing from her rewind on, until someone has made that removal. [forgot-2](forgot-2-an-old-add-meets-no-removal.md) has the rule, and what it costs.
A device lists nobody whom its roster had forgotten before the second fix.

**Tests.** The last two in `crates/circlestore/tests/attacks/restart_lost_removals.rs`, and those in `restart_old_adds.rs`. Those in which an add meets a forgotten removal fail without the fix. The one of a plain member was expected to fail until the third fix, and only its mark has gone.

**Attacked.** By its author. Staged: an add that is given back behind another's removal, a sender who rewinds first, and a restored log that has forgotten further than the lost one.
Then by another, who found [forgot-2](forgot-2-an-old-add-meets-no-removal.md) and [forgot-3](forgot-3-a-given-back-add-passes-a-later-removal.md). A second restore was staged too, and held.
Only read: a removal of someone who is not in erases no circle, since its author is a member who stays.
A third attack staged the ways in which the wait of the third fix ends, which forgot-2 lists. An old add still gets through in the two cases of [forgot-7](forgot-7-an-old-add-still-gets-through.md).

**Cost.** A device keeps an id and two positions for each former member of each of its circles, in a new record of its folder. Where a removal counts as lost, that member must be added twice if she is wanted back within the retention.
A lost add that names her with others does not come back.
