# known-21: nothing named a user whom a stolen phone had invited

Status: fixed.

**Who found it.** Independent testing of the limits that the docs and the journal state.

**How it showed.** The phone was revoked, and its guest read on.

**Cause.** A revocation followed a device's links, and not its invites.

**Fix.** The item lists such users as `invited`, and `revoke` and `sync` name them. They are not revoked, since an admin's phone has invited most of her real colleagues.

**Test.** `a_revocation_names_the_users_whom_its_device_has_let_in`, in `attacks/suspension.rs`.

**Cost.** A pass over the store's codes when an admin's device is revoked.

**What is left.** The roster does not record which device made an add or an appointment. `audit` shows those.
