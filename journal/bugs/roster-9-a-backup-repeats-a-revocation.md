# roster-9: a backup sent a revocation that had long ended applied

Status: fixed.

**Who found it.** Independent testing of membership and sending.

**How it showed.** A revocation ended as changing nothing. Its user came back, the phone was restored, and the backup revoked him again.

**Cause.** Such an item left neither an entry nor a notice.

**Fix.** It logs a notice, as a rejection does, and every copy ends it by that. An add in a role that may write needs none, since whatever would make it change something also supersedes it.

**Test.** `a_backup_does_not_send_what_its_original_found_to_be_so_already`, in `attacks/unchanged_items.rs`.

**Cost.** One small write to the store for each such item.

**What is left.** Where no notice can be logged, as over a budget, the item still ends `applied`, and a backup can send it. `unknown` would not stop the backup, and would hide that what was asked for is so.
