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

The check exists because a reused staff number would give the new hire's circles to the old one's phone. A name now passes if only its surname differs, unless the id has been out of the file or its user is suspended.
The first rule compared only the first word, or the first after a comma. An independent attack got eight pairs of strangers past it, such as "Ann Smith, RN" and "Bob Jones, RN". Now all other words must stay, and one of them must be no title, credential or initial.
Two people with one given name, or with one surname that is written first in ordinary letters, of whom the second takes the first's number between two runs, are taken for one. The run says whom it has taken her for.

**Not done.** The store goes on showing her first name. Changing it needs a roster change of its own.
