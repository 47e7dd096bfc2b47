# Revoking a stolen phone left its links, paper keys and copies working

Status: fixed. From format 7 a spared paper key is [on hold until it is confirmed](../paper-keys-on-hold.md). The rest of this page is from before that, and is wrong that no fix is possible.

**How it showed.** A thief linked a device or printed a paper key, and read on after the phone's revocation. A lost phone that had taken a new id read on too.

**Cause.** A revocation ended only what it named.

**Fix.** The device works out what descends from the named devices when it sends the revocation, and names that too (`roster/store/lineage.rs`). The item lists it, and `--keep` spares a descendant.
From format 6 on, a revocation is `Stale` if a named device has gained a descendant that its author had not seen, so it is built again.

Three things are spared or refused, since the same command is used for a phone that is only lost:

- The revoking device and the devices through which it came in are spared.
- A paper key that the named device made is spared if its user would have nothing else. The command says so. If a thief may have made it, name it too, or revoke the user.
- If only the descendants' end would empty a circle, the command fails with `WouldDestroy` until each is named or kept.

An applied revocation lists the paper keys that it has spared as `spared`, and `sync` names them. That includes those of which its author had not heard.

**What is left.** A paper key that a thief makes on a user's only phone is spared until someone revokes it. No fix is possible. She prints a key and then loses the phone, or she loses the phone and the thief prints a key:
both leave the same entries in the log, and the same state on the admin's device. The first key must work, and the second must not. Ending both would lose her circles, so the key is kept, and the admin is told.

**What was tried.** A revocation was made to spare no paper key. The thief was then shut out. But the key in `a_revocation_lists_a_paper_key_that_it_spares_even_if_its_author_had_not_heard_of_it` was no longer spared either, and an owner's key looks the same. So it was taken out.

**Tests.** The first four in `attacks/shutting_out.rs`, and `a_revocation_lists_a_paper_key_that_it_spares_even_if_its_author_had_not_heard_of_it`. `a_paper_key_that_a_thief_makes_on_a_users_only_phone_ends_with_that_phone` is expected to fail.

**Cost.** An admin who revokes someone's first phone also ends the devices that were linked from it, unless she keeps them. A thief can delay the revocation by one round trip for each device that he enrols.

**Attacked.** A thief's paper key on a user's only phone outlasts the revocation, as above. By reading, a snapshot forgets no code or device through which a live one came in.
