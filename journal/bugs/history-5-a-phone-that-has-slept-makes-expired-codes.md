# history-5: a phone that has slept makes codes that expire early

Status: fixed.

**Found by.** Independent testing of clocks.

**How it showed.** A phone slept for 12 s on its connection. Its next invite, good for 10 s, had expired when it was saved.

**Cause.** A device took the relay's time once for each connection, and added its steady clock. That clock stops while a phone sleeps.

**Fix.** `Pong` states the time too. A device sends a code only in its first turn to send after such a statement, and otherwise asks. An age limit would not do, since the same clock would measure it.

**Test.** `a_code_lasts_its_time_although_its_maker_has_slept_since_it_connected`, in `attacks/codes.rs`.

**Cost.** A round trip for each run of codes, unless they are the first thing that a connection sends.
