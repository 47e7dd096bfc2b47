# known-20: the only admin's stolen phone ends her paper key

Status: open.

**Who found it.** Independent testing of the limits that the docs and the journal state.

**How it showed.** The phone printed a paper key and revoked hers. Nobody could then shut it out.

**Cause.** Any device of a user may end any of her paper keys at once.

**Why it is open.** Two histories have the same log. In one a thief has the phone, and the owner the paper. In the other the owner has the phone, and someone has found the paper. A rule that
lets the paper outlast its revocation gives the store to the finder. For other users an admin tells the two apart, which is the fix of [known-18](known-18-a-stolen-phone-erases-its-owners-circle.md). The only admin has nobody.

**What was weighed.** None of it was built.

| option | why not |
| --- | --- |
| Ending a paper key needs that key. | A lost paper could never be ended. |
| The key still works for some days. | The finder has those days too, and no verdict may depend on a clock. |
| Her oldest key is senior, as between two admins. | The phone can invite a second admin by itself, and the two then stand her down. Every act of an only admin would have to wait for the paper. |

A second admin, appointed after the paper key was printed, already prevents it.

**No fix keeps the promises.** The thief need not end her key. He can invite himself as an admin, and stand her down from her own phone. A founder who hands over her store leaves the same log, and may keep her paper too.
Her key would have to bring her back in the first history, and must not in the second. So a rule that only protects the key would pass the script and stop no thief, while a leaked key could no longer be ended at once.

**Test.** The script in `open-bugs/known/`, and for that route an expected failure in `attacks/thefts.rs`. The same bug is known as L4.
