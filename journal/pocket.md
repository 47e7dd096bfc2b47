# On screen and in the pocket

## The problem

At Larkspur's peak every connected phone took about 50 kB a second, whether or not anyone was looking at it. The only
remedy was a cadence: a device could ask, when it was opened, for one block a minute. Earlier experiments showed three faults in it.

- It could not be changed while the device was open, and an app goes in and out of a pocket many times an hour.
- It sent the same writes, only later: 123 MB a day against 149 MB live, at a million writes a day.
- Any receipt, refusal or greeting made the whole backlog due, write by write. Four devices in five on the cadence left a burst
  at 31 s, against 35 s without.

## The options

1. **Close the socket, and sync on a timer.** This needs nothing of the relay. But a caregiver who is removed from a circle
   would keep its rows for up to 15 minutes, and each of her writes would cost a TLS handshake.
2. **A mode of the live session that sends rosters and receipts but no writes.** This was the first plan. It does not
   give verdicts or purges, because both happen only when the device's rows reach the entry's position. So the device would have to leave the mode for
   every write and removal anyway. Meanwhile the session would still be visited in every fan-out round, and an admin's phone
   would be woken by every circle's roster change.
3. **End the session, and keep the connection.** The relay keeps only the device's id and how far it has read the rosters.

Only the third was built. A resting connection has no place in the fan-out at all. Its task wakes for a heartbeat every four
minutes, or when a removal or a revocation names its user. Everything else is an ordinary session, begun by a second `Hello` on the
same connection, as a device already did after loading checkpoints. So there is no new way to send a write, reach a verdict or
purge a circle, and the five promises rest on the same code as before.

## What it costs

- A write from a pocket is saved after two round trips, not one, since the greeting comes first.
- Its verdict needs the whole gap, so a device that writes from its pocket every minute reads nearly as much as one on screen. It does
  so in a few large messages, or from checkpoints.
- `AccessEnded` is not signed. A dishonest relay can use it to keep a phone awake, or withhold it until the next catch-up. It could do
  both to a live device too.

## Details that matter

- `Rest` carries the roster cursor and not the data cursor. A device that lacks a store key cannot move its data cursor past a
  removal, and would be told of the same removal at every rest.
- A catch-up off screen counts as a single sync, in which no duty to other members is put off. Otherwise a random delay before a vouch
  or a key would usually outlast the session.
- One process syncs a folder, but another may be on screen. Each follower that is on screen holds a shared file lock, so a process that
  is killed stops counting by itself.
- An audit used the cadence to avoid live blocks. It now asks for blocks without writes.

## A dead connection

A resting device first allowed three missed heartbeats, as a live one does, and so kept a dead socket for 12 minutes. TCP never loses a heartbeat, so
the second and third told it nothing that the first had not. It now gives up when one is overdue by a sixteenth of the interval, after 4 minutes and 15 seconds.

That still failed the fault check, which allows 150 s from a removal to the purge: it took 246 s when the relay's machine lost power. The heartbeat is now
sent every two minutes, so the bound is 128 s. The radio wakes 30 times an hour for it, where it woke 15 times.

Probing sooner, with a ping or with TCP's keepalive, would wake the radio, which is what resting is meant to avoid. A device with a reason to use the
connection needs no probe: its `Hello` is one, and it waits 1.5 seconds for the answer, as on a new connection.
