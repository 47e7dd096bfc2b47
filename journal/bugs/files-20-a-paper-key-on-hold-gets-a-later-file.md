# files-20: a paper key on hold got a later file

Status: fixed.

**Found by** independent testing of files, as a lead.

**How it showed.** Given its reference, a device on hold fetched a file that was stored after the revocation.

**Cause.** Holds work by withholding keys, and a file has a key of its own. The relay asked only about membership.

**Fix.** While a device is on hold, a claim counts only if it is older than the revocation.

**Test.** `a_paper_key_on_hold_gets_only_the_files_from_before_the_revocation`.

**Cost.** It also refuses files from the very second of the revocation, and those since an earlier hold of the same user. It refuses all of others' files if the revocation is no longer in the log.
