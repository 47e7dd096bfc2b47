# roster-11: two plain revocations erased a circle

Status: fixed.

**Who found it.** Independent testing of membership and sending.

**How it showed.** Two admins revoked one phone, and each was told that this erases nothing. The second counted as a consent.

**Cause.** Any revocation that matched a proposal was final.

**Fix.** A revocation without `--destroy` never erases a circle, whoever has proposed the same. It adds a suspension. `consent give` and `revoke --destroy` are the consents, and both name the circles that they erase.
I did not let a plain `revoke` consent once its device had seen the proposal. A device that follows the log has always seen it, and its owner has not.

**Test.** `two_admins_who_each_suspend_a_circles_last_members_erase_nothing`, in `attacks/last_keys.rs`.

**Cost.** A script that consented by a plain `revoke` needs `--destroy` where a circle is erased. Two suspensions take two reinstatements.
