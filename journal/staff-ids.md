# A user id that begins with the invite

**Problem.** An agency schedules a new hire before she has joined. Nothing mapped her staff number to a user, and a column that references users refused her. An app that stored the id from `circlestore_codes` lost her rows when the invite
expired, since the next invite gave her another id. A changed surname stopped her from gaining circles until someone passed `--force`.

## Keeping the id

A user id is the hash of her invite's keys. That is what stops an admin who has not seen the code from claiming the places that circles keep for its holder.

| option | why not |
| --- | --- |
| Extend the first invite | It revives a code that may have leaked, and only the device that made it could print it again. |
| Derive the id from the staff number | Any admin could then claim any place. |
| Keep two ids, and translate between them | Every table, rule, command and audit that names a user would have to. |
| Renew by a replacement code | She could be put in no circle until she had joined and been confirmed, so the directory's second code would do less than its first. |
| Require a pass after each renewal | The same loss, for an operator who is in the circle anyway. |
| **A renewal names the user, and ends her places** | Chosen. A manager adds her again by the ordinary rule: the code alone leads in only while its maker is a member. |

A renewal seals no name, so it cannot change whose id it is. Places end by the path that already drops a reinstated user whom a circle has left behind. Three things keep the old protection:

- An add signs the renewal's keys where it would sign a first device's. So an old appointment as a manager does not let the new code's holder sign the circle's snapshots.
- A snapshot of the store must keep every renewal that a device knows, and can date no new one before an add that the device has read.
- The circle's epoch is closed when the old place is dropped, since the old code had its key.

An invite for an admin is not renewed, because lines of signers name it by its id.

## References

A reference holds from the first invite's position on, and for ever, so an invite that ends changes no verdict. A circle can be folded after a snapshot has forgotten a used invite. So the roster keeps that position, in about 15 bytes of a snapshot for each user.

`circlestore_users` still lists only those who have joined, since apps count its rows. The view `circlestore_people` has everyone. A view or trigger of format 8 is checked against the columns of its day, since `external_id` could make one of its names ambiguous.

## A changed name

The check exists because a reused staff number would give the new hire's circles to the old one's phone. Format 8 asked for `--force` at any new name, which also turned off the checks on the file.

| option | result |
| --- | --- |
| Compare only the first word, or the first after a comma | An independent attack got eight pairs of strangers past it, such as "Ann Smith, RN" and "Bob Jones, RN". |
| Let only the last word change, and skip titles and initials | "Wang Wei" and "Wang Fang" passed, and so does any "Ann" who takes another's number. |
| Accept it if her other circles stay the same | A successor takes over the leaver's teams together with her number. |
| Accept it if the file's other columns agree | A branch, a work phone or a grade pass on with the job, and nothing says which column would not. |
| **Guess nothing. She keeps what she has, and gains nothing until the file or the operator says that she is the same person** | Chosen. |

A wedding and a reused number can give the very same two files, so no rule on four columns can serve both. The proof is a column `former_name` or one run with `--same-person ID`, and neither turns a check off.
The device remembers the new name. Another admin's device needs the proof once too, and until then errs on the side of adding nobody.

The price is that a file with no such column holds up a renamed person's next circle until someone reads the warning.

**Not done.** The store goes on showing her first name. Changing it needs a roster change of its own.
