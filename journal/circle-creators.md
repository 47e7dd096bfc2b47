# Who creates circles in a new store

## The problem

Any user could create a circle and add anyone to it. The README's example then ran `INSERT … SELECT id FROM circlestore_circles`, which sent a copy of the
row to every circle that the writer was in. Testing from outside at 52ec8ed2 read a patient's drug that way. A setting against it existed, and was off.

## The options

They were weighed by argument. Only the last was built.

| option | why not |
| --- | --- |
| The founder's device queues `creators limit` as its first item. | The log has a moment without the limit, and a restore to that moment or another implementation of the protocol would leave the store open. |
| The first entry carries the setting. | It needs a new encoding and an option in every SDK, for what one later entry already says. |
| A circle stays out of view until the added user accepts it. | Every app needs a screen for that, and a nurse who has not answered lacks her patient's notes. |
| **A store that is founded in format 7 starts limited.** | |

The rule looks at the format in the first entry, and not at the present one. So raising an older store changes nothing, and its members' queued circles still apply.
The limit begins at position 0 and not at the first entry, so nobody counts as having lost the right there.

## The tests

Most tests let an ordinary member manage a circle, so their harnesses lift the limit. At first they did so right after founding. That broke 6 of the relay's tests and
6 of the command line's, which count positions or outbox items in a store of one user. Several of those are fault tests. The limit is now lifted with the first
circle or invite, and those tests are unchanged. The guides run on default settings.

The simulation tries its first circle under the limit. One more entry in each log changed what every seed does, and seeds 123, 168 and 315 then showed faults in recovery.
