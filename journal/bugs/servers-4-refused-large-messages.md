# Large messages that a relay had refused took its memory without bound

Status: fixed.

**How it showed.** 600 strangers each sent 2 MB of nonsense, and did not hang up. The relay had 1,183 MB resident, where 16 such messages are the limit.
1,000 who sent a frame's header first, and the rest later, took 150 kB each.

**Cause.** A message gave up its place once it was refused. The connection's buffers shared its memory, and stayed for up to 12 s so that the refusal could be read.
And the size of a read was checked only before it. After a header, one read took all that the kernel held, or a whole message, with no place.

**Fix.** Only a live device's first message gives up its place before the connection is closed. Anyone else's later messages must be small. A read with no place stops at the size of a small message.

**Tests.** `a_strangers_large_message_keeps_its_place_until_her_connection_is_closed`, in the relay's `server.rs`. `a_large_message_takes_a_place_although_all_of_it_could_be_read_at_once` and
`only_a_strangers_first_message_may_be_large`, in `server/socket.rs`. All failed before.

**Cost.** A large enrolment keeps its place until its device hangs up, or for 2 s more.

**Attacked.** Only read, for an honest client that sends a second large message before it is known. None was found.
