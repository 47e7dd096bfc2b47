# 600,000 devices on separate machines

## What only many machines can answer

One machine of 32 cores has run a quarter of this size, with a relay killed. That left these questions.

1. **Do 60 relays, one etcd and one PostgreSQL carry 600,000 devices and 3,000 writes a second, and at what waits?** A quarter took 20 cores with its generators, so the whole needs about 80.
2. **How long do stores wait when a relay's machine vanishes?** On one machine the kernel resets a killed relay's connections at once. A lost machine says nothing, so every device and every other relay must find out by silence.
3. **How long when a zone is cut off?** A third of the relays, etcd's leader and perhaps PostgreSQL's primary go together, and 200,000 devices must move. Zones have only had unit tests.
4. **Do twice the relays on twice the cores carry twice the devices?** Processes on one machine share its cores, so adding some adds nothing.
5. **Does a write cost one round trip between zones?** That needs a delay between the engines too.

The smallest cluster for that has 65 machines. A process may hold 20,000 files, so the relays must number 57 or more to survive the loss of a third.
