# Six thousand further seeds of format 7

The aim was that 20,000 seeds hold on one commit. **They do not.** Seeds 1000 to 7000 ran at e96bb40f, and 16 failed. A seed replays only on that commit.

| seeds | cause | outcome |
| --- | --- | --- |
| 2912 | A rejected change was shown as `unknown`. | Fixed. |
| 5091, 5399, 6723, 5236, 6764 | The checker lacked three cases that the rules have. | It has them now. |
| 5341 | The story's admin removed a circle's last managers without the consent that this needs. | Its admins now agree first. |
| 6270 | The only device with a circle's key was gone with the log. | No design avoids that. The story does not know the case, and still fails. |
| 2807 | [A needless `WouldDestroy`](bugs/seeds-12-a-second-pass-is-not-counted.md) | Fixed. |
| 4669 | [An applied write is shown as `unknown`](bugs/seeds-13-a-load-passes-the-next-ids-write.md) | Fixed, unless the load is interrupted. |
| 2928, 4245, 6567 | [A store or a circle stays closed after a loss](last-gaps-in-resuming.md#stores-and-circles-that-stay-closed) | That page has each outcome. |
| 2932 | A value missed a conversion. | Fixed: [a write meets each statement alone](late-writes.md#a-write-meets-each-statement-alone). |
| 3551, 6696 | An undo reported nothing left, although a circle's row was missing. | Fixed: such rows count as left. |

Sixteen failures had about a dozen causes, so more seeds would find more. Any change to what devices send deals the first thousand anew, and about two of them then fail.
That makes each such change pay for older bugs.

Seed 271 at d97beadf was one of those. A relay had forgotten a receipt, so a device counted its own writes ahead of a state that it then loaded, and an applied write stayed `saved` with `NoVerdict`.
The device now keeps the total after each write that it counts early. With that change alone the seed holds at d97beadf. Only a unit test of the totals guards it, and no scene.

Seed 3001212 at 9a6cbfc1 is open, and breaks P24. A restore lost a write that its author no longer kept, so her outbox rejected it as `RelayRolledBack` and forgot its place.
A later restore brought it back inside a checkpoint. It applied, and stayed `rejected`. A device corrects that if it folds the write from the log, or if it still keeps the write.
A fix needs a lasting record by which the device can look for such a write in a checkpoint's hash chain. `restored_outboxes.rs` has it as an expected failure.
