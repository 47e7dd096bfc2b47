# roster-4: a reinstatement stood in for a manager's confirmation

Status: fixed.

**Who found it.** Independent testing of membership and sending.

**How it showed.** A paper key's device was confirmed for the store, suspended and reinstated. Its circle then waited for nobody, and sent it the key.

**Cause.** The suspension began a second hold, and a circle looked only at the latest.

**Fix.** From format 8, a hold that a reinstatement has lifted is passed over, in the one function that finds a user's latest hold.

**Test.** `a_suspension_and_its_end_do_not_stand_in_for_a_managers_confirmation`, in `attacks/unchecked_keys.rs`.

**Cost.** The rule `holds_outlast_suspensions_and_snapshots`. It is read at the reinstatement, so whoever got in that way in format 7 stays in.
