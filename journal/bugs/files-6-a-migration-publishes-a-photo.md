# files-6: a migration gave everyone a circle's photo

Status: fixed.

**Found by** independent testing of files.

**How it showed.** `UPDATE note SET photo = NULL WHERE photo = '<reference>'` let an outsider read the reference in the log and fetch the file.

**Cause.** Every reference in a migration's text was claimed for the store.

**Fix.** A migration may name only a new file of its device's, which is claimed once it has applied, or one that is the store's already. Not claiming would still have published the key. [The design](../files-that-last.md) has the rule.

**Test.** `a_migration_may_name_a_new_file_or_one_of_the_stores_and_not_a_circles`.

**Cost.** Other migrations with a reference fail as `FileNotShared`.
