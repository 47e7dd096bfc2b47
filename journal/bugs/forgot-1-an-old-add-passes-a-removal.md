# forgot-1: after a restore, an add passed for having seen a removal, and let the removed member back in

Status: fixed.

**How it showed.** It was staged while fixing [late-2](late-2-a-resent-add-undoes-a-forgotten-removal.md), and needs no old backup. A manager queues an add, and stays away. Another adds the same person, and removes her.
A restore loses both, and they are given back. The first manager returns, her add applies, and the removed member reads what the remover has written since. That breaks P83. Without the restore the add would have ended as `Superseded`.

**Cause.** An add says at which position its author had read the members, and only a later removal supersedes it. That was a position of the lost log, and a removal that is given back can get a lower one.
Likewise, an add that was given back behind any removal claimed to have seen them all, even one that was new on the restored log.

**Fix.** A device rejects a queued add as `Superseded` if the restored log has another device's removal of that user which the lost one had not shown it, or may have forgotten one.
An add that is given back does not claim to have seen a new removal of its user. Both are in `sync/restart/old_adds.rs`.

**Tests.** The first five in `crates/circlestore/tests/attacks/restart_old_adds.rs`. Each fails without this fix.

**Attacked.** An add that was given back still passed some removals: [forgot-3](forgot-3-a-given-back-add-passes-a-later-removal.md), whose rule replaces the second one here. The rule for queued adds was only read.

**Cost.** A roster does not tell a removal that was given back from a new one. So an add that was pending at the restore is also rejected if it was meant to undo another device's lost removal. It must be made again.
