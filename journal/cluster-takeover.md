# Choosing a sequencer, and noticing that it is gone

**Problem.** Saving and delivery may stall for 3 s when any one process or machine fails. The worst machine holds the sequencer,
etcd's leader and the PostgreSQL primary at once, so an election in etcd and a lease's expiry come one after the other.

## Whose lease

| | the sequencer dies | it dies with etcd's leader |
| --- | --- | --- |
| etcd's lease, at its shortest (1 s): until the key is gone, 4 trials | 1.1 to 1.5 s | 2.3 to 3.2 s |
| **a key that each relay rewrites, timed by the others**: longest wait of any write | 0.8 s | 1.3 s |

The first row is only a lease and a key, with no relay behind it, and it is over the budget already: a new etcd leader starts every
lease afresh. So each relay rewrites one key every 125 ms, and ends a lease that it has seen unchanged for 750 ms. It counts only
time in which its own renewals succeed, so neither an election nor its own pause makes the others look dead, and no two clocks are
ever compared. The price is eight small writes a second for each relay, even when idle.

There is no key for each store. A lease lists the stores that its relay has open, and the sequencer is the one among those that
hashes highest with the store. That spreads the stores with no second vote. Every relay opens every store that has a tail, so a
takeover reads nothing, however long the log is. A relay that comes back takes its stores again only after 3 s of renewals.

Requests in flight are sent again to the next sequencer, which knows a retry by its id. Ending those sessions would have been less
code, but would make every writer connect again at the worst moment. I did not build that.

## What the fault tests found

`cargo test -p circlestore-cli --test cluster -- --nocapture`: eight real devices, each writing 50 times a second, against three
relay processes; one trial of each fault, on a 32-core machine with a load of 30 to 100. The figure is the longest that any write
took to reach every device. No write was lost or doubled in any of them, before or after.

| fault | at 3c5faa6 | after |
| --- | --- | --- |
| sequencer killed; frozen | 0.8 s; 2.4 s | |
| another relay killed; frozen | 0.05 s; 2.4 s | |
| etcd's leader killed; frozen | 0.7 s; 0.9 s | |
| PostgreSQL's primary killed; frozen | 0.06 s; 0.01 s | |
| sequencer, leader and primary killed; frozen | 1.4 s; 2.5 s | |
| rolling restart of the relays | 0.06 s | |
| no relay can reach the sequencer | 1.3 s | |
| sequencer cut from etcd's leader only | 0.3 s | 0.3 s |
| sequencer cut from etcd | 2.4 s | 2.3 s |
| etcd does not hear the sequencer | **3.5 s** | 2.5 s |
| the sequencer does not hear etcd | **6.2 s** | 2.4 s |
| another relay cut from etcd | **10.4 s** | 2.2 s |
| the sequencer does not hear one relay | **20.7 s** | 1.6 s |
| all of PostgreSQL and the sequencer frozen | **5.1 s** | 2.9 s |

I had designed for cuts in both directions, and each miss but the last was one side still getting through:

- A sequencer told its callers that it was alive whether or not it heard them. Now it says so only while their pings arrive.
- A relay that heard nothing from etcd kept its lease, because its hedged renewals still arrived. Now each renewal is conditional on
  the revision of the last, which it has to have heard.
- A relay cut from etcd went on forwarding, and its devices took `Saved` for a heartbeat while nothing was delivered to them. Now
  it sends them away 2 s after its last renewal.
- With PostgreSQL frozen, each of a greeting's reads gave it 400 ms before trying the tail. Now a silent archive gets no head start.

A later run of the whole suite, six clusters at once at load 80, was up to 0.6 s slower in most rows, and **over the budget in two**:
4.0 s when etcd did not hear the sequencer, and 3.3 s the other way round. Twelve more trials of those two, with each device's
connections logged, took 2.1 to 2.5 s. I suspect the busy machine, but did not find the cause.

The figures near 2.4 s are mostly the device's: three heartbeats of 750 ms. Two would be faster, but an election in etcd silences
every relay for up to 1.4 s, and would then come close to moving every device at once.

With the fleet (`peak.toml` cut to 600 devices, 400 writes a second, with churn; load 55 to 75), the machine that led everything
was killed in one run and frozen in another: longest stalls of 2.1 s and 2.8 s, and no violation.

**Left as it is.** A frozen relay may wake and submit what was waiting in its socket. That is judged against the log as it then is,
like any late packet, so a device must expect an entry that it sent earlier to turn up in the log.
