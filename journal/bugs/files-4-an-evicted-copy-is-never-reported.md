# files-4: an evicted copy was neither shared nor reported

Status: fixed.

**Found by** independent testing of files.

**How it showed.** A nurse copied a reference, evicted the file and was removed. Her readers got `NotAMember`, and she was not told.

**Cause.** Evicting had a rule of its own, which ignored owed claims. It also erased the reference that the report needs.

**Fix.** Evicting, trimming and purging share `cache::must_stay`. A key stays until its claim is answered. [The design](../files-that-last.md) has the rule.

**Test.** `a_copy_stays_until_the_write_that_names_it_has_shared_it`.

**Cost.** Such a file cannot be evicted until the next sync.
