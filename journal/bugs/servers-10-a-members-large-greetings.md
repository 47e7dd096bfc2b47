# A member's large greetings took a relay's memory without bound

Status: fixed.

**How it showed.** One device sent a greeting of 2 MB on each of 100 connections, and was over its rate of reads, so that the answers took long. The relay grew by 391 MB. A device's limit of 8 sessions counts only those that have been welcomed.

**Cause.** There were three.

- A greeting gave up its place among the large messages once its sender was known. But the WebSocket's read buffer shared its memory until the next read, which comes after the welcome.
- The decoded greeting was kept for as long, with a URL and a list of circles of any length. A former member was also sent a circle's snapshot once for each time that she named it.
- A later greeting on the same connection, which may have 8 MiB, gave up its place before it had waited for its turn.

**Fix.** The relay cuts each large frame into pieces of 16 KiB before the WebSocket library sees it (`server/pieces.rs`). So the read buffer stays small, and a message's memory is freed with the message.
Every greeting keeps its place until the relay has dropped its URL, and every circle that it names twice or without proof. The same 100 connections now take 8 MB.

**Tests.** `a_connection_does_not_keep_the_memory_of_a_large_message` used to look after the next read, and now looks before it. That test, `a_second_greeting_keeps_its_place_while_its_sender_does_not_read` and
`a_former_member_who_names_a_circle_many_times_is_sent_its_snapshot_once` each fail without their part of the fix. `messages_arrive_whole_however_they_are_cut_into_frames_and_reads` covers the cutting.

**Cost.** What a relay receives is copied twice more, and a large message three or four times, which was not timed. A frame that announces more than a message may have ends its connection with no WebSocket close frame.

**Attacked.** Thirteen kinds of bad frame were sent, whole and 61 bytes at a time: large control frames, also inside a message, continuations with no start or no end, and lengths up to 2^64 - 1. Each ended its connection, with no panic.
A message of empty frames without end takes a place among the large messages, and so has a deadline. Both are now tests in `server/socket.rs`. The relay's memory was not measured again.

The cutting down of a greeting was only read. It drops a circle by the same test of proof that decides whether a removal is shown. A false claim does not hide a true one that follows it, and a list that ends up empty still counts as given.
