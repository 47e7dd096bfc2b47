# seeds-872: a copy accused the relay of losing what followed its revocation

Status: fixed.

**Who found it.** The simulation, in seed 872, once notices had changed what that seed does.

**How it showed.** A copy saved a change under its old id after its new id had been revoked. Under the new id it failed with `RelayRolledBack`, and did not erase itself.

**Cause.** A revoked device's log ends at its revocation. The check of saved items did not allow for that.

**Fix.** A copy leaves out the items that were saved past its revocation.

**Test.** Only that seed, which failed before the fix and held after it. A change to what seeds draw can take it off this path.

**Cost.** None.
