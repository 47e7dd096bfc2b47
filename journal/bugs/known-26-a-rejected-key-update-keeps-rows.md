# known-26: a removed member's outbox keeps a colleague's chart

Status: fixed.

**Found by.** A review of what the journal and the docs admit, and then a script on the real programs.

**How it showed.** She had corrected its key.

**Cause.** The outbox listed what readers are sent: whole rows.

**Fix.** A rejected write keeps what she did, as conflicts do, and a retry follows the key as a restore does.

**Test.** `attacks/late_values.rs`, `a_rejected_key_update_keeps_nobody_elses_values_and_can_be_retried`.

**Cost.** The outbox shows a rejected key update as `{"from", "to"}`. An item that was rejected before the upgrade keeps its rows until it is dismissed.
