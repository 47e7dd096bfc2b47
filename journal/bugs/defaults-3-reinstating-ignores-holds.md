# defaults-3: reinstating neither ends nor begins a hold

Status: fixed. All three cases were reproduced on the command line at ac38a5f5, with default settings.

**A thief's paper key reads on.** Cleo has a phone, a paper key and a circle of her own. Ada runs `revoke cleo`, which suspends both. To let only the paper key back, she revokes
the phone again and reinstates the first proposal. The command says that whoever uses the key must be confirmed. Yet a device that joins with it reads a shared circle's later rows, and its write is saved.

**A reinstated device stays shut out.** Ada and Ben are admins, and Ben has a paper key. Ada suspends his phone and reinstates it. He is still on hold, and his pending write is
rejected as `Unconfirmed`. Its content stays in the outbox. That breaks P143.

**One admin erases another's phone.** Ben also has a tablet that he has lost, and no circle of his own. Ada suspends both devices, reinstates them, and confirms the tablet by the number in `circlestore users`.
His phone erases its rows, and his paper key ends. Nobody has consented.

**Cause.** `suspend` in `roster/store/suspension.rs` begins a hold only if it spares a paper key. `retract` does not look at holds.

**Fix.** Each reinstatement decides the hold again. A user who gets back only a paper key is put on hold. One who gets back a device is taken off a hold that began during its suspension.
That also frees a device that has used her paper key meanwhile, which her own device then announces. The tests are in `attacks/suspension.rs`.
