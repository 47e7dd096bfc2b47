# sim-14: a delay that varies held a small flow window at one message

Status: fixed.

**How it showed.** In the simulation a device was still catching up when its minute ended (seed 400300 at e911abe3). Its link had no limit of speed, and delayed each message by up to 250 ms. It got one or two entries in a round trip.

**Cause.** The relay takes a delay beyond the shortest round trip for a queue, and shrinks the window. It measures the round trip anew only while at most an eighth of the first window is in flight. With a first window of
128 bytes, one message is more than that, so it never did. Relays that operators run start at 64 KiB, and were not affected.

**Fix.** Up to a packet in flight always counts as little (`PACKET_BYTES` in `fanout/window.rs`).

**Test.** `a_delay_that_varies_does_not_hold_a_window_at_one_message`, in that file. On such a link a window that starts at 128 bytes carried 2.7 KB a second before the fix, and 64 KB after it. One of 64 KiB carries 199 KB either way.
The seed means another run since, so it shows nothing.

**Cost.** None at the usual size. The simulation's small windows now grow on such links, so its slowest devices are less slow.

**Attacked.** By reading only. Nothing was found.
