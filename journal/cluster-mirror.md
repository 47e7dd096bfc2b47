# A mirror for a cluster

**Problem.** A cluster that lost its site, or PostgreSQL's history, had only its last backup. The target was a copy in object storage that is at most a second behind,
whose cost follows activity and whose size is bounded, with no gap when a relay dies. [The manual](../docs/operating/cluster-mirror.md) has the commands.

## Options

All but the last were rejected by reasoning, and not built.

| option | why not |
| --- | --- |
| One relay copies the cluster into a folder, and gives that [the existing mirror](mirror.md). | It needs a disk as large as the cluster, and its successor must first download everything. Restoring one store would too. |
| Ship PostgreSQL's write-ahead log. | A managed PostgreSQL does not offer it, it stops during a failover, and it cannot restore one store. |
| A put for each store that has news. | With a thousand stores being written to, that is over a thousand puts a second. |
| **A put for each relay, and each store filed apart every five minutes.** | A restore must read up to ten minutes of all stores' records. |

## Decisions

**Nothing is fenced.** One relay's mirror decides the order of the log, so it needs claims and leases. Here etcd has decided, and every object is a true part of a log.
Two relays that both think a store theirs only store it twice. All the care goes into deleting: an object goes only after a listing has shown what replaces it.

**Filing reads the engine, and not the recent objects.** So it is also the repair. A new mirror, an outage, a dead relay and a lost object all take the same way.

**A successor ships etcd's whole tail again,** which is a minute. Keeping each store's mirrored position in etcd would double etcd's writes.

**Relays enrol.** The first plan gave each store to its archiver. One relay without the flag would then have left a third of the stores out, with no error.

**A chunk is mirrored by the relay that takes its upload, before it answers.** Finding chunks by listing them would cost a scan for each upload. Copying them behind their manifest
would either hold up the log, or leave a manifest without its chunks for as long as a checkpoint takes to copy.

**Trimming reaches the mirror only with a new full copy.** Old trim points with every later record are a store whose relays have not trimmed for a while, which is a state that they already serve.

**A restore unpacks each store into a folder, and runs `restore` on that.** It writes everything twice, but there is one set of checks and one stop. `--nothing-lost` is refused, since nobody can know it.

**A restored cluster needs an empty place.** Its logs may go on differently from the mirror's, and a slip would replace the better copy. For the same reason a store is not filed while the mirror is ahead of it.

## What is left

- No relay reads the objects back. A missing one is noticed within a day, and a flipped bit only by `verify-mirror`, which an operator must schedule.
  That is a restore whose result is thrown away. Checking only each object's hash would be cheaper, but would miss a gap.
- Filing lists all of a store's chunks, in the mirror and in PostgreSQL. With very many files that is its main cost.
- A restore takes one store at a time, and has not been timed on thousands.
- The lag and the requests in the manual follow from the constants. Neither has been measured under load, and the mirror is not in the simulation.
- With the machine's load near 200, the first `init` on a new cluster failed with "is silent" in three tests, two of them with no mirror. It has not been reproduced, but the code shows a likely cause.
  A relay says `Wait` during a slow greeting, and nothing during an enrolment (`session/enrolment.rs`). The device leaves each relay after 1.5 s of silence, or 3 s in the second round, and gives up once it has tried all and 5 s have passed.
  Each try starts the reads again. Saying `Wait` during an enrolment has not been tried.
  Founding reads PostgreSQL several times while the device waits, and PostgreSQL's log showed connections given up in their handshakes. A hedge that loses closes its connection, which may feed itself.

**What only more machines can answer.** Does the mirror stay within a second of 5,000 stores, over a real network to real S3, while a machine is destroyed at the peak?
