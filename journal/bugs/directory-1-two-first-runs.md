# directory-1: two admins' first runs at once make everything twice

Status: fixed.

**How it shows.** Ada and Ben are admins, and `staff.csv` has 12 people in three circles.

```sh
circlestore -C ada directory apply staff.csv > ada.csv &
circlestore -C ben directory apply staff.csv > ben.csv
```

Both succeed, and the store has 24 people and six circles. Both codes of one person work. The next run counts one of each pair as a leaver, although the file lists her id.
Ada's failed as `DoubtfulDirectory` ("the file lacks 11 of 23 people"). Ben's removed someone who had joined with his code from her circle.

**Cause.** Each plan is made from rosters that lack the other's changes. The ids are sealed, so a relay cannot refuse the second invite.

**Fix.** The log's order decides. Of two invites with one id only the earlier counts, and the other's code is never printed. A first run sends its invites, and plans again before it makes circles.
It makes none if the earliest invite is another admin's. That costs a first run one more plan.
