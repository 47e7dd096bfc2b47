# K6: what a device returns only after the restart has lost its place

Status: open. It is also K7 to K10, L1, L2, L12 and L13. K11 [is fixed](L16-a-copys-write-loses-its-number.md).

**Found by** reading the journal and the limits in the docs.

**How it showed.** A write is only listed (K6), a circle's copy is given up (K7), a write is in one of its audiences (K8), or a change of members is dropped (K9). An admin's join by her paper key closes the door on changes as a restart does (K10). A copy of a device takes a lost write's number (K11).

**Cause.** A store cannot both reopen and wait for a device that may never return. Once it has taken new entries, with verdicts that their authors have been told, a latecomer's entries cannot go beneath them. A plain restart already [waits for all that has been reported](../restarts-that-give-up-nothing.md).

**Fix.** None keeps the old places. Each way to give the entries new ones breaks another promise:

| way | what happens |
| --- | --- |
| Readers send others' lost writes. | That was version 6, which [had 29 known issues](../resume.md). `voided restore` does it with a person deciding. |
| Devices make lost removals again by themselves, in place of doubting. | Tried in the executable model. Its history 11 seals a write for someone who was removed. |
| A lost add or join is taken at a new position. | The removal that followed it may never return, and she then reads again. |
| An original sends its write under a new number. | A source may hold it under the old one, so it could apply twice. |

One part of K7 [is fixed](K7-a-copy-is-given-up-for-an-unused-column.md).

**Test.** Expected failures in `attacks/resuming/gaps.rs`.

**Cost.** None.
