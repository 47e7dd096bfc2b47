# forgot-3: an add that was given back passed a later removal

Status: fixed.

**How it showed.** It was staged in an attack on [forgot-1](forgot-1-an-old-add-passes-a-removal.md). A member had read an add, and not the removal behind it. A restore lost both.
The remover returned first, with the removal alone, and wrote. The member then gave the add back, and the removed person read that write. That breaks P83.

**Cause.** There were three ways. A roster lets a device's add pass that device's own removals, so the remover's own old add applied.
Only new removals kept an add from claiming to have seen them all, and not those that were given back. And a giver that started from a snapshot did not know of the removals before it.

**Fix.** A device does not give back an add if the restored log has, or may have forgotten, a removal of that user which did not stand before the add in the lost log (`meets_a_later_removal` in `sync/restart/old_adds.rs`).

**Tests.** The three from `a_member_does_not_give_back_an_add_whose_own_author_has_removed_her_again` on, in `crates/circlestore/tests/attacks/restart_pending_adds.rs`. Each failed without the fix.

**Attacked.** Only read, and nothing was found in this rule. It cannot stop an add that no later removal is back for: [forgot-7](forgot-7-an-old-add-still-gets-through.md).

**Cost.** An add that had undone a removal does not come back if its giver no longer keeps that removal, or if a snapshot stands for its return. The member must be added again, and so must others whom that add had named.
