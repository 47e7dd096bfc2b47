# restore-9: a row came back without its file's claim

Status: fixed.

**Found by** independent testing of restores.

**How it showed.** A note came back from the source's rows. The relay had its photo, refused it to everyone, and then deleted it.

**Cause.** Only writers claimed, and this one's phone was lost.

**Fix.** An audience's source claims every file that its rows name. After a resume the collector gives an unclaimed file one more retention. [The design](../files-that-last.md) has the rule.

**Test.** `a_source_claims_the_files_of_the_rows_that_it_brings_back_unless_they_were_unshared`.

**Cost.** A source sends one check for each file.
