# audit-2: a restored relay let a circle's last member go

Status: fixed.

**How it showed.** The lost part of a log had replaced Ann's devices. Bea had not read that, and left their circle on the restored relay. The restart brought the replacement back, and the circle had no member.
Likewise a replacement code worked on the restored relay although the lost part had a circle that its user was alone in. Her old device then stayed at `RelayRolledBack`.

**Cause.** The relay judged both by rosters that lacked their ends. What is given back is not judged by those rules again, and must not be, since it revokes devices.

**Fix.** The gate holds back a leave and the use of a replacement code, unless they were made with `--destroy` (`Rosters::counts_on_other_members`). The join fails with `RelayRestored`, and the code stays good.

**Tests.** In `attacks/last_copies.rs`: `a_leave_waits_until_a_restored_log_shows_whether_the_other_member_is_still_there` and `a_replacement_code_waits_until_a_restored_log_shows_what_it_would_erase`.

**Cost.** Both wait for the gate. A relay whose folder was only copied back has no gate at first.

**Attacked.** With a removal by an outside admin, a revocation queued behind a change that the gate holds back, and a copied-back folder. All three broke it: see [heirs-1](heirs-1-a-restart-takes-the-last-member.md) and [heirs-2](heirs-2-a-replaced-device-keeps-its-rows.md).
