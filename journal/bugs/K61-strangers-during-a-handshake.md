# K61: strangers can take a device's place during its handshake

Status: open.

**Found by** reading the fix of [admitted-dd](admitted-dd-strangers-at-a-relay.md).

**How it showed.** A relay had 8 places. Twenty strangers connected between a device's challenge and its answer, and the device's connection was closed. By reading, they can also use up the relay's processor.

**Cause.** Until it has answered, a device is a stranger too.

**Fix.** None was attempted, and none is possible within a relay. Whatever it evicts or refuses among connections that look alike, enough of them take the device's place.
Evicting at random or by address, or a ticket in the first request, would only raise the number, since a connection has a place before its first byte. Sessions that have begun are not affected.

**Test.** `nor_do_strangers_who_arrive_during_its_handshake`, in the relay's `server.rs`, is an expected failure. The processor has none.

**Cost.** None.
