# regive-2: a relay dropped an awaited device's word, and its circles stayed shut

Status: fixed.

**How it showed.** A manager's device told one relay of a cluster that it had read further. After the restart it said `ChangesGivenBack` to another. Writes to her circle went on failing with `RelayRestored`.

**Cause.** The second relay judged the word by its own copy of the gate, in which nobody was awaited. A relay that could not store the word dropped it too.
A device says it [once in a session](givers-1-the-gate-opens-at-a-greeting.md), so the circle waited until that device connected again or the restart ended.

**Fix.** The relay reads the gate from the log's engine first. If that read or the write fails, it ends the session, and the device says it again in the next.

**Tests.** In `attacks/awaited_devices.rs`. `the_word_counts_at_a_relay_that_has_not_heard_that_the_device_is_awaited` has two relays on one engine, and failed without the fix.
`a_relay_that_cannot_record_the_word_ends_the_session_so_that_it_is_said_again` holds the second part. Only its author has tried it.

**Cost.** While a restart is open, each session makes its relay read the trim points once. Sessions share those reads.

**Attacked.** Only read, by someone who had not written the fix. The read of the gate is asked for after the word has arrived, and a conflict in storing the word is tried again. Nothing was found.
Staged later: the words of other devices end the wait at neither of two relays (`no_other_devices_word_ends_the_wait_at_a_relay_that_has_not_heard_of_it`).
