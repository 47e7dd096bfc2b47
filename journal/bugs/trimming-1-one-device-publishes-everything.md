# trimming-1: one busy device kept a circle from being trimmed

Status: fixed.

**How it showed.** `rosters_are_trimmed_on_one_relay_and_those_who_were_away_come_back` failed now and then. With 28 run at once, 8 were still waiting after 80 s.
In the one that was examined, one user had published 110 checkpoints in a row, and relays trim only under those of two users.

**Cause.** A device rests when it sees another's pin or manifest, and each further one started that rest again. A device that published more often than that kept the others resting for ever.

**Fix.** A start is put off at most eight times in a row (`MOST_YIELDS` in `sync/publish/publisher.rs`).

**Test.** That test, unchanged, and `a_device_that_keeps_publishing_does_not_put_off_anothers_start_for_ever`, in `publisher.rs`. The second fails every time without the fix.

**Cost.** In a very busy audience, two devices now sometimes publish at once.

**Attacked.** By reading only. The count of yields is cleared only when the start falls due, so no rate of another device's pins or manifests puts it off more than eight times.
