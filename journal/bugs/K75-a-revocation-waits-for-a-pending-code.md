# K75: a revocation that also names a pending code waits for that code

Status: open.

**Found by.** Reading the limits that the journal states.

**How it showed.** One call named a phone and an invite that was yet to be sent. The invite went first. Two calls avoid that.

**Cause.** A roster refuses a name that it does not know.

**What was weighed.** None of it was built.

| option | why not |
| --- | --- |
| Queue two items. | The call returns one id. That item is either `applied` while the code is yet to be cancelled, or lacks the circles and descendants that the other has ended. |
| Send it without the code, and reject the code's item. | This should work. The adds that are queued for that invite, and the device's backups, must then learn of a cancellation that no entry shows. |

An [appointment](../appointments.md) also waits while its roster never pauses. That has not been staged.

**Test.** The expected failure at the end of `attacks/lanes.rs`.
